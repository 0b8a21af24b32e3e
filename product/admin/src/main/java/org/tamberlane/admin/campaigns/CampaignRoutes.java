package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.Shards;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Reply;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.http.Table;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.file.CampaignCells;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.Json;

/** Reads campaigns, and writes them one at a time. */
public record CampaignRoutes(Shards shards) {
    private static final int DEFAULT_PAGE = 100;
    private static final int MAX_PAGE = 10_000;

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/campaigns", this::list, "after", "limit", "advertiser", "status", "format"),
                Route.get("/v1/campaigns/{id}", this::get),
                Route.write("PUT", "/v1/campaigns/{id}", call -> write(call, Edit.Mode.REPLACE), "dry_run"),
                Route.write("PATCH", "/v1/campaigns/{id}", call -> write(call, Edit.Mode.MERGE), "dry_run"));
    }

    private void get(Call call) throws IOException {
        Campaign campaign = shards.readLatest(call.id(), reports -> reports.campaign(call.id()))
                .orElseThrow(() -> Problem.noCampaign(call.id()));
        send(call, 200, campaign);
    }

    private void write(Call call, Edit.Mode mode) throws IOException {
        ObjectNode json = call.json();
        if (json.hasNonNull("id") && !call.id().equals(json.get("id").textValue())) {
            throw Problem.invalid("id", "must be the id in the path, '" + call.id() + "'");
        }
        var edit = new Edit(mode, json.put("id", call.id()), conditions(call));
        Function<@Nullable PackedCampaign, Change> plan = stored -> {
            if (stored == null && mode == Edit.Mode.MERGE) {
                throw Problem.noCampaign(call.id());
            }
            return edit.against(stored);
        };
        var editor = new Editor(shards.of(call.id()), call.actor());
        if (call.query().flag("dry_run")) {
            call.reply().json(200, Tally.dryRun(List.of(editor.planOnLatest(call.id(), plan))));
            return;
        }
        Editor.Written written = editor.write(call.id(), plan);
        send(call, written.created() ? 201 : 200, written.campaign());
    }

    private static LongPredicate conditions(Call call) {
        Optional<String> ifMatch = call.header("If-Match");
        Optional<String> ifNoneMatch = call.header("If-None-Match");
        return version -> ifMatch.map(tags -> names(tags, version)).orElse(true)
                && !ifNoneMatch.map(tags -> names(tags, version)).orElse(false);
    }

    /** Tags match with or without quotation marks, and with the weak mark that a compressing proxy adds. */
    private static boolean names(String entityTags, long version) {
        return version != CampaignWrite.ABSENT
                && Stream.of(entityTags.split(","))
                        .map(tag -> tag.replaceAll("W/|[\"\\s]", ""))
                        .anyMatch(tag -> tag.equals("*") || tag.equals(Long.toString(version)));
    }

    private static void send(Call call, int status, Campaign campaign) throws IOException {
        call.reply().header("ETag", "\"" + campaign.version() + "\"");
        call.reply().json(status, CampaignJson.write(campaign));
    }

    private void list(Call call) throws IOException {
        Optional<Table.Format> format = call.format();
        Optional<String> advertiser = call.query().text("advertiser");
        Optional<Campaign.Status> status = call.query().choice("status", Campaign.Status.values());
        int limit = format.isPresent()
                ? call.query().integer("limit", Integer.MAX_VALUE, Integer.MAX_VALUE)
                : call.query().integer("limit", DEFAULT_PAGE, MAX_PAGE);
        shards.catchUp();
        Stream<Campaign> campaigns = shards.scan(
                        call.query().text("after").orElse(""),
                        (reports, id) -> reports.campaign(id).orElseThrow())
                .filter(campaign ->
                        advertiser.map(campaign.advertiser()::equals).orElse(true))
                .filter(campaign -> status.map(campaign.status()::equals).orElse(true));
        if (format.isEmpty()) {
            sendPage(call, campaigns.limit(limit + 1L).toList(), limit);
        } else if (format.get() == Table.Format.CSV) {
            sendCsv(call, campaigns.limit(limit).iterator());
        } else {
            sendLines(call, campaigns.limit(limit).iterator());
        }
    }

    private static void sendPage(Call call, List<Campaign> pageAndOneMore, int limit) throws IOException {
        ObjectNode page = Json.MAPPER.createObjectNode();
        page.putArray("campaigns")
                .addAll(pageAndOneMore.stream()
                        .limit(limit)
                        .map(CampaignJson::write)
                        .toList());
        page.put(
                "next",
                pageAndOneMore.size() > limit ? pageAndOneMore.get(limit - 1).id() : null);
        call.reply().json(200, page);
    }

    private static void sendCsv(Call call, Iterator<Campaign> campaigns) throws IOException {
        Table table = call.table(CampaignCells.HEADINGS);
        while (campaigns.hasNext()) {
            for (String cell : CampaignCells.of(campaigns.next())) {
                table.text(cell);
            }
        }
        table.finish();
    }

    private static void sendLines(Call call, Iterator<Campaign> campaigns) throws IOException {
        OutputStream out = new BufferedOutputStream(call.reply().stream(Table.Format.JSONL.contentType()));
        while (campaigns.hasNext()) {
            out.write(Reply.line(CampaignJson.write(campaigns.next())));
        }
        out.flush();
    }
}
