package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.Shard;
import org.tamberlane.admin.Shards;
import org.tamberlane.admin.http.HeavyWork;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Problem.Status;
import org.tamberlane.books.report.Reports;
import org.tamberlane.books.report.Usage;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.file.Row;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.json.Json;

/**
 * Checks every row of a bulk edit against the stored campaigns, and changes nothing.
 *
 * @param takeHeap is told of the plan's size as it grows, and may wait or refuse
 */
record BulkPlan(Shards shards, Edit.Mode mode, LongConsumer takeHeap) {
    private static final int MAX_LISTED_FAULTS = 1_000;

    /** How many JSON values one thread keeps parsed, to look their campaigns up together. */
    private static final int MAX_PARSED_VALUES = 50_000;

    sealed interface Checked permits Planned, Fault {}

    /** A valid row. */
    record Planned(Row row, Change change) implements Checked {}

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

    private record Parsed(Row row, String id, Edit edit) {}

    /** Throws a problem that names the rows at fault, if any is. */
    List<Planned> check(List<Row> rows, String consequence) {
        shards.catchUpOrRefuse();
        List<Planned> planned = new ArrayList<>();
        var faults = new Faults();
        Map<String, Integer> rowById = new HashMap<>();
        rows.stream()
                .gather(Gatherers.windowFixed(Shards.QUERY_SIZE))
                .gather(Gatherers.mapConcurrent(HeavyWork.BULK_EDITS.threads(), this::checkSome))
                .peek(some -> takeHeap.accept(heapBytes(some)))
                .flatMap(List::stream)
                .map(checked -> refuseRepeat(checked, rowById))
                .forEachOrdered(checked -> {
                    switch (checked) {
                        case Planned valid -> planned.add(valid);
                        case Fault fault -> faults.add(fault);
                    }
                });
        if (faults.count > 0) {
            throw faults.refusal(consequence);
        }
        Map<Shard, Usage> growth = new HashMap<>();
        planned.forEach(row ->
                growth.merge(shards.of(row.change().after().id()), row.change().growth(), Usage::plus));
        growth.forEach(Editor::requireRoom);
        return planned;
    }

    private static long heapBytes(List<Checked> rows) {
        return rows.stream()
                .mapToLong(
                        row -> row instanceof Planned planned ? planned.change().heapBytes() : 0)
                .sum();
    }

    private List<Checked> checkSome(List<Row> rows) {
        List<Checked> checked = new ArrayList<>();
        for (Iterator<Row> each = rows.iterator(); each.hasNext(); ) {
            HeavyWork.BULK_EDITS.run(() -> checkParsed(parseSome(each, checked), checked));
        }
        return checked;
    }

    private List<Parsed> parseSome(Iterator<Row> rows, List<Checked> checked) {
        List<Parsed> parsed = new ArrayList<>();
        for (long values = 0; values < MAX_PARSED_VALUES && rows.hasNext(); ) {
            Row row = rows.next();
            try {
                var edit = new Edit(mode, row.json());
                parsed.add(new Parsed(row, edit.id(), edit));
                values += countValues(edit.json());
            } catch (InvalidFieldException e) {
                checked.add(new Fault(row, null, Problem.of(e)));
            }
        }
        return parsed;
    }

    private static long countValues(JsonNode json) {
        long count = 1;
        for (JsonNode inner : json) {
            count += countValues(inner);
        }
        return count;
    }

    private void checkParsed(List<Parsed> parsed, List<Checked> checked) {
        Map<String, Optional<PackedCampaign>> stored =
                shards.lookUp(parsed.stream().map(Parsed::id).toList(), Reports::packedCampaign);
        for (Parsed each : parsed) {
            try {
                PackedCampaign before =
                        Objects.requireNonNull(stored.get(each.id())).orElse(null);
                checked.add(new Planned(each.row(), each.edit().against(before)));
            } catch (Problem | InvalidFieldException e) {
                checked.add(new Fault(each.row(), each.id(), Problem.of(e)));
            }
        }
    }

    private static Checked refuseRepeat(Checked checked, Map<String, Integer> rowById) {
        if (checked instanceof Planned(Row row, Change change)) {
            Integer earlier = rowById.putIfAbsent(change.after().id(), row.number());
            if (earlier != null) {
                return new Fault(row, change.after().id(), Problem.invalid("id", "is also the id of row " + earlier));
            }
        }
        return checked;
    }

    /** Counts the faults, and keeps those of the first rows. */
    private static final class Faults {
        private final NavigableMap<Integer, Fault> firstByRow = new TreeMap<>();
        private int count;
        private boolean allStale = true;

        void add(Fault fault) {
            count++;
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
            return new Problem(allStale ? Status.STALE : Status.BAD_REQUEST, detail)
                    .with("error_count", count)
                    .with("errors", listed);
        }
    }
}
