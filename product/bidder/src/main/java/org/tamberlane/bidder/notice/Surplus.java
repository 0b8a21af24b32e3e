package org.tamberlane.bidder.notice;

import java.util.function.Predicate;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.notice.NoticeCommitter;

/** One thread's guess at which notices make up a flood of repeats. The ledger says only how many of them did. */
final class Surplus {
    static final int ALL_SURPLUS_AT = 20_000;

    private static final int SLOT_BITS = 16;
    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    private final int[] seen = new int[1 << SLOT_BITS];
    private final Predicate<NoticeFields> isPastWindow;

    Surplus(Predicate<NoticeFields> isPastWindow) {
        this.isPastWindow = isPastWindow;
    }

    /** If the queue to the ledger grows all the same, the repeats are of wins that others took, and any notice may be one. */
    boolean includes(NoticeFields notice, NoticeCommitter committer) {
        return committer.seesMostlyRepeats()
                && (comesAgain(notice) || isPastWindow.test(notice) || committer.awaitedWins() >= ALL_SURPLUS_AT);
    }

    private boolean comesAgain(NoticeFields notice) {
        long sender = (notice.lease() * SPREAD + notice.shard()) * SPREAD + notice.thread();
        long hash = (sender * SPREAD + notice.number()) * SPREAD;
        int slot = (int) (hash >>> -SLOT_BITS);
        int before = seen[slot];
        seen[slot] = Long.hashCode(hash) | 1;
        return seen[slot] == before;
    }
}
