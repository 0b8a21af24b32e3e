package org.tamberlane.auction.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Finds a {@link Field} by its name without a branch, through a perfect hash of the name's two words. */
final class FieldNames {
    static final int UNKNOWN = -1;

    /** The second word's last byte holds the length. */
    private static final int LONGEST = 2 * Long.BYTES - 1;

    private static final int SLOT_BITS = 11;

    /** Two for each length up to one past the longest. */
    private static final long[] MASKS = masks();

    /** Two for each field. */
    private static final long[] WORDS = words();

    private static final byte[] FIELD_BY_SLOT = new byte[1 << SLOT_BITS];
    private static final long MULTIPLIER = fillSlots();

    private FieldNames() {}

    /** The ordinal of the field with this name, or {@link #UNKNOWN}. The array must have 16 bytes from its start. */
    static int find(byte[] bytes, int from, int length) {
        int cut = Math.min(length, LONGEST + 1);
        long first = firstWord(bytes, from, cut);
        long second = secondWord(bytes, from, cut);
        int field = FIELD_BY_SLOT[slot(first, second, MULTIPLIER)] & 0xff;
        long difference = (WORDS[2 * field] ^ first) | (WORDS[2 * field + 1] ^ second);
        return field | (int) ((difference | -difference) >> 63);
    }

    private static long firstWord(byte[] bytes, int from, int length) {
        return Words.whole(bytes, from) & MASKS[2 * length];
    }

    private static long secondWord(byte[] bytes, int from, int length) {
        return (Words.whole(bytes, from + Long.BYTES) & MASKS[2 * length + 1]) | (long) length << 56;
    }

    private static int slot(long first, long second, long multiplier) {
        return (int) (((first + second) * multiplier) >>> (Long.SIZE - SLOT_BITS));
    }

    private static long[] masks() {
        long[] masks = new long[2 * (LONGEST + 2)];
        for (int length = 0; length <= LONGEST; length++) {
            for (int i = 0; i < length; i++) {
                masks[2 * length + i / Long.BYTES] |= 0xffL << (Byte.SIZE * (i % Long.BYTES));
            }
        }
        return masks;
    }

    private static long[] words() {
        return Stream.of(Field.values())
                .map(Field::jsonName)
                .flatMap(name -> {
                    if (name.length() > LONGEST) {
                        throw new IllegalStateException(name + " is longer than " + LONGEST + " characters");
                    }
                    byte[] bytes = Arrays.copyOf(name.getBytes(US_ASCII), 2 * Long.BYTES);
                    return Stream.of(firstWord(bytes, 0, name.length()), secondWord(bytes, 0, name.length()));
                })
                .mapToLong(Long::longValue)
                .toArray();
    }

    /** Draws multipliers until one gives each field a slot of its own, which takes a few dozen. */
    private static long fillSlots() {
        var random = new SplittableRandom(1);
        while (true) {
            long multiplier = random.nextLong();
            Arrays.fill(FIELD_BY_SLOT, (byte) 0);
            boolean perfect = true;
            // The first field goes last, since an empty slot looks as if it held that one.
            for (int field = WORDS.length / 2 - 1; field >= 0 && perfect; field--) {
                int slot = slot(WORDS[2 * field], WORDS[2 * field + 1], multiplier);
                perfect = FIELD_BY_SLOT[slot] == 0;
                FIELD_BY_SLOT[slot] = (byte) field;
            }
            if (perfect) {
                return multiplier;
            }
        }
    }
}
