package org.tamberlane.escrow.notice;

import java.util.ArrayList;
import java.util.List;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.PackedNotices;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.notice.NoticeCommitter.Sender;

/**
 * Packs the notices that any thread adds into batches for the control thread. A message costs as much as dozens of
 * notices, so a small batch waits until the last one is old enough.
 */
final class Intake {
    /** A batch is logged whole, so this is what even a slow ledger commits in a moment. */
    static final int MOST_IN_BATCH = 250;

    private static final int WORTH_A_MESSAGE = 100;

    record Batch(PackedNotices notices, Senders senders) {}

    private final long gapNanos;
    private List<Batch> gathered = new ArrayList<>();
    private final PackedNotices.Packer packer = new PackedNotices.Packer();
    private Senders senders = new Senders();
    private int size;
    private TakenBy takenBy;
    private long nextSmallNanos = Long.MIN_VALUE;

    Intake(long gapNanos, TakenBy takenBy) {
        this.gapNanos = gapNanos;
        this.takenBy = takenBy;
    }

    synchronized void add(NoticeFields notice, Sender sender, int ticket) {
        packer.add(notice.setTakenBy(takenBy));
        senders.add(sender, ticket);
        size++;
        if (packer.size() == MOST_IN_BATCH) {
            finishBatch();
        }
    }

    /** The batches that are due, which are all of them in a {@code hurry}. Later notices are taken in {@code next}. */
    synchronized List<Batch> take(TakenBy next, boolean hurry, long nowNanos) {
        takenBy = next;
        if (size < (hurry || nowNanos >= nextSmallNanos ? 1 : WORTH_A_MESSAGE)) {
            return List.of();
        }
        if (packer.size() > 0) {
            finishBatch();
        }
        List<Batch> due = gathered;
        gathered = new ArrayList<>();
        size = 0;
        nextSmallNanos = nowNanos + gapNanos;
        return due;
    }

    private void finishBatch() {
        gathered.add(new Batch(packer.finish(), senders));
        senders = new Senders();
    }
}
