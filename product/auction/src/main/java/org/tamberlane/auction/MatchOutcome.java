package org.tamberlane.auction;

/** What became of an impression that a campaign matched. A campaign's matches are the sum of these. */
public enum MatchOutcome {
    BID,
    /** Another of our campaigns offered more, or the same and won the draw. */
    OUTBID,
    NO_MONEY,
    CAPPED,
    /** It needs to know the user, and the request has no usable id. */
    UNKNOWN_USER,
    /** It needs the user's profile, and the store gave none that could be believed. */
    NO_PROFILE
}
