package org.tamberlane.escrow.notice;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;

/**
 * One shard's uncommitted wins on a bidder's disk, in segments that are numbered from 1. No call blocks. A result
 * completes on the control thread, exceptionally if the disk fails, and never if it stalls. One append and one read may be
 * under way at a time, and nothing else is done to a segment meanwhile.
 */
public interface SpoolDisk {
    /** How many segments earlier processes left. They have the first numbers. */
    int inherited();

    /** A segment is full with this many wins. */
    int segmentWins();

    /** Makes the segment if it is new. Completes once the batches are durable. */
    CompletableFuture<Void> append(long segment, List<List<Notice>> batches);

    CompletableFuture<List<Notice>> read(long segment);

    /** What those wins of an inherited or read segment have reserved that no read has given. Null if that is not known. */
    default @Nullable WinSums unread(long segment) {
        return WinSums.NONE;
    }

    /** All that was read of it is on record. One that could be read only in part is kept, and may be mended. */
    void remove(long segment);

    /** Keeps wins that the ledger has refused, for {@link #nextMended} to give after a day or the next start. Completes once they are durable. */
    default CompletableFuture<Void> keepRefused(List<Notice> wins) {
        return CompletableFuture.completedFuture(null);
    }

    /** A removed segment of which more can now be read, or 0 if there is none. */
    default long nextMended() {
        return 0;
    }

    /**
     * Has a win written to a page at once, and synced soon after. Any thread may call it, and pages' numbers only rise. The next
     * process inherits each page that is left as a segment. A disk that fails or stalls leaves wins out.
     */
    void copy(long page, NoticeFields win);

    /** Pages are removed in order. */
    void removePage(long page);

    /** Runs its tasks in order. They add up waiting wins, which takes too long for the thread that renews leases. */
    default Executor counter() {
        return Runnable::run;
    }
}
