package org.tamberlane.ledger.office;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Each follower's latest doubt. Followers that have heard the same ones choose the same successor. Safe for any thread. */
final class Doubts {
    /** A follower repeats its doubt for as long as it has it. */
    private static final long LIFETIME_NANOS = Duration.ofMillis(200).toNanos();

    private record Heard(Doubt doubt, long nanos) {}

    private final Map<String, Heard> heardByReplica = new ConcurrentHashMap<>();

    void hear(Doubt doubt, long nowNanos) {
        heardByReplica.put(doubt.replica(), new Heard(doubt, nowNanos));
    }

    /**
     * Nobody, unless a majority of the members doubts the leader. Then it is the doubter with the longest log, as the
     * others will vote for it, and among equals the first in line.
     *
     * @param line every member but the leader
     */
    Optional<String> successor(long term, List<String> line, long nowNanos) {
        List<Doubt> current = line.stream()
                .map(heardByReplica::get)
                .filter(Objects::nonNull)
                .filter(heard -> heard.doubt.term() == term && nowNanos - heard.nanos < LIFETIME_NANOS)
                .map(Heard::doubt)
                .toList();
        int members = line.size() + 1;
        return current.size() <= members / 2
                ? Optional.empty()
                : current.stream()
                        .filter(Doubt::fitToLead)
                        .sorted(Comparator.comparingLong(Doubt::lastIndex).reversed())
                        .map(Doubt::replica)
                        .findFirst();
    }
}
