package org.tamberlane.audit.summary;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Where bidders passed over campaigns that had money to spare.
 *
 * @param bidsWatched how many bids those campaigns did make
 */
public record Gaps(long bidsWatched, List<Gap> all, List<Demand> demands) {
    public static final Gaps NONE = new Gaps(0, List.of(), List.of());

    public Gaps {
        demands = Objects.requireNonNullElse(demands, List.of());
    }

    /** For each second from the first on, how many of one bidder's requests a campaign wanted, and how many it missed. */
    public record Demand(
            String campaign,
            String region,
            String bidder,
            long firstSecond,
            List<Integer> wanted,
            List<Integer> missed) {
        public void count(long second, boolean isMiss) {
            int index = (int) Math.max(0, second - firstSecond);
            while (wanted.size() <= index) {
                wanted.add(0);
                missed.add(0);
            }
            wanted.set(index, wanted.get(index) + 1);
            missed.set(index, missed.get(index) + (isMiss ? 1 : 0));
        }
    }

    /** From the first request that a region declined although the campaign wanted it, to the last. */
    public record Gap(String campaign, String region, Set<String> bidders, long from, long to) {
        public long nanos() {
            return to - from;
        }
    }

    Gaps plus(Gaps other) {
        return new Gaps(
                bidsWatched + other.bidsWatched,
                Stream.concat(all.stream(), other.all.stream()).toList(),
                Stream.concat(demands.stream(), other.demands.stream()).toList());
    }
}
