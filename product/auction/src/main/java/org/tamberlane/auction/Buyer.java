package org.tamberlane.auction;

import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Rates;

/** What an {@link Auctioneer} needs from the process around it, which is money. Called on the auctioneer's thread only. */
public interface Buyer {
    /**
     * A bitmap over index slots (bit {@code slot % 64} of word {@code slot / 64}) of the campaigns worth asking for
     * money. It is a hint, read without synchronisation: a stale set bit costs one refused {@link #reserve}, and slots
     * past its end count as unfunded.
     */
    long[] fundedSlots();

    /** The same for bids whose billing window is this long. */
    default long[] fundedSlots(int windowSeconds) {
        return fundedSlots();
    }

    /** The least time for which the money behind this request's bids will be held for their wins. */
    int winWindowSeconds();

    /** The most. */
    default int longestWindowSeconds() {
        return winWindowSeconds();
    }

    /** A number that is the same for the billing windows that share their money. */
    default int windowFor(int seconds) {
        return Math.max(seconds, winWindowSeconds());
    }

    /** How late the exchange may bill an ad of a format, whatever its requests say. The formats are banner, video, audio and native. */
    default int billingWindowSeconds(int format) {
        return 0;
    }

    /** Those that may be bid at now. */
    default Rates rates() {
        return Rates.NONE;
    }

    /** Whether this request has had its time, so that its remaining imps get no bid. Asked only during a costly request. */
    boolean isOutOfTime();

    /** Whether any answer of up to this size would reach the exchange in time. */
    default boolean canDeliver(int answerBytes) {
        return true;
    }

    /** Whether the answer with the first of these bids would. It may be written and compressed to find out. */
    default boolean canDeliver(Bid[] bids, int count) {
        return true;
    }

    /** Gives back the latest reservation that still stands. Asked only after {@link #canDeliver} has said no. */
    default void cancelLast() {
        throw new UnsupportedOperationException();
    }

    /** Reads the memory that a bid of this campaign would need, so that its cache misses overlap the index's. Returns any number. */
    default long fetch(int slot) {
        return 0;
    }

    /** Sets {@link Bid#costNanoUsd()} aside, and the bid will be in the response. Null if it can't. */
    @Nullable
    Reservation reserve(Bid bid);

    /** Reports that about {@code impressions} more impressions that the campaign matched ended this way. Bids are exact. */
    void countMatches(int slot, MatchOutcome outcome, int impressions);
}
