package org.tamberlane.campaign.meaning;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tamberlane.campaign.Creative;

/** Finds where a VAST document can take one more {@code Impression}, so that the rest of it stays as it was written. */
public final class TrackerPlaces {
    /** Comments and CDATA are matched too, so that what they hold is passed over. */
    private static final Pattern TAG = Pattern.compile(
            "(?s)<(?:!--.*?(?:-->|\\z)|!\\[CDATA\\[.*?(?:]]>|\\z)|(/?(?:InLine|Wrapper)|Impression|Creatives)(?=[\\s/>]))");

    private TrackerPlaces() {}

    /** One for each ad: before its first impression or its creatives, or else at its end. */
    public static List<Integer> in(String vast) {
        List<Integer> places = new ArrayList<>();
        boolean wanted = false;
        for (Matcher tag = TAG.matcher(vast); tag.find(); ) {
            String name = tag.group(1);
            if ("InLine".equals(name) || "Wrapper".equals(name)) {
                wanted = true;
            } else if (name != null && wanted) {
                places.add(tag.start());
                wanted = false;
            }
        }
        return places;
    }

    public static boolean canReportShowing(Creative creative) {
        return switch (creative.format()) {
            case Creative.Video video -> canReportShowing(video.media().markup());
            case Creative.Audio audio -> canReportShowing(audio.media().markup());
            case Creative.Banner _, Creative.Native _ -> true;
        };
    }

    private static boolean canReportShowing(String vast) {
        return vast.contains(Creative.BILLING_MACRO) || !in(vast).isEmpty();
    }
}
