package org.tamberlane.audit.reference;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.tamberlane.audit.admin.Terms;
import org.tamberlane.audit.record.RecordFolder;
import org.tamberlane.audit.witness.Event.Edit;
import org.tamberlane.books.pacing.Plan;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Bid;
import org.tamberlane.exchange.record.Event;
import org.tamberlane.exchange.workload.Outcome;
import org.tamberlane.exchange.workload.Request;
import org.tamberlane.exchange.workload.Workload;

/** Answers a record's requests again as an {@link IdealBidder}, with the same auctions, notices and edits. */
public final class Reference {
    private final RecordFolder record;

    /** Dearest first, so that the first to qualify wins. */
    private final List<Terms> campaigns;

    private final Object2IntOpenHashMap<String> placesById = new Object2IntOpenHashMap<>();
    private final Candidates candidates;
    private final IdealBidder ideal;

    /** The same, but for holding lost bids as long as the ledger does. */
    private final IdealBidder sameHold;

    private final Queue<Edit> edits;
    private final boolean[] active;
    private final boolean[] refused;
    private final long[] bids;
    private final long[] spend;
    private final double[] leads;

    private Reference(RecordFolder record, long windowNanos) {
        this.record = record;
        campaigns = record.campaignsById().values().stream()
                .sorted(Comparator.comparingLong(Terms::bidCost).reversed().thenComparing(Terms::id))
                .toList();
        candidates = new Candidates(campaigns);
        edits = new ArrayDeque<>(record.events().edits());
        ideal = new IdealBidder(campaigns, record.start(), windowNanos, 0);
        sameHold = new IdealBidder(campaigns, record.start(), windowNanos, Plan.RELEASE_MILLIS * 1_000_000);
        int count = campaigns.size();
        active = new boolean[count];
        refused = new boolean[count];
        bids = new long[count];
        spend = new long[count];
        leads = new double[count];
        placesById.defaultReturnValue(-1);
        for (int place = 0; place < count; place++) {
            Terms campaign = campaigns.get(place);
            placesById.put(campaign.id(), place);
            active[place] = campaign.active();
            setBudget(place, campaign.dailyBudget());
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
        ideal.advanceTo(now);
        sameHold.advanceTo(now);
        Request request = workload.request(answer.stream(), answer.number());
        for (int slot = 0; slot < request.imps().size(); slot++) {
            Request.Imp imp = request.imps().get(slot);
            for (IdealBidder bidder : List.of(ideal, sameHold)) {
                int winner =
                        candidates.first(request, imp, place -> qualifies(bidder, place, request, imp, workload, now));
                if (winner != Candidates.NONE) {
                    bidder.bid(winner, workload, request, slot, now);
                }
            }
        }
        for (Bid bid : answer.bids()) {
            int place = placesById.getInt(bid.campaign());
            if (place >= 0 && bid.impIndex() >= 0) {
                Outcome outcome = workload.outcome(request, bid.impIndex(), bid.priceNanoUsd());
                bids[place]++;
                long price = bid.priceNanoUsd();
                spend[place] += bid.won() ? outcome.clearingNanoUsd(price) : 0;
                leads[place] = Math.max(leads[place], sameHold.lead(place, spend[place], now));
            }
        }
    }

    private boolean qualifies(
            IdealBidder bidder, int place, Request request, Request.Imp imp, Workload workload, long now) {
        boolean covered = bidder.hasMoney(place);
        boolean needsNoLook = refused[place] || !bidder.equals(ideal);
        if (!active[place] || (covered ? bidder.isAheadOfPlan(place, workload, now) : needsNoLook)) {
            return false;
        }
        Terms campaign = campaigns.get(place);
        if (!campaign.isInFlight(now) || !campaign.takes(request, imp)) {
            return false;
        }
        refused[place] |= !covered;
        return covered;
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
        ideal.setBudget(place, left);
        sameHold.setBudget(place, left);
    }

    private Delivery delivery() {
        Map<String, String> classesById = new HashMap<>();
        new Workload(record.recording().parts().getFirst().workload())
                .campaigns()
                .forEach(campaign ->
                        classesById.put(campaign.id(), campaign.kind().label()));
        Map<String, Delivery.Line> byClass = new TreeMap<>();
        int campaignsThatBid = 0;
        int budgetLimited = 0;
        long mostBids = 0;
        for (int place = 0; place < campaigns.size(); place++) {
            long price = campaigns.get(place).bidCost();
            byClass.merge(
                    classesById.getOrDefault(campaigns.get(place).id(), "other"),
                    Delivery.Line.ofCampaign(
                            bids[place],
                            spend[place],
                            ideal.bids(place),
                            ideal.spend(place),
                            price * bids[place],
                            price * sameHold.bids(place),
                            leads[place]),
                    Delivery.Line::plus);
            campaignsThatBid += bids[place] > 0 ? 1 : 0;
            budgetLimited += bids[place] > 0 && refused[place] ? 1 : 0;
            mostBids = Math.max(mostBids, bids[place]);
        }
        return new Delivery(byClass, campaignsThatBid, budgetLimited, mostBids);
    }
}
