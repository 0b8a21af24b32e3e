package org.tamberlane.auction;

import org.tamberlane.auction.json.JsonOutput;

/**
 * What an {@link Auctioneer} needs from the process around it: money, and the names that money gives a bid. Called on
 * the auctioneer's thread only.
 *
 * @param <T> what the caller attached to each campaign in the index
 */
public interface Buyer<T> {
    /**
     * A bitmap over index slots (bit {@code slot % 64} of word {@code slot / 64}) of the campaigns worth asking for
     * money. It is a hint, read without synchronisation: a stale set bit costs one refused {@link #reserve}, and slots
     * past its end count as unfunded.
     */
    long[] fundedSlots();

    /** How long the money behind this request's bids will be held for their wins. */
    int winWindowSeconds();

    /** Whether this request has had its time, so that its remaining imps get no bid. Asked only during a costly request. */
    boolean isOutOfTime();

    /** Sets {@link Bid#costNanoUsd()} aside. After {@code true} the bid is in the response; after {@code false} it is not. */
    boolean reserve(Bid<T> bid);

    /** Appends the bid's id, in ASCII that needs no JSON escaping. */
    void writeBidId(Bid<T> bid, JsonOutput out);

    /** Appends the whole billing URL, price macro included, in ASCII that needs no JSON or XML escaping. */
    void writeWinUrl(Bid<T> bid, JsonOutput out);

    /** Appends the whole loss URL. Called only for exchanges whose losses are final. */
    void writeLossUrl(Bid<T> bid, JsonOutput out);

    /** Reports that about {@code impressions} more impressions that the campaign matched ended this way. Bids are exact. */
    void countMatches(T campaign, MatchOutcome outcome, int impressions);
}
