package org.tamberlane.auction.codec;

import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Values;

/** Reads the kinds of value that several request objects have. */
final class CommonValues {
    private static final int NO_CODE = Integer.MIN_VALUE;

    private CommonValues() {}

    static void readKeys(Values in, Kind kind, KeySet keys) {
        boolean loneValue = in.atScalar();
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            Text value = in.text();
            if (loneValue && (value.hasAnyOf(",") || value.hasAt(0, "["))) {
                in.raiseDoubt(); // perhaps several values, of which a block list would then block none
            }
            keys.add(kind.key(value, in.effort));
        }
    }

    /** Reads a value whose key is about to be made, and allows for any parsing that takes. */
    static Text readName(Values in, Kind kind) {
        Text name = in.text();
        kind.spendOnKey(name, in.effort);
        return name;
    }

    static long readKey(Values in, Kind kind) {
        return kind.key(in.text(), in.effort);
    }

    /** As {@link #readName}, for an app. Its address is parsed to the end. */
    static Text readApp(Values in) {
        Text name = in.text();
        if (!Kind.PROPERTY.isPlain(name)) {
            in.effort.spendOnParsing(name, Kind.MAX_UNTIDY_BYTES);
        }
        return name;
    }

    static void readCodes(Values in, KeySet codes) {
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            int code = in.integer(NO_CODE);
            if (code != NO_CODE) {
                codes.add(KeySet.code(code));
            }
        }
    }
}
