package org.tamberlane.escrow.quorum;

import java.util.HashMap;
import java.util.Map;
import org.tamberlane.escrow.Terms;

/**
 * Which replicas are answering this node, however late. One that is slow keeps answering, and one that is lost does not. They
 * are asked at every tick, so an edit finds out on arrival how long they have been silent. A node's shards may share it.
 */
public final class Attendance {
    /** An edit that has waited for a round trip is refused after this much silence. */
    static final long SILENCE_NANOS = 350 * Terms.NANOS_PER_MILLI;

    /** An edit need not wait to see whether this ends. A hiccup of a second, a tick and a round trip is no longer. */
    static final long OUTAGE_NANOS = 1_250 * Terms.NANOS_PER_MILLI;

    /** On a clock that gains a tick at most while this process is paused, which is no silence of the others. */
    private final Map<String, Long> heardNanosByReplica = new HashMap<>();

    private final Map<String, Long> firstAskedNanosByReplica = new HashMap<>();
    private long awakeNanos;
    private long tickedNanos;

    public Attendance(long nowNanos) {
        tickedNanos = nowNanos;
    }

    synchronized void tick(long nowNanos) {
        if (nowNanos - tickedNanos > 0) {
            awakeNanos = awakeNanos(nowNanos);
            tickedNanos = nowNanos;
        }
    }

    synchronized void ask(String replica, long nowNanos) {
        firstAskedNanosByReplica.putIfAbsent(replica, awakeNanos(nowNanos));
    }

    synchronized void hear(String replica, long nowNanos) {
        heardNanosByReplica.put(replica, awakeNanos(nowNanos));
    }

    synchronized boolean isAnswering(String replica, long nowNanos) {
        return heardNanosByReplica.containsKey(replica) && !isSilentFor(replica, SILENCE_NANOS, nowNanos);
    }

    /** One that has never answered is silent from when it was first asked. */
    synchronized boolean isSilentFor(String replica, long nanos, long nowNanos) {
        Long sinceNanos = heardNanosByReplica.getOrDefault(replica, firstAskedNanosByReplica.get(replica));
        return sinceNanos != null && awakeNanos(nowNanos) - sinceNanos >= nanos;
    }

    /** Whether no other replica has been heard for this long. */
    synchronized boolean isAlone(String self, long nanos, long nowNanos) {
        return heardNanosByReplica.keySet().stream()
                .allMatch(replica -> replica.equals(self) || isSilentFor(replica, nanos, nowNanos));
    }

    private long awakeNanos(long nowNanos) {
        return awakeNanos + Math.min(nowNanos - tickedNanos, ReplicaEndpoint.TICK_NANOS);
    }
}
