package org.tamberlane.auction.json;

/**
 * What is left of a document once its syntax has been checked and its unknown fields dropped: a byte for each event,
 * which is a {@link Field}'s ordinal or one of the constants here, and the place of each scalar.
 *
 * <p>Its writers store every event and span, and move on only past those that are kept, which saves them a branch.
 */
final class Tape {
    static final byte OBJECT = -1;
    static final byte ARRAY = -2;
    static final byte SCALAR = -3;
    static final byte NULL = -4;
    static final byte CLOSE = -5;

    byte[] events = {};
    int eventCount;

    /** Two for each {@link #SCALAR}: where its text starts, and where it ends. The end is negated if it has escapes. */
    int[] spans = {};

    int spanCount;

    /** Makes room for a document in a buffer of this size. An event takes at least one of its bytes, and a scalar two. */
    void clear(int capacity) {
        if (events.length != capacity) {
            events = new byte[capacity];
            spans = new int[capacity];
        }
        eventCount = 0;
        spanCount = 0;
    }
}
