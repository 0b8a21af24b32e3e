package org.tamberlane.auction.request;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;

/**
 * How many impressions one showing is billed as, according to one part of a request. OpenRTB 2.6 has {@code imp.qty} for
 * this, and exchanges that sold screens before it each chose a place in some {@code ext} or {@code dooh} object.
 */
final class Quantity {
    private static final int DECIMALS = 6;
    private static final long MAX_MILLIONTHS = 1_000_000 * Imp.ONE_IN_MILLIONTHS;

    boolean understood = true;

    private long largestMillionths;
    private long perSecondMillionths;

    void clear() {
        understood = true;
        largestMillionths = 0;
        perSecondMillionths = 0;
    }

    /** For a creative of this length, or 0 if none is stated. */
    long millionths(int durationSeconds) {
        return largestMillionths + perSecondMillionths * durationSeconds;
    }

    /** As {@link #read}, for a field of an imp or its {@code ext}. Elsewhere these names may mean something else. */
    void readInImp(int field, JsonValues in) {
        switch (field) {
            case Field.QTY -> readQty(in);
            case Field.TOTALAUD -> read(Field.IMPMULTIPLY, in);
            default -> read(field, in);
        }
    }

    /** Reads a field that may state a quantity or hold one, and skips any other. */
    void read(int field, JsonValues in) {
        switch (field) {
            case Field.IMPMULTIPLY, Field.IMPSPERSPOT ->
                largestMillionths = Math.max(largestMillionths, amount(in, 0, MAX_MILLIONTHS));
            case Field.IMPSPERSECOND ->
                perSecondMillionths = Math.max(perSecondMillionths, amount(in, 0, MAX_MILLIONTHS / 1000));
            case Field.EXT, Field.DOOH -> {
                for (int inner = in.firstFieldIfObject(); inner != Field.NONE; inner = in.nextField()) {
                    read(inner, in);
                }
            }
            default -> in.skip();
        }
    }

    private void readQty(JsonValues in) {
        boolean outer = in.beginPart();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.MULTIPLIER) {
                largestMillionths = Math.max(largestMillionths, amount(in, 1, MAX_MILLIONTHS));
            } else {
                in.skip();
            }
        }
        understood &= in.endPart(outer);
    }

    /** 0 if it is absent or makes no sense. */
    private long amount(JsonValues in, long least, long most) {
        boolean outer = in.beginPart();
        long millionths = in.decimal(DECIMALS, Long.MIN_VALUE);
        boolean inRange = millionths >= least && millionths <= most;
        understood &= in.endPart(outer) && (inRange || millionths == Long.MIN_VALUE);
        return inRange ? millionths : 0;
    }
}
