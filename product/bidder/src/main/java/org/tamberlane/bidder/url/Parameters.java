package org.tamberlane.bidder.url;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads a query or a form as browsers write them. Each character of a text here stands for one byte. */
public final class Parameters {
    /** A pixel that is pasted into a script keeps its HTML's escaped ampersands. */
    private static final Pattern SEPARATOR = Pattern.compile("&(?:amp;)?");

    private static final Pattern ESCAPE = Pattern.compile("%(\\p{XDigit}{2})");

    private Parameters() {}

    public static Stream<String> pairs(String query) {
        return SEPARATOR.splitAsStream(query);
    }

    /** All the values of a name, decoded. */
    public static Stream<String> named(String name, String query) {
        return pairs(query)
                .filter(pair -> pair.startsWith(name + "="))
                .map(pair -> decode(pair.substring(name.length() + 1).replace('+', ' ')));
    }

    /** A percent sign without two digits stays. */
    static String decode(String text) {
        return ESCAPE.matcher(text)
                .replaceAll(escape ->
                        Matcher.quoteReplacement(Character.toString(HexFormat.fromHexDigits(escape.group(1)))));
    }
}
