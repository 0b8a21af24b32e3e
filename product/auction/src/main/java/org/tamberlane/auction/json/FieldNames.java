package org.tamberlane.auction.json;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.toMap;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;

/** Finds a {@link Field} by its name, through a perfect hash of the name's length and first bytes. */
final class FieldNames {
    private static final int SLOT_BITS = 11;

    /** By number. */
    static final Map<Integer, String> NAMES = Arrays.stream(Field.class.getFields())
            .filter(constant -> numberOf(constant) != Field.NONE)
            .collect(toMap(FieldNames::numberOf, constant -> jsonName(constant.getName())));

    /** A name is two words: its first seven bytes with its length, and its next eight. */
    private static final int HEAD_BYTES = 7;

    private static final int LONGEST = HEAD_BYTES + Long.BYTES;

    /** Two for each length, with one for all that are too long. */
    private static final long[] MASKS = new long[2 * (LONGEST + 2)];

    /** Two for each field. */
    private static final long[] WORDS = new long[2 * 256];

    private static final byte[] FIELD_BY_SLOT = new byte[1 << SLOT_BITS];
    private static final long MULTIPLIER = fill();

    private FieldNames() {}

    /** Takes no branch. The array must have 16 bytes from the name's start. */
    static int find(byte[] bytes, int from, int length) {
        int cut = Math.min(length, LONGEST + 1);
        long head = head(bytes, from, cut);
        int field = FIELD_BY_SLOT[slot(head, MULTIPLIER)] & 0xff;
        long difference = (WORDS[2 * field] ^ head) | (WORDS[2 * field + 1] ^ tail(bytes, from, cut));
        return field | (int) ((difference | -difference) >> 63);
    }

    private static long head(byte[] bytes, int from, int length) {
        return (Words.whole(bytes, from) & MASKS[2 * length]) | (long) length << (Byte.SIZE * HEAD_BYTES);
    }

    private static long tail(byte[] bytes, int from, int length) {
        return Words.whole(bytes, from + HEAD_BYTES) & MASKS[2 * length + 1];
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
        for (int length = 0; length <= LONGEST; length++) {
            for (int i = 0; i < length; i++) {
                MASKS[2 * length + (i < HEAD_BYTES ? 0 : 1)] |= 0xffL << (Byte.SIZE * (i < HEAD_BYTES ? i : i - HEAD_BYTES));
            }
        }
        NAMES.forEach((field, name) -> {
            if (name.length() > LONGEST) {
                throw new IllegalStateException(name + " is longer than " + LONGEST + " characters");
            }
            byte[] bytes = Arrays.copyOf(name.getBytes(US_ASCII), LONGEST);
            WORDS[2 * field] = head(bytes, 0, name.length());
            WORDS[2 * field + 1] = tail(bytes, 0, name.length());
        });
        for (var random = new SplittableRandom(1); ; ) {
            long multiplier = random.nextLong();
            Arrays.fill(FIELD_BY_SLOT, (byte) 0);
            boolean perfect = true;
            // The first field goes last, since an empty slot looks as if it held that one.
            for (int field = NAMES.size() - 1; field >= 0 && perfect; field--) {
                int slot = slot(WORDS[2 * field], multiplier);
                perfect = FIELD_BY_SLOT[slot] == 0;
                FIELD_BY_SLOT[slot] = (byte) field;
            }
            if (perfect) {
                return multiplier;
            }
        }
    }
}
