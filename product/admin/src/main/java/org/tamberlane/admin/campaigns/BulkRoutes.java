package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Reply;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.http.Table;
import org.tamberlane.admin.http.VersionCondition;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.campaign.Crid;
import org.tamberlane.campaign.file.CampaignFile;
import org.tamberlane.campaign.file.Row;
import org.tamberlane.campaign.json.Json;

/** Writes many campaigns from one file. */
public final class BulkRoutes {
    private static final Logger LOG = LoggerFactory.getLogger(BulkRoutes.class);

    /** The heap that a row takes beside its text. */
    private static final int ROW_BYTES = 100;

    private static final String UNCHANGED = "nothing was changed";
    private static final String INCOMPLETE = "the edit is incomplete: other writes came while it ran";

    private final Shards shards;

    private final Map<Shard, BulkGate> gates;
    private final BidderRoom bidders;

    public BulkRoutes(Shards shards, Map<Shard, BulkGate> gates, BidderRoom bidders) {
        this.bidders = bidders;
        this.shards = shards;
        this.gates = gates;
    }

    public List<Route> routes() {
        return List.of(
                Route.write(
                                "POST",
                                "/v1/campaigns",
                                call -> admit(call, Edit.Mode.REPLACE),
                                "dry_run",
                                "progress",
                                "refuse_steep_raises")
                        .scoped(),
                Route.write(
                                "PATCH",
                                "/v1/campaigns",
                                call -> admit(call, Edit.Mode.MERGE),
                                "dry_run",
                                "refuse_overtaken",
                                "progress",
                                "refuse_steep_raises")
                        .scoped());
    }

    /** A file stays in memory until it is committed: as text, and as a plan. */
    private void admit(Call call, Edit.Mode mode) throws IOException {
        requireOnlyCreation(call.write().version());
        boolean refusesOvertaken = call.write().refusesOvertaken(call.query());
        InputStream body = call.body(CampaignFile.MAX_MIB);
        long fileBytes = call.declaredBytes().orElse((long) CampaignFile.MAX_MIB << 20);
        boolean isKeyed = call.write().isKeyed();
        if (isKeyed && call.declaredBytes().isEmpty()) {
            byte[] start = body.readNBytes(Lane.SMALL_BYTES + 1);
            boolean isWhole = start.length <= Lane.SMALL_BYTES;
            fileBytes = isWhole ? start.length : fileBytes;
            body = new SequenceInputStream(
                    new ByteArrayInputStream(start), isWhole ? InputStream.nullInputStream() : body);
        }
        var writer = new Writer(shards, call, gates, call.query().flag("refuse_steep_raises"));

        try (var urgent = new UrgentRows()) {
            if (fileBytes <= UrgentRows.MOST_BYTES && isKeyed && !call.query().flag("dry_run")) {
                byte[] file = body.readAllBytes();
                urgent.embargo(shards, call.advertisers(), fileType(call), file);
                body = new ByteArrayInputStream(file);
            }
            // Before a larger file is read, so that a refusal is quick.
            shards.catchUpOrRefuse(call.seen());
            call.ticket().moveTo(Lane.BULK, 2 * fileBytes + Math.min(fileBytes / 2, CampaignFile.MAX_ROWS) * ROW_BYTES);
            write(
                    call,
                    body,
                    new BulkPlan(shards, bidders, writer, mode, refusesOvertaken, call.ticket()::take),
                    fileBytes);
        }
    }

    /** A file has no version of its own, so the only condition is that each row creates. */
    private static void requireOnlyCreation(VersionCondition condition) {
        if (condition.ifMatch() != null) {
            throw Problem.invalid("If-Match", "cannot go with a bulk edit; give each row its version");
        }
        if (condition.ifNoneMatch() != null && !condition.ifNoneMatch().equals("*")) {
            throw Problem.invalid("If-None-Match", "must be * in a bulk edit, which then only creates");
        }
    }

    private static List<Planned> check(Call call, BulkPlan planner, List<Row> rows, String consequence) {
        List<Planned> plan = planner.check(rows, consequence);
        if (call.query().flag("refuse_steep_raises")) {
            SteepRaises.refuse(plan, consequence);
        }
        return plan;
    }

    private void write(Call call, InputStream body, BulkPlan planner, long fileBytes) throws IOException {
        boolean dryRun = call.query().flag("dry_run");
        boolean showProgress = call.query().flag("progress");
        MessageDigest digest = Crid.sha256();
        List<Row> rows = fileType(call)
                .read(
                        call.write().isKeyed() ? new DigestInputStream(body, digest) : body,
                        planner.storedIds(),
                        call.ticket()::take);
        if (dryRun) {
            Tally.sendDryRun(check(call, planner, rows, UNCHANGED), Planned::kind, Planned::change, call.reply());
            return;
        }
        var file =
                new KeyedFile(planner.writer(), rows, fileBytes, HexFormat.of().formatHex(digest.digest()));
        List<Planned> plan = checkUnmade(call, planner, file, file.unmade(rows), UNCHANGED);
        file.requireRepeatable(plan);
        new AdvertiserNames(shards).claim(BulkPlan.advertisersOfNew(plan));
        if (showProgress) {
            commitWithProgress(call, planner, file, plan);
        } else {
            call.reply().json(200, commit(call, planner, file, plan, _ -> {}));
        }
    }

    private static List<Planned> checkUnmade(
            Call call, BulkPlan planner, KeyedFile file, List<Row> rows, String consequence) {
        try {
            return check(call, planner, rows, file.tally().rows() == 0 ? consequence : INCOMPLETE);
        } catch (Problem refusal) {
            // Another node may have made them meanwhile.
            List<Row> left = file.unmade(rows);
            if (left.size() < rows.size()) {
                return checkUnmade(call, planner, file, left, consequence);
            }
            throw file.tally().rows() == 0
                    ? refusal
                    : refusal.with("rows_done", file.tally().rows());
        }
    }

    /** The status is sent before the outcome is known, so the last line gives it: the tally, or a problem. */
    private void commitWithProgress(Call call, BulkPlan planner, KeyedFile file, List<Planned> plan)
            throws IOException {
        var progress = new Progress(
                call.reply().stream(Table.Format.JSONL.contentType()),
                file.tally().rows() + plan.size());
        progress.accept(0);
        try {
            progress.send(commit(call, planner, file, plan, progress));
        } catch (Problem problem) {
            progress.send(problem.json());
        }
    }

    private ObjectNode commit(Call call, BulkPlan planner, KeyedFile file, List<Planned> plan, IntConsumer onProgress) {
        var commit = new BulkCommit(
                planner.writer(), file, plan, rows -> checkUnmade(call, planner, file, rows, INCOMPLETE), onProgress);
        try {
            return call.write().commit(commit).json();
        } catch (Problem | UnavailableException e) {
            throw Problem.of(e).with("rows_done", file.tally().rows());
        } finally {
            LOG.info(
                    "Bulk edit of {} rows by {}: {}",
                    plan.size(),
                    call.actor(),
                    file.tally().json());
        }
    }

    private static CampaignFile fileType(Call call) {
        return switch (call.contentType()) {
            case "text/csv", "text/tab-separated-values" -> CampaignFile.CSV;
            case "application/x-ndjson", "application/jsonl" -> CampaignFile.JSON_LINES;
            default ->
                throw new Problem(
                                Problem.Status.UNSUPPORTED_TYPE,
                                "Content-Type must be application/x-ndjson or text/csv")
                        .about("Content-Type");
        };
    }

    /** Lines of progress. If the client goes away, it is the {@link BulkCommit} that ends the edit. */
    private record Progress(OutputStream out, int rows) implements IntConsumer {
        @Override
        public void accept(int rowsDone) {
            send(Json.MAPPER.createObjectNode().put("rows_done", rowsDone).put("rows", rows));
        }

        void send(JsonNode line) {
            try {
                out.write(Reply.line(line));
                out.flush();
            } catch (IOException e) {
                LOG.debug("Nobody is reading a bulk edit's progress", e);
            }
        }
    }
}
