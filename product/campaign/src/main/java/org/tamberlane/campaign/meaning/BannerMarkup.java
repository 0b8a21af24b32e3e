package org.tamberlane.campaign.meaning;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Element;
import org.tamberlane.campaign.Creative;

/** What a banner's markup shows of itself, whatever its creative declares. */
public final class BannerMarkup {
    /** OpenRTB's codes for the versions of MRAID. */
    public static final List<Integer> MRAID_APIS = List.of(3, 5, 6);

    // OpenRTB's banner types.
    private static final int TEXT_AD = 1;
    private static final int IMAGE_AD = 2;
    private static final int SCRIPT_AD = 3;
    private static final int IFRAME_AD = 4;

    private static final Pattern MRAID =
            Pattern.compile("(?i)\\bsrc\\s*+=\\s*+\\\\?[\"']?(?:[^\\s\"'<>=]{0,200}/)?mraid\\.js\\b");

    private static final Pattern NO_HTML = Pattern.compile(
            "(?i)[\\s\\uFEFF]*+(?:(?:(?><!--(?s:.*?)-->|<[?!][^>]*+>)\\s*+)*+<VAST[\\s>]|\\{\\s*+\"\\w++\"\\s*+:|https?://[^\\s<]++\\s*+\\z)");

    static final Set<String> AROUND_IMAGES = Set.of("img", "a", "div", "span", "p", "center", "br");

    private BannerMarkup() {}

    /** Whether it is plainly meant for another type of creative, or is the address of an image or a tag. */
    static boolean isNoHtml(Creative.Banner banner) {
        return NO_HTML.matcher(banner.markup()).lookingAt();
    }

    /** Whether it loads {@code mraid.js} and declares no version of MRAID. */
    public static boolean hidesMraid(Creative.Banner banner) {
        return banner.markup().contains(".js")
                && MRAID_APIS.stream().noneMatch(banner.apis()::contains)
                && MRAID.matcher(banner.markup()).find();
    }

    /** Its declared type, and those of any scripts and frames. One with none of those is an image or a text. */
    public static List<Integer> types(Creative.Banner banner) {
        String markup = banner.markup();
        boolean script = false;
        boolean iframe = false;
        boolean image = false;
        for (int tag = markup.indexOf('<') + 1; tag > 0; tag = markup.indexOf('<', tag) + 1) {
            script |= startsWith(markup, tag, "script");
            iframe |= startsWith(markup, tag, "iframe");
            image |= startsWith(markup, tag, "img");
        }
        List<Integer> types = IntStream.of(banner.bannerType(), script ? SCRIPT_AD : 0, iframe ? IFRAME_AD : 0)
                .filter(type -> type != 0)
                .distinct()
                .boxed()
                .toList();
        return types.isEmpty() ? List.of(image ? IMAGE_AD : TEXT_AD) : types;
    }

    /** The types of its images, if it shows nothing else and all their names tell. Any one may be the ad, and the rest trackers. */
    public static List<String> imageTypes(Creative.Banner banner) {
        if (!types(banner).equals(List.of(IMAGE_AD))) {
            return List.of();
        }
        return typesOf(
                PlainImages.sources(banner.markup(), AROUND_IMAGES).orElseGet(() -> parsedSources(banner.markup())));
    }

    static List<String> typesOf(List<String> sources) {
        List<String> types =
                sources.stream().map(source -> MediaTypes.ofUrl(source.strip())).toList();
        return types.contains("") ? List.of() : types;
    }

    /** None if it shows more than images. */
    static List<String> parsedSources(String markup) {
        Element body = Jsoup.parseBodyFragment(markup).body();
        boolean showsMore = body.hasText()
                || body.getAllElements().stream()
                        .anyMatch(each -> !(AROUND_IMAGES.contains(each.normalName()) || each.nameIs("body"))
                                || each.hasAttr("srcset")
                                || each.attr("style").contains("("));
        return showsMore
                ? List.of()
                : body.getElementsByTag("img").stream()
                        .map(image -> image.attr("src"))
                        .toList();
    }

    private static boolean startsWith(String markup, int at, String name) {
        return markup.regionMatches(true, at, name, 0, name.length());
    }
}
