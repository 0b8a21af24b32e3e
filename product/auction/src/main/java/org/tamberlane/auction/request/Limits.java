package org.tamberlane.auction.request;

import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.MalformedRequest;
import org.tamberlane.auction.text.Text;

/** A request past any of these is refused as malformed. Nesting has its limit in the JSON syntax. */
public final class Limits {
    public static final int BODY_BYTES = 1 << 20;
    public static final int IMPS = 128;

    /** A longer {@code tmax} counts as this, and is not refused. */
    public static final int TMAX_MILLIS = 60_000;

    /** Of a request, imp or deal id, all of which we echo. */
    public static final int ID_BYTES = 256;

    /** Of any other list of objects in an imp: formats, deals, duration floors, native assets. */
    public static final int OBJECTS_PER_LIST = 1000;

    /** Of user segments, and of content categories with their parents.  */
    public static final int TARGETED_VALUES = 5000;

    /** Of reading, in units of {@link Effort}: about 2 ms. Past it a request gets no bid, but is not refused. */
    public static final int EFFORT = 60_000;

    /** Of a domain or a page, which may have a hundred parent domains, or be a copy of a copy. */
    public static final int PAGE_EFFORT = 1000;

    private Limits() {}

    /** Keeps an id that a response will repeat. */
    public static void copyId(Text value, Text id) {
        if (value.length() > ID_BYTES) {
            throw new MalformedRequest("an id is longer than " + ID_BYTES + " bytes");
        }
        if (!value.isValidUtf8()) {
            throw new MalformedRequest("an id is not valid Unicode");
        }
        id.copy(value);
    }

    static void checkTargetedValues(int count) {
        if (count > TARGETED_VALUES) {
            throw new MalformedRequest("more than " + TARGETED_VALUES + " segments or content categories");
        }
    }
}
