package org.tamberlane.books.pacing;

import java.util.Arrays;

/**
 * A campaign's open bids by when they were made, oldest first, with the part of each cohort that has won or is finally
 * lost. Amounts are what the bids reserved. Cohorts start a second long and are joined as they age, so there are a few
 * dozen however long the hold is. They lie in one array, which spares the collector millions of objects.
 */
final class Cohorts {
    static final int BID = 0;
    static final int WON = 1;
    static final int LOST = 2;
    private static final int FROM = 3;
    private static final int UNTIL = 4;
    private static final int CELLS = 5;

    static final long FIRST_MILLIS = 1_000;

    /** A cohort is at most this share of its age long. */
    private static final double MOST_LENGTH = 0.1;

    private double[] cells = new double[2 * CELLS];
    private int count;

    int count() {
        return count;
    }

    double bid(int cohort) {
        return get(cohort, BID);
    }

    double won(int cohort) {
        return get(cohort, WON);
    }

    /** It is negative if notices have come before the report of their bids. */
    double open(int cohort) {
        return bid(cohort) - get(cohort, WON) - get(cohort, LOST);
    }

    double fromMillis(int cohort) {
        return get(cohort, FROM);
    }

    double ageMillis(int cohort, long nowMillis) {
        return (double) nowMillis - (get(cohort, FROM) + get(cohort, UNTIL)) / 2;
    }

    /** The bids of the last so long, counted for less as they age, and so for half on average. */
    double recentBids(double millis, long nowMillis) {
        return recent(BID, millis, nowMillis);
    }

    /** The same for any cell. */
    double recent(int cell, double millis, long nowMillis) {
        double sum = 0;
        for (int i = count - 1; i >= 0 && ageMillis(i, nowMillis) < millis; i--) {
            sum += get(i, cell) * (1 - Math.max(0, ageMillis(i, nowMillis)) / millis);
        }
        return sum;
    }

    double openOfLast(double millis, long nowMillis) {
        double sum = 0;
        for (int i = count - 1; i >= 0 && ageMillis(i, nowMillis) < millis; i--) {
            sum += open(i);
        }
        return Math.max(0, sum);
    }

    void add(long stampMillis, int cell, long nanoUsd) {
        int after = count;
        while (after > 0 && get(after - 1, FROM) > (double) stampMillis) {
            after--;
        }
        if (after == 0 || get(after - 1, UNTIL) <= (double) stampMillis) {
            insert(after++, stampMillis - stampMillis % FIRST_MILLIS);
        }
        cells[(after - 1) * CELLS + cell] += (double) nanoUsd;
    }

    void removeOldest() {
        System.arraycopy(cells, CELLS, cells, 0, --count * CELLS);
    }

    /** Joins neighbours that have aged enough, but none across a stamp. */
    void join(long nowMillis, long acrossMillis) {
        int kept = Math.min(1, count);
        for (int next = 1; next < count; next++) {
            double from = get(kept - 1, FROM);
            double until = get(next, UNTIL);
            if (until - from <= MOST_LENGTH * ((double) nowMillis - until)
                    && (from >= (double) acrossMillis || get(next, FROM) < (double) acrossMillis)) {
                for (int cell = BID; cell <= LOST; cell++) {
                    cells[(kept - 1) * CELLS + cell] += get(next, cell);
                }
                cells[(kept - 1) * CELLS + UNTIL] = until;
            } else {
                System.arraycopy(cells, next * CELLS, cells, kept++ * CELLS, CELLS);
            }
        }
        count = kept;
    }

    private double get(int cohort, int cell) {
        return cells[cohort * CELLS + cell];
    }

    private void insert(int cohort, long fromMillis) {
        if (count * CELLS == cells.length) {
            cells = Arrays.copyOf(cells, (count + 2 + count / 4) * CELLS);
        }
        int at = cohort * CELLS;
        System.arraycopy(cells, at, cells, at + CELLS, count++ * CELLS - at);
        Arrays.fill(cells, at, at + CELLS, 0);
        cells[at + FROM] = (double) fromMillis;
        cells[at + UNTIL] = (double) (fromMillis + FIRST_MILLIS);
    }
}
