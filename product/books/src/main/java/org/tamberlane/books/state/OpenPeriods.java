package org.tamberlane.books.state;

/** For each account, its open periods and their used less their resolved money: a ring of pairs, oldest first. */
final class OpenPeriods {
    // The halves of an account's cells that say where its ring is.
    static final int FIRST_HALF = 28;
    private static final int RING = FIRST_HALF;
    private static final int ROOM = FIRST_HALF + 1;
    private static final int START = FIRST_HALF + 2;
    private static final int COUNT = FIRST_HALF + 3;

    // Rings grow in few steps, as the smaller blocks are seldom needed again. The third holds the default win window.
    private static final int FIRST_ROOM = 4;
    private static final int SECOND_ROOM = 16;
    private static final int THIRD_ROOM = 72;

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
        if (count == accounts.getInt(account, ROOM)) {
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
        accounts.setInt(account, START, index(account, 1));
        accounts.setInt(account, COUNT, count(account) - 1);
        if (count(account) == 0) {
            clear(account);
        }
    }

    void clear(int account) {
        if (accounts.getInt(account, RING) != Arena.NONE) {
            rings.free(accounts.getInt(account, RING), 2 * accounts.getInt(account, ROOM));
        }
        accounts.set(account, FIRST_HALF / 2, 0);
        accounts.set(account, FIRST_HALF / 2 + 1, 0);
    }

    private void grow(int account, int count) {
        int pairs = switch (count) {
            case 0 -> FIRST_ROOM;
            case FIRST_ROOM -> SECOND_ROOM;
            case SECOND_ROOM -> THIRD_ROOM;
            default -> 2 * count;
        };
        int ring = rings.allocate(2 * pairs);
        for (int place = 0; place < count; place++) {
            set(ring + 2 * place, period(account, place), nanoUsd(account, place));
        }
        clear(account);
        accounts.setInt(account, RING, ring);
        accounts.setInt(account, ROOM, pairs);
        accounts.setInt(account, COUNT, count);
    }

    private void set(int pair, long period, long nanoUsd) {
        rings.set(pair, 0, period);
        rings.set(pair, 1, nanoUsd);
    }

    private int pair(int account, int place) {
        return accounts.getInt(account, RING) + 2 * index(account, place);
    }

    private int index(int account, int place) {
        int index = accounts.getInt(account, START) + place;
        int room = accounts.getInt(account, ROOM);
        return index < room ? index : index - room;
    }
}
