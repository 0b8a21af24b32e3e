package org.tamberlane.campaign;

import java.time.Duration;
import java.util.regex.Pattern;

/**
 * The most impressions that one user may get in any stretch of time.
 *
 * @param per as it was written, such as {@code 24h}
 * @param group empty if it counts its owner's wins. In what bidders get, it may name the order or advertiser that it came from.
 */
public record FrequencyCap(int impressions, String per, String group) {
    public static final Pattern DURATION = Pattern.compile("\\d{1,9}[smhd]");

    public Duration duration() {
        return Duration.parse((per.endsWith("d") ? "P" : "PT") + per);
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
