package org.tamberlane.simulator.check;

/**
 * The true time during which a shard could commit. Win windows run on it: nobody can blame a notice for an outage. A
 * gap between commits counts for at most two steps of ledger time.
 */
final class Uptime {
    private static final long LONGEST_GAP_MILLIS = 2_000;

    private long countedMillis;
    private long lastCommitMillis;

    void onCommit(long nowMillis) {
        countedMillis = at(nowMillis);
        lastCommitMillis = nowMillis;
    }

    long at(long nowMillis) {
        return countedMillis + Math.min(nowMillis - lastCommitMillis, LONGEST_GAP_MILLIS);
    }
}
