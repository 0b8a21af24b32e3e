package org.tamberlane.books.leader;

/** Whether the log is too slow for a queue of wins, judged by the entries that have left some of them waiting. */
final class Lag {
    /** A few seconds. If senders went back to full reports and claims sooner, those would keep the wins from the log. */
    private static final int CAUGHT_UP_AFTER_ENTRIES = 30;

    private final int leastWaiting;
    private final int behindAfterEntries;
    private int entriesBehind;
    private int entriesSinceBehind = CAUGHT_UP_AFTER_ENTRIES;

    /**
     * @param leastWaiting fewer may be left by a log that has only paused, as for a slow disk
     * @param behindAfterEntries in a row, which then come every 20 ms
     */
    Lag(int leastWaiting, int behindAfterEntries) {
        this.leastWaiting = leastWaiting;
        this.behindAfterEntries = behindAfterEntries;
    }

    void count(int leftWaiting) {
        entriesBehind = leftWaiting >= leastWaiting ? Math.min(entriesBehind + 1, behindAfterEntries) : 0;
        entriesSinceBehind =
                entriesBehind == behindAfterEntries ? 0 : Math.min(entriesSinceBehind + 1, CAUGHT_UP_AFTER_ENTRIES);
    }

    boolean isBehind() {
        return entriesSinceBehind < CAUGHT_UP_AFTER_ENTRIES;
    }
}
