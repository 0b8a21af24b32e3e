package org.tamberlane.escrow.wallet;

import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.lease.HeldAccount;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.wire.Format;

/**
 * The right to bid from one lease for a short time. A bidding thread takes one permit for a request, reserves under
 * it, puts its epoch, lease and stamp in the token, and must not send the bid after {@link #untilNanos}.
 */
public final class Permit {
    /** In place of a row. */
    public static final int REFUSED = -1;

    private final long epoch;
    private final long lease;
    private final long untilNanos;
    private final long stampMillis;
    private final long winWindowMillis;
    private final int format;
    private final Stops stops;
    private final Slices slices;

    Permit(LedgerTerms terms, long lease, long untilNanos, long stampMillis, Stops stops, Slices slices) {
        this.epoch = terms.epoch();
        this.format = terms.format();
        this.lease = lease;
        this.untilNanos = untilNanos;
        this.stampMillis = stampMillis;
        this.winWindowMillis = terms.winWindowMillis();
        this.stops = stops;
        this.slices = slices;
    }

    static Permit none(long nowNanos) {
        return new Permit(LedgerTerms.UNKNOWN, 0, nowNanos, 0, Stops.NONE, new Slices());
    }

    /**
     * Takes money for one bid, and returns the row of its slice, on which to {@link #commit} or {@link #cancel} just that
     * amount. Returns {@link #REFUSED} if there is too little, or if the definition that the caller matched on, named by
     * its sequence, is not the current one.
     */
    public int reserve(int campaign, long revision, long nanoUsd) {
        return slices.reserve(campaign, Windows.ORDINARY, revision, nanoUsd);
    }

    /** The same in any billing window, and only for a bid on a day whose budget backs it. */
    public int reserve(int campaign, int window, long revision, long nanoUsd, long wallMillis) {
        int row = reserveIn(campaign, window, revision, nanoUsd, wallMillis);
        if (row != REFUSED && Listing.hasEnded(slices.get(row, Slice.DAYS), wallMillis)) {
            cancel(row, nanoUsd);
            return REFUSED;
        }
        return row;
    }

    /** A long window's money is its own day's alone, so it pays for no bid after midnight. */
    private int reserveIn(int campaign, int window, long revision, long nanoUsd, long wallMillis) {
        if (window == Windows.ORDINARY) {
            return reserve(campaign, revision, nanoUsd);
        }
        int row = slices.rowOf(campaign, window);
        boolean dayIsOver = row != REFUSED && Listing.dayAt(slices.get(row, Slice.DAYS), wallMillis) != day(row, 0);
        return dayIsOver ? REFUSED : slices.reserve(campaign, window, revision, nanoUsd);
    }

    public boolean hasStatedPrices() {
        return format >= Format.STATED_PRICES;
    }

    public boolean hasZeroMultipliers() {
        return format >= Format.ZERO_MULTIPLIERS;
    }

    /** Reads the memory that {@link #reserve} needs, so that its cache misses can overlap the caller's. Returns any number. */
    public long fetch(int campaign) {
        int row = slices.rowOf(campaign, Windows.ORDINARY);
        return row == REFUSED
                ? 0
                : slices.get(row, Slice.REVISION) + slices.get(row, Slice.AVAILABLE) + slices.get(row, HeldAccount.KEY);
    }

    /** Of money that is reserved. */
    public int generation(int row) {
        return (int) slices.get(row, HeldAccount.KEY);
    }

    /** The budget day of money that is reserved at this wall time, as an epoch day. */
    public int day(int row, long wallMillis) {
        return Listing.dayAt(slices.get(row, Slice.DAYS), Windows.isLong(generation(row)) ? 0 : wallMillis);
    }

    /** The stamp of a bid for which money is reserved. */
    public long stampMillis(int row) {
        return Windows.stampMillis(generation(row), stampMillis);
    }

    /** The bid's send can no longer be cancelled. Its ad may be shown up to {@code delaySeconds} later. */
    public void commit(int row, long nanoUsd, int delaySeconds, int exchangeMark) {
        slices.commit(row, nanoUsd, delaySeconds, exchangeMark);
    }

    /** The bid was not sent, and never will be. */
    public void cancel(int row, long nanoUsd) {
        slices.cancel(row, nanoUsd);
    }

    /**
     * Whether the campaign has money, or counts the requests that it misses. If neither, the caller may pass over it
     * until the wallet's listener names it again.
     */
    public boolean isWorthTrying(int campaign) {
        return fundingState(campaign) != FundingState.NONE;
    }

    public FundingState fundingState(int campaign) {
        return fundingState(campaign, Windows.ORDINARY);
    }

    public FundingState fundingState(int campaign, int window) {
        int row = slices.rowOf(campaign, window);
        if (row == REFUSED) {
            // A miss is what opens a long window's slice.
            return slices.rowOf(campaign, Windows.ORDINARY) == REFUSED
                    ? FundingState.NONE
                    : FundingState.COUNTING_MISSES;
        }
        return Slice.fundingState(slices.rows.page(row), slices.rows.start(row));
    }

    /** Whether the campaign has a newer definition than this one, which the wallet's listener has or will be given. */
    public boolean isSuperseded(int campaign, long revision) {
        int row = slices.rowOf(campaign, Windows.ORDINARY);
        return row != REFUSED && slices.get(row, Slice.REVISION) > revision;
    }

    public boolean isValid(long nowNanos) {
        return untilNanos - nowNanos > 0;
    }

    public long epoch() {
        return epoch;
    }

    public long lease() {
        return lease;
    }

    public long untilNanos() {
        return untilNanos;
    }

    public long stampMillis() {
        return stampMillis;
    }

    /** How long the ledger holds the money of a bid made under this permit. */
    public long winWindowMillis() {
        return winWindowMillis;
    }

    public Stops stops() {
        return stops;
    }
}
