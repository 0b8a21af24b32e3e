package org.tamberlane.auction;

/**
 * Why a request got no bid. Reasons are in the order in which they are checked, and a request with several imps
 * reports the one that got furthest.
 */
public enum NoBidReason {
    /** The request does not take the exchange's currency, or that or its floor's has no rate. */
    CURRENCY,
    /** {@code wseat} or {@code bseat} excludes our seats. */
    SEAT,
    /** The request requires bids to say who paid for the ad, under the Digital Services Act, and no creative does. */
    DISCLOSURE,
    /** The request carries a restriction that can't be evaluated, such as a floor that is not a number. */
    UNREADABLE_RESTRICTION,
    /** {@code imp.exp}, or the wait until {@code imp.dt}, is longer than the win window. */
    EXPIRY,
    /** The imp offers no banner, video, audio or native placement that is complete enough to fill. */
    FORMAT,
    /** A private auction, with no deal open to our seats, currencies and billing ids. */
    PRIVATE_AUCTION,
    /** The imp lists billing ids, and none is ours. */
    BILLING_ID,
    /** No campaign in the funded bitmap fits the imp and meets its floor. */
    NO_FUNDED_MATCH,
    /** Campaigns matched, but their frequency caps or blocked audiences kept them from this user, or from an unknown one. */
    USER,
    /** Campaigns matched, but needed the user's profile, and the store gave none in time that could be believed. */
    NO_PROFILE,
    /** Campaigns matched, but none could reserve the cost. */
    NO_MONEY,
    /** Matching it took longer than a request may, or than this one had left. */
    TOO_COSTLY
}
