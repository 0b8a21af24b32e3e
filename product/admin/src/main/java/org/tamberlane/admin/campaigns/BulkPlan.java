package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.Shards;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Problem.Status;
import org.tamberlane.books.report.Reports;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.file.Row;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.json.Json;

/** Checks every row of a bulk edit against the stored campaigns, and changes nothing. */
record BulkPlan(Shards shards, Edit.Mode mode) {
    private static final int MAX_LISTED_FAULTS = 1_000;
    private static final int THREADS =
            Math.clamp(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2), 1, 4);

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
        shards.catchUp();
        List<Planned> planned = new ArrayList<>();
        List<Fault> faults = new ArrayList<>();
        Map<String, Integer> rowById = new HashMap<>();
        rows.stream()
                .gather(Gatherers.windowFixed(Shards.QUERY_SIZE))
                .gather(Gatherers.mapConcurrent(THREADS, this::checkSome))
                .flatMap(List::stream)
                .map(checked -> refuseRepeat(checked, rowById))
                .forEachOrdered(checked -> {
                    switch (checked) {
                        case Planned valid -> planned.add(valid);
                        case Fault fault -> faults.add(fault);
                    }
                });
        if (!faults.isEmpty()) {
            throw refusal(faults, consequence);
        }
        return planned;
    }

    private List<Checked> checkSome(List<Row> rows) {
        List<Checked> checked = new ArrayList<>();
        List<Parsed> parsed = new ArrayList<>();
        for (Row row : rows) {
            try {
                var edit = new Edit(mode, row.json());
                parsed.add(new Parsed(row, edit.id(), edit));
            } catch (InvalidFieldException e) {
                checked.add(new Fault(row, null, Problem.of(e)));
            }
        }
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
        return checked;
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

    private static Problem refusal(List<Fault> faults, String consequence) {
        faults.sort(Comparator.comparingInt(fault -> fault.row().number()));
        boolean allStale = faults.stream().allMatch(fault -> fault.problem().status() == Status.STALE);
        ArrayNode listed = Json.MAPPER.createArrayNode();
        faults.stream().limit(MAX_LISTED_FAULTS).map(Fault::json).forEach(listed::add);
        String detail = "%d %s %s, so %s"
                .formatted(
                        faults.size(),
                        faults.size() == 1 ? "row is" : "rows are",
                        allStale ? "stale" : "invalid",
                        consequence);
        return new Problem(allStale ? Status.STALE : Status.BAD_REQUEST, detail)
                .with("error_count", faults.size())
                .with("errors", listed);
    }
}
