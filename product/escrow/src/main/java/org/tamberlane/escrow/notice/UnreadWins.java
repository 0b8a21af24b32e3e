package org.tamberlane.escrow.notice;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The wins on disk that no read has given yet, by the sums that are stored beside them. The control thread owns it. */
final class UnreadWins {
    private final SpoolDisk disk;
    private final Map<Long, WinSums> bySegment = new HashMap<>();

    /** The segments that were read only in part, and have no sums. */
    private final Set<Long> unknown = new HashSet<>();

    private final SpooledSums total;
    private final long sinceNanos;

    /** Sums also count wins that are on record, and name none, so a spool that is read at once is claimed without them. */
    private boolean overdue;

    UnreadWins(SpoolDisk disk, long nowNanos) {
        this.disk = disk;
        total = new SpooledSums(disk.counter());
        sinceNanos = nowNanos;
        for (long segment = 1; segment <= disk.inherited(); segment++) {
            takeSums(segment);
        }
    }

    void tick(long nowNanos) {
        overdue = nowNanos - sinceNanos >= ClaimSender.OVERDUE_NANOS;
    }

    /** Must follow each read of a segment. */
    void update(long segment) {
        takeSums(segment);
        if (disk.unread(segment) == null) {
            unknown.add(segment);
        } else {
            unknown.remove(segment);
        }
    }

    boolean areAllKnown() {
        return unknown.isEmpty();
    }

    private void takeSums(long segment) {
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
