package org.tamberlane.books.state;

/** For each account, its open periods and their used less their resolved money: a ring of pairs, oldest first. */
final class OpenPeriods {
    // The halves of an account's cells that say where its ring is.
    static final int FIRST_HALF = 28;
    private static final int RING = FIRST_HALF;
    private static final int MASK = FIRST_HALF + 1;
    private static final int START = FIRST_HALF + 2;
    private static final int COUNT = FIRST_HALF + 3;

    /** A cache line of them. */
    private static final int LEAST_PAIRS = 4;

    private final Arena accounts;
    private final Arena rings = new Arena();

    OpenPeriods(Arena accounts) {
        this.accounts = accounts;
    }

    int count(int account) {
        return accounts.getInt(account, COUNT);
    }

    long period(int account, int place) {
        return rings.get(pair(account, place), 0);
    }

    long nanoUsd(int account, int place) {
        return rings.get(pair(account, place), 1);
    }

    /** Says whether the period is new to the account. */
    boolean add(int account, long period, long nanoUsd) {
        int count = count(account);
        int place = count;
        while (place > 0 && period(account, place - 1) > period) {
            place--;
        }
        if (place > 0 && period(account, place - 1) == period) {
            rings.add(pair(account, place - 1), 1, nanoUsd);
            return false;
        }
        if (count == 0 || count > accounts.getInt(account, MASK)) {
            grow(account, count);
        }
        for (int to = count; to > place; to--) {
            set(pair(account, to), period(account, to - 1), nanoUsd(account, to - 1));
        }
        set(pair(account, place), period, nanoUsd);
        accounts.setInt(account, COUNT, count + 1);
        return true;
    }

    void remove(int account, int place) {
        for (int to = place; to > 0; to--) {
            set(pair(account, to), period(account, to - 1), nanoUsd(account, to - 1));
        }
        accounts.setInt(account, START, accounts.getInt(account, START) + 1);
        accounts.setInt(account, COUNT, count(account) - 1);
        if (count(account) == 0) {
            clear(account);
        }
    }

    void clear(int account) {
        if (accounts.getInt(account, RING) != Arena.NONE) {
            rings.free(accounts.getInt(account, RING), 2 * (accounts.getInt(account, MASK) + 1));
        }
        accounts.set(account, FIRST_HALF / 2, 0);
        accounts.set(account, FIRST_HALF / 2 + 1, 0);
    }

    private void grow(int account, int count) {
        int pairs = Math.max(LEAST_PAIRS, 2 * count);
        int ring = rings.allocate(2 * pairs);
        for (int place = 0; place < count; place++) {
            set(ring + 2 * place, period(account, place), nanoUsd(account, place));
        }
        clear(account);
        accounts.setInt(account, RING, ring);
        accounts.setInt(account, MASK, pairs - 1);
        accounts.setInt(account, COUNT, count);
    }

    private void set(int pair, long period, long nanoUsd) {
        rings.set(pair, 0, period);
        rings.set(pair, 1, nanoUsd);
    }

    private int pair(int account, int place) {
        return accounts.getInt(account, RING)
                + 2 * ((accounts.getInt(account, START) + place) & accounts.getInt(account, MASK));
    }
}
