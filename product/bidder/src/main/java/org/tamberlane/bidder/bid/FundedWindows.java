package org.tamberlane.bidder.bid;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.tamberlane.escrow.Windows;

/** The {@link FundedSlots} of each billing window that this bidder has met. Any thread may use it. */
final class FundedWindows {
    private final AtomicReferenceArray<FundedSlots> byWindow = new AtomicReferenceArray<>(Windows.COUNT);
    private final FundedSlots ordinary = new FundedSlots();
    private final List<FundedSlots> longer = new CopyOnWriteArrayList<>();

    FundedSlots in(int window) {
        FundedSlots known = window == Windows.ORDINARY ? ordinary : byWindow.get(window);
        return known != null ? known : open(window);
    }

    /** A campaign that has ordinary money is worth trying in a long window too, since only a miss opens its slice there. */
    synchronized void mark(int window, int slot, boolean isFunded) {
        if (isFunded) {
            in(window).markFunded(slot);
        } else {
            in(window).markWorthTrying(slot);
        }
        for (int i = 0; window == Windows.ORDINARY && i < longer.size(); i++) {
            longer.get(i).markWorthTrying(slot);
        }
    }

    /** See {@link FundedSlots#indexed}. Its money may have been announced before a long window was met, so it is tried in each. */
    synchronized void indexed(int slot, long revision) {
        ordinary.indexed(slot, revision);
        for (FundedSlots each : longer) {
            each.indexed(slot, revision);
            each.markWorthTrying(slot);
        }
    }

    private synchronized FundedSlots open(int window) {
        if (byWindow.get(window) == null) {
            longer.add(ordinary.untried());
            byWindow.set(window, longer.getLast());
        }
        return byWindow.get(window);
    }
}
