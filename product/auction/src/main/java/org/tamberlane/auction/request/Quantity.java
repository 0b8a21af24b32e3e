package org.tamberlane.auction.request;

/**
 * How many impressions one showing is billed as, according to one part of a request. OpenRTB 2.6 has {@code imp.qty} for
 * this, and exchanges that sold screens before it each chose a place in some {@code ext} or {@code dooh} object.
 */
public final class Quantity {
    public static final long MAX_MILLIONTHS = 1_000_000 * Imp.ONE_IN_MILLIONTHS;
    public static final long MAX_MILLIONTHS_PER_SECOND = MAX_MILLIONTHS / 1000;

    public boolean understood = true;

    public long largestMillionths;
    public long perSecondMillionths;

    void clear() {
        understood = true;
        largestMillionths = 0;
        perSecondMillionths = 0;
    }

    /** For a creative of this length, or 0 if none is stated. */
    long millionths(int durationSeconds) {
        return largestMillionths + perSecondMillionths * durationSeconds;
    }
}
