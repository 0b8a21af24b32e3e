package org.tamberlane.escrow.token;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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

    private final StringBuilder text = new StringBuilder(UserHasher.MOST_ID_BYTES);
    private final Matcher placeholder = PLACEHOLDER.matcher(text);
    private Kind kind = Kind.NOBODY;

    /** Spaces and quotes around an id are no part of it. */
    Kind read(byte[] bytes, int from, int length) {
        if (length > UserHasher.MOST_ID_BYTES) {
            kind = Kind.NOBODY;
            return kind;
        }
        int first = from;
        int last = from + length - 1;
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
        text.setLength(0);
        for (int at = first; at <= last; at++) {
            text.append((char) Byte.toUnsignedInt(bytes[at]));
        }
        kind = kindOfText();
        return kind;
    }

    /** Of the id last read. */
    Kind kind() {
        return kind;
    }

    /** Of the id last read. */
    boolean hasCapitals() {
        for (int i = 0; i < text.length(); i++) {
            if (lower((byte) text.charAt(i)) != (byte) text.charAt(i)) {
                return true;
            }
        }
        return false;
    }

    /** Of the id last read. Returns the length. */
    int write(Spelling spelling, byte[] into) {
        int length = 0;
        for (int i = 0; i < text.length(); i++) {
            char each = text.charAt(i);
            if ((spelling == Spelling.BARE || spelling == Spelling.HYPHENATED) && !HexFormat.isHexDigit(each)) {
                continue;
            }
            if (spelling == Spelling.HYPHENATED && (length == 8 || length == 13 || length == 18 || length == 23)) {
                into[length++] = '-';
            }
            into[length++] = switch (spelling) {
                case AS_SENT -> (byte) each;
                case UPPER -> (byte) (each >= 'a' && each <= 'z' ? each - 'a' + 'A' : each);
                case LOWER, BARE, HYPHENATED -> lower((byte) each);
            };
        }
        return length;
    }

    /** The spelling that 0.3.0-beta.2 hashed: nothing is trimmed, and only a device's id or a plain UUID is put in lower case. */
    static void writeAsReleased(byte[] bytes, int from, int length, boolean ofDevice, byte[] into) {
        int hexDigits = 0;
        int hyphens = 0;
        for (int at = from; at < from + length; at++) {
            hexDigits += HexFormat.isHexDigit(bytes[at]) ? 1 : 0;
            hyphens += bytes[at] == '-' ? 1 : 0;
        }
        boolean folds = ofDevice || (hexDigits == UUID_DIGITS && hexDigits + hyphens == length);
        for (int i = 0; i < length; i++) {
            into[i] = folds ? lower(bytes[from + i]) : bytes[from + i];
        }
    }

    private Kind kindOfText() {
        int length = text.length();
        int braces = length >= 2 && text.charAt(0) == '{' && text.charAt(length - 1) == '}' ? 2 : 0;
        int hexDigits = 0;
        int hyphens = 0;
        int colons = 0;
        int zeros = 0;
        for (int i = 0; i < length; i++) {
            char each = text.charAt(i);
            hexDigits += HexFormat.isHexDigit(each) ? 1 : 0;
            hyphens += each == '-' ? 1 : 0;
            colons += each == ':' ? 1 : 0;
            zeros += each == '0' || each == ' ' ? 1 : 0;
        }
        if (zeros + hyphens + colons + braces == length) {
            return Kind.NOBODY;
        }
        if (hexDigits == UUID_DIGITS && hexDigits + hyphens + braces == length) {
            return length == UUID_DIGITS ? Kind.BARE_UUID : Kind.UUID;
        }
        if (hexDigits >= LEAST_HEX_DIGITS && hexDigits + hyphens + colons == length) {
            return Kind.HEX;
        }
        return placeholder.reset().matches() ? Kind.NOBODY : Kind.TEXT;
    }

    private static boolean isSpace(byte each) {
        return each >= 0 && each <= ' ';
    }

    private static byte lower(byte each) {
        return each >= 'A' && each <= 'Z' ? (byte) (each - 'A' + 'a') : each;
    }
}
