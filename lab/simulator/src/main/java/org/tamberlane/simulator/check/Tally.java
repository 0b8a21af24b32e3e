package org.tamberlane.simulator.check;

/** What runs did, to show that the checks had something to judge. */
public final class Tally {
    /** The first are summed over runs, and those from {@link #WORST_CUT_MILLIS} on keep their maximum. */
    public enum Figure {
        EVENTS,
        FAULTS,
        BIDS,
        WINS,
        REPEATED_WINS,
        WINS_AFTER_LOSS,
        WINS_AFTER_WINDOW,
        WINS_PAST_HORIZON,
        WINS_REFUSED,
        WINS_SPOOLED,
        WINS_THE_DISK_REFUSED,
        WINS_LEFT_IN_PAGES,
        BAD_SECTORS,
        TIMELY_WINS_COMMITTED_LATE,
        CORRECTIONS,
        FINAL_LOSSES,
        CLICKS,
        CONVERSIONS,
        EDITS,
        EDITS_REFUSED,
        PATCHES,
        SUPERSEDED_REPEATS,
        MIDNIGHTS,
        BIDS_JUST_AFTER_MIDNIGHT,
        RESTORES,
        EXPIRED_LEASES,
        GROUP_EDITS,

        SHARES_DIVIDED,
        DEFERRED_WINS_CHARGED,
        WINS_CHARGED_ON_A_LATER_LINE,
        BIDS_NEAR_A_GROUPS_BUDGET,
        WORST_CUT_MILLIS,
        WORST_GAP_MILLIS,
        MOST_BIDDERS
    }

    private final long[] figures = new long[Figure.values().length];

    public void add(Figure figure, long amount) {
        int i = figure.ordinal();
        figures[i] = i < Figure.WORST_CUT_MILLIS.ordinal() ? figures[i] + amount : Math.max(figures[i], amount);
    }

    public void addAll(Tally other) {
        for (Figure figure : Figure.values()) {
            add(figure, other.get(figure));
        }
    }

    public long get(Figure figure) {
        return figures[figure.ordinal()];
    }
}
