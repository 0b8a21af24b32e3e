package org.tamberlane.campaign.meaning;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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

    private BannerMarkup() {}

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

    private static boolean startsWith(String markup, int at, String name) {
        return markup.regionMatches(true, at, name, 0, name.length());
    }
}
