package org.tamberlane.escrow.wallet;

/** What matching a campaign can achieve on this bidder. */
public enum FundingState {
    /** It has money for a bid. */
    FUNDED,
    /** It has none, and wants to hear of the requests that it can't pay for, or has saved up for a large one. */
    COUNTING_MISSES,
    NONE
}
