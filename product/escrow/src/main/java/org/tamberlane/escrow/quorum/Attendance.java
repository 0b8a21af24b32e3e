package org.tamberlane.escrow.quorum;

import java.util.HashMap;
import java.util.Map;

/** Which replicas are answering this one's holds, however late. One that is slow keeps answering, and one that is lost does not. */
final class Attendance {
    /** Silence is counted in ticks, so that a pause of this process is not taken for one of the others. */
    static final int SILENT_TICKS = 4;

    private final Map<String, Long> heardTickByReplica = new HashMap<>();
    private long ticks;

    void tick() {
        ticks++;
    }

    void hear(String replica) {
        heardTickByReplica.put(replica, ticks);
    }

    /** For when there have been no ticks. */
    void forget() {
        heardTickByReplica.clear();
    }

    boolean isAnswering(String replica) {
        Long heardTick = heardTickByReplica.get(replica);
        return heardTick != null && ticks - heardTick < SILENT_TICKS;
    }
}
