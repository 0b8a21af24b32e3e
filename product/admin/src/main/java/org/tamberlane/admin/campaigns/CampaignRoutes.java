package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Advertisers;
import org.tamberlane.admin.http.Attempt;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.ConditionalWrite;
import org.tamberlane.admin.http.EditKeys;
import org.tamberlane.admin.http.HeavyWork;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.http.Table;
import org.tamberlane.admin.http.Urgency;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.Reports;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.meaning.Flaws;

/** Reads campaigns, and writes them one at a time. */
public record CampaignRoutes(Shards shards, Map<Shard, BulkGate> gates, BidderRoom bidders) {
    private static final int DEFAULT_PAGE = 100;
    private static final int MAX_PAGE = 10_000;
    private static final int COPIES_TO_COMMIT = 4;

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/campaigns", this::list, "after", "limit", "advertiser", "status", "flagged", "format")
                        .scoped(),
                Route.get("/v1/campaigns/{id}", this::get).scoped(),
                Route.write("PUT", "/v1/campaigns/{id}", call -> write(call, Edit.Mode.REPLACE), "dry_run")
                        .scoped(),
                Route.write(
                                "PATCH",
                                "/v1/campaigns/{id}",
                                call -> write(call, Edit.Mode.MERGE),
                                "dry_run",
                                "if_status",
                                "if_daily_budget",
                                "if_total_budget",
                                "if_bid_cpm",
                                "refuse_overtaken")
                        .scoped(),
                Route.write("DELETE", "/v1/campaigns/{id}", this::delete).scoped());
    }

    private void get(Call call) throws IOException {
        PackedCampaign campaign =
                call.readCampaign(shards, call.id(), books -> books.reports().packedCampaign(call.id()));
        send(call, 200, call.unpack(campaign));
    }

    private void write(Call call, Edit.Mode mode) throws IOException {
        var writer = new Writer(shards, call, gates, false);
        Shard shard = shards.of(call.id());
        if (call.query().flag("dry_run")) {
            var plan = planner(writer, mode, call.json());
            PackedCampaign stored = shards.readLatest(
                            call.seen(), call.id(), books -> books.reports().packedCampaign(call.id()))
                    .orElse(null);
            Change change = Editor.requireUnusedId(shard, plan.apply(stored));
            Editor.requireRoom(shard, bidders, change);
            Tally.sendDryRun(
                    List.of(writer.requireUnfenced(shard, Joinings.requireAllowed(shard, change))), call.reply());
            return;
        }
        if (call.advertisers().isLimited()) {
            // Before its embargo can cost another's campaign any bids.
            shard.read(books -> books.reports().advertiserOf(call.id())).ifPresent(call.advertisers()::require);
        }
        Editor.Written written;
        try (var editor = new Editor(shard, call.id(), writer, bidders)) {
            ObjectNode json = call.json(editor);
            var plan = planner(writer, mode, json);
            try (var joining = new Joining(shards)) {
                joining.begin(call, json);
                written = editor.write(call.write().key(json), plan);
                // The repeat of another token's key has made no change, but would show the campaign.
                call.advertisers().require(written.campaign().outline().advertiser());
                call.ticket().whileWaiting(() -> {});
                joining.finish(written);
            }
        }
        if (call.ticket().lane() == Lane.LARGE_EDIT || call.ticket().lane() == Lane.LARGE_CUT) {
            // Only now, so that no cut waits for the answers to others.
            call.ticket()
                    .moveTo(
                            Lane.EDIT_ANSWER,
                            (long) Lane.EXPANSION * written.campaign().offer().length);
        }
        send(call, written.created() ? 201 : 200, written.campaign().unpack());
    }

    private void delete(Call call) throws IOException {
        ConditionalWrite write = call.write();
        String id = call.id();
        Shard shard = shards.of(id);
        shard.catchUpOrRefuse();
        shard.read(books -> books.reports().advertiserOf(id)).ifPresent(call.advertisers()::require);

        long seen = call.readCampaign(
                shards,
                id,
                books -> Optional.ofNullable(books.state().campaignsById().get(id))
                        .map(book -> book.terms().version()));
        // One that must fail still goes to the books, which may know it for the repeat of its key.
        long version = write.version().allows(seen) ? seen : CampaignWrite.ABSENT;
        call.ticket().moveTo(Lane.EDIT, 0);
        long key = write.key(Json.MAPPER.createObjectNode().put("delete", id));
        // What is set after the check of the fence changes the version.
        Result.Edited result = write.commit(() ->
                write.passesFence(shard, (state, fence) -> state.knowsKey(key) || !state.isSetSince(id, fence))
                        ? Attempt.made((Result.Edited)
                                shard.submit(new EditCommand.Delete(call.actor(), id, version, key, EditKeys.fresh())))
                        : Attempt.fenced("id"));
        call.seen().note(shard, result.position());
        if (!result.outcomes().getFirst().stored()) {
            PackedCampaign stored =
                    call.readCampaign(shards, id, books -> books.reports().packedCampaign(id));
            throw !write.version().allows(stored.version())
                    ? Edit.stale(stored)
                    : new Problem(
                            Problem.Status.CONFLICT,
                            shard.read(books -> books.state().whyNotDeletable(id))
                                    .orElse("it has just changed; try again"));
        }
        call.reply().noContent();
    }

    /** What the call would do to a stored campaign, or to none. */
    private Function<@Nullable PackedCampaign, Change> planner(Writer writer, Edit.Mode mode, ObjectNode json) {
        Call call = writer.call();
        if (json.hasNonNull("id") && !call.id().equals(json.get("id").textValue())) {
            throw Problem.invalid("id", "must be the id in the path, '" + call.id() + "'");
        }
        var edit = new Edit(mode, json.put("id", call.id()), call.write().version(), call.advertisers());
        var expected = Expected.of(call);
        boolean refusesOvertaken = call.write().refusesOvertaken(call.query());
        return stored -> {
            if (stored == null && mode == Edit.Mode.MERGE) {
                throw Problem.noCampaign(call.id());
            }
            if (stored != null
                    && stored.offer().length > Lane.SMALL_BYTES
                    && (call.ticket().lane() == Lane.NONE || call.ticket().lane() == Lane.EDIT)) {
                boolean unpacks = CampaignJson.needsDetails(json);
                long bytes = stored.offer().length;
                call.ticket()
                        .moveTo(
                                unpacks ? Lane.UPLOAD : laneOfLarge(call, json),
                                (unpacks ? Lane.EXPANSION : COPIES_TO_COMMIT) * bytes);
            }
            Change change = expected.require(edit.against(stored, shards, format(call.id())));
            if (stored == null) {
                new AdvertiserNames(shards).require(change.after().outline().advertiser(), "advertiser");
            }
            if (refusesOvertaken) {
                Shard shard = shards.of(call.id());
                shard.catchUpOrRefuse();
                writer.requireAsPreviewed(shard, change);
                change = change.relyingOn(change.basis().unlessOvertaken(change.named()));
            }
            return ModelRoutes.requireModel(shards, change, false);
        };
    }

    private Lane laneOfLarge(Call call, ObjectNode json) {
        Urgency urgency = Urgency.of(json, Editor.standing(shards.of(call.id()), call.id()), Instant.now());
        return urgency == Urgency.ORDINARY || call.query().flag("dry_run") ? Lane.LARGE_EDIT : Lane.LARGE_CUT;
    }

    /** Of the campaign's own shard, so that an edit never waits for the books of another. */
    private int format(String id) {
        return shards.of(id).read(books -> books.state().timeline().formatToWrite());
    }

    private static void send(Call call, int status, Campaign campaign) throws IOException {
        call.reply().header("ETag", "\"" + campaign.version() + "\"");
        call.reply().json(status, call.advertisers().shown(CampaignView.json(campaign)));
    }

    private void list(Call call) throws IOException {
        Optional<Table.Format> format = call.format();
        Advertisers asked = call.askedAdvertisers();
        Optional<Campaign.Status> status = call.query().choice("status", Campaign.Status.values());
        int limit = format.isPresent()
                ? call.query().integer("limit", Integer.MAX_VALUE, Integer.MAX_VALUE)
                : call.query().integer("limit", DEFAULT_PAGE, MAX_PAGE);
        boolean flagged = call.query().flag("flagged");
        shards.catchUp(call.seen());
        Stream<PackedCampaign> campaigns = shards.scan(
                        call.query().text("after").orElse(""), Reports::packedCampaign)
                .flatMap(Optional::stream)
                .filter(campaign -> asked.includes(campaign.outline().advertiser()))
                .filter(campaign ->
                        status.map(campaign.outline().status()::equals).orElse(true))
                .filter(campaign -> !flagged
                        || HeavyWork.READERS.get(
                                () -> !Flaws.of(campaign.unpack()).isEmpty()));
        if (format.isEmpty()) {
            call.ticket().moveTo(Lane.PAGE, 0);
            CampaignExport.sendPage(campaigns.iterator(), limit, call.advertisers(), call.reply());
        } else {
            CampaignExport.send(campaigns.limit(limit), format.get(), flagged, call.advertisers(), call.reply());
        }
    }
}
