package org.tamberlane.auction.rules;

import org.tamberlane.auction.request.Context;
import org.tamberlane.campaign.Macro;

/**
 * The most characters that a native ad's text has once its macros are filled, as two words: those that no request changes, and
 * how often it has each macro of the request. The ids are made only after the ad is chosen, so they count at their longest.
 */
final class TextLength {
    private static final Macro[] OF_REQUEST = {
        Macro.PROPERTY, Macro.GDPR, Macro.GDPR_CONSENT, Macro.US_PRIVACY, Macro.GPP_STRING, Macro.GPP_SID
    };
    private static final int COUNT_BITS = 10;
    private static final long MOST_REPEATS = (1 << COUNT_BITS) - 1;

    private static final int LONGEST_BID_ID = 64;
    private static final int LONGEST_CLICK_ID = 100;
    private static final int CACHEBUSTER_DIGITS = 10;

    private TextLength() {}

    static void write(String text, Clauses out) {
        String rest = Macro.without(text, Macro::isValue);
        long characters = rest.codePointCount(0, rest.length());
        long counts = 0;
        if (rest.length() < text.length()) {
            characters += LONGEST_BID_ID * count(Macro.BID_ID, text)
                    + LONGEST_CLICK_ID * count(Macro.CLICK_ID, text)
                    + CACHEBUSTER_DIGITS * count(Macro.CACHEBUSTER, text);
            for (int i = 0; i < OF_REQUEST.length; i++) {
                long repeats = count(OF_REQUEST[i], text);
                if (repeats > MOST_REPEATS) {
                    characters = Integer.MAX_VALUE; // It passes no stated limit.
                }
                counts |= Math.min(repeats, MOST_REPEATS) << (i * COUNT_BITS);
            }
        }
        out.add(characters);
        out.add(counts);
    }

    static long of(long[] words, int at, Context request) {
        long characters = words[at];
        long counts = words[at + 1];
        for (int i = 0; counts != 0; i++, counts >>>= COUNT_BITS) {
            long repeats = counts & MOST_REPEATS;
            if (repeats > 0) {
                characters += repeats * request.macros.length(OF_REQUEST[i]);
            }
        }
        return characters;
    }

    private static long count(Macro macro, String text) {
        long count = 0;
        for (int at = text.indexOf("${"); at >= 0; at = text.indexOf("${", at + 1)) {
            count += Macro.at(text, at) == macro ? 1 : 0;
        }
        return count;
    }
}
