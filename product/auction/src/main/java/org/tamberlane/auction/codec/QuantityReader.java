package org.tamberlane.auction.codec;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.request.Quantity;
import org.tamberlane.auction.text.Values;

/** Reads a {@link Quantity} from any of the places that exchanges have chosen for it. */
final class QuantityReader {
    private static final int DECIMALS = 6;

    private QuantityReader() {}

    /** As {@link #read}, for a field of an imp or its {@code ext}. Elsewhere these names may mean something else. */
    static void readInImp(int field, Values in, Quantity quantity) {
        switch (field) {
            case Field.QTY -> readQty(in, quantity);
            case Field.TOTALAUD -> read(Field.IMPMULTIPLY, in, quantity);
            default -> read(field, in, quantity);
        }
    }

    /** Reads a field that may state a quantity or hold one, and skips any other. */
    static void read(int field, Values in, Quantity quantity) {
        switch (field) {
            case Field.IMPMULTIPLY, Field.IMPSPERSPOT ->
                quantity.largestMillionths =
                        Math.max(quantity.largestMillionths, amount(in, quantity, 0, Quantity.MAX_MILLIONTHS));
            case Field.IMPSPERSECOND ->
                quantity.perSecondMillionths = Math.max(
                        quantity.perSecondMillionths, amount(in, quantity, 0, Quantity.MAX_MILLIONTHS_PER_SECOND));
            case Field.EXT, Field.DOOH -> {
                for (int inner = in.firstFieldIfObject(); inner != Field.NONE; inner = in.nextField()) {
                    read(inner, in, quantity);
                }
            }
            default -> in.skip();
        }
    }

    private static void readQty(Values in, Quantity quantity) {
        boolean outer = in.beginPart();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.MULTIPLIER) {
                quantity.largestMillionths =
                        Math.max(quantity.largestMillionths, amount(in, quantity, 1, Quantity.MAX_MILLIONTHS));
            } else {
                in.skip();
            }
        }
        quantity.understood &= in.endPart(outer);
    }

    /** 0 if it is absent or makes no sense. */
    private static long amount(Values in, Quantity quantity, long least, long most) {
        boolean outer = in.beginPart();
        long millionths = in.decimal(DECIMALS, Long.MIN_VALUE);
        boolean inRange = millionths >= least && millionths <= most;
        quantity.understood &= in.endPart(outer) && (inRange || millionths == Long.MIN_VALUE);
        return inRange ? millionths : 0;
    }
}
