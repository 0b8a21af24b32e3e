package org.tamberlane.auction.json;

import java.util.Arrays;

/**
 * What is left of a document once its unknown fields are dropped: an entry for each value, and one for the end of each
 * object and array. From its lowest bits, an entry holds the ordinal of the value's {@link Field}, its shape, and where
 * a scalar's text starts and ends.
 */
final class Tape {
    static final int OBJECT = 1;
    static final int ARRAY = 2;
    static final int SCALAR = 3;
    static final int NULL = 4;
    static final int CLOSE = 5;

    /** For an element of an array, and for a {@link #CLOSE}. */
    static final int NO_FIELD = 0xff;

    private static final int LEAST_ENTRIES = 512;
    private static final int MOST_KEPT_ENTRIES = 1 << 13;

    private long[] entries = new long[LEAST_ENTRIES];
    private int size;

    void clear() {
        if (size <= MOST_KEPT_ENTRIES && entries.length > MOST_KEPT_ENTRIES) {
            entries = new long[LEAST_ENTRIES];
        }
        size = 0;
    }

    /**
     * Adds nothing for {@link FieldNames#UNKNOWN}.
     *
     * @param to negated if the text has escapes
     */
    void add(int field, int shape, int from, int to) {
        if (size == entries.length) {
            entries = Arrays.copyOf(entries, 2 * size);
        }
        // Writing every entry, and moving on only past those that are kept, saves a branch that is hard to predict.
        entries[size] = field | shape << 8 | (long) from << 16 | (long) to << 40;
        size += 1 + (field >> 31);
    }

    int field(int entry) {
        return (int) entries[entry] & 0xff;
    }

    int shape(int entry) {
        return (int) entries[entry] >>> 8 & 0xff;
    }

    int from(int entry) {
        return (int) (entries[entry] >>> 16) & 0xff_ffff;
    }

    int to(int entry) {
        return (int) (entries[entry] >> 40);
    }
}
