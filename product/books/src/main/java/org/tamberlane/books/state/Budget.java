package org.tamberlane.books.state;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.escrow.wire.Format;

/** What a campaign's daily and total budgets leave, and what counts against them. The running figures are in {@link Sums}. */
public final class Budget {
    /** The largest budget. Lifetime charges above three of these are carried out of the sum that budgets are held to. */
    private static final long CARRY_NANO_USD = 1_000_000_000_000_000_000L;

    private final CampaignBook book;
    private final Timeline timeline;
    private final Sums sums;
    private final int row;

    long lifetimeCarries;

    /** Of the days that have moved to the history since write-offs began to count. */
    long finalLateWriteOffsNanoUsd;

    /** The late write-offs that still count against their own line's day, though a later line has charged or lowered them. */
    long repaidWriteOffsNanoUsd;

    final UnspentBudgets unspent = new UnspentBudgets();

    LaterCharges later = LaterCharges.NONE;

    Budget(CampaignBook book, Timeline timeline) {
        this.book = book;
        this.timeline = timeline;
        this.sums = book.sums;
        this.row = book.row;
    }

    public BigInteger exactLifetimeChargedNanoUsd() {
        return BigInteger.valueOf(lifetimeCarries)
                .multiply(BigInteger.valueOf(CARRY_NANO_USD))
                .add(BigInteger.valueOf(lifetimeChargedNanoUsd()));
    }

    /** Exact up to twice the largest total budget, and no less than that afterwards. */
    public long lifetimeChargedNanoUsd() {
        return sums.rows.get(row, Sums.LIFETIME_CHARGED);
    }

    public long lifetimeCommittedNanoUsd() {
        return sums.lifetimeCommittedNanoUsd(row);
    }

    /** What was written off because a win came after its window or after a final loss, where that counts against budgets. */
    public long lateWriteOffsNanoUsd(Day day) {
        return sums.lateWriteOffsNanoUsd(day.row());
    }

    public long lifetimeLateWriteOffsNanoUsd() {
        return sums.rows.get(row, Sums.LIFETIME_LATE_WRITE_OFFS);
    }

    /** A cut below this recalls the day's money. */
    long neededNanoUsd(Day day) {
        return day.committedNanoUsd() + (timeline.format() >= Format.HARD_GROUPS ? lateWriteOffsNanoUsd(day) : 0);
    }

    long lifetimeNeededNanoUsd() {
        return lifetimeCommittedNanoUsd()
                + (timeline.format() >= Format.HARD_GROUPS ? lifetimeLateWriteOffsNanoUsd() : 0);
    }

    /** See {@link Sums#freeNanoUsd}. */
    public long freeNanoUsd(Day day) {
        return sums.freeNanoUsd(row, day.row());
    }

    /** What its own budgets leave today, whatever its groups' do. */
    public long ownFreeNanoUsd() {
        return isLimitedByOtherDates()
                ? 0
                : sums.ownFreeNanoUsd(row, book.today().row());
    }

    /** What may be granted now. */
    public long grantableNanoUsd() {
        return isLimitedByOtherDates() ? 0 : freeNanoUsd(book.today());
    }

    /** Whether this real day's budget, its own or a group's, is that of a date which it has yet to reach. */
    public boolean isLimitedByOtherDates() {
        return wasOnLaterDate() || book.membership.isLimitedByOtherDates();
    }

    /**
     * Whether the books that a restore lost had the campaign on a later date. They had moved it east, and that date's
     * budget is the one of this real day. Only their wins give a day bills and no bids.
     */
    boolean wasOnLaterDate() {
        Day last = book.days.last();
        return mayBeRealDay(last) && last.hasBills();
    }

    /** Whether a date that these books have yet to reach has begun where a lost move may have put the campaign. */
    private boolean mayBeRealDay(Day day) {
        return day.awaited
                && day.usedNanoUsd() == 0
                && (timeline.epochs.hadBegunAtRestore(day.date())
                        || book.zone().startMillis(day.date()) <= timeline.wallMillis());
    }

    /** What today leaves, in its groups too, for the lost bids of a later date, if the two are one real day. */
    long leftByRealDayNanoUsd(Day day) {
        if (!mayBeRealDay(day)) {
            return Long.MAX_VALUE;
        }
        Day today = book.today();
        long left = Math.max(0, day.budgetNanoUsd() - day.committedNanoUsd() - today.committedNanoUsd());
        for (GroupBook group : book.groups()) {
            left = Math.min(left, group.leftByBothNanoUsd(today.epochDay(), day.epochDay()));
        }
        return left;
    }

    long uncommittedNanoUsd(Day day) {
        return sums.uncommittedNanoUsd(row, day.row());
    }

    /** Whether late write-offs leave a budget too little for a bid, even if all held money returns. */
    public boolean isSpentByWriteOffs() {
        long ofDay = book.today().budgetNanoUsd() - book.today().chargedNanoUsd() - lateWriteOffsNanoUsd(book.today());
        long ofTotal = book.terms.totalNanoUsd() - lifetimeChargedNanoUsd() - lifetimeLateWriteOffsNanoUsd();
        return lifetimeLateWriteOffsNanoUsd() > 0 && Math.min(ofDay, ofTotal) < book.terms.bidNanoUsd();
    }

    void move(Day day, long chargedNanoUsd, long heldNanoUsd) {
        sums.move(row, day.row(), chargedNanoUsd, heldNanoUsd);
    }

    /** Must follow each change of its terms, its listing, its write-offs or the format. */
    void copyToSums() {
        long writeOffs = finalLateWriteOffsNanoUsd;
        for (Day day : book.days.all()) {
            writeOffs = plusLateWriteOffs(writeOffs, day);
        }
        sums.rows.set(row, Sums.LIFETIME_LATE_WRITE_OFFS, Math.max(0, writeOffs - repaidWriteOffsNanoUsd));
        sums.rows.set(row, Sums.TOTAL_BUDGET, book.terms.totalNanoUsd());
        sums.rows.setInt(row, Sums.OPEN, book.listing.open() ? 1 : 0);
        book.membership.recount();
    }

    /** Takes from what a final day left of its budget and its groups'. Returns false if that is too little, or not known. */
    boolean takeUnspent(int epochDay, long nanoUsd) {
        noteUnspent(book.day(epochDay));
        if (!groupsOfRefusals().stream().allMatch(group -> group.hasUnspent(epochDay, nanoUsd, true))
                || !unspent.take(epochDay, nanoUsd)) {
            return false;
        }
        groupsOfRefusals().forEach(group -> group.addFinalBill(epochDay, nanoUsd));
        return true;
    }

    /** Whether a final day is known to have left this much of the campaign's own budget. */
    boolean hasOwnUnspent(int epochDay, long nanoUsd) {
        book.beforeChange();
        noteUnspent(book.day(epochDay));
        return unspent.has(epochDay, nanoUsd);
    }

    void giveBackUnspent(int epochDay, long nanoUsd) {
        noteUnspent(book.day(epochDay));
        unspent.giveBack(epochDay, nanoUsd);
        groupsOfRefusals().forEach(group -> group.addFinalBill(epochDay, -nanoUsd));
    }

    private List<GroupBook> groupsOfRefusals() {
        return timeline.format() >= Format.HARD_GROUPS ? book.groups() : List.of();
    }

    /** What a day has been charged since it became final, which its own line does not show. */
    public long chargedLaterNanoUsd(int epochDay) {
        return later.nanoUsd(epochDay);
    }

    /**
     * For {@link FinalDays}, which checks the budgets. A negative amount is a refund.
     *
     * @param line the open day that shows it
     */
    void chargeFinal(int epochDay, Day line, long nanoUsd) {
        book.beforeChange();
        long ofLine = 0;
        if (nanoUsd != 0 && timeline.format() >= Format.FINAL_DAYS_PAY) {
            ofLine = line.addChargedEarlier(nanoUsd);
            move(line, ofLine, 0);
            if (book.changeableDay(epochDay) == null) {
                later = later.plus(epochDay, nanoUsd);
                addToFinalBill(epochDay, nanoUsd);
            }
        }
        sums.rows.add(row, Sums.LIFETIME_CHARGED, nanoUsd - ofLine);
        book.membership.recount();
    }

    /** Counts an amount against the total budgets alone. */
    void addFinalWriteOff(long nanoUsd) {
        book.beforeChange();
        finalLateWriteOffsNanoUsd = Math.min(finalLateWriteOffsNanoUsd + nanoUsd, Day.MOST_WRITE_OFFS_NANO_USD);
        copyToSums();
    }

    void repayWriteOff(long nanoUsd) {
        book.beforeChange();
        repaidWriteOffsNanoUsd = Math.min(repaidWriteOffsNanoUsd + nanoUsd, Day.MOST_WRITE_OFFS_NANO_USD);
        copyToSums();
    }

    /** Changes what a final day has left of its budget and its groups'. */
    void addToFinalBill(int epochDay, long nanoUsd) {
        noteUnspent(book.day(epochDay));
        unspent.giveBack(epochDay, -nanoUsd);
        for (GroupBook group : book.groups()) {
            // An order gets nothing back for a day before the campaign joined, as it may not have counted that day.
            if (nanoUsd > 0
                    || group.group().id().kind() == GroupId.Kind.ADVERTISER
                    || epochDay >= book.firstDayInOrder) {
                group.addFinalBill(epochDay, nanoUsd);
            }
        }
    }

    /** Takes back some of what a final day was charged. Returns false if final days were not charged that much. */
    boolean refundFinal(int epochDay, Day line, long nanoUsd) {
        long ofOpenDays = book.days.all().stream()
                .filter(day -> !day.isFinal(timeline.oldestStampMillis()))
                .mapToLong(Day::ownChargedNanoUsd)
                .sum();
        if (nanoUsd > 0 && nanoUsd > lifetimeChargedNanoUsd() - ofOpenDays) {
            return false;
        }
        chargeFinal(epochDay, line, -nanoUsd);
        return true;
    }

    /** Keeps the lifetime's charges from overflowing. */
    void carryOver() {
        while (lifetimeChargedNanoUsd() > 3 * CARRY_NANO_USD && timeline.format() >= Format.RECORDS) {
            sums.rows.add(row, Sums.LIFETIME_CHARGED, -CARRY_NANO_USD);
            lifetimeCarries++;
            book.membership.recount();
        }
    }

    /** Keeps what is still needed of a day that moves to the history. */
    void noteRemoval(Day finalDay) {
        finalLateWriteOffsNanoUsd = plusLateWriteOffs(finalLateWriteOffsNanoUsd, finalDay);
        noteUnspent(finalDay);
        book.membership.noteRemoval(finalDay);
    }

    private long plusLateWriteOffs(long nanoUsd, Day day) {
        long ofDay = lateWriteOffsNanoUsd(day) + day.refused().earlierNanoUsd();
        return Math.clamp(nanoUsd + ofDay, 0, Day.MOST_WRITE_OFFS_NANO_USD);
    }

    /** @param finalDay null if it has moved to the history */
    private void noteUnspent(@Nullable Day finalDay) {
        if (finalDay != null && timeline.format() >= Format.REFUSED_BILLS) {
            unspent.note(
                    finalDay.epochDay(),
                    finalDay.budgetNanoUsd() - finalDay.chargedNanoUsd() - lateWriteOffsNanoUsd(finalDay));
        }
    }
}
