package org.tamberlane.escrow.lease;

/**
 * The running totals of one (campaign, generation, lease), as one end of the lease knows them. Each role extends it
 * with what only that role tracks.
 *
 * <p>Money that comes back is leased again, so the totals have no bound. They wrap around, like TCP's sequence numbers.
 * Only their differences mean anything, and those never wrap: compare {@code a - b > 0}, never {@code a > b}.
 */
public class Account {
    /** More than a working holder ever has and wants together, and less than half of a {@code long}. */
    private static final long MOST_UNSPENT_NANO_USD = 4_000_000_000_000_000_000L;

    public final int campaign;
    public final int generation;

    public long grantedNanoUsd;
    public long usedNanoUsd;
    public long returnedNanoUsd;

    /** The part of the used money that a holder further down still had when its lease expired. */
    public long forfeitedNanoUsd;

    /** The newest stamp under which any of the used money may have been spent. */
    public long usedStampMillis;

    /** The total that the holder wants granted. Nothing is granted beyond it. */
    public long wantedNanoUsd;

    /** Whether requests are waiting for what is wanted. Short money goes to urgent accounts first. */
    public boolean urgent;

    /** See {@link ShowingDelay}. */
    public int delaySeconds = ShowingDelay.UNKNOWN;

    /** Kept by {@link Changes}. */
    long firstSentIn = Changes.ACKNOWLEDGED;

    public Account(int campaign, int generation) {
        this.campaign = campaign;
        this.generation = generation;
    }

    /** Granted, and not known to be used or returned. */
    public final long unspentNanoUsd() {
        return grantedNanoUsd - usedNanoUsd - returnedNanoUsd;
    }

    /** Wanted, and not yet granted. */
    public final long unmetNanoUsd() {
        return Math.max(0, Math.min(wantedNanoUsd - grantedNanoUsd, MOST_UNSPENT_NANO_USD - unspentNanoUsd()));
    }

    static long key(int campaign, int generation) {
        return (long) campaign << Integer.SIZE | generation;
    }
}
