package org.tamberlane.auction.json;

/** The grammar of numbers, {@code true}, {@code false} and {@code null}. */
final class Literals {
    private static final int PAST_END = 0;

    private Literals() {}

    /** Where the literal that starts here ends, or the complement of where it goes wrong. */
    static int after(byte[] bytes, int from, int end) {
        int first = bytes[from];
        if (first <= '9') {
            return afterNumber(bytes, first == '-' ? from + 1 : from, end);
        }
        String word = first == 't' ? "true" : first == 'f' ? "false" : "null";
        for (int i = 0; i < word.length(); i++) {
            if (byteAt(bytes, from + i, end) != word.charAt(i)) {
                return ~(from + i);
            }
        }
        return from + word.length();
    }

    private static int afterNumber(byte[] bytes, int firstDigit, int end) {
        int at = byteAt(bytes, firstDigit, end) == '0' ? firstDigit + 1 : afterDigits(bytes, firstDigit, end);
        if (at > 0 && byteAt(bytes, at, end) == '.') {
            at = afterDigits(bytes, at + 1, end);
        }
        if (at > 0 && (byteAt(bytes, at, end) | 0x20) == 'e') {
            int sign = byteAt(bytes, at + 1, end);
            at = afterDigits(bytes, sign == '+' || sign == '-' ? at + 2 : at + 1, end);
        }
        return at;
    }

    private static int afterDigits(byte[] bytes, int from, int end) {
        int at = from;
        while (at < end && bytes[at] >= '0' && bytes[at] <= '9') {
            at++;
        }
        return at == from ? ~at : at;
    }

    private static int byteAt(byte[] bytes, int at, int end) {
        return at < end ? bytes[at] : PAST_END;
    }
}
