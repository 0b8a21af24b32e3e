package org.tamberlane.cluster;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tamberlane.command.UserError;

/** The round trips between regions, from the nearest pair to the furthest. */
public record RoundTrip(int leastMillis, int mostMillis) {
    private static final Pattern FORM = Pattern.compile("(\\d{1,4})(?:ms)?(?:-(\\d{1,4})(?:ms)?)?");

    public static RoundTrip parse(String text) {
        Matcher match = FORM.matcher(text);
        if (match.matches()) {
            int least = Integer.parseInt(match.group(1));
            int most = match.group(2) == null ? least : Integer.parseInt(match.group(2));
            if (least <= most) {
                return new RoundTrip(least, most);
            }
        }
        throw new UserError("--rtt must be milliseconds, such as 70-150, 100 or 0, not '" + text + "'");
    }

    /** Spreads the pairs evenly over the range, with earlier regions nearer to each other. */
    int millisBetween(int regionA, int regionB, int regions) {
        int later = Math.max(regionA, regionB);
        int pair = later * (later - 1) / 2 + Math.min(regionA, regionB);
        int lastPair = regions * (regions - 1) / 2 - 1;
        return leastMillis + (mostMillis - leastMillis) * pair / Math.max(1, lastPair);
    }

    @Override
    public String toString() {
        return leastMillis == mostMillis ? String.valueOf(leastMillis) : leastMillis + "-" + mostMillis;
    }
}
