package org.tamberlane.auction.request;

import org.tamberlane.auction.json.MalformedRequest;

/** A request past any of these is refused as malformed. Nesting has its limit in the JSON syntax. */
public final class Limits {
    public static final int BODY_BYTES = 1 << 20;
    public static final int IMPS = 128;

    /** Of a request, imp or deal id, all of which we echo. */
    public static final int ID_BYTES = 256;

    /** Of any other list of objects in an imp: formats, deals, duration floors, native assets. */
    public static final int OBJECTS_PER_LIST = 1000;

    /** Of user segments, and of content categories with their parents.  */
    public static final int TARGETED_VALUES = 5000;

    /** Of reading, in units of {@link org.tamberlane.auction.json.Effort}: about 2 ms. Past it a request gets no bid, but is not refused. */
    static final int EFFORT = 60_000;

    private Limits() {}

    static void checkTargetedValues(int count) {
        if (count > TARGETED_VALUES) {
            throw new MalformedRequest("more than " + TARGETED_VALUES + " segments or content categories");
        }
    }
}
