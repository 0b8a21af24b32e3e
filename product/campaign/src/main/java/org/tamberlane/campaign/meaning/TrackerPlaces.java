package org.tamberlane.campaign.meaning;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tamberlane.campaign.Creative;

/** Finds where an ad can take our tracker, so that it is loaded and the rest of the ad stays as it was written. */
public final class TrackerPlaces {
    private static final String COMMENT = "<!--.*?(?:-->|\\z)";
    private static final String CDATA = "<!\\[CDATA\\[.*?(?:]]>|\\z)";

    /** Comments and CDATA are matched too, so that what they hold is passed over. */
    private static final Pattern TAG = Pattern.compile(
            "(?s)" + COMMENT + "|" + CDATA + "|<(/?)([^\\s/<>!?]++)(?:[^<>\"']++|\"[^\"<]*+\"|'[^'<]*+')*+>");

    private static final Pattern COMMENT_OR_CDATA = Pattern.compile("(?s)" + COMMENT + "|(" + CDATA + ")");
    private static final Pattern DOCTYPE =
            Pattern.compile("(?is)(?:[\\s\\uFEFF]++|<\\?[^>]*+>|" + COMMENT + ")*+<!doctype[^>]*+>");

    private static final Pattern FRAMESET = Pattern.compile("(?i)<frameset[\\s>]");

    private TrackerPlaces() {}

    /** The start, since an element that is left open would swallow a pixel at the end. A doctype counts only before it. */
    public static int inHtml(String markup) {
        Matcher doctype = DOCTYPE.matcher(markup);
        return doctype.lookingAt() ? doctype.end() : 0;
    }

    /** One for each ad: before the first impression or the creatives among its own children, or else at its end. */
    public static List<Integer> inVast(String vast) {
        List<Integer> places = new ArrayList<>();
        for (Matcher tag = TAG.matcher(vast); tag.find(); ) {
            String name = tag.group(2);
            if (("InLine".equals(name) || "Wrapper".equals(name)) && nesting(tag) > 0 && findPlace(tag, name)) {
                places.add(tag.start());
                if (!name.equals(tag.group(2))) {
                    passEndOf(name, tag);
                }
            }
        }
        return places;
    }

    private static boolean findPlace(Matcher tag, String ad) {
        while (tag.find()) {
            String name = tag.group(2);
            if (ad.equals(name) || "Impression".equals(name) || "Creatives".equals(name)) {
                return true;
            }
            if (name != null && nesting(tag) > 0) {
                passEndOf(name, tag);
            }
        }
        return false;
    }

    private static void passEndOf(String name, Matcher tag) {
        for (int depth = 1; depth > 0 && tag.find(); ) {
            depth += name.equals(tag.group(2)) ? nesting(tag) : 0;
        }
    }

    /** One for a start tag, minus one for an end tag, and zero for an empty element. */
    private static int nesting(Matcher tag) {
        return !tag.group(1).isEmpty() ? -1 : tag.group().endsWith("/>") ? 0 : 1;
    }

    public static boolean canReportShowing(Creative creative) {
        return switch (creative.format()) {
            case Creative.Video video -> canReportShowing(video.media().markup());
            case Creative.Audio audio -> canReportShowing(audio.media().markup());
            // A browser drops a frameset that follows a pixel, and a pixel that follows a frameset.
            case Creative.Banner banner -> !hasFrameset(banner.markup());
            case Creative.Native _ -> true;
        };
    }

    private static boolean hasFrameset(String markup) {
        Matcher frameset = FRAMESET.matcher(markup);
        for (int tag = markup.indexOf('<'); tag >= 0; tag = markup.indexOf('<', tag + 1)) {
            if (frameset.region(tag, markup.length()).lookingAt()) {
                return true;
            }
        }
        return false;
    }

    private static boolean canReportShowing(String vast) {
        return !inVast(vast).isEmpty()
                || COMMENT_OR_CDATA.matcher(vast).replaceAll("$1").contains(Creative.BILLING_MACRO);
    }
}
