package org.tamberlane.audit.record;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.tamberlane.audit.admin.Terms;
import org.tamberlane.audit.summary.Gaps;
import org.tamberlane.audit.summary.Gaps.Demand;
import org.tamberlane.audit.summary.Gaps.Gap;
import org.tamberlane.audit.witness.Event.Edit;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Bid;
import org.tamberlane.exchange.record.Part;
import org.tamberlane.exchange.workload.Request;
import org.tamberlane.exchange.workload.Workload;

/**
 * Finds unbroken runs of requests that a region declined, or gave to a cheaper campaign, although an unpaced campaign
 * wanted them. Only prompt answers count: a slow one may be the deadline's doing, and silence says nothing of permits or
 * money. So a starved host, on either side, shows no gap. It also counts the wanted and the missed requests of each second.
 */
public final class GapFinder {
    private static final int MOST_WATCHED = 32;
    private static final long PROMPT_MICROS = Request.LEAST_TMAX_MILLIS * 1000L / 2;
    private static final long LONGEST_SILENCE_MICROS = 200_000;
    private static final int FEWEST_MISSES = 3;

    private record Place(String campaign, String region) {}

    private static final class Misses {
        private final Set<String> bidders = new HashSet<>();
        private long firstMicros;
        private long lastMicros;
        private int count;
    }

    private final List<Terms> watched;
    private final Map<Part, Workload> workloads = new HashMap<>();

    /** A place is here from its first bid on. */
    private final Map<Place, Misses> missesByPlace = new HashMap<>();

    private final Map<Place, Map<String, Demand>> demandsByPlace = new HashMap<>();
    private final List<Gap> gaps = new ArrayList<>();
    private long bidsWatched;

    private GapFinder(RecordFolder record) {
        Set<String> edited =
                record.events().edits().stream().map(Edit::campaign).collect(Collectors.toSet());
        watched = record.campaignsById().values().stream()
                .filter(campaign -> campaign.active() && !campaign.isPaced() && !edited.contains(campaign.id()))
                .filter(campaign ->
                        campaign.properties().isEmpty() && campaign.segments().isEmpty())
                .filter(campaign -> !record.priceRulesById().containsKey(campaign.id()))
                .filter(campaign -> record.chargedAtStart(campaign.id()) < campaign.dailyBudget() / 4)
                .sorted(Comparator.comparingLong(Terms::dailyBudget).reversed().thenComparing(Terms::id))
                .limit(MOST_WATCHED)
                .toList();
    }

    /** It watches the richest {@code asap} campaigns that have one price, are never edited and name no properties or segments. */
    public static Gaps find(RecordFolder record) throws IOException {
        var finder = new GapFinder(record);
        record.recording().replay((part, event) -> {
            if (event instanceof Answer answer) {
                finder.read(part, answer);
            }
        });
        finder.missesByPlace.forEach(finder::end);
        List<Demand> demands = finder.demandsByPlace.values().stream()
                .flatMap(byBidder -> byBidder.values().stream())
                .toList();
        return new Gaps(finder.bidsWatched, finder.gaps, demands);
    }

    private void read(Part part, Answer answer) {
        boolean prompt = answer.endMicros() - answer.sentMicros() <= PROMPT_MICROS;
        if (answer.status() != 200 && (answer.status() != 204 || !prompt)) {
            return;
        }
        Request request = workloads
                .computeIfAbsent(part, _ -> new Workload(part.workload()))
                .request(answer.stream(), answer.number());
        for (int slot = 0; slot < request.imps().size(); slot++) {
            Request.Imp imp = request.imps().get(slot);
            long price = priceOn(slot, answer);
            for (Terms campaign : watched) {
                if (price > campaign.bidCost()
                        || !campaign.hasCreativeFor(request, imp)
                        || !campaign.wants(request, imp)) {
                    continue;
                }
                var place = new Place(campaign.id(), answer.bidder().region());
                if (price == campaign.bidCost()) {
                    bid(place, answer);
                } else if (prompt) {
                    miss(place, answer);
                }
            }
        }
    }

    /** Ties share the traffic, so a rival's bid at the same price ends a run too. */
    private void bid(Place place, Answer answer) {
        if (answer.bids().stream().anyMatch(bid -> bid.campaign().equals(place.campaign))) {
            bidsWatched++;
            missesByPlace.computeIfAbsent(place, _ -> new Misses());
        }
        Misses misses = missesByPlace.get(place);
        if (misses != null) {
            end(place, misses);
            count(place, answer, false);
        }
    }

    private void miss(Place place, Answer answer) {
        Misses misses = missesByPlace.get(place);
        if (misses == null) {
            return;
        }
        count(place, answer, true);
        if (answer.endMicros() - misses.lastMicros > LONGEST_SILENCE_MICROS) {
            end(place, misses);
        }
        if (misses.count++ == 0) {
            misses.firstMicros = answer.endMicros();
        }
        misses.lastMicros = answer.endMicros();
        misses.bidders.add(answer.bidder().name());
    }

    private void count(Place place, Answer answer, boolean isMiss) {
        long second = TimeUnit.MICROSECONDS.toSeconds(answer.endMicros());
        demandsByPlace
                .computeIfAbsent(place, _ -> new HashMap<>())
                .computeIfAbsent(
                        answer.bidder().name(),
                        bidder -> new Demand(
                                place.campaign, place.region, bidder, second, new ArrayList<>(), new ArrayList<>()))
                .count(second, isMiss);
    }

    private void end(Place place, Misses misses) {
        if (misses.count >= FEWEST_MISSES) {
            gaps.add(new Gap(
                    place.campaign,
                    place.region,
                    Set.copyOf(misses.bidders),
                    misses.firstMicros * 1000,
                    misses.lastMicros * 1000));
        }
        misses.count = 0;
        misses.bidders.clear();
    }

    private static long priceOn(int slot, Answer answer) {
        return answer.bids().stream()
                .filter(bid -> bid.impIndex() == slot)
                .mapToLong(Bid::priceNanoUsd)
                .max()
                .orElse(0);
    }
}
