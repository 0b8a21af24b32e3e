package org.tamberlane.books.state;

import org.jspecify.annotations.Nullable;
import org.tamberlane.books.RecordedWin;
import org.tamberlane.books.WinRow.Timing;
import org.tamberlane.books.released.UnkeptCorrections;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.Format;

/** Moves the money of a bid that has an outcome: out of what is held for it, or else out of what is free. */
final class Charges {
    private final Timeline timeline;
    private final Leases leases;
    private final Periods periods;
    private final Claimants claimants;
    private final KeptMoney kept;

    /** How a win stands after a notice, and whether what its bid reserved beyond its charge is kept for it. */
    record Corrected(RecordedWin win, boolean keeps) {}

    Charges(Timeline timeline, Leases leases, Periods periods, Claimants claimants, KeptMoney kept) {
        this.kept = kept;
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
            RecordedWin win = RecordedWin.of(notice, day.epochDay(), price, Timing.IN_WINDOW);
            if (win.mayBeRepriced() && timeline.format() >= Format.KEPT_FOR_CORRECTIONS) {
                resolve(account, notice.bid(), notice.bid().reservedNanoUsd());
                kept.keep(notice.bid(), notice.bid().reservedNanoUsd() - price);
            } else {
                resolve(account, notice.bid(), price);
            }
            return win;
        }
        long covered = price <= book.uncommittedNanoUsd(day) ? price : 0;
        book.move(day, covered, 0);
        return RecordedWin.of(notice, day.epochDay(), covered, afterLoss ? Timing.AFTER_LOSS : Timing.AFTER_WINDOW);
    }

    /**
     * Takes a further notice of a win. The first readable price or multiplier replaces a missing one. A notice that was
     * taken in time is paid from the bid's own money, even if a late repeat has overtaken it. What a late one adds is
     * paid from free money, or else written off.
     *
     * @param keptBefore whether what the bid reserved beyond its charge has been kept for it
     */
    Corrected correct(
            RecordedWin before, boolean keptBefore, Notice notice, boolean afterLoss, CampaignBook book, Day day) {
        Bid bid = notice.bid();
        boolean reprices = before.isRepricedBy(notice);
        long cost = reprices ? notice.costNanoUsd() : before.costNanoUsd();
        long price = reprices ? RecordedWin.priceNanoUsd(notice) : before.priceNanoUsd();
        boolean ofItsDay = before.day() == bid.day();
        boolean keeps = keptBefore && ofItsDay;
        // The day is first charged all that the win may have, and then gets back what it does not need.
        long paid = before.chargedNanoUsd();
        if (keeps && isInTime(notice)) {
            paid += kept.charge(bid, bid.reservedNanoUsd() - paid);
        } else if (price > paid
                && ofItsDay
                && before.timing() == Timing.AFTER_WINDOW
                && !afterLoss
                && claimants.cover(notice)) {
            LedgerAccount account = accountHolding(notice);
            if (account != null && paid < bid.reservedNanoUsd()) {
                resolve(account, bid, bid.reservedNanoUsd() - paid);
                paid = bid.reservedNanoUsd();
                keeps = true;
            }
        }
        if (price > paid && before.uncoveredNanoUsd() == 0) {
            long free = Math.min(price - paid, book.uncommittedNanoUsd(day));
            book.move(day, free, 0);
            paid += free;
        }
        var after = new RecordedWin(
                before.day(),
                cost,
                Math.min(price, paid),
                cost - price,
                before.timing(),
                reprices ? notice.kind() : before.basis());
        if (keeps && after.mayBeRepriced()) {
            kept.keep(bid, paid - after.chargedNanoUsd());
        } else {
            book.move(day, after.chargedNanoUsd() - paid, 0);
        }
        return new Corrected(after, keeps);
    }

    /** As {@link #correct}, before {@link Format#KEPT_FOR_CORRECTIONS}. */
    RecordedWin correctUnkept(RecordedWin before, Notice notice, boolean afterLoss, CampaignBook book, Day day) {
        boolean claimed = before.isWrittenOffAsLate()
                && !afterLoss
                && before.day() == notice.bid().day()
                && claimants.cover(notice);
        LedgerAccount account = claimed ? accountHolding(notice) : null;
        RecordedWin after = UnkeptCorrections.correct(
                before, notice, timeline.format(), book.uncommittedNanoUsd(day), account != null);
        if (account != null) {
            resolve(account, notice.bid(), after.chargedNanoUsd());
        } else {
            book.move(day, after.chargedNanoUsd() - before.chargedNanoUsd(), 0);
        }
        return after;
    }
}
