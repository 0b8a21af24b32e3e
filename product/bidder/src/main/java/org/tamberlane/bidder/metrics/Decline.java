package org.tamberlane.bidder.metrics;

/** The reasons for a no-bid that lie outside the auction. */
public enum Decline {
    /** Answered unread, to work off a queue. */
    OVERLOAD,
    /** Its deadline had passed when it was read. */
    DEADLINE,
    NO_PERMIT,
    STOPPED,
    /** The ledger can't keep up with the wins of more bids. */
    WINS_BEHIND,
    /** The exchange's notices have stopped. */
    NO_NOTICES,
    /** A bid was ready, but the deadline or the permit ran out, or the client was not reading. */
    UNSENT
}
