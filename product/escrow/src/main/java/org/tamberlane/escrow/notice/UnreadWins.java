package org.tamberlane.escrow.notice;

import java.util.HashMap;
import java.util.Map;

/** The wins on disk that no read has given yet, by the sums that are stored beside them. The control thread owns it. */
final class UnreadWins {
    private final SpoolDisk disk;
    private final Map<Long, WinSums> bySegment = new HashMap<>();
    private final SpooledSums total;
    private final long sinceNanos;

    /** Sums also count wins that are on record, and name none, so a spool that is read at once is claimed without them. */
    private boolean overdue;

    UnreadWins(SpoolDisk disk, long nowNanos) {
        this.disk = disk;
        total = new SpooledSums(disk.counter());
        sinceNanos = nowNanos;
        for (long segment = 1; segment <= disk.inherited(); segment++) {
            update(segment);
        }
    }

    void tick(long nowNanos) {
        overdue = nowNanos - sinceNanos >= ClaimSender.OVERDUE_NANOS;
    }

    /** Must follow each read of a segment. */
    void update(long segment) {
        WinSums before = bySegment.remove(segment);
        if (before != null) {
            total.remove(before);
        }
        WinSums left = disk.unread(segment);
        if (left != null && !left.isEmpty()) {
            bySegment.put(segment, left);
            total.add(left);
        }
    }

    boolean areClaimed(long segment) {
        return overdue && bySegment.containsKey(segment);
    }

    boolean isEmpty() {
        return bySegment.isEmpty();
    }

    void addTo(WaitingWins waiting) {
        if (overdue) {
            waiting.add(total);
        }
    }
}
