package org.tamberlane.auction.json;

import static org.tamberlane.auction.json.Words.EACH_BYTE;
import static org.tamberlane.auction.json.Words.HIGH_BITS;

/**
 * A copy of a document's bytes, and the grammar of its strings, numbers and words. Zeros follow the last byte. No token
 * may hold one, so nothing here needs to look out for the end.
 */
final class Document {
    private static final int PADDING_BYTES = 32;
    private static final int BYTE_ORDER_MARK = 0xBFBBEF;
    private static final int LEAST_CAPACITY = 1 << 12;

    /** A larger buffer is given up for the next document that fits in this. */
    private static final int KEPT_CAPACITY = 1 << 16;

    byte[] bytes = new byte[LEAST_CAPACITY];
    int length;

    /** Returns where its first token stands. */
    int load(byte[] source, int offset, int count) {
        int needed = count + PADDING_BYTES;
        if (needed > bytes.length || (bytes.length > KEPT_CAPACITY && needed <= KEPT_CAPACITY)) {
            bytes = new byte[Math.max(LEAST_CAPACITY, 2 * Integer.highestOneBit(needed - 1))];
        }
        System.arraycopy(source, offset, bytes, 0, count);
        Words.put(bytes, count, 0);
        length = count;
        return afterSpace(Words.part(bytes, 0, 3) == BYTE_ORDER_MARK ? 3 : 0);
    }

    static boolean isSpace(int b) {
        return b == ' ' || b == '\n' || b == '\r' || b == '\t';
    }

    int afterSpace(int from) {
        int at = from;
        while (isSpace(bytes[at])) {
            at++;
        }
        return at;
    }

    /** Finds the next quote, backslash or control character, sixteen bytes at a time. */
    static int afterPlainText(byte[] bytes, int from) {
        for (int at = from; ; at += 2 * Long.BYTES) {
            long first = specials(Words.whole(bytes, at));
            long second = specials(Words.whole(bytes, at + Long.BYTES));
            if ((first | second) != 0) {
                int bits = Long.numberOfTrailingZeros(first);
                return at + ((bits + (Long.numberOfTrailingZeros(second) & -(bits >>> 6))) >>> 3);
            }
        }
    }

    /** Only the lowest bit is exact. */
    private static long specials(long word) {
        // Flipping bit 1 puts the quote just above the control characters, so one subtraction finds both.
        long low = (word ^ 2 * EACH_BYTE) - '!' * EACH_BYTE;
        long backslashes = (word ^ '\\' * EACH_BYTE) - EACH_BYTE;
        return (low | backslashes) & ~word & HIGH_BITS;
    }

    /** Finds the quote that ends a string, from a place inside it that is not within an escape. */
    int closingQuote(int from) {
        int at = afterPlainText(bytes, from);
        while (bytes[at] != '"') {
            int escapeBytes = bytes[at] == '\\' ? Escapes.length(bytes, at, length) : 0;
            if (escapeBytes == 0) {
                throw malformedAt(at);
            }
            at = afterPlainText(bytes, at + escapeBytes);
        }
        return at;
    }

    /** For a number, {@code true}, {@code false} or {@code null}. */
    int afterLiteral(int from) {
        int first = bytes[from];
        if (first <= '9') {
            return afterNumber(first == '-' ? from + 1 : from);
        }
        String word = first == 't' ? "true" : first == 'f' ? "false" : "null";
        for (int i = 0; i < word.length(); i++) {
            if (bytes[from + i] != word.charAt(i)) {
                throw malformedAt(from + i);
            }
        }
        return from + word.length();
    }

    int afterNumber(int firstDigit) {
        int at = afterDigits(firstDigit);
        // Arithmetic, since whether a number starts with a zero is hard to predict.
        int startsWithZero = ((bytes[firstDigit] ^ '0') - 1) >> 31;
        if ((startsWithZero & (at - firstDigit - 1)) != 0) {
            throw malformedAt(firstDigit + 1);
        }
        if (bytes[at] == '.') {
            at = afterDigits(at + 1);
        }
        if ((bytes[at] | 0x20) == 'e') {
            int sign = bytes[at + 1];
            at = afterDigits(sign == '+' || sign == '-' ? at + 2 : at + 1);
        }
        return at;
    }

    private int afterDigits(int from) {
        int at = from;
        int digits;
        do {
            digits = Words.leadingDigits(Words.whole(bytes, at));
            at += digits;
        } while (digits == Long.BYTES);
        if (at == from) {
            throw malformedAt(at);
        }
        return at;
    }

    MalformedRequest malformedAt(int at) {
        return new MalformedRequest(at >= length ? "the JSON ends too soon" : "not JSON at byte " + at);
    }
}
