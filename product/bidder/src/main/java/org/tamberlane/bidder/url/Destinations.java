package org.tamberlane.bidder.url;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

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

    /** A page's scripts may add parameters of their own, before it or behind it. */
    private static final Pattern PARAMETER = Pattern.compile("(?:\\?|&(?:amp;)?)to=");

    /** An encoded address has no plain ampersand, unless its query was left plain. */
    private static final Pattern BEFORE_OTHER_PARAMETERS = Pattern.compile("[^?&]*+(?=&)");

    private static final Pattern SCHEME = Pattern.compile("(?i)https?://");

    /** Browsers read much into a user's name, a backslash or an escaped ASCII sign before the path, so none is taken. */
    private static final Pattern ADDRESS = Pattern.compile(
            "(?is)(https?://)((?:[a-z0-9_.\\x80-\\xff-]|%[89a-f]\\p{XDigit}){1,253}?)(\\.?(?::\\d{1,5})?(?:[/?#].*)?)");

    private Destinations() {}

    /** Null unless the request's target names an HTTP or HTTPS address within these {@link ClickDomains}. It is printable ASCII. */
    static @Nullable String within(TextRange domains, String target) {
        Matcher parameter = PARAMETER.matcher(target);
        if (!parameter.find() || domains.length() == 0) {
            return null;
        }
        Matcher address = ADDRESS.matcher(decoded(target.substring(parameter.end())));
        if (!address.matches()) {
            return null;
        }
        String written = address.group(2);
        String host = ClickDomains.ascii(new String(Parameters.decode(written).getBytes(ISO_8859_1), UTF_8));
        // The browser gets the very name that was judged, whatever it would have made of another spelling.
        return ClickDomains.include(domains.bytes, domains.from, domains.length(), host)
                ? printable(address.group(1) + (host.equalsIgnoreCase(written) ? written : host) + address.group(3))
                : null;
    }

    private static String decoded(String appended) {
        Matcher followed = BEFORE_OTHER_PARAMETERS.matcher(appended);
        String sent = !SCHEME.matcher(appended).lookingAt() && followed.lookingAt() ? followed.group() : appended;
        for (int i = 0; i < MOST_DECODINGS && !SCHEME.matcher(sent).lookingAt(); i++) {
            sent = Parameters.decode(sent);
        }
        return sent;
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
