package org.tamberlane.http.framing;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches and comparisons over ranges of bytes, from inclusive and to exclusive. */
final class Ascii {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;

    private Ascii() {}

    /** The first index of {@code wanted}, or -1. */
    static int indexOf(byte[] bytes, int from, int to, char wanted) {
        for (int i = from; i < to; i++) {
            if (bytes[i] == wanted) {
                return i;
            }
        }
        return -1;
    }

    static boolean equals(byte[] bytes, int from, int to, String text) {
        if (to - from != text.length()) {
            return false;
        }
        for (int i = from; i < to; i++) {
            if (bytes[i] != text.charAt(i - from)) {
                return false;
            }
        }
        return true;
    }

    static boolean equalsInConstantTime(byte[] bytes, int from, int to, byte[] other) {
        return to - from == other.length && differences(bytes, from, other, 0, other.length) == 0;
    }

    /** Zero if the two runs of bytes are equal. It takes the same time wherever they differ. */
    static long differences(byte[] one, int oneFrom, byte[] other, int otherFrom, int length) {
        long differences = 0;
        int i = 0;
        for (; i + Long.BYTES <= length; i += Long.BYTES) {
            differences |= word(one, oneFrom + i) ^ word(other, otherFrom + i);
        }
        for (; i < length; i++) {
            differences |= one[oneFrom + i] ^ other[otherFrom + i];
        }
        return differences;
    }

    static long word(byte[] bytes, int at) {
        return (long) WORDS.get(bytes, at);
    }

    static boolean equalsIgnoreCase(byte[] bytes, int from, int to, String lowerCase) {
        if (to - from != lowerCase.length()) {
            return false;
        }
        for (int i = from; i < to; i++) {
            int letter = bytes[i] >= 'A' && bytes[i] <= 'Z' ? bytes[i] + ('a' - 'A') : bytes[i];
            if (letter != lowerCase.charAt(i - from)) {
                return false;
            }
        }
        return true;
    }

    /** The first index that holds no space or tab, or {@code to}. */
    static int skipBlanks(byte[] bytes, int from, int to) {
        while (from < to && isBlank(bytes[from])) {
            from++;
        }
        return from;
    }

    /** The end of the range without its trailing spaces and tabs. */
    static int trimBlanks(byte[] bytes, int from, int to) {
        while (to > from && isBlank(bytes[to - 1])) {
            to--;
        }
        return to;
    }

    /** The index of the CR that ends the line at {@code from}, or -1 if the line is unfinished. */
    static int lineEnd(byte[] bytes, int from, int to) throws RefusedException {
        for (int i = indexBelow(' ', bytes, from, to); i < to; i = indexBelow(' ', bytes, i + 1, to)) {
            if (bytes[i] == '\t') {
                continue;
            }
            if (bytes[i] == '\r' && i + 1 == to) {
                return -1;
            }
            if (bytes[i] == '\r' && bytes[i + 1] == '\n') {
                return i;
            }
            // Servers disagree on bare line feeds and other controls, which is how requests get smuggled.
            throw new RefusedException(Refusal.MALFORMED);
        }
        return -1;
    }

    /** The first index whose byte is below {@code least}, or {@code to}. It looks at eight bytes at a time. */
    static int indexBelow(char least, byte[] bytes, int from, int to) {
        for (; from + Long.BYTES <= to; from += Long.BYTES) {
            long word = word(bytes, from);
            long below = (word - least * EACH_BYTE) & ~word & (EACH_BYTE << 7);
            if (below != 0) {
                return from + Long.numberOfTrailingZeros(below) / Byte.SIZE;
            }
        }
        while (from < to && (bytes[from] & 0xFF) >= least) {
            from++;
        }
        return from;
    }

    /** The end of the run of RFC 9110 token characters at {@code from}. */
    static int tokenEnd(byte[] bytes, int from, int to) {
        while (from < to && TOKEN[bytes[from] & 0xFF]) {
            from++;
        }
        return from;
    }

    private static final boolean[] TOKEN = new boolean[256];

    static {
        for (char c = '!'; c <= '~'; c++) {
            TOKEN[c] = "\"(),/:;<=>?@[\\]{}".indexOf(c) < 0;
        }
    }

    private static boolean isBlank(byte value) {
        return value == ' ' || value == '\t';
    }
}
