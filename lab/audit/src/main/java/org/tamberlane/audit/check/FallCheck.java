package org.tamberlane.audit.check;

import static org.tamberlane.audit.summary.Times.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.tamberlane.audit.admin.FleetNode;
import org.tamberlane.audit.check.Reach.Span;
import org.tamberlane.audit.summary.Gaps.Demand;
import org.tamberlane.audit.summary.Summary;
import org.tamberlane.audit.summary.Tally;
import org.tamberlane.audit.summary.Times;

/**
 * From the first fault on, no region may pass over a tenth of a funded campaign's requests for 5 s, beyond what it passed
 * over before. A bid now and then ends a gap, so a throttle, or a few bidders without money, shows only here.
 */
final class FallCheck {
    private static final int WINDOW_SECONDS = 5;

    /** Of the window. That is two of the gaps that {@link GapCheck} allows. */
    private static final double ALLOWED_SHARE = 0.1;

    /** Fewer may be chance. */
    private static final int FEWEST_MISSES = 20;

    private record Place(String campaign, String region) {}

    private record Count(long wanted, long missed) {
        Count plus(Count other) {
            return new Count(wanted + other.wanted, missed + other.missed);
        }

        double missedShare() {
            return (double) missed / Math.max(1, wanted);
        }
    }

    private record Fall(long fromSecond, double share) {}

    private FallCheck() {}

    static Finding finding(Summary summary, Reach reach) {
        if (reach.faults().isEmpty() || summary.gaps().demands().isEmpty()) {
            String lack = reach.faults().isEmpty() ? "no fault is on record" : "no campaign was fit to watch";
            return Finding.of(Rule.NO_FALL, new Tally(), false, lack);
        }
        long firstFaultSecond = reach.faults().getFirst().start() / SECOND;
        var offences = new Tally();
        double worstShare = 0;
        for (var place : countsByPlace(summary, reach).entrySet()) {
            Fall fall = worstFall(place.getValue(), firstFaultSecond);
            worstShare = Math.max(worstShare, fall.share);
            if (fall.share >= ALLOWED_SHARE) {
                offences.add(() -> "%s passed over %.0f%% more of the requests for %s in the %d s from %s"
                        .formatted(
                                place.getKey().region,
                                100 * fall.share,
                                place.getKey().campaign,
                                WINDOW_SECONDS,
                                Times.instant(fall.fromSecond * SECOND)));
            }
        }
        return Finding.of(
                Rule.NO_FALL, offences, true, "worst %.1f%% over %d s".formatted(100 * worstShare, WINDOW_SECONDS));
    }

    /** Each second's requests, without those of a bidder that is excused or has yet to bid again after that. */
    private static Map<Place, NavigableMap<Long, Count>> countsByPlace(Summary summary, Reach reach) {
        Set<String> maybeSpent = GapCheck.maybeSpent(summary);
        Map<FleetNode, List<Span>> excusesByBidder = new HashMap<>();
        Map<Place, NavigableMap<Long, Count>> counts = new HashMap<>();
        for (Demand demand : summary.gaps().demands()) {
            if (maybeSpent.contains(demand.campaign())) {
                continue;
            }
            List<Span> excuses = excusesByBidder.computeIfAbsent(
                    new FleetNode(demand.bidder(), "bidder", demand.region()),
                    bidder -> GapCheck.excuses(List.of(bidder), reach));
            var bySecond = counts.computeIfAbsent(new Place(demand.campaign(), demand.region()), _ -> new TreeMap<>());
            boolean isReturning = false;
            for (int index = 0; index < demand.wanted().size(); index++) {
                long second = demand.firstSecond() + index;
                var count =
                        new Count(demand.wanted().get(index), demand.missed().get(index));
                boolean isExcused = excuses.stream()
                        .anyMatch(span -> span.from() < (second + 1) * SECOND && second * SECOND < span.to());
                if (!isExcused && !isReturning && count.wanted > 0) {
                    bySecond.merge(second, count, Count::plus);
                }
                isReturning = isExcused || (isReturning && count.missed == count.wanted);
            }
        }
        return counts;
    }

    private static Fall worstFall(NavigableMap<Long, Count> bySecond, long firstFaultSecond) {
        double usualShare = bySecond.headMap(firstFaultSecond).values().stream()
                .reduce(new Count(0, 0), Count::plus)
                .missedShare();
        var worst = new Fall(firstFaultSecond, 0);
        for (long from : bySecond.tailMap(firstFaultSecond).keySet()) {
            double share = 0;
            double misses = 0;
            for (Count count : bySecond.subMap(from, from + WINDOW_SECONDS).values()) {
                share += (count.missedShare() - usualShare) / WINDOW_SECONDS;
                misses += count.missed - usualShare * count.wanted;
            }
            if (misses >= FEWEST_MISSES && share > worst.share) {
                worst = new Fall(from, share);
            }
        }
        return worst;
    }
}
