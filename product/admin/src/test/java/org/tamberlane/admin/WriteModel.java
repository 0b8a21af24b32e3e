package org.tamberlane.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One campaign, order or advertiser as the manual describes it, if writes are made one at a time on the latest state.
 * Settings are held by their paths, such as {@code targeting.countries}.
 */
final class WriteModel {
    private static final String REST = "rest";
    private static final List<String> AMOUNTS = List.of("daily_budget", "total_budget", "bid_cpm");
    private static final Set<String> NAMES = Set.of("name", "labels");
    private static final Set<String> PARTS =
            Set.of("status", "daily_budget", "total_budget", "bid_cpm", "end_time", "name", "labels", REST);
    private static final List<String> STATUSES = List.of("archived", "paused", "active");

    private final String kind;
    private final Map<String, Long> setAt = new HashMap<>();
    private Map<String, JsonNode> settings;
    private long version = 1;
    private long writes;
    private long changedAt;

    /**
     * @param version zero if it names none
     * @param expected the conditions on single fields
     * @param fence the number of writes that its sender had seen
     */
    record Write(
            boolean replaces,
            Map<String, JsonNode> fields,
            long version,
            boolean onlyCreates,
            Map<String, String> expected,
            long fence,
            boolean refusesOvertaken,
            boolean isLimited) {
        static final long NO_FENCE = Long.MAX_VALUE;

        Set<String> parts() {
            return replaces
                    ? PARTS
                    : fields.keySet().stream().map(WriteModel::partOf).collect(Collectors.toSet());
        }
    }

    WriteModel(String kind, JsonNode created) {
        this.kind = kind;
        settings = settingsOf(created);
    }

    static Map<String, JsonNode> settingsOf(JsonNode answer) {
        Map<String, JsonNode> found = new TreeMap<>();
        answer.forEachEntry(found::put);
        answer.path("targeting").forEachEntry((name, list) -> found.put("targeting." + name, list));
        found.keySet().removeAll(Set.of("id", "version", "warnings", "targeting"));
        return found;
    }

    Map<String, JsonNode> settings() {
        return settings;
    }

    long version() {
        return version;
    }

    long writes() {
        return writes;
    }

    /** Each status with which it may be refused now. If there is none, it must be made. */
    Set<Integer> refusals(Write write) {
        Map<String, JsonNode> after = resultOf(write);
        Set<Integer> statuses = new TreeSet<>();
        if (after.equals(settings)) {
            return statuses;
        }
        if (!isValid(after)) {
            statuses.add(400);
        }
        if (write.isLimited() && kind.equals("advertisers") && liftsALimit(after)) {
            statuses.add(403);
        }
        if (isStale(write) || isFenced(write, after) || (write.refusesOvertaken() && isOvertaken(write, after))) {
            statuses.add(412);
        }
        return statuses;
    }

    void make(Write write) {
        Map<String, JsonNode> after = resultOf(write);
        writes++;
        write.parts().stream().filter(part -> !NAMES.contains(part)).forEach(part -> setAt.put(part, writes));
        if (!after.equals(settings)) {
            settings = after;
            version++;
            changedAt = writes;
        }
    }

    private Map<String, JsonNode> resultOf(Write write) {
        Map<String, JsonNode> after = new TreeMap<>(settings);
        if (write.replaces()) {
            after.keySet().removeIf(field -> !(write.isLimited() && field.startsWith("fee_")));
        }
        after.putAll(write.fields());
        after.values().removeIf(JsonNode::isNull);
        JsonNode verdicts = value(settings, "creatives").at("/0/exchanges");
        if (!verdicts.isMissingNode() && write.version() != version) {
            ArrayNode ads = value(after, "creatives").deepCopy();
            ((ObjectNode) ads.get(0)).set("exchanges", verdicts);
            after.put("creatives", ads);
        }
        return after;
    }

    private boolean isValid(Map<String, JsonNode> after) {
        boolean lacksFlight = text(after, "pacing").equals("flight")
                && !(after.containsKey("total_budget") && after.containsKey("end_time"));
        boolean endsFirst =
                after.containsKey("start_time") && !end(after).isAfter(Instant.parse(text(after, "start_time")));
        boolean newMinimumIsHigh = changes(after, "min_bid_cpm")
                && after.containsKey("min_bid_cpm")
                && amount(after, "min_bid_cpm") > amount(after, "bid_cpm");
        boolean leavesOrder = settings.containsKey("order") && changes(after, "order");
        // Each group has a member in UTC.
        boolean strandsMember = !kind.equals("campaigns")
                && after.containsKey("daily_budget")
                && !text(after, "time_zone").equals("UTC");
        return !(lacksFlight || endsFirst || newMinimumIsHigh || leavesOrder || strandsMember);
    }

    private boolean liftsALimit(Map<String, JsonNode> after) {
        return Stream.of("status", "daily_budget", "total_budget").anyMatch(part -> loosens(after, part))
                || capOf(after) > capOf(settings)
                || (settings.containsKey("daily_budget") && changes(after, "time_zone"));
    }

    private boolean isStale(Write write) {
        return write.onlyCreates()
                || (write.version() != 0 && write.version() != version)
                || write.expected().entrySet().stream()
                        .anyMatch(each -> !each.getValue()
                                .equals(value(settings, each.getKey()).asText("none")));
    }

    private boolean isFenced(Write write, Map<String, JsonNode> after) {
        return PARTS.stream().anyMatch(part -> isSetSince(part, write) && loosens(after, part));
    }

    private boolean isOvertaken(Write write, Map<String, JsonNode> after) {
        return NAMES.stream().anyMatch(field -> changes(after, field))
                ? changedAt > write.fence() || PARTS.stream().anyMatch(part -> isSetSince(part, write))
                : write.parts().stream().anyMatch(part -> isSetSince(part, write));
    }

    private boolean isSetSince(String part, Write write) {
        return setAt.getOrDefault(part, 0L) > write.fence();
    }

    private boolean loosens(Map<String, JsonNode> after, String part) {
        return switch (part) {
            case "status" -> STATUSES.indexOf(text(after, part)) > STATUSES.indexOf(text(settings, part));
            case "end_time" -> end(after).isAfter(end(settings));
            case REST ->
                Stream.concat(after.keySet().stream(), settings.keySet().stream())
                        .anyMatch(field -> partOf(field).equals(REST) && changes(after, field));
            default -> AMOUNTS.contains(part) && amount(after, part) > amount(settings, part);
        };
    }

    private boolean changes(Map<String, JsonNode> after, String field) {
        return !value(after, field).equals(value(settings, field));
    }

    private static String partOf(String field) {
        return PARTS.contains(field) ? field : REST;
    }

    /** All caps of these tests are for the same time. */
    private static int capOf(Map<String, JsonNode> all) {
        return value(all, "frequency_caps").at("/0/impressions").asInt(Integer.MAX_VALUE);
    }

    private static Instant end(Map<String, JsonNode> all) {
        return all.containsKey("end_time") ? Instant.parse(text(all, "end_time")) : Instant.MAX;
    }

    private static double amount(Map<String, JsonNode> all, String field) {
        return value(all, field).asDouble(Double.POSITIVE_INFINITY);
    }

    private static String text(Map<String, JsonNode> all, String field) {
        return value(all, field).asText();
    }

    private static JsonNode value(Map<String, JsonNode> all, String field) {
        return all.getOrDefault(field, MissingNode.getInstance());
    }
}
