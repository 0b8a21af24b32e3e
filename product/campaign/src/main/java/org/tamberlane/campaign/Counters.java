package org.tamberlane.campaign;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Where a profile files one campaign's wins: under the campaign and each of its groups, so that a cap which one of them gets
 * later finds them. The books go by these hours to tell that a cap has grown, so a change of them needs a format.
 *
 * @param cappedHours the longest that any of its caps needs, or zero if it has none
 */
public record Counters(List<Counter> all, int cappedHours) {
    /** So that a cap which is made a little wider still finds what it needs. */
    private static final int LEAST_KEPT_HOURS = 24;

    private static final int LEAST_KEPT_WINS = 16;

    /** For an owner with no cap, whose wins must not crowd a profile. Its campaigns must all give the same number. */
    private static final int SPARE_WINS = 100;

    /** What a profile keeps for the caps of one campaign, order or advertiser. */
    public record Counter(long key, int hours, int most) {
        public Counter widest(Counter other) {
            return new Counter(key, Math.max(hours, other.hours), Math.max(most, other.most));
        }
    }

    /** The keys under which a store that was fed by the earlier counters may lack wins that these keep. */
    public List<Long> grownSince(Counters earlier) {
        return all.stream()
                .filter(counter -> cappedHours > 0 && counter.hours > earlier.certainHours(counter.key))
                .map(Counter::key)
                .toList();
    }

    /** A rebuild reads back only as far as some cap needs, so nothing is certain for a campaign with none. */
    private int certainHours(long key) {
        return all.stream()
                .filter(counter -> cappedHours > 0 && counter.key == key)
                .mapToInt(Counter::hours)
                .max()
                .orElse(0);
    }

    /** @param caps its own and its groups' */
    public static Counters of(String campaign, List<GroupId> groups, List<FrequencyCap> caps) {
        var least = new Counter(0, LEAST_KEPT_HOURS, LEAST_KEPT_WINS);
        Map<Long, Counter> byKey = new LinkedHashMap<>();
        for (FrequencyCap cap : caps) {
            int hours = (int) Math.ceilDiv(cap.duration().toSeconds(), 3_600);
            Counter counter = new Counter(cap.key(campaign), hours, 2 * cap.impressions()).widest(least);
            byKey.merge(counter.key, counter, Counter::widest);
        }
        Counter widest = byKey.values().stream().reduce(least, Counter::widest);
        Stream.concat(Stream.of(""), groups.stream().map(FrequencyCap::nameOf))
                .map(group -> FrequencyCap.key(group, campaign))
                .forEach(key -> byKey.putIfAbsent(key, new Counter(key, widest.hours, SPARE_WINS)));
        return new Counters(List.copyOf(byKey.values()), caps.isEmpty() ? 0 : widest.hours);
    }
}
