package org.tamberlane.bidder.notice;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.tamberlane.escrow.message.Message.Renewal;

/**
 * Dates a desk's uncommitted wins, in memory and on disk, by the stamp under which each batch was taken. Once the
 * oldest is overdue, the ledger keeps open every period that it may belong to. The control thread owns it.
 */
final class Arrears {
    /** Wins that this bidder's own disk keeps from the ledger for so long no longer hold up everyone's money. */
    static final long DISK_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A healthy commit takes less. The rest of a period's grace, more than a lease, is for the ledger to hear of it. */
    static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final class Batch {
        final long stampMillis;
        final long takenNanos;
        volatile boolean committed;

        Batch(long stampMillis, long takenNanos) {
            this.stampMillis = stampMillis;
            this.takenNanos = takenNanos;
        }
    }

    private final ArrayDeque<Batch> oldestFirst = new ArrayDeque<>();
    private long watermarkMillis = Renewal.NO_WATERMARK;
    private long forwardingNanos = Long.MIN_VALUE;

    /** Counts a batch until the result is run, on any thread. */
    Runnable add(long stampMillis, long nowNanos) {
        var batch = new Batch(stampMillis, nowNanos);
        oldestFirst.add(batch);
        return () -> batch.committed = true;
    }

    /** {@code forwarding}: wins that once timed out are on their way again, so the wait is the ledger's. */
    void tick(boolean forwarding, long nowNanos) {
        if (forwarding) {
            forwardingNanos = nowNanos;
        }
        Batch oldest;
        while ((oldest = oldestFirst.peek()) != null
                && (oldest.committed
                        || nowNanos - Math.max(oldest.takenNanos, forwardingNanos) >= DISK_PATIENCE_NANOS)) {
            oldestFirst.remove();
        }
        watermarkMillis = oldest != null && nowNanos - oldest.takenNanos >= OVERDUE_NANOS
                ? oldest.stampMillis
                : Renewal.NO_WATERMARK;
    }

    long watermarkMillis() {
        return watermarkMillis;
    }
}
