package org.tamberlane.escrow.token;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Reads a user's id, whether from a request, a list or an erasure, and writes its spellings. Reused by one thread. */
final class UserId {
    enum Kind {
        /** Empty, too long, all zeros, a macro that nobody filled in, or a word for nothing. */
        NOBODY,
        /** 32 hex digits and nothing else. */
        BARE_UUID,
        /** The same with hyphens or braces. */
        UUID,
        /** A long number in hex, such as an Android id or a digest, in which letter case means nothing. */
        HEX,
        TEXT
    }

    enum Spelling {
        AS_SENT,
        LOWER,
        UPPER,
        /** Of a UUID, in lower case. */
        BARE,
        /** Likewise. */
        HYPHENATED
    }

    private static final int UUID_DIGITS = 32;

    /** As in a MAC address. A shorter id may be all hex digits by chance. */
    private static final int LEAST_HEX_DIGITS = 12;

    private static final Pattern PLACEHOLDER = Pattern.compile(
            "null|nil|none|unknown|undefined|unavailable|empty|n/?a|nan|true|false|-1|opt(?:ed)?[ _-]?out|not[ _-]?(?:set|available)"
                    + "|\\$[a-z_]++"
                    + "|(?:%(?:25)?(?:5b|7b|3c|24|25)|[\\[{(<$#@!%]|__){1,4}+ ?[a-z][a-z_. :-]{0,60}\\d? ?"
                    + "(?:%(?:25)?(?:5d|7d|3e|24|25)|[\\]})>$#@%]|__){1,4}+",
            Pattern.CASE_INSENSITIVE);

    // Each sort of byte is counted in some bits of one number, so that reading an id takes no branch on its random
    // digits.
    private static final int COUNT_BITS = 12;
    private static final int HEX_DIGIT = 0;
    private static final int HYPHEN = COUNT_BITS;
    private static final int COLON = 2 * COUNT_BITS;
    private static final int ZERO = 3 * COUNT_BITS;
    private static final int CAPITAL = 4 * COUNT_BITS;
    private static final long[] SORTS =
            IntStream.range(0, 256).mapToLong(UserId::sortsOf).toArray();

    private final byte[] text = new byte[UserHasher.MOST_ID_BYTES];
    private final StringBuilder chars = new StringBuilder(UserHasher.MOST_ID_BYTES);
    private final Matcher placeholder = PLACEHOLDER.matcher(chars);
    private int length;
    private long sorts;
    private Kind kind = Kind.NOBODY;

    /** Spaces and quotes around an id are no part of it. */
    Kind read(byte[] bytes, int from, int sentLength) {
        if (sentLength > UserHasher.MOST_ID_BYTES) {
            kind = Kind.NOBODY;
            return kind;
        }
        int first = from;
        int last = from + sentLength - 1;
        while (first <= last) {
            if (isSpace(bytes[first])) {
                first++;
            } else if (isSpace(bytes[last])) {
                last--;
            } else if (first < last && bytes[first] == bytes[last] && (bytes[first] == '"' || bytes[first] == '\'')) {
                first++;
                last--;
            } else {
                break;
            }
        }
        length = last + 1 - first;
        System.arraycopy(bytes, first, text, 0, length);
        sorts = sortsIn(text, 0, length);
        kind = kindOfText();
        return kind;
    }

    /** Of the id last read. */
    Kind kind() {
        return kind;
    }

    /** Of the id last read. */
    boolean hasCapitals() {
        return count(sorts, CAPITAL) > 0;
    }

    /** Of the id last read. Returns the length. */
    int write(Spelling spelling, byte[] into) {
        if (spelling == Spelling.BARE || spelling == Spelling.HYPHENATED) {
            return writeDigits(spelling == Spelling.HYPHENATED, into);
        }
        for (int i = 0; i < length; i++) {
            byte each = text[i];
            boolean isRaised = spelling == Spelling.UPPER && each >= 'a' && each <= 'z';
            into[i] = spelling == Spelling.LOWER ? lower(each) : isRaised ? (byte) (each - 'a' + 'A') : each;
        }
        return length;
    }

    private int writeDigits(boolean hyphenated, byte[] into) {
        int end = 0;
        for (int i = 0; i < length; i++) {
            if (hyphenated && (end == 8 || end == 13 || end == 18 || end == 23)) {
                into[end++] = '-';
            }
            into[end] = lower(text[i]);
            end += (int) (SORTS[text[i] & 0xff] >>> HEX_DIGIT) & 1;
        }
        return end;
    }

    /** The spelling that 0.3.0-beta.2 hashed: nothing is trimmed, and only a device's id or a plain UUID is put in lower case. */
    static void writeAsReleased(byte[] bytes, int from, int length, boolean ofDevice, byte[] into) {
        long sorts = sortsIn(bytes, from, length);
        int hexDigits = count(sorts, HEX_DIGIT);
        int hyphens = count(sorts, HYPHEN);
        boolean folds = ofDevice || (hexDigits == UUID_DIGITS && hexDigits + hyphens == length);
        for (int i = 0; i < length; i++) {
            into[i] = folds ? lower(bytes[from + i]) : bytes[from + i];
        }
    }

    private Kind kindOfText() {
        int braces = length >= 2 && text[0] == '{' && text[length - 1] == '}' ? 2 : 0;
        int hexDigits = count(sorts, HEX_DIGIT);
        int hyphens = count(sorts, HYPHEN);
        int colons = count(sorts, COLON);
        int zeros = count(sorts, ZERO);
        if (zeros + hyphens + colons + braces == length) {
            return Kind.NOBODY;
        }
        if (hexDigits == UUID_DIGITS && hexDigits + hyphens + braces == length) {
            return length == UUID_DIGITS ? Kind.BARE_UUID : Kind.UUID;
        }
        if (hexDigits >= LEAST_HEX_DIGITS && hexDigits + hyphens + colons == length) {
            return Kind.HEX;
        }
        chars.setLength(0);
        for (int i = 0; i < length; i++) {
            chars.append((char) Byte.toUnsignedInt(text[i]));
        }
        return placeholder.reset().matches() ? Kind.NOBODY : Kind.TEXT;
    }

    private static long sortsIn(byte[] bytes, int from, int count) {
        long sum = 0;
        for (int at = from; at < from + count; at++) {
            sum += SORTS[bytes[at] & 0xff];
        }
        return sum;
    }

    private static int count(long sum, int sort) {
        return (int) (sum >>> sort) & ((1 << COUNT_BITS) - 1);
    }

    private static long sortsOf(int each) {
        return (HexFormat.isHexDigit(each) ? 1L << HEX_DIGIT : 0)
                | (each == '-' ? 1L << HYPHEN : 0)
                | (each == ':' ? 1L << COLON : 0)
                | (each == '0' || each == ' ' ? 1L << ZERO : 0)
                | (each >= 'A' && each <= 'Z' ? 1L << CAPITAL : 0);
    }

    private static boolean isSpace(byte each) {
        return each >= 0 && each <= ' ';
    }

    private static byte lower(byte each) {
        return (byte) (each + ('a' - 'A') * (SORTS[each & 0xff] >>> CAPITAL));
    }
}
