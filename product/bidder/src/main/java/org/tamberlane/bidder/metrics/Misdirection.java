package org.tamberlane.bidder.metrics;

/** Why a request on the bid port was refused before it could be counted for an exchange. */
public enum Misdirection {
    UNKNOWN_EXCHANGE,
    UNKNOWN_PATH,
    WRONG_METHOD,
    /** Malformed, too large or never finished. */
    BAD_HTTP
}
