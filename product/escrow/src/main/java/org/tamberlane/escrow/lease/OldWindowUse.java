package org.tamberlane.escrow.lease;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.function.IntConsumer;
import org.tamberlane.escrow.message.Report;

/**
 * What accounts had used when the win window changed, until the grantor has acknowledged that. A report has one stamp,
 * so later use waits for the next report, or the old window's money would wait for the new window.
 */
final class OldWindowUse {
    private static final long UNSENT = Long.MAX_VALUE;

    private static final class Use {
        final Report report;

        /** The first renewal that carried it, as all later ones do. */
        long sequence = UNSENT;

        Use(Report report) {
            this.report = report;
        }
    }

    private final Int2ObjectOpenHashMap<Use> byRow = new Int2ObjectOpenHashMap<>();

    void keep(HeldAccount account) {
        byRow.putIfAbsent(account.row, new Use(account.report()));
    }

    /** An account's report for this renewal. */
    Report report(HeldAccount account, long sequence) {
        Use use = byRow.isEmpty() ? null : byRow.get(account.row);
        if (use == null) {
            return account.report();
        }
        use.sequence = Math.min(use.sequence, sequence);
        return account.report().withUseOf(use.report);
    }

    /** @param onHeard takes each row whose later use may now be reported */
    void acknowledge(long sequence, IntConsumer onHeard) {
        for (int row : byRow.isEmpty() ? IntArrays.EMPTY_ARRAY : byRow.keySet().toIntArray()) {
            if (byRow.get(row).sequence <= sequence) {
                byRow.remove(row);
                onHeard.accept(row);
            }
        }
    }

    void forget(int row) {
        byRow.remove(row);
    }

    /** Every row that a report has left use out of is still unacknowledged, so its next report has all. */
    void forgetAll() {
        byRow.clear();
    }
}
