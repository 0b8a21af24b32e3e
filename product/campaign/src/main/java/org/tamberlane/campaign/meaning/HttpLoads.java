package org.tamberlane.campaign.meaning;

import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jsoup.Jsoup;
import org.jsoup.nodes.DataNode;
import org.jsoup.nodes.Element;
import org.jsoup.parser.Parser;
import org.tamberlane.campaign.Creative;

/**
 * Finds what a creative loads over plain HTTP, which a secure page blocks though the impression is paid for. Where a
 * click leads is not loaded. What a script does with a URL can't be known, so it counts.
 */
public final class HttpLoads {
    /** Browsers pass over line breaks in it. */
    private static final String BREAKS = "[\\t\\n\\r]*+";

    private static final String HTTP = String.join(BREAKS, "h", "t", "t", "p", "");
    private static final String HOST = "[\\w-]++\\.\\w";
    private static final String REST = "(?:[^\\s\"'`<>(),]|,(?!http))*+";

    private static final String NAME_ATTRIBUTE = "(?:xmlns(?::\\w++)?|rdf:\\w++)=";

    /** Not the one that ends a regular expression. */
    private static final String SLASH = "[\\\\/](?![gimsuy]{0,6}+(?:\\s{0,9}+[,);]|\\.(?:test|exec)\\())";

    /**
     * An https URL and a name space are matched too, so that they and their queries are passed over. A browser needs no
     * slash before a host, but neither does a script's {@code {http:a.b}}, so such a URL must begin a value or have a path.
     */
    private static final Pattern URL =
            Pattern.compile("(?i)(?:" + NAME_ATTRIBUTE + "[\"']" + HTTP + ":|(?<!/\\^)" + HTTP
                    + "s?:" + BREAKS + "(?:" + SLASH + "|" + HOST + "[\\w.-]*+/)|(?<![^\"'`(=])\\s{0,9}+" + HTTP + "s?:"
                    + HOST + ")"
                    + REST);

    /** The W3C's addresses are mostly names, of name spaces, document types and standards. */
    private static final Pattern NOT_LOADED = Pattern.compile("(?is)" + NAME_ATTRIBUTE + ".*|" + HTTP
            + "s:.*|http:[\\\\/]+www\\.w3\\.org[\\\\/](?!.?Icons)(?:[^.]*|.*\\.(?:dtd|xsd|html(?:#.*)?)\\\\*)");

    /** Spares nearly all markup from being parsed. It is tried at each of the {@link #RARE} characters. */
    private static final Pattern SUSPECT =
            Pattern.compile("(?s).(?i:(?<=tp:|[\\t\\n\\r]:|[\\t\\n\\r]p:|[htp]\\\\|p&|p%)|(?<=data:)(?:text|app)"
                    + "|(?<=%)[4-7][048]|(?<=&)(?:amp;)*+(?:#|Tab;|NewLine;)|(?<=\\\\)[0-7uxhp])");

    private static final String RARE = ":%&\\";

    private static final Set<String> VAST_NAMES = Set.of("idregistry", "authority", "vendor", "type");
    private static final Set<String> TEXT_ATTRIBUTES = Set.of("alt", "title", "onclick", "itemtype", "cite");
    private static final Set<String> VAST_TEXTS = Set.of("adtitle", "description", "advertiser", "adsystem", "alttext");

    private HttpLoads() {}

    /** The first such URL. A native ad's own are checked when it is read. */
    public static Optional<String> first(Creative creative) {
        return switch (creative.format()) {
            case Creative.Banner banner -> inHtml(banner.markup()).findFirst();
            case Creative.Video video -> inVast(video.media().markup()).findFirst();
            case Creative.Audio audio -> inVast(audio.media().markup()).findFirst();
            case Creative.Native _ -> Optional.empty();
        };
    }

    /** Trying the pattern only at those characters is several times as quick as a search. */
    private static boolean isSuspect(String markup) {
        Matcher suspect = SUSPECT.matcher(markup).useTransparentBounds(true);
        for (int i = 0; i < RARE.length(); i++) {
            char rare = RARE.charAt(i);
            for (int at = markup.indexOf(rare); at >= 0; at = markup.indexOf(rare, at + 1)) {
                if (suspect.region(at, markup.length()).lookingAt()) {
                    return true;
                }
            }
        }
        return false;
    }

    private static Stream<String> inHtml(String markup) {
        return isSuspect(markup) ? Jsoup.parse(markup).stream().flatMap(HttpLoads::inHtml) : Stream.empty();
    }

    private static Stream<String> inHtml(Element element) {
        boolean link = element.nameIs("a") || element.nameIs("area");
        Stream<String> attributes = element.attributes().asList().stream()
                .filter(each -> !TEXT_ATTRIBUTES.contains(each.getKey())
                        && !each.getKey().startsWith("xmlns")
                        && !(link && each.getKey().endsWith("href")))
                .flatMap(each -> inText(each.getValue()));
        // In an SVG, these hold text and not data.
        boolean code = element.nameIs("style") || element.nameIs("script");
        return Stream.concat(attributes, inText(code ? element.data() + element.wholeOwnText() : dataOf(element)));
    }

    private static String dataOf(Element element) {
        return element.dataNodes().stream().map(DataNode::getWholeData).collect(Collectors.joining(" "));
    }

    private static Stream<String> inVast(String markup) {
        if (!isSuspect(markup)) {
            return Stream.empty();
        }
        return Jsoup.parse(markup, Parser.xmlParser()).stream().flatMap(element -> {
            String name = element.tagName().toLowerCase(Locale.ROOT);
            if (name.endsWith("clickthrough") || VAST_TEXTS.contains(name)) {
                return Stream.empty();
            }
            Stream<String> attributes = element.attributes().asList().stream()
                    .filter(each -> !each.getKey().matches("xmlns.*|xsi:.*")
                            && !VAST_NAMES.contains(each.getKey().toLowerCase(Locale.ROOT)))
                    .flatMap(each -> inText(each.getValue()));
            return Stream.concat(
                    attributes, name.equals("htmlresource") ? inHtml(markupOf(element)) : inText(element.ownText()));
        });
    }

    /** Players decode one that is percent-encoded as a whole. */
    private static String markupOf(Element htmlResource) {
        String markup = htmlResource.childrenSize() == 0 ? htmlResource.wholeText() : htmlResource.html();
        return markup.contains("<") ? markup : Escapes.ofUrl(markup);
    }

    private static Stream<String> inText(String text) {
        return Escapes.readings(text)
                .flatMap(reading -> URL.matcher(reading).results())
                .map(url -> url.group().strip())
                .filter(NOT_LOADED.asMatchPredicate().negate());
    }
}
