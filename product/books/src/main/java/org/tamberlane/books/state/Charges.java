package org.tamberlane.books.state;

import org.jspecify.annotations.Nullable;
import org.tamberlane.books.RecordedWin;
import org.tamberlane.books.WinRow.Timing;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.Format;

/** Moves the money of a bid that has an outcome: out of what is held for it, or else out of what is free. */
final class Charges {
    private final Timeline timeline;
    private final Leases leases;
    private final Periods periods;
    private final Claimants claimants;

    Charges(Timeline timeline, Leases leases, Periods periods, Claimants claimants) {
        this.timeline = timeline;
        this.leases = leases;
        this.periods = periods;
        this.claimants = claimants;
    }

    /** Whether a bid's money has not lapsed: its period is open, or a claim has kept it for this notice. */
    boolean isInTime(Notice notice) {
        return periods.isOpen(notice.bid().stampMillis()) || claimants.cover(notice);
    }

    /** The account that still holds a bid's price. Only a restore can lose it while the notice is in time. */
    @Nullable
    LedgerAccount accountHolding(Notice notice) {
        Bid bid = notice.bid();
        BrokerLease lease = isInTime(notice) ? leases.get(bid.brokerLease()) : null;
        LedgerAccount account = lease == null ? null : lease.account(bid.campaign(), bid.generation());
        return account != null && account.holds(bid) ? account : null;
    }

    void resolve(LedgerAccount account, Bid bid, long chargedNanoUsd) {
        account.book().beforeChange();
        periods.resolve(account, bid);
        account.release(bid, chargedNanoUsd);
    }

    /** Takes a bid's first win. */
    RecordedWin charge(Notice notice, boolean afterLoss, CampaignBook book, Day day) {
        long price = RecordedWin.priceNanoUsd(notice);
        LedgerAccount account = afterLoss ? null : accountHolding(notice);
        if (account != null) {
            resolve(account, notice.bid(), price);
            return RecordedWin.of(notice, day.epochDay(), price, Timing.IN_WINDOW);
        }
        long covered = price <= book.uncommittedNanoUsd(day) ? price : 0;
        book.move(day, covered, 0);
        return RecordedWin.of(notice, day.epochDay(), covered, afterLoss ? Timing.AFTER_LOSS : Timing.AFTER_WINDOW);
    }

    /**
     * Takes a further notice of a win. The first readable price or multiplier replaces a missing one.
     * A win that was written off as
     * late is charged after all if this notice was taken in time, and only reached the ledger behind its repeat,
     * unless a final loss has released its money already.
     */
    RecordedWin correct(RecordedWin before, Notice notice, boolean afterLoss, CampaignBook book, Day day) {
        boolean reprices = notice.kind().corrects(before.basis()) || replacesZero(notice, before);
        long cost = reprices ? notice.costNanoUsd() : before.costNanoUsd();
        long price = reprices ? RecordedWin.priceNanoUsd(notice) : before.priceNanoUsd();
        long charged = 0;
        if (before.chargedNanoUsd() == before.priceNanoUsd()) {
            // What the budget no longer has room for counts as above the bid.
            price = Math.min(price, before.chargedNanoUsd() + book.uncommittedNanoUsd(day));
            charged = price;
            book.move(day, charged - before.chargedNanoUsd(), 0);
        } else if (before.isWrittenOffAsLate() && !afterLoss && claimants.cover(notice)) {
            LedgerAccount account = accountHolding(notice);
            if (account != null && before.day() == notice.bid().day()) {
                charged = price;
                resolve(account, notice.bid(), charged);
            }
        }
        return new RecordedWin(
                before.day(), cost, charged, cost - price, before.timing(), reprices ? notice.kind() : before.basis());
    }

    private boolean replacesZero(Notice notice, RecordedWin before) {
        return before.lacksMultiplier()
                && before.costNanoUsd() == 0
                && notice.kind() == before.basis()
                && timeline.format() >= Format.PRICE_AFTER_ZERO;
    }
}
