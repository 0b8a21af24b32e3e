package org.tamberlane.admin.users;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Members;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.users.Audience;
import org.tamberlane.books.users.UserBook;
import org.tamberlane.campaign.FrequencyCap;
import org.tamberlane.campaign.Profile;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.json.Value;
import org.tamberlane.command.Durations;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.node.config.FleetConfig;

/** Reads and writes audiences. Ids are hashed as they arrive. */
public final class UserRoutes {
    private static final int MAX_MIB = 2_000;
    private static final int PAGES_UNDER_WAY = 16;

    /** A list that shrinks this many times is taken for what a failed export has left. */
    private static final long SUSPECT_SHRINKAGE = 4;

    private final Shard shard;
    private final UserShard home;
    private final AudienceView view;
    private final LiveAudienceWrites live;

    public UserRoutes(Shards shards, StoreBoard stores, Supplier<FleetConfig> fleet) {
        this.shard = shards.all().getFirst();
        this.home = new UserShard(shard, fleet);
        this.view = new AudienceView(shard, stores, fleet);
        this.live = new LiveAudienceWrites(shards, home, view, new AdditionPace(shard, stores));
    }

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/audiences", this::list, "after", "limit").scoped(),
                Route.get("/v1/audiences/{id}", this::get).scoped(),
                Route.write("PUT", "/v1/audiences/{id}", live::set).scoped(),
                Route.write("POST", "/v1/audiences/{id}/members", live::add, "id_type")
                        .scoped(),
                Route.write("DELETE", "/v1/audiences/{id}", this::remove).in(Lane.EDIT),
                Route.write("PUT", "/v1/audiences/{id}/members", this::upload, "ttl", "id_type", "force"),
                new ErasureRoute(home).route());
    }

    private void list(Call call) throws IOException {
        String after = call.query().text("after").orElse("");
        int limit = call.query().integer("limit", UserBook.MOST_AUDIENCES, UserBook.MOST_AUDIENCES);
        Shards.catchUp(shard, call.seen());
        List<Audience> found = home
                .read(state -> state.users().audiences().stream()
                        .filter(audience ->
                                LiveAudienceWrites.isOpenTo(call.advertisers(), state.users(), audience.id()))
                        .toList())
                .stream()
                .filter(audience -> audience.id().compareTo(after) > 0)
                .toList();
        ObjectNode page = Json.MAPPER.createObjectNode();
        found.stream()
                .limit(limit)
                .flatMap(audience -> view.describe(audience.id()).stream())
                .filter(json ->
                        call.advertisers().includes(json.path("advertiser").asText()))
                .forEach(page.putArray("audiences")::add);
        call.reply()
                .json(
                        200,
                        page.put(
                                "next",
                                found.size() > limit ? found.get(limit - 1).id() : null));
    }

    private void get(Call call) throws IOException {
        Shards.catchUp(shard, call.seen());
        ObjectNode audience = view.describe(call.id()).orElseThrow(() -> absent(call));
        call.advertisers().require(audience.path("advertiser").asText());
        AudienceView.send(call, audience);
    }

    private void remove(Call call) throws IOException {
        long key = call.write().key(TextNode.valueOf("audience " + call.id()));
        home.beginWrite(call);
        for (boolean isDone = false; !isDone && !isRepeat(key); ) {
            long list = existing(call).list();
            isDone = home.commit(
                    call,
                    basedOnVersion(call),
                    key,
                    conditions -> new UserCommand.RemoveAudience(call.id(), list, conditions));
            if (!isDone) {
                home.requireVersion(call);
            }
        }
        AudienceView.sendDeleted(call);
    }

    private void upload(Call call) throws IOException {
        String id = new Value(TextNode.valueOf(call.id()), "id").id();
        Duration ttl = call.query()
                .parsed("ttl", "a time from 1s to 3650d, such as 30d", UserRoutes::ttl)
                .orElse(Duration.ZERO);
        IdFile.IdType type =
                call.query().choice("id_type", IdFile.IdType.values()).orElse(null);
        boolean mayShrink = call.query().flag("force");
        IdFile.requireText(call);
        home.beginWrite(call);
        if (home.read(state -> state.users().liveListOf(id).isPresent())) {
            throw new Problem(
                    Problem.Status.CONFLICT,
                    "'" + id
                            + "' is a live audience, which takes no whole list; POST additions to it, or delete it first");
        }
        UserHasher hasher = home.hasher();
        long beganMillis = home.dateOfNewList();
        long erasureMark = home.read(state -> state.userEdits().erasureMark());
        call.ticket().moveTo(Lane.AUDIENCE, 0);
        IdFile.Ids ids = IdFile.read(call.body(MAX_MIB), hasher, type, IdFile.MOST_IDS);
        LongArrayList users = ids.users();
        long key = call.write()
                .key(TextNode.valueOf("audience %s %s %d"
                        .formatted(id, ttl, users.longStream().sum())));
        home.beginWrite(call);
        if (!isRepeat(key)) {
            EditPosition read = call.write().fenceAt(shard);
            if (erasureMark > (read.equals(EditPosition.UNKNOWN) ? 0 : read.count())) {
                // If it is late, it could list a user again who was erased after it was sent.
                call.write().requireWaiting();
            }
            long version = basedOnVersion(call);
            if (!mayShrink) {
                requireNoCollapse(call, ids);
            }
            long list = Profile.keyOf(UUID.randomUUID().toString());
            int pages = addPages(call, id, list, beganMillis, users);
            boolean isDone = home.commit(call, version, key, conditions -> {
                if (!mayShrink) {
                    // Each attempt looks again, and its fence keeps a longer list from slipping in after that.
                    Shards.catchUp(shard, call.seen());
                    requireNoCollapse(call, ids);
                }
                return new UserCommand.SetAudience(
                        id, list, pages, ttl.toMillis(), hasher.fingerprint(), conditions, System.currentTimeMillis());
            });
            if (!isDone) {
                home.requireVersion(call);
                throw new Problem(
                        Problem.Status.CONFLICT,
                        "another call changed this audience or took its room meanwhile, so this list is not in force");
            }
        }
        view.sendLatest(call);
    }

    /** Returns how many there are. */
    private int addPages(Call call, String id, long list, long beganMillis, LongArrayList users) {
        if (home.read(state -> state.users().members() + users.size() > UserBook.MOST_MEMBERS
                || (state.users().audience(id).isEmpty()
                        && state.users().audiences().size() >= UserBook.MOST_AUDIENCES))) {
            throw new Problem(
                    Problem.Status.FULL,
                    "the ledger holds %,d audiences and %,d members at most, counting the list to be replaced; delete one first"
                            .formatted(UserBook.MOST_AUDIENCES, UserBook.MOST_MEMBERS));
        }
        int pages = Math.max(1, Math.ceilDiv(users.size(), Members.MOST));
        var _ = IntStream.range(0, pages)
                .mapToObj(page -> new Members(
                        list,
                        beganMillis,
                        page,
                        home.withoutErased(
                                users.subList(page * Members.MOST, Math.min((page + 1) * Members.MOST, users.size()))
                                        .toLongArray(),
                                call)))
                .gather(Gatherers.mapConcurrent(PAGES_UNDER_WAY, page -> home.submit(new UserCommand.AddMembers(page))))
                .toList();
        return pages;
    }

    private boolean isRepeat(long key) {
        return home.read(state -> state.knowsKey(key));
    }

    /** One that must fail still goes to books that can judge it, since it may change nothing. */
    private long basedOnVersion(Call call) {

        long version = home.read(state -> state.users().versionOf(call.id()));
        return call.write().version().basedOn(version);
    }

    /** A failed export leaves nothing, a message or its first few rows, and any of those would lift a block. */
    private void requireNoCollapse(Call call, IdFile.Ids file) {
        int ids = file.seemsEmpty() ? 0 : file.users().size();
        long members = membersOf(call.id());
        if (members > 0 && ids * SUSPECT_SHRINKAGE <= members) {
            home.requireVersion(call);
            throw new Problem(
                            Problem.Status.CONFLICT,
                            ("the upload would shrink the audience from %,d members to %,d, so nothing was changed; "
                                            + "if that is meant, add force=true (--yes in a command)")
                                    .formatted(members, ids))
                    .about("force");
        }
    }

    private long membersOf(String id) {
        return home.read(state -> state.users()
                .audience(id)
                .map(audience -> state.users().membersOf(audience.listInForce()))
                .orElse(0L));
    }

    private Optional<Audience> stored(Call call) {
        return home.read(state -> state.users().audience(call.id()));
    }

    private Audience existing(Call call) {
        return stored(call).orElseThrow(() -> absent(call));
    }

    static Problem absent(Call call) {
        return new Problem(Problem.Status.NOT_FOUND, "there is no audience '" + call.id() + "'");
    }

    private static Duration ttl(String text) {
        Duration ttl = FrequencyCap.DURATION.matcher(text).matches() ? Durations.parse(text) : Duration.ZERO;
        if (ttl.isZero() || ttl.toDays() > 3_650) {
            throw new IllegalArgumentException(text);
        }
        return ttl;
    }
}
