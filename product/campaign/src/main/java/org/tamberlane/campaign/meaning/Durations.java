package org.tamberlane.campaign.meaning;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tamberlane.campaign.Creative;

/** The least and the most that a video or audio spot lasts, by its {@code duration} and by its VAST. */
public record Durations(int shortestSeconds, int longestSeconds) {
    private static final Pattern TIME = Pattern.compile("(?:(?:(\\d{1,2}):)?(\\d{1,2}):)?(\\d{1,5}(?:\\.\\d{1,9})?)");

    /** Encoders overshoot by a frame or two, so a length is rounded to the nearest second. */
    public static Durations of(Creative.Media media, Vast vast) {
        int shortest = media.durationSeconds();
        int longest = shortest;
        for (String duration : vast.durations) {
            int seconds = seconds(duration);
            if (seconds > 0) {
                shortest = Math.min(shortest, seconds);
                longest = Math.max(longest, seconds);
            }
        }
        return new Durations(shortest, longest);
    }

    /** 0 if it can't be read. */
    static int seconds(String duration) {
        Matcher stated = TIME.matcher(duration);
        return stated.lookingAt()
                ? (int) Math.round(3600 * part(stated, 1) + 60 * part(stated, 2) + part(stated, 3))
                : 0;
    }

    private static double part(Matcher time, int group) {
        return time.group(group) == null ? 0 : Double.parseDouble(time.group(group));
    }
}
