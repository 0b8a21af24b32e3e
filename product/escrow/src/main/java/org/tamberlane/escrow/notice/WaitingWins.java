package org.tamberlane.escrow.notice;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.PackedNotices;
import org.tamberlane.escrow.notice.DueWins.Due;

/** The uncommitted wins of one moment. The control thread lists them, and the {@link SpoolDisk#counter counter} reads them. */
final class WaitingWins {
    /** For wins that have been in no list yet. */
    static final long UNCOUNTED = -1;

    private record Batch(PackedNotices wins, long fromMillis) {}

    private final List<Batch> batches = new ArrayList<>();
    private final List<SpooledSums> sums = new ArrayList<>();
    final LedgerTerms terms;

    WaitingWins(LedgerTerms terms) {
        this.terms = terms;
    }

    /**
     * Adds a batch, but for the wins whose money had lapsed before they were first listed. Those could only keep the
     * money of other bids.
     *
     * @param fromMillis what this returned for the batch before, or {@link #UNCOUNTED}
     */
    long add(PackedNotices wins, long fromMillis) {
        batches.add(new Batch(wins, fromMillis == UNCOUNTED ? terms.openFromMillis() : fromMillis));
        return batches.getLast().fromMillis;
    }

    void add(SpooledSums leftToDisk) {
        sums.add(leftToDisk);
    }

    /** What claims under this stamp must ask for. */
    Map<Long, Due> dueByTaker(long stampMillis) {
        DueWins due = DueWins.nearlyDue(stampMillis, terms);
        due.stopAtFirst();
        countInto(due);
        if (!due.byTaker().isEmpty()) {
            // Should this process be lost, its claims outlast every win's window.
            due = DueWins.all(terms);
            countInto(due);
        }
        return due.byTaker();
    }

    private void countInto(DueWins due) {
        sums.forEach(each -> each.countInto(due));
        batches.forEach(batch -> due.count(batch.wins, batch.fromMillis));
    }
}
