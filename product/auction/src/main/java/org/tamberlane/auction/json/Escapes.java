package org.tamberlane.auction.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;

/** Decodes the escapes in JSON strings, into a buffer that it reuses. */
final class Escapes {
    private static final String ESCAPED = "\"\\/bfnrt";
    private static final String MEANT = "\"\\/\b\f\n\r\t";
    private static final int UNICODE_ESCAPE_BYTES = 6;

    /** Stands for half of a surrogate pair, which has no UTF-8. */
    private static final byte INVALID_UTF8 = (byte) 0xff;

    private byte[] decoded = new byte[256];

    /** The length of the escape that starts at this backslash, or 0 if it is not a valid one. */
    static int length(byte[] bytes, int backslash, int end) {
        if (backslash + UNICODE_ESCAPE_BYTES <= end && bytes[backslash + 1] == 'u') {
            for (int i = backslash + 2; i < backslash + UNICODE_ESCAPE_BYTES; i++) {
                if (!HexFormat.isHexDigit(bytes[i])) {
                    return 0;
                }
            }
            return UNICODE_ESCAPE_BYTES;
        }
        return backslash + 1 < end && ESCAPED.indexOf(bytes[backslash + 1]) >= 0 ? 2 : 0;
    }

    /** Decodes the inside of a string whose escapes are known to be valid. */
    Text decode(byte[] bytes, int from, int to, Text result) {
        if (decoded.length < to - from) {
            decoded = new byte[2 * (to - from)];
        }
        int length = 0;
        int at = from;
        while (at < to) {
            if (bytes[at] != '\\') {
                decoded[length++] = bytes[at++];
            } else if (bytes[at + 1] != 'u') {
                decoded[length++] = (byte) MEANT.charAt(ESCAPED.indexOf(bytes[at + 1]));
                at += 2;
            } else {
                char unit = unit(bytes, at);
                at += UNICODE_ESCAPE_BYTES;
                boolean paired = at < to
                        && bytes[at] == '\\'
                        && bytes[at + 1] == 'u'
                        && Character.isSurrogatePair(unit, unit(bytes, at));
                length = append(paired ? Character.toCodePoint(unit, unit(bytes, at)) : unit, length);
                at += paired ? UNICODE_ESCAPE_BYTES : 0;
            }
        }
        return result.view(decoded, 0, length);
    }

    private static char unit(byte[] bytes, int backslash) {
        int unit = 0;
        for (int i = backslash + 2; i < backslash + UNICODE_ESCAPE_BYTES; i++) {
            unit = unit << 4 | HexFormat.fromHexDigit(bytes[i]);
        }
        return (char) unit;
    }

    private int append(int codePoint, int length) {
        if (codePoint < 0x80 || Character.getType(codePoint) == Character.SURROGATE) {
            decoded[length] = codePoint < 0x80 ? (byte) codePoint : INVALID_UTF8;
            return length + 1;
        }
        byte[] utf8 = Character.toString(codePoint).getBytes(UTF_8);
        System.arraycopy(utf8, 0, decoded, length, utf8.length);
        return length + utf8.length;
    }
}
