package org.tamberlane.books.state;

import java.util.Objects;
import java.util.stream.IntStream;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.wire.Format;

/**
 * Holds a campaign's leased money on both days around its midnight, so that none need be recalled. The accounts move to
 * the new day beforehand, and the old day keeps a share of what they hold until its last bids have settled.
 */
public final class SharedDays {
    private final CampaignBook book;
    private final Days days;
    private final Accounts table;
    private final Timeline timeline;

    /** Only recalled money can be bid on this epoch day, which is over. Zero for none. */
    int recalledDay;

    SharedDays(CampaignBook book, Accounts table, Timeline timeline) {
        this.book = book;
        this.days = book.days;
        this.table = table;
        this.timeline = timeline;
    }

    /** The day that an account's totals are counted on, for the pacer. Tomorrow's accounts count on today. */
    public Day countedOn(Day ofAccount) {
        return ofAccount.earlier() != null && ofAccount.equals(days.tomorrow()) ? days.today() : ofAccount;
    }

    /** The most that yesterday lets it grant, which is any amount but for the first seconds of a day. */
    public long freeYesterdayNanoUsd() {
        return freeEarlierNanoUsd(days.today());
    }

    /** Must go with a recall. The new generation's money can't be bid on the day before, so it needs no room there. */
    void leaveYesterday() {
        Day earlier = days.today().earlier();
        if (earlier != null && takesBids(earlier)) {
            recalledDay = earlier.epochDay();
        }
    }

    /** What the day before leaves for a grant to an account of this day. Money that can be bid on either needs room in both. */
    long freeEarlierNanoUsd(Day day) {
        Day earlier = day.earlier();
        return earlier != null && takesBids(earlier) ? book.budget.freeNanoUsd(earlier) : Long.MAX_VALUE;
    }

    /**
     * Changes what an account of this day holds, and the day before's share of it.
     *
     * @param settlesEarlier what it releases was reserved by a bid of the day before, which pays the charge
     */
    void moveShared(Day day, long chargedNanoUsd, long heldNanoUsd, boolean settlesEarlier) {
        Day earlier = Objects.requireNonNull(day.earlier());
        long sharedChange = settlesEarlier || takesBids(earlier) ? heldNanoUsd : 0;
        long chargedEarlier = settlesEarlier ? chargedNanoUsd : 0;
        book.sums.check(book.row, earlier.row(), chargedEarlier, Math.max(sharedChange, -earlier.sharedNanoUsd));
        book.budget.move(day, chargedNanoUsd - chargedEarlier, heldNanoUsd);
        limitShare(day, sharedChange);
        book.sums.rows.add(earlier.row(), Sums.CHARGED, chargedEarlier);
        book.sums.rows.add(book.row, Sums.LIFETIME_CHARGED, chargedEarlier);
        book.membership.recount();
    }

    /** Changes the day before's share, within what this one holds. It follows every account's move, so their order does not matter. */
    static void limitShare(Day day, long moreNanoUsd) {
        Day earlier = Objects.requireNonNull(day.earlier());
        earlier.setShared(Math.clamp(earlier.sharedNanoUsd + moreNanoUsd, 0, day.heldNanoUsd()));
    }

    /** Opens the next day and moves the current accounts to it, leaving their money held today too, if it can. */
    boolean share(Day next) {
        int[] current = book.accounts
                .intStream()
                .filter(account -> table.rows.getInt(account, Accounts.GENERATION) == book.listing.generation())
                .toArray();
        long held = IntStream.of(current).mapToLong(book::heldNanoUsd).sum();
        // After a false date, or a move across the date line, today may be sharing with another day still.
        boolean sharing = days.isShared(days.today()) && timeline.format() >= Format.DAYS_SHARE_ONCE;
        boolean fitsGroups = held <= book.membership.uncommittedNanoUsd(next.epochDay())
                && !(timeline.format() >= Format.DOUBTED_DATES
                        && book.groups().stream().anyMatch(GroupBook::hasWaitingBudget));
        if (sharing || held > next.budgetNanoUsd() || !fitsGroups || !days.openTomorrow(next)) {
            return false;
        }
        IntStream.of(current).forEach(account -> table.moveTo(account, next));
        recalledDay = 0;
        next.setHeld(held);
        days.today().sharedNanoUsd = held;
        book.membership.recount();
        return true;
    }

    /** A day lets go of its share once its last bids' period has closed, but for what uncommitted wins claim, and what is still open under an earlier, longer window. */
    void endSharing(Claimants claimants) {
        for (Day day : days.all()) {
            Day earlier = day.earlier();
            long last = earlier == null ? 0 : Timeline.periodOf(earlier.sharedUntilStampMillis);
            if (earlier != null && hasClosedForShares(last)) {
                // Not only what a closing has kept: a bid's money may have been reported under a later stamp.
                long claimed = book.accountsOf(day)
                        .filter(account -> !table.isLong(account))
                        .mapToLong(account -> Math.min(
                                book.heldNanoUsd(account),
                                Claim.sum(
                                        claimants.claimedNanoUsd(table.id(account)),
                                        table.openUpToNanoUsd(account, last, timeline))))
                        .sum();
                earlier.setShared(Math.min(earlier.sharedNanoUsd, claimed));
                day.setEarlier(earlier.sharedNanoUsd == 0 ? null : earlier);
            }
        }
    }

    /** A day that began to share twice lost count of the first share, which then stayed held. */
    void releaseLostShares() {
        for (Day day : days.all()) {
            long held = day.sharedNanoUsd
                    + book.accountsOf(day).mapToLong(book::heldNanoUsd).sum();
            if (held < day.heldNanoUsd()) {
                book.beforeChange();
                day.setHeld(held);
            }
        }
    }

    private boolean hasClosedForShares(long period) {
        return period < timeline.firstOpenPeriod()
                || (timeline.format() >= Format.OWN_SHARES
                        && period < Timeline.periodOf(timeline.ledgerMillis())
                        && !timeline.isOpen(period));
    }

    private boolean takesBids(Day earlier) {
        return timeline.ledgerMillis() <= earlier.sharedUntilStampMillis && earlier.epochDay() != recalledDay;
    }
}
