package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.HeavyWork;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Problem.Status;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.Reports;
import org.tamberlane.books.report.Usage;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.file.Row;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.json.Json;

/**
 * Checks every row of a bulk edit against the stored campaigns, and changes nothing.
 *
 * @param refusesOvertaken whether the fence keeps a row from changing anything that was set since, and not only from loosening it
 * @param takeHeap is told of the plan's size as it grows, and may wait or refuse
 */
record BulkPlan(
        Shards shards,
        BidderRoom bidders,
        Writer writer,
        Edit.Mode mode,
        boolean refusesOvertaken,
        LongConsumer takeHeap) {

    private static final int MAX_LISTED_FAULTS = 1_000;

    /** How much text one thread keeps parsed, to look its campaigns up together. */
    private static final int MAX_PARSED_BYTES = 256 << 10;

    /** How much more than their rows' text the campaigns that a plan keeps may take. */
    private static final long MAX_KEPT_BYTES = 32 << 20;

    sealed interface Checked permits Planned, Fault {
        Row row();
    }

    record Fault(Row row, @Nullable String id, Problem problem) implements Checked {
        ObjectNode json() {
            String field = problem.json().path("field").asText();
            ObjectNode json = Json.MAPPER.createObjectNode().put("row", row.number());
            Optional.ofNullable(row.columnOf(field)).ifPresent(column -> json.put("column", column));
            Optional.ofNullable(id).ifPresent(known -> json.put("id", known));
            if (!field.isEmpty()) {
                json.put("field", field);
            }
            return json.put("detail", problem.detail());
        }
    }

    /** What the rows of one check share. */
    private record Round(int format, AtomicLong keptBytes) {}

    private record Parsed(Row row, String id, Edit edit) {}

    /** For one thread. A file's titles can hold thousands of words, so each shard catches up only once. */
    Predicate<String> storedIds() {
        Set<Shard> caughtUp = new HashSet<>();
        return id -> {
            Shard shard = shards.of(id);
            if (caughtUp.add(shard)) {
                shard.catchUpOrRefuse();
            }
            return shard.read(books -> books.reports().packedCampaign(id).isPresent());
        };
    }

    /** Throws a problem that names the rows at fault, if any is. */
    List<Planned> check(List<Row> rows, String consequence) {
        shards.catchUpOrRefuse(writer.call().seen());
        List<Planned> planned = new ArrayList<>();
        var faults = new Faults();
        Map<String, Integer> rowById = new HashMap<>();
        var round = new Round(shards.format(), new AtomicLong());
        rows.stream()
                .gather(Gatherers.windowFixed(Shards.QUERY_SIZE))
                .gather(Gatherers.mapConcurrent(HeavyWork.BULK_EDITS.threads(), some -> checkSome(some, round)))
                .peek(some -> takeHeap.accept(heapBytes(some)))
                .flatMap(List::stream)
                .map(checked -> refuseRepeat(checked, rowById))
                .forEachOrdered(checked -> {
                    switch (checked) {
                        case Planned valid -> planned.add(valid);
                        case Fault fault -> faults.add(fault);
                    }
                });
        refuseLookalikes(planned, faults);
        if (faults.count > 0) {
            throw faults.refusal(consequence);
        }
        Map<Shard, Usage> growth = new HashMap<>();
        planned.forEach(row -> growth.merge(shards.of(row.after().id()), row.growth(), Usage::plus));
        growth.forEach(Editor::requireRoom);
        bidders.require(planned.stream().map(Planned::growthAtBidders).reduce(Usage.NONE, Usage::plus));
        return planned;
    }

    static List<String> advertisersOfNew(List<Planned> planned) {
        return planned.stream()
                .filter(row -> row.before() == null)
                .map(row -> row.after().advertiser())
                .distinct()
                .toList();
    }

    private void refuseLookalikes(List<Planned> planned, Faults faults) {
        Map<String, String> reasons = new AdvertiserNames(shards).faultsOf(advertisersOfNew(planned));
        for (Planned row : planned) {
            String reason = reasons.get(row.after().advertiser());
            if (reason != null && row.before() == null) {
                faults.add(new Fault(row.row(), row.after().id(), Problem.invalid("advertiser", reason)));
            }
        }
    }

    private static long heapBytes(List<Checked> rows) {
        return rows.stream()
                .mapToLong(row -> row instanceof Planned planned ? planned.heapBytes() : 0)
                .sum();
    }

    private List<Checked> checkSome(List<Row> rows, Round round) {
        List<Checked> checked = new ArrayList<>();
        for (Iterator<Row> each = rows.stream().filter(row -> !isHuge(row)).iterator(); each.hasNext(); ) {
            HeavyWork.BULK_EDITS.run(() -> checkParsed(parseSome(each, checked), checked, round));
        }
        for (Iterator<Row> each = rows.stream().filter(BulkPlan::isHuge).iterator(); each.hasNext(); ) {
            HeavyWork.HUGE_ROWS.run(() -> checkParsed(parseSome(each, checked), checked, round));
        }
        checked.sort(Comparator.comparingInt(each -> each.row().number()));
        return checked;
    }

    private static boolean isHuge(Row row) {
        return row.bytes() > HeavyWork.HUGE_BYTES;
    }

    private static boolean isHuge(@Nullable PackedCampaign stored) {
        return stored != null && stored.offer().length > HeavyWork.HUGE_BYTES;
    }

    private List<Parsed> parseSome(Iterator<Row> rows, List<Checked> checked) {
        List<Parsed> parsed = new ArrayList<>();
        for (long bytes = 0; bytes < MAX_PARSED_BYTES && rows.hasNext(); ) {
            Row row = rows.next();
            bytes += row.bytes();
            try {
                var edit = editOf(row);
                parsed.add(new Parsed(row, edit.id(), edit));
            } catch (InvalidFieldException e) {
                checked.add(new Fault(row, null, Problem.of(e)));
            }
        }
        return parsed;
    }

    private void checkParsed(List<Parsed> parsed, List<Checked> checked, Round round) {
        Map<String, Optional<PackedCampaign>> stored =
                shards.lookUp(parsed.stream().map(Parsed::id).toList(), Reports::packedCampaign);
        Map<String, Boolean> isDeleted = shards.lookUp(
                stored.keySet().stream()
                        .filter(id -> stored.getOrDefault(id, Optional.empty()).isEmpty())
                        .toList(),
                Reports::isDeleted);
        for (Parsed each : parsed) {
            try {
                if (isDeleted.getOrDefault(each.id(), false)) {
                    throw Editor.deletedId();
                }
                PackedCampaign before =
                        Objects.requireNonNull(stored.get(each.id())).orElse(null);
                checked.add(plan(each.row(), each.edit(), before, round));
            } catch (Problem | InvalidFieldException e) {
                checked.add(new Fault(each.row(), each.id(), Problem.of(e)));
            }
        }
    }

    private Planned plan(Row row, Edit edit, @Nullable PackedCampaign before, Round round) {
        // A huge row has that turn already.
        Change change = isHuge(before) && !isHuge(row)
                ? HeavyWork.HUGE_ROWS.get(() -> changeOf(edit, before, round))
                : changeOf(edit, before, round);
        ModelRoutes.requireModel(shards, change, true);
        Shard shard = shards.of(change.after().id());
        writer.requireUnfenced(shard, Joinings.requireAllowed(shard, change));
        if (refusesOvertaken) {
            writer.requireAsPreviewed(shard, change);
        }
        long extraBytes = change.copiedBytes() - row.bytes();
        if (extraBytes <= 0 || round.keptBytes.addAndGet(extraBytes) <= MAX_KEPT_BYTES) {
            return new Planned(row, change, null);
        }
        HeavyWork turns = isHuge(row) || isHuge(before) ? HeavyWork.HUGE_ROWS : HeavyWork.BULK_EDITS;
        return new Planned(row, change, () -> turns.get(() -> changeOf(editOf(row), before, round)));
    }

    private Change changeOf(Edit edit, @Nullable PackedCampaign before, Round round) {
        Change change = edit.against(before, shards, round.format);
        // A write that comes between this check and the commit then sends the row back to be checked again.
        return refusesOvertaken ? change.relyingOn(change.basis().unlessOvertaken(change.named())) : change;
    }

    private Edit editOf(Row row) {
        return new Edit(
                mode, row.json(), writer.call().write().version(), writer.call().advertisers());
    }

    private static Checked refuseRepeat(Checked checked, Map<String, Integer> rowById) {
        if (checked instanceof Planned planned) {
            Integer earlier =
                    rowById.putIfAbsent(planned.after().id(), planned.row().number());
            if (earlier != null) {
                return new Fault(
                        planned.row(), planned.after().id(), Problem.invalid("id", "is also the id of row " + earlier));
            }
        }
        return checked;
    }

    /** Counts the faults, and keeps those of the first rows. */
    private static final class Faults {
        private final NavigableMap<Integer, Fault> firstByRow = new TreeMap<>();
        private int count;
        private boolean allStale = true;
        private boolean anyForbidden;

        void add(Fault fault) {
            count++;
            anyForbidden |= fault.problem().status() == Status.FORBIDDEN;
            allStale &= fault.problem().status() == Status.STALE;
            firstByRow.put(fault.row().number(), fault);
            if (firstByRow.size() > MAX_LISTED_FAULTS) {
                firstByRow.pollLastEntry();
            }
        }

        Problem refusal(String consequence) {
            ArrayNode listed = Json.MAPPER.createArrayNode();
            firstByRow.values().forEach(fault -> listed.add(fault.json()));
            String detail = "%d %s %s, so %s"
                    .formatted(count, count == 1 ? "row is" : "rows are", allStale ? "stale" : "invalid", consequence);
            return new Problem(anyForbidden ? Status.FORBIDDEN : allStale ? Status.STALE : Status.BAD_REQUEST, detail)
                    .with("error_count", count)
                    .with("errors", listed);
        }
    }
}
