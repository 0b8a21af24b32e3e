package org.tamberlane.consensus.gate;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells a replica that it is no member of a shard. Its own log can't, as a leader stops sending before the last list of a
 * removal, so it goes by the leader's testimony. Safe for any thread.
 */
public final class Departure {
    /** For some of this time, permits still need a majority of the former members. */
    private static final long FAREWELL_NANOS = Duration.ofSeconds(10).toNanos();

    private record Absence(List<String> members, long firstHeardNanos, long lastHeardNanos) {}

    private final String self;
    private volatile @Nullable Absence absence;

    public Departure(String self) {
        this.self = self;
    }

    /** Call it only while no leader sends this replica anything. */
    public synchronized void hear(Testimony testimony, Position own, long nowNanos) {
        List<List<String>> lists = testimony.memberLists();
        if (testimony.leads() && testimony.last().reaches(own)) {
            Absence known = absence;
            absence = lists.stream().anyMatch(members -> members.contains(self))
                    ? null
                    : new Absence(lists.getFirst(), known == null ? nowNanos : known.firstHeardNanos, nowNanos);
        }
    }

    /** A leader sends to this replica again, or it leads itself. */
    public void cancel() {
        absence = null;
    }

    /** The members, if they are known not to include this replica. */
    public Optional<List<String>> members() {
        return Optional.ofNullable(absence).map(Absence::members);
    }

    /** Whether the shard has done without this replica for so long that nothing needs it any more. */
    public boolean isComplete() {
        Absence known = absence;
        return known != null && known.lastHeardNanos - known.firstHeardNanos >= FAREWELL_NANOS;
    }
}
