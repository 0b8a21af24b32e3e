package org.tamberlane.auction;

/** What became of an impression that a campaign matched. A campaign's matches are the sum of these. */
public enum MatchOutcome {
    BID,
    /** Another of our campaigns offered more, or the same and won the draw. */
    OUTBID,
    NO_MONEY
}
