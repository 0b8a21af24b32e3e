package org.tamberlane.bidder.rehearsal;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.notice.NoticeCommitter;
import org.tamberlane.escrow.notice.SpoolDisk;
import org.tamberlane.escrow.wire.Format;

/** A real notice committer with no ledger behind it: a stand-in gives every notice a receipt. One thread steps it. */
final class PlayLedger {
    /** The committer's clock runs fast, so that it sends its batches without waiting. */
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final ArrayDeque<Message> fromCommitter = new ArrayDeque<>();
    private final NoticeCommitter committer;
    private long clockNanos = System.nanoTime();
    private int receipts;

    PlayLedger() {
        committer = new NoticeCommitter(
                0, new NoDisk(), (_, message) -> fromCommitter.add(message), new SplittableRandom(), clockNanos);
    }

    NoticeCommitter committer() {
        return committer;
    }

    int receipts() {
        return receipts;
    }

    void step() {
        clockNanos += STEP_NANOS;
        committer.tick("stand-in", 0, LedgerTerms.UNKNOWN, clockNanos);
        while (!fromCommitter.isEmpty()) {
            var batch = (NoticeMessage.Notices) Wire.decode(Wire.encode(fromCommitter.remove(), Format.NEWEST));
            int count = batch.notices().size();
            committer.receive(
                    new NoticeMessage.Receipts(0, batch.batch(), Collections.nCopies(count, Receipt.SAVED)),
                    clockNanos);
            receipts += count;
        }
    }

    /** Receipts come in the same step, so the committer never needs its spool. */
    private static final class NoDisk implements SpoolDisk {
        @Override
        public int inherited() {
            return 0;
        }

        @Override
        public int segmentWins() {
            return 1;
        }

        @Override
        public CompletableFuture<Void> append(long segment, List<List<Notice>> batches) {
            return CompletableFuture.failedFuture(new UnsupportedOperationException());
        }

        @Override
        public CompletableFuture<List<Notice>> read(long segment) {
            return CompletableFuture.failedFuture(new UnsupportedOperationException());
        }

        @Override
        public void remove(long segment) {}

        @Override
        public void copy(long page, NoticeFields win) {}

        @Override
        public void removePage(long page) {}
    }
}
