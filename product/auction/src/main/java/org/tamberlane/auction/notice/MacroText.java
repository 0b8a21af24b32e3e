package org.tamberlane.auction.notice;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;

/** Undoes the URL encoding of a value that an exchange put in a macro's place. */
public final class MacroText {
    private static final int MAX_LENGTH = 256;
    private static final String TOO_LONG = "(too long)";

    private MacroText() {}

    /** Whether it is only digits and points, as nearly all are, and so needs no decoding. */
    static boolean isPlain(byte[] url, int from, int to) {
        int at = from;
        while (at < to && (isDigit(url[at]) || url[at] == '.')) {
            at++;
        }
        return at == to && to - from <= MAX_LENGTH;
    }

    static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }

    public static String decode(byte[] url, int from, int to) {
        if (to - from > MAX_LENGTH) {
            return TOO_LONG;
        }
        String text = new String(url, from, to - from, ISO_8859_1);
        try {
            // Macros are replaced without regard for URL syntax, so a plus sign is an exponent's and not a space.
            return URLDecoder.decode(text.replace("+", "%2B"), UTF_8).strip();
        } catch (IllegalArgumentException notPercentEncoded) {
            return text.strip(); // such as an unexpanded %%WINNING_PRICE%%
        }
    }
}
