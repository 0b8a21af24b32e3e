package org.tamberlane.auction.json;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.toMap;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.tamberlane.auction.text.Words;

/** Finds a {@link Field} by its name, through a perfect hash of the name's length and first bytes. */
final class FieldNames {
    private static final int SLOT_BITS = 11;

    /** By number. */
    static final Map<Integer, String> NAMES = Arrays.stream(Field.class.getFields())
            .filter(constant -> numberOf(constant) != Field.NONE)
            .collect(toMap(FieldNames::numberOf, constant -> jsonName(constant.getName())));

    /** For each field: its name's {@link #head}, and its last eight bytes if it has as many. */
    private static final long[] HEADS = new long[NAMES.size()];

    private static final long[] TAILS = new long[NAMES.size()];

    /** For the few names that are longer than those two. */
    private static final byte[][] SPELLINGS = new byte[NAMES.size()][];

    private static final short[] FIELD_BY_SLOT = new short[1 << SLOT_BITS];
    private static final long MULTIPLIER = fill();

    private FieldNames() {}

    /** The array must have eight bytes from the name's start. */
    static int find(byte[] bytes, int from, int length) {
        long head = head(bytes, from, length);
        int field = FIELD_BY_SLOT[slot(head, MULTIPLIER)];
        if (field == Field.NONE || HEADS[field] != head) {
            return Field.NONE;
        }
        return length < Long.BYTES
                        || (length < 2 * Long.BYTES
                                ? TAILS[field] == Words.whole(bytes, from + length - Long.BYTES)
                                : isSpelt(SPELLINGS[field], bytes, from, length))
                ? field
                : Field.NONE;
    }

    private static boolean isSpelt(byte[] name, byte[] bytes, int from, int length) {
        return Arrays.equals(name, 0, name.length, bytes, from, from + length);
    }

    /** The first seven bytes, with the length in the place of the eighth. */
    private static long head(byte[] bytes, int from, int length) {
        return (Words.whole(bytes, from) & ((1L << (Byte.SIZE * Math.min(length, 7))) - 1)) | (long) length << 56;
    }

    private static int slot(long head, long multiplier) {
        return (int) ((head * multiplier) >>> (Long.SIZE - SLOT_BITS));
    }

    private static int numberOf(java.lang.reflect.Field constant) {
        try {
            return constant.getInt(null);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("the constants are public", e);
        }
    }

    private static String jsonName(String constant) {
        return switch (constant) {
            case "IMPSPERSECOND" -> "impsPerSecond";
            case "IMPSPERSPOT" -> "impsPerSpot";
            default -> constant.toLowerCase(Locale.ROOT);
        };
    }

    /** Draws multipliers until one gives each field a slot of its own, which takes a few dozen. */
    private static long fill() {
        for (int field = 0; field < NAMES.size(); field++) {
            byte[] name = Objects.requireNonNull(NAMES.get(field)).getBytes(US_ASCII);
            int length = name.length;
            HEADS[field] = head(Arrays.copyOf(name, Long.BYTES), 0, length);
            TAILS[field] = length < Long.BYTES ? 0 : Words.whole(name, length - Long.BYTES);
            SPELLINGS[field] = name;
        }
        if (Arrays.stream(HEADS).distinct().count() < HEADS.length) {
            throw new IllegalStateException("two fields have the same length and first seven letters");
        }
        for (var random = new SplittableRandom(1); ; ) {
            long multiplier = random.nextLong();
            Arrays.fill(FIELD_BY_SLOT, (short) Field.NONE);
            boolean perfect = true;
            for (int field = 0; field < NAMES.size() && perfect; field++) {
                int slot = slot(HEADS[field], multiplier);
                perfect = FIELD_BY_SLOT[slot] == Field.NONE;
                FIELD_BY_SLOT[slot] = (short) field;
            }
            if (perfect) {
                return multiplier;
            }
        }
    }
}
