package org.tamberlane.admin.fleet;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.tamberlane.node.config.Role;
import org.tamberlane.status.NodeReport;
import org.tamberlane.status.Traffic;

/** The latest report of each broker and bidder, and the last minutes of each region's traffic. It is handed its time. */
public final class FleetBoard {
    private static final int HISTORY_SECONDS = 120;
    private static final long SILENT_AFTER_SECONDS = 4;
    private static final long FORGOTTEN_AFTER_SECONDS = Duration.ofMinutes(10).toSeconds();

    /** @param wasReady its report before this one was, so this one's traffic may be from before its problems began */
    record Heard(NodeReport report, long silentSeconds, boolean wasReady) {
        boolean isSilent() {
            return silentSeconds > SILENT_AFTER_SECONDS;
        }
    }

    /** One second's traffic. */
    record Second(Map<String, Traffic> byRegion, List<String> unknownRegions) {
        /** Empty unless all of these regions were known. */
        Optional<Traffic> sumOf(List<String> regions) {
            return regions.stream().anyMatch(unknownRegions::contains)
                    ? Optional.empty()
                    : regions.stream()
                            .map(region -> byRegion.getOrDefault(region, Traffic.NONE))
                            .reduce(Traffic::plus);
        }
    }

    private final Map<String, Heard> heardByName = new HashMap<>();
    private final Deque<Second> history = new ArrayDeque<>();

    public synchronized void hear(NodeReport report) {
        Heard last = heardByName.get(report.name());
        boolean wasReady = last != null && last.report().problems().isEmpty();
        heardByName.put(report.name(), new Heard(report, 0, wasReady));
    }

    /** Call it once a second. */
    public synchronized void tick() {
        heardByName.replaceAll((_, heard) -> new Heard(heard.report(), heard.silentSeconds() + 1, heard.wasReady()));
        heardByName.values().removeIf(heard -> heard.silentSeconds() > FORGOTTEN_AFTER_SECONDS);
    }

    /** Call it after each {@link #tick}. */
    public synchronized void recordTraffic(List<String> unknownRegions) {
        Map<String, Traffic> byRegion = liveBidders().stream()
                .collect(Collectors.toMap(NodeReport::region, NodeReport::traffic, Traffic::plus));
        history.addLast(new Second(byRegion, unknownRegions));
        if (history.size() > HISTORY_SECONDS) {
            history.removeFirst();
        }
    }

    public List<NodeReport> liveBidders() {
        return liveNodes().stream().filter(node -> node.role() == Role.BIDDER).toList();
    }

    public synchronized List<NodeReport> liveNodes() {
        return heardByName.values().stream()
                .filter(heard -> !heard.isSilent())
                .map(Heard::report)
                .toList();
    }

    synchronized Map<String, Heard> heardByName() {
        return Map.copyOf(heardByName);
    }

    /** Oldest first. */
    synchronized List<Second> history() {
        return List.copyOf(history);
    }
}
