package org.tamberlane.campaign;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The most impressions that one user may get in any stretch of time.
 *
 * @param per as it was written, such as {@code 24h}
 * @param group empty if it counts its owner's wins. In what bidders get, it may name the order or advertiser that it came from.
 */
public record FrequencyCap(int impressions, String per, String group) {
    public static final Pattern DURATION = Pattern.compile("\\d{1,9}[smhd]");
    public static final Duration LONGEST = Duration.ofDays(30);

    public Duration duration() {
        return Duration.parse((per.endsWith("d") ? "P" : "PT") + per);
    }

    /** Zero if there are none. */
    public static Duration longestOf(List<FrequencyCap> caps) {
        return caps.stream()
                .map(FrequencyCap::duration)
                .max(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
    }

    /** Under which a {@link Profile} lists the wins that it counts. */
    public long key(String campaign) {
        return key(group, campaign);
    }

    public static String nameOf(GroupId group) {
        return group.kind().name() + " " + group.name();
    }

    public static long key(String group, String campaign) {
        return Profile.keyOf(group.isEmpty() ? "campaign " + campaign : group);
    }
}
