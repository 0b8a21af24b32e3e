package org.tamberlane.consensus.gate;

import java.time.Duration;

/** Lets votes lapse, so that a {@link Poll} can outwait those that its replica has forgotten. */
public final class Candidacy {
    static final long VOTE_LIFETIME_NANOS = Duration.ofMillis(1500).toNanos();

    private long term;
    private long startNanos;

    /** Call it before each request for a vote leaves. */
    public synchronized void ask(long electionTerm, long nowNanos) {
        if (electionTerm > term) {
            term = electionTerm;
            startNanos = nowNanos;
        }
    }

    public synchronized boolean mayCount(long electionTerm, long nowNanos) {
        return electionTerm == term && nowNanos - startNanos < VOTE_LIFETIME_NANOS;
    }
}
