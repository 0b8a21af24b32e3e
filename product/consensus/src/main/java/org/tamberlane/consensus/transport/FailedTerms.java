package org.tamberlane.consensus.transport;

/** Counts the terms in a row that elected nobody although a majority could be reached. Safe for any thread. */
final class FailedTerms {
    private long lastTerm;
    private long count;

    FailedTerms(long term) {
        lastTerm = term;
    }

    /** There is a leader, or no majority to elect one however long a round lasts. */
    synchronized long clear(long term) {
        lastTerm = Math.max(lastTerm, term);
        count = 0;
        return count;
    }

    /** Terms that this replica missed count as one, since they say nothing of how long its votes take. */
    synchronized long countUpTo(long term) {
        if (term > lastTerm) {
            lastTerm = term;
            count++;
        }
        return count;
    }
}
