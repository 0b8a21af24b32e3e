package org.tamberlane.auction.notice;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Reads the reason code of a loss notice. */
public final class LossReason {
    public static final String MACRO = "${AUCTION_LOSS}";

    private static final int MAX_ZEROS = 8;
    private static final int MAX_DIGITS = 9;

    private LossReason() {}

    /** Whether the text in the macro's place says that the bid lost. Code 0 is a win, and no code says nothing. */
    public static boolean meansLost(byte[] url, int from, int to) {
        if (MacroText.isPlain(url, from, to)) {
            return isNonzeroCode(url, from, to);
        }
        byte[] text = MacroText.decode(url, from, to).getBytes(UTF_8);
        return isNonzeroCode(text, 0, text.length);
    }

    private static boolean isNonzeroCode(byte[] text, int from, int to) {
        int first = from;
        while (first < to && text[first] == '0') {
            first++;
        }
        int end = first;
        while (end < to && MacroText.isDigit(text[end])) {
            end++;
        }
        return end == to && first < to && first - from <= MAX_ZEROS && to - first <= MAX_DIGITS;
    }
}
