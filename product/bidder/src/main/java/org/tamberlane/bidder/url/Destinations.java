package org.tamberlane.bidder.url;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.meaning.ClickDomains;
import org.tamberlane.escrow.wire.TextRange;

/** Reads the destination that an ad server has appended to a click's address. Anyone can append one. */
final class Destinations {
    static final String JOINT = "?to=";

    /** Each redirect on the way may have encoded it once more. */
    private static final int MOST_DECODINGS = 3;

    private static final Pattern SCHEME = Pattern.compile("(?i)https?://");

    /** Browsers read much into a user's name, a backslash or an escape before the path, so none is taken. */
    private static final Pattern ADDRESS =
            Pattern.compile("(?is)https?://([a-z0-9_.-]{1,253}?)\\.?(?::\\d{1,5})?(?:[/?#].*)?");

    private Destinations() {}

    /** Null unless the request's target ends in an HTTP or HTTPS address within these {@link ClickDomains}. It is printable ASCII. */
    static @Nullable String within(TextRange domains, String target) {
        int joint = target.indexOf(JOINT);
        if (joint < 0 || domains.length() == 0) {
            return null;
        }
        String sent = target.substring(joint + JOINT.length());
        for (int i = 0; i < MOST_DECODINGS && !SCHEME.matcher(sent).lookingAt(); i++) {
            sent = Parameters.decode(sent);
        }
        Matcher address = ADDRESS.matcher(sent);
        return address.matches()
                        && ClickDomains.include(domains.bytes, domains.from, domains.length(), address.group(1))
                ? printable(sent)
                : null;
    }

    private static String printable(String address) {
        var text = new StringBuilder();
        for (int at = 0; at < address.length(); at++) {
            char next = address.charAt(at);
            if (next > ' ' && next <= '~' && "\"<>\\".indexOf(next) < 0) {
                text.append(next);
            } else {
                text.append('%').append(HexFormat.of().withUpperCase().toHexDigits((byte) next));
            }
        }
        return text.toString();
    }
}
