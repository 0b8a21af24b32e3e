package org.tamberlane.books.state;

import java.time.LocalDate;
import java.util.List;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.escrow.wire.Format;

/**
 * All that a notice, a report or a grant needs of a campaign: one cache line for each day, and one for the campaign.
 * Each move of money is checked here against its budgets and its groups'. The sums are part of their campaign's page in a snapshot.
 */
final class Sums {
    // A day's cells, in nano-dollars.
    static final int CHARGED = 0;
    static final int HELD = 1;
    static final int USED = 2;
    static final int RESOLVED = 3;
    static final int LAPSED = 4;
    static final int BUDGET = 5;

    /** Up to {@link Day#MOST_WRITE_OFFS_NANO_USD}. */
    static final int LATE_WRITE_OFFS = 6;

    /** Half a cell, which is 1 while the day has a {@link Day#earlier}. */
    static final int SHARES = 14;

    // A campaign's cells. The last two are copies.
    static final int LIFETIME_CHARGED = 0;
    static final int LIFETIME_HELD = 1;
    static final int LEASED = 2;
    static final int WANTING_ACCOUNTS = 3;
    static final int TOTAL_BUDGET = 4;
    static final int LIFETIME_LATE_WRITE_OFFS = 5;

    // Halves of its other cells.
    static final int CHANGES = 12;
    private static final int SNAPSHOTS_SEEN = 13;

    /** 1 while its listing is open. */
    static final int OPEN = 14;

    /** The bit of a campaign's name that is set if it has a {@link Membership} in any group. */
    private static final int MEMBER = Integer.MIN_VALUE;

    /** A campaign's number, or a day's date. */
    private static final int NAME = 15;

    private static final int CELLS = 8;

    final Arena rows = new Arena();
    private final Timeline timeline;
    private final List<CampaignBook> books;
    private int snapshots;

    Sums(Timeline timeline, List<CampaignBook> books) {
        this.timeline = timeline;
        this.books = books;
    }

    int add(int name) {
        int row = rows.allocate(CELLS);
        rows.setInt(row, NAME, name);
        return row;
    }

    void remove(int row) {
        rows.free(row, CELLS);
    }

    CampaignBook book(int campaign) {
        return books.get(rows.getInt(campaign, NAME) & ~MEMBER);
    }

    void markAsMember(int campaign) {
        rows.setInt(campaign, NAME, rows.getInt(campaign, NAME) | MEMBER);
    }

    /** What a budget, or a share of one, leaves beside what is taken. */
    static long left(long budgetNanoUsd, long takenNanoUsd) {
        return budgetNanoUsd == CampaignTerms.UNLIMITED ? budgetNanoUsd : Math.max(0, budgetNanoUsd - takenNanoUsd);
    }

    long committedNanoUsd(int day) {
        return rows.get(day, CHARGED) + rows.get(day, HELD);
    }

    long lifetimeCommittedNanoUsd(int campaign) {
        return rows.get(campaign, LIFETIME_CHARGED) + rows.get(campaign, LIFETIME_HELD);
    }

    long lateWriteOffsNanoUsd(int day) {
        return timeline.format() >= Format.LATE_WRITE_OFFS ? rows.get(day, LATE_WRITE_OFFS) : 0;
    }

    /** What every budget over a day leaves for grants. Late write-offs count, as the exchange bills them. */
    long freeNanoUsd(int campaign, int day) {
        long own = ownFreeNanoUsd(campaign, day);
        return isMember(campaign) ? Math.min(own, book(campaign).membership.freeNanoUsd(rows.getInt(day, NAME))) : own;
    }

    /** The same, were the campaign in no group. */
    long ownFreeNanoUsd(int campaign, int day) {
        return Math.min(
                left(rows.get(day, BUDGET), committedNanoUsd(day) + lateWriteOffsNanoUsd(day)),
                left(
                        rows.get(campaign, TOTAL_BUDGET),
                        lifetimeCommittedNanoUsd(campaign) + rows.get(campaign, LIFETIME_LATE_WRITE_OFFS)));
    }

    /** What every budget leaves beside charged and held money. A late win may be charged from it. */
    long uncommittedNanoUsd(int campaign, int day) {
        long ofTotal = rows.get(campaign, TOTAL_BUDGET) - lifetimeCommittedNanoUsd(campaign);
        long own = Math.max(0, Math.min(rows.get(day, BUDGET) - committedNanoUsd(day), ofTotal));
        if (!isMember(campaign)) {
            return own;
        }
        Membership groups = book(campaign).membership;
        return Math.min(
                own,
                Math.min(
                        groups.uncommittedNanoUsd(rows.getInt(day, NAME)),
                        groups.uncommittedNanoUsd(GroupBalance.LIFETIME)));
    }

    /** Changes a day's charged and held money. */
    void move(int campaign, int day, long chargedNanoUsd, long heldNanoUsd) {
        check(campaign, day, chargedNanoUsd, heldNanoUsd);
        beforeChange(campaign);
        rows.add(day, CHARGED, chargedNanoUsd);
        rows.add(day, HELD, heldNanoUsd);
        rows.add(campaign, LIFETIME_CHARGED, chargedNanoUsd);
        rows.add(campaign, LIFETIME_HELD, heldNanoUsd);
        if (chargedNanoUsd + heldNanoUsd != 0) {
            recountGroups(campaign);
        }
    }

    /** For a bid whose money a restore has released, and whose budget was another than the one in force. */
    void chargeAboveBudget(int campaign, int day, long nanoUsd) {
        beforeChange(campaign);
        rows.add(day, CHARGED, nanoUsd);
        rows.add(campaign, LIFETIME_CHARGED, nanoUsd);
        recountGroups(campaign);
    }

    /** The sum of a day's charged and held money may rise only within both budgets. */
    void check(int campaign, int day, long chargedNanoUsd, long heldNanoUsd) {
        if ((chargedNanoUsd + heldNanoUsd > 0 && chargedNanoUsd + heldNanoUsd > uncommittedNanoUsd(campaign, day))
                || rows.get(day, CHARGED) + chargedNanoUsd < 0
                || rows.get(day, HELD) + heldNanoUsd < 0) {
            throw broken(campaign, day, chargedNanoUsd, heldNanoUsd);
        }
    }

    /** As {@link CampaignBook#beforeChange}, but it reads the book only for its first change after a snapshot. */
    void beforeChange(int campaign) {
        rows.setInt(campaign, CHANGES, rows.getInt(campaign, CHANGES) + 1);
        if (rows.getInt(campaign, SNAPSHOTS_SEEN) != snapshots) {
            rows.setInt(campaign, SNAPSHOTS_SEEN, snapshots);
            book(campaign).beforeChange();
        }
    }

    void noteSnapshot() {
        snapshots++;
    }

    private boolean isMember(int campaign) {
        return (rows.getInt(campaign, NAME) & MEMBER) != 0;
    }

    private void recountGroups(int campaign) {
        if (isMember(campaign)) {
            book(campaign).membership.recount();
        }
    }

    private IllegalStateException broken(int campaign, int day, long chargedNanoUsd, long heldNanoUsd) {
        return new IllegalStateException("campaign %s on %s: charging %d and holding %d more, with %d held and %d free"
                .formatted(
                        book(campaign).id,
                        LocalDate.ofEpochDay(rows.getInt(day, NAME)),
                        chargedNanoUsd,
                        heldNanoUsd,
                        rows.get(day, HELD),
                        uncommittedNanoUsd(campaign, day)));
    }
}
