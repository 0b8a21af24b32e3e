package org.tamberlane.auction.notice;

/** What the number in an exchange's price macro counts. Tokens carry the ordinal, so a new one goes last. */
public enum PriceUnit {
    /** Dollars per thousand impressions, as OpenRTB specifies. */
    CPM(9),
    /** Millionths of a dollar per thousand impressions. */
    CPM_MICROS(3),
    /** Dollars per impression. */
    IMPRESSION(12),
    /** Millionths of a dollar per impression. */
    IMPRESSION_MICROS(6);

    /** The power of ten that turns this unit into nano-dollars per thousand impressions. */
    final int decimalsToCpmNanoUsd;

    PriceUnit(int decimalsToCpmNanoUsd) {
        this.decimalsToCpmNanoUsd = decimalsToCpmNanoUsd;
    }
}
