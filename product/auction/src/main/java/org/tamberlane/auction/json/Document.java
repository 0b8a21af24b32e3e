package org.tamberlane.auction.json;

import static org.tamberlane.auction.json.Words.EACH_BYTE;

/**
 * A copy of a document's bytes, and the grammar of its strings, numbers and words. Zeros follow the last byte. No token
 * may hold one, so nothing here needs to look out for the end.
 */
final class Document {
    private static final int PADDING_BYTES = Phrase.MAX_BYTES + Long.BYTES;
    private static final int BYTE_ORDER_MARK = 0xBFBBEF;
    private static final int LEAST_CAPACITY = 1 << 12;

    /** A larger buffer is given up for the next document that fits in this. */
    private static final int KEPT_CAPACITY = 1 << 16;

    byte[] bytes = new byte[LEAST_CAPACITY];
    int length;
    SpecialBytes special = new SpecialBytes(bytes);

    /** Returns where its first token stands. */
    int load(byte[] source, int offset, int count) {
        int needed = count + PADDING_BYTES;
        if (needed > bytes.length || (bytes.length > KEPT_CAPACITY && needed <= KEPT_CAPACITY)) {
            bytes = new byte[Math.max(LEAST_CAPACITY, 2 * Integer.highestOneBit(needed - 1))];
            special = new SpecialBytes(bytes);
        }
        System.arraycopy(source, offset, bytes, 0, count);
        Words.put(bytes, count, 0);
        special.mark(count);
        length = count;
        return afterSpace(Words.part(bytes, 0, 3) == BYTE_ORDER_MARK ? 3 : 0);
    }

    private static boolean isSpace(int b) {
        return b == ' ' || b == '\n' || b == '\r' || b == '\t';
    }

    int afterSpace(int from) {
        if (bytes[from] == ' ' && bytes[from + 1] > ' ') {
            return from + 1;
        }
        int at = from;
        while (isSpace(bytes[at])) {
            at++;
            at += Long.numberOfTrailingZeros(Words.whole(bytes, at) ^ ' ' * EACH_BYTE) >>> 3;
        }
        return at;
    }

    /** As {@link #afterSpace}, where nothing else may stand. */
    int afterSomeSpace(int from) {
        if (!isSpace(bytes[from])) {
            throw malformedAt(from);
        }
        return afterSpace(from);
    }

    /** Passes this character, which must be the next but for white space. */
    int after(char expected, int from) {
        int at = afterSpace(from);
        if (bytes[at] != expected) {
            throw malformedAt(at);
        }
        return at + 1;
    }

    /** Finds the quote that ends a string, from a place inside it that is not within an escape. */
    int closingQuote(int from) {
        int at = SpecialBytes.next(special.bits, from);
        while (bytes[at] != '"') {
            int escapeBytes = bytes[at] == '\\' ? Escapes.length(bytes, at, length) : 0;
            if (escapeBytes == 0) {
                throw malformedAt(at);
            }
            at = SpecialBytes.next(special.bits, at + escapeBytes);
        }
        return at;
    }

    // The next two take the buffers as arguments, since reading the fields again costs their callers a quarter more
    // time.

    /** Passes a string from just inside it, and writes its span as {@link Tape#spans} has them. */
    int string(byte[] bytes, byte[] specialBits, int from, int[] spans, int span) {
        int to = SpecialBytes.next(specialBits, from);
        spans[span] = from;
        if (bytes[to] == '"') {
            spans[span + 1] = to;
        } else {
            to = closingQuote(to);
            spans[span + 1] = -to;
        }
        return to + 1;
    }

    /** The same for a number, {@code true}, {@code false} or {@code null}, from its start. */
    int literal(byte[] bytes, int from, int[] spans, int span) {
        long word = Words.whole(bytes, from);
        int digits = Words.leadingDigits(word);
        int to = isWholeInteger(word, digits) ? from + digits : afterLiteral(from);
        spans[span] = from;
        spans[span + 1] = to;
        return to;
    }

    /** Whether the word's leading digits are an integer, with nothing more to it. */
    private static boolean isWholeInteger(long word, int digits) {
        int next = (byte) (word >>> (Byte.SIZE * digits));
        // Arithmetic, since a number's length and first digit are hard to predict.
        int startsWithZero = ((((int) word & 0xff) ^ '0') - 1) >> 31;
        return digits > 0
                && (startsWithZero & (digits - 1)) == 0
                && next != '.'
                && (next | 0x20) != 'e'
                && digits < Long.BYTES;
    }

    private int afterLiteral(int from) {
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

    private int afterNumber(int firstDigit) {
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
