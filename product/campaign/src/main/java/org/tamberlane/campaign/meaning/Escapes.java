package org.tamberlane.campaign.meaning;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jsoup.parser.Parser;

/** Undoes the ways in which scripts, style sheets and URLs spell an ASCII character, each where a browser would. */
final class Escapes {
    private static final Pattern IN_SCRIPT = Pattern.compile(
            "(?<!\\\\)\\\\++(?:(?:x|u00|u\\{0*+)([0-7]\\p{XDigit})}?|([01]?[0-7]{1,2})|([tnr])|([hpHTP:]))");
    private static final Pattern IN_STYLE =
            Pattern.compile("\\\\(?:0{0,4}([0-7]\\p{XDigit})\\s?|([^\\\\\\p{XDigit}]))");
    private static final Pattern IN_URL = Pattern.compile("%([0-7]\\p{XDigit})");

    private static final Pattern STYLE_URL = Pattern.compile("(?i)url\\([^)]*+|@import[^;]*+");
    private static final Pattern INLINE_URL =
            Pattern.compile("(?i)(?:data:(?:[a-z]++/[\\w.+-]++)?(?:;[\\w =-]{0,99}+)*+,|javascript:)[^\"]*+");

    /** Fonts and images load nothing. */
    private static final Pattern BASE64_DOCUMENT = Pattern.compile(
            "(?i)data:(?:text/|application/(?:x-)?java|application/xhtml)[^,]{0,99}?;base64,([a-z\\d+/]*+)");

    private static final Pattern DECODER = Pattern.compile("unescape|decodeURI");

    /** A string that a script passes to a decoder, or that is encoded from its start and may be passed later. */
    private static final Pattern ENCODED_STRING = Pattern.compile(
            "(?:(?:unescape|decodeURI(?:Component)?)\\(\\s{0,9}+|(?=.(?i:http)?%\\p{XDigit}{2}))(?:\"[^\"]*+|'[^']*+|`[^`]*+)");

    private Escapes() {}

    /**
     * The texts that a browser may come to make of this one. An encoded address that nothing decodes stays so, since that
     * is how a tag carries its landing page.
     */
    static Stream<String> readings(String text) {
        String html = Parser.unescapeEntities(text, true);
        String script = ofScript(html);
        return Stream.of(
                        Stream.of(ofInlineUrls(script)),
                        parts(STYLE_URL, html).map(Escapes::ofStyle).map(Escapes::ofInlineUrls),
                        BASE64_DOCUMENT.matcher(script).results().map(found -> ofBase64(found.group(1))),
                        parts(ENCODED_STRING, DECODER.matcher(script).find() ? script : "")
                                .map(Escapes::ofUrl))
                .flatMap(Function.identity());
    }

    static String ofUrl(String text) {
        return replace(IN_URL, text, escape -> character(escape.group(1), 16));
    }

    private static String ofInlineUrls(String text) {
        return replace(INLINE_URL, text, url -> ofUrl(url.group()));
    }

    /** One digit alone after the last whole group holds no byte. */
    private static String ofBase64(String digits) {
        String whole = digits.substring(0, digits.length() - (digits.length() % 4 == 1 ? 1 : 0));
        return new String(Base64.getDecoder().decode(whole), StandardCharsets.UTF_8);
    }

    private static String ofScript(String text) {
        return replace(IN_SCRIPT, text, escape -> {
            if (escape.group(1) != null) {
                return character(escape.group(1), 16);
            }
            if (escape.group(2) != null) {
                return character(escape.group(2), 8);
            }
            return escape.group(3) != null ? "\n" : escape.group(4);
        });
    }

    private static String ofStyle(String text) {
        return replace(
                IN_STYLE, text, escape -> escape.group(1) != null ? character(escape.group(1), 16) : escape.group(2));
    }

    private static Stream<String> parts(Pattern part, String text) {
        return part.matcher(text).results().map(MatchResult::group);
    }

    private static String replace(Pattern escape, String text, Function<MatchResult, String> meaning) {
        return escape.matcher(text).replaceAll(found -> Matcher.quoteReplacement(meaning.apply(found)));
    }

    private static String character(String digits, int radix) {
        return Character.toString(Integer.parseInt(digits, radix));
    }
}
