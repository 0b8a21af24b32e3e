package org.tamberlane.audit.reference;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.tamberlane.audit.admin.Terms;
import org.tamberlane.audit.record.RecordFolder;
import org.tamberlane.audit.witness.Event.Edit;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Bid;
import org.tamberlane.exchange.record.Event;
import org.tamberlane.exchange.workload.Outcome;
import org.tamberlane.exchange.workload.Request;
import org.tamberlane.exchange.workload.Workload;

/**
 * Answers a record's requests again from a {@link CentralCounter}, with the same auctions, notices and edits.
 *
 * <p>An {@code even} campaign bids while its expected spend is under a straight line from the run's start to the end
 * of its day. The whole run counts as one day.
 */
public final class Reference {
    private final RecordFolder record;
    private final long windowNanos;
    /** Dearest first, so that the first to qualify wins. */
    private final List<Terms> campaigns;

    private final Object2IntOpenHashMap<String> placesById = new Object2IntOpenHashMap<>();
    private final Candidates candidates;
    private final CentralCounter counter;
    private final Queue<Edit> edits;
    private final long[] prices;
    private final boolean[] active;
    /** Nano-dollars a nanosecond; infinite for a campaign that is not paced. */
    private final double[] paces;

    private final boolean[] refused;
    private final long[] referenceBids;
    private final long[] bids;
    private final long[] spend;

    private Reference(RecordFolder record, long windowNanos) {
        this.record = record;
        this.windowNanos = windowNanos;
        campaigns = record.campaignsById().values().stream()
                .sorted(Comparator.comparingLong(Terms::bidCost).reversed().thenComparing(Terms::id))
                .toList();
        candidates = new Candidates(campaigns);
        edits = new ArrayDeque<>(record.events().edits());
        int count = campaigns.size();
        counter = new CentralCounter(new long[count]);
        prices = campaigns.stream().mapToLong(Terms::bidCost).toArray();
        active = new boolean[count];
        paces = new double[count];
        refused = new boolean[count];
        referenceBids = new long[count];
        bids = new long[count];
        spend = new long[count];
        placesById.defaultReturnValue(-1);
        for (int place = 0; place < count; place++) {
            placesById.put(campaigns.get(place).id(), place);
            active[place] = campaigns.get(place).active();
            setBudget(place, campaigns.get(place).dailyBudget());
        }
    }

    public static Delivery measure(RecordFolder record, long windowNanos) throws IOException {
        Reference reference = new Reference(record, windowNanos);
        record.recording().replay((part, event) -> {
            if (event instanceof Answer answer && answer.status() != Event.NOT_SENT) {
                reference.replay(new Workload(part.workload()), answer);
            }
        });
        return reference.delivery();
    }

    private void replay(Workload workload, Answer answer) {
        long now = answer.sentMicros() * 1000;
        while (!edits.isEmpty() && edits.peek().sent() <= now) {
            apply(edits.remove());
        }
        counter.advanceTo(now);
        Request request = workload.request(answer.stream(), answer.number());
        for (int slot = 0; slot < request.imps().size(); slot++) {
            Request.Imp imp = request.imps().get(slot);
            int winner = candidates.first(request, place -> qualifies(place, request, imp, workload, now));
            if (winner != Candidates.NONE) {
                Outcome outcome = workload.outcome(answer.stream(), answer.number(), slot);
                boolean notified = outcome.won() || request.finalLosses();
                long wait = Math.min(windowNanos, notified ? outcome.noticeDelayMillis() * 1_000_000L : windowNanos);
                long price = prices[winner];
                counter.bid(winner, price, now + wait, outcome.won() ? outcome.clearingNanos(price) : 0);
                referenceBids[winner]++;
            }
        }
        for (Bid bid : answer.bids()) {
            int place = placesById.getInt(bid.campaign());
            if (place >= 0 && bid.impIndex() >= 0) {
                Outcome outcome = workload.outcome(answer.stream(), answer.number(), bid.impIndex());
                bids[place]++;
                spend[place] += bid.won() ? outcome.clearingNanos(bid.priceNanos()) : 0;
            }
        }
    }

    private boolean qualifies(int place, Request request, Request.Imp imp, Workload workload, long now) {
        boolean covered = counter.covers(place, prices[place]);
        if ((!covered && refused[place]) || !active[place]) {
            return false;
        }
        Terms campaign = campaigns.get(place);
        if (!campaign.wants(request, imp) || !campaign.hasCreativeFor(request, imp)) {
            return false;
        }
        refused[place] |= !covered;
        double expectedSpend = counter.chargedToday(place) + workload.spec().winShare() * counter.heldToday(place);
        return covered && expectedSpend <= prices[place] + paces[place] * Math.max(1, now - record.start());
    }

    private void apply(Edit edit) {
        int place = placesById.getInt(edit.campaign());
        if (place >= 0 && edit.budget() != null) {
            setBudget(place, edit.budget());
        }
        if (place >= 0 && edit.active() != null) {
            active[place] = edit.active();
        }
    }

    private void setBudget(int place, long dailyBudget) {
        Terms campaign = campaigns.get(place);
        long left = Math.min(dailyBudget, campaign.totalBudget()) - record.chargedAtStart(campaign.id());
        long dayEnd = campaign.startOfDayNanos(campaign.dayAt(record.start()).plusDays(1));
        counter.setBudget(place, left);
        paces[place] = campaign.even() ? (double) left / (dayEnd - record.start()) : Double.POSITIVE_INFINITY;
    }

    private Delivery delivery() {
        counter.advanceTo(Long.MAX_VALUE);
        Map<String, String> classesById = new HashMap<>();
        new Workload(record.recording().parts().getFirst().workload())
                .campaigns()
                .forEach(campaign -> classesById.put(
                        campaign.id(),
                        campaign.kind().name().toLowerCase(Locale.ROOT).replace('_', '-')));
        Map<String, Delivery.Line> byClass = new TreeMap<>();
        int campaignsThatBid = 0;
        int budgetLimited = 0;
        long mostBids = 0;
        for (int place = 0; place < campaigns.size(); place++) {
            byClass.merge(
                    classesById.getOrDefault(campaigns.get(place).id(), "other"),
                    new Delivery.Line(bids[place], spend[place], referenceBids[place], counter.charged(place)),
                    Delivery.Line::plus);
            campaignsThatBid += bids[place] > 0 ? 1 : 0;
            budgetLimited += bids[place] > 0 && refused[place] ? 1 : 0;
            mostBids = Math.max(mostBids, bids[place]);
        }
        return new Delivery(byClass, campaignsThatBid, budgetLimited, mostBids);
    }
}
