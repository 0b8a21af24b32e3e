package org.tamberlane.bidder.url;

import java.util.HexFormat;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads a query or a form as browsers write them. Each character of a text here stands for one byte. */
public final class Parameters {
    /** A pixel that is pasted into a script keeps its HTML's escaped ampersands. */
    private static final Pattern SEPARATOR = Pattern.compile("&(?:amp;)?");

    private static final Pattern ESCAPE = Pattern.compile("%(\\p{XDigit}{2})");

    /** As JSON and scripts escape a sign. */
    private static final Pattern SCRIPTS_ESCAPE = Pattern.compile("\\\\(?:u00|x)(?=\\p{XDigit}{2})");

    /** A parameter that holds a page's address, up to that page's own query, which is escaped too. */
    private static final Pattern PAGES_QUERY =
            Pattern.compile("(?i)^([\\w.-]++=https?%3A%2F%2F(?>[^;?#]*?%3F))[^;?#]*+$");

    private static final int MOST_ESCAPINGS = 4;

    private Parameters() {}

    /**
     * Finds the pairs that state one of these terms where {@link #named} would not read it: in other letters, or inside another
     * name or value, however that is escaped.
     *
     * @param names a pattern
     */
    public static Predicate<String> hiding(String names) {
        Pattern plain = Pattern.compile("^(?:" + names + ")=");
        Pattern within =
                Pattern.compile("(?i)(?<![\\w.-])(?:" + names + ")(?:(?:\\[\\w++)?[\"'\\[\\]\\s]*+=|[\"']\\s*+:)");
        Pattern asName = Pattern.compile("(?i)^\\s*+(?:" + names + ")\\s*+:");
        return pair -> {
            Matcher own = plain.matcher(pair);
            int from = own.find() ? own.end() : 0;
            String rest = unescape(PAGES_QUERY.matcher(pair).replaceFirst("$1").substring(from));
            return within.matcher(rest).find()
                    || (from == 0 && asName.matcher(rest).find());
        };
    }

    private static String unescape(String text) {
        String plain = text;
        for (int round = 0; round < MOST_ESCAPINGS && (plain.contains("%") || plain.contains("\\")); round++) {
            plain = decode(SCRIPTS_ESCAPE.matcher(plain).replaceAll("%"));
        }
        return plain.replace('+', ' ');
    }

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
