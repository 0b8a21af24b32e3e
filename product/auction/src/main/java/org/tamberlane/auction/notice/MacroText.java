package org.tamberlane.auction.notice;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import org.jspecify.annotations.Nullable;

/** Undoes the URL encoding of a value that an exchange put in a macro's place. */
final class MacroText {
    private static final int MAX_LENGTH = 256;
    private static final String TOO_LONG = "(too long)";

    private MacroText() {}

    static String decode(@Nullable CharSequence raw) {
        if (raw == null) {
            return "";
        }
        if (raw.length() > MAX_LENGTH) {
            return TOO_LONG;
        }
        String text = raw.toString();
        try {
            // Macros are replaced without regard for URL syntax, so a plus sign is an exponent's and not a space.
            return URLDecoder.decode(text.replace("+", "%2B"), UTF_8).strip();
        } catch (IllegalArgumentException notPercentEncoded) {
            return text.strip(); // such as an unexpanded %%WINNING_PRICE%%
        }
    }
}
