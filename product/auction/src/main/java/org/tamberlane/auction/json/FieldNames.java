package org.tamberlane.auction.json;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.toMap;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import org.tamberlane.auction.text.Words;

/** Finds a {@link Field} by its name and the quote that ends it, through a perfect hash of their first two words. */
final class FieldNames {
    private static final int SLOT_BITS = 11;

    /** By number. */
    static final Map<Integer, String> NAMES = Arrays.stream(Field.class.getFields())
            .filter(constant -> numberOf(constant) != Field.NONE)
            .collect(toMap(FieldNames::numberOf, constant -> jsonName(constant.getName())));

    /** A slot that no name has may give any field, whose words then differ. */
    private static final byte[] FIELD_BY_SLOT = new byte[1 << SLOT_BITS];

    // By field.
    private static final long[] FIRST_WORDS = new long[1 << Byte.SIZE];
    private static final long[] SECOND_WORDS = new long[NAMES.size()];
    private static final byte[][] SPELLINGS = new byte[NAMES.size()][];

    private static final long MULTIPLIER = fill();

    private FieldNames() {}

    /** For the name that starts there. The array must have two words from there on, and one after the quote. */
    static int find(byte[] bytes, int from) {
        long word = Words.whole(bytes, from);
        long quotes = Words.firstOf(word, '"');
        return quotes == 0 ? findLong(bytes, from, word) : lookUp(word & (quotes ^ (quotes - 1)), 0);
    }

    /** For a name that has been decoded, and may hold any byte. It puts a quote after it. */
    static int findDecoded(byte[] name, int length) {
        name[length] = '"';
        int field = find(name, 0);
        return field != Field.NONE && SPELLINGS[field].length == length + 1 ? field : Field.NONE;
    }

    private static int lookUp(long first, long second) {
        int field = FIELD_BY_SLOT[slot(first, second, MULTIPLIER)] & 0xff;
        return FIRST_WORDS[field] == first ? field : Field.NONE;
    }

    private static int findLong(byte[] bytes, int from, long first) {
        long second = throughQuote(Words.whole(bytes, from + Long.BYTES));
        int field = lookUp(first, second);
        if (field == Field.NONE || SECOND_WORDS[field] != second) {
            return Field.NONE;
        }
        return Words.firstOf(second, '"') != 0 || isSpelt(SPELLINGS[field], bytes, from) ? field : Field.NONE;
    }

    private static boolean isSpelt(byte[] name, byte[] bytes, int from) {
        return Arrays.equals(name, 0, name.length, bytes, from, Math.min(from + name.length, bytes.length));
    }

    private static long throughQuote(long word) {
        long quotes = Words.firstOf(word, '"');
        return word & (quotes ^ (quotes - 1));
    }

    private static int slot(long first, long second, long multiplier) {
        return (int) (((first + second) * multiplier) >>> (Long.SIZE - SLOT_BITS));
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
        NAMES.forEach((field, name) -> {
            SPELLINGS[field] = (name + '"').getBytes(US_ASCII);
            byte[] padded = Arrays.copyOf(SPELLINGS[field], 2 * Long.BYTES);
            FIRST_WORDS[field] = Words.whole(padded, 0);
            SECOND_WORDS[field] = Words.whole(padded, Long.BYTES);
        });
        var random = new SplittableRandom(1);
        for (int draw = 0; draw < 1_000_000; draw++) {
            long multiplier = random.nextLong();
            if (file(multiplier)) {
                return multiplier;
            }
        }
        throw new IllegalStateException("two fields share their first sixteen letters");
    }

    private static boolean file(long multiplier) {
        var taken = new BitSet();
        for (int field = 0; field < NAMES.size(); field++) {
            int slot = slot(FIRST_WORDS[field], SECOND_WORDS[field], multiplier);
            taken.set(slot);
            FIELD_BY_SLOT[slot] = (byte) field;
        }
        return taken.cardinality() == NAMES.size();
    }
}
