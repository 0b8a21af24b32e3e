package org.tamberlane.escrow.quorum;

import java.util.HashMap;
import java.util.Map;
import org.tamberlane.escrow.Terms;

/** Which replicas are answering this one's embargoes, however late. One that is slow keeps answering, and one that is lost does not. */
final class Attendance {
    static final long SILENCE_NANOS = 350 * Terms.NANOS_PER_MILLI;

    /** On a clock that gains a tick at most while this process is paused, which is no silence of the others. */
    private final Map<String, Long> heardNanosByReplica = new HashMap<>();

    private long awakeNanos;
    private long tickedNanos;

    void tick(long nowNanos) {
        awakeNanos = awakeNanos(nowNanos);
        tickedNanos = nowNanos;
    }

    void hear(String replica, long nowNanos) {
        heardNanosByReplica.put(replica, awakeNanos(nowNanos));
    }

    /** For when there have been no ticks. */
    void forget(long nowNanos) {
        heardNanosByReplica.clear();
        tickedNanos = nowNanos;
    }

    boolean isAnswering(String replica, long nowNanos) {
        Long heardNanos = heardNanosByReplica.get(replica);
        return heardNanos != null && awakeNanos(nowNanos) - heardNanos < SILENCE_NANOS;
    }

    /** Whether no other replica has been heard for this long. */
    boolean isAlone(String self, long nanos, long nowNanos) {
        return heardNanosByReplica.entrySet().stream()
                .allMatch(heard -> heard.getKey().equals(self) || awakeNanos(nowNanos) - heard.getValue() >= nanos);
    }

    private long awakeNanos(long nowNanos) {
        return awakeNanos + Math.min(nowNanos - tickedNanos, ReplicaEndpoint.TICK_NANOS);
    }
}
