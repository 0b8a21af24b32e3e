package org.tamberlane.audit.record;

import static org.tamberlane.audit.summary.Times.SECOND;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tamberlane.audit.admin.PriceRules;
import org.tamberlane.audit.admin.Terms;
import org.tamberlane.audit.summary.Answers;
import org.tamberlane.audit.summary.Detail;
import org.tamberlane.audit.summary.Run;
import org.tamberlane.audit.summary.Summariser;
import org.tamberlane.audit.summary.Summary;
import org.tamberlane.audit.summary.Timing;
import org.tamberlane.audit.witness.Event.Price;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Bid;
import org.tamberlane.exchange.record.Event;
import org.tamberlane.exchange.record.EventReader;
import org.tamberlane.exchange.record.Notice;
import org.tamberlane.exchange.record.Part;
import org.tamberlane.exchange.workload.Request;
import org.tamberlane.exchange.workload.Workload;

/** Reads one lane once: checks each answer, and joins each bid to its notices, holding it only while some are due. */
final class LaneReader {
    /** Between a bidder's wall clock and the generator's. */
    private static final long CLOCK_ERROR_NANOS = 1_000_000_000;

    /** By this long after a win's acknowledgement, every other attempt at it has ended. */
    private static final long LINGER = 30 * SECOND;

    private final RecordFolder record;
    private final Part part;
    private final Workload workload;
    private final Summariser summariser;
    private final Map<String, List<Price>> otherPrices;
    private final Answers answers = new Answers();
    private final Map<String, OpenBid> openById = new HashMap<>();

    LaneReader(RecordFolder record, Part part, Run run, Detail detail) {
        this.record = record;
        this.part = part;
        workload = new Workload(part.workload());
        otherPrices = record.events().prices().stream().distinct().collect(Collectors.groupingBy(Price::campaign));
        summariser = new Summariser(run, record.events(), detail);
    }

    Summary summarise(int lane) {
        long now = part.startMicros() * 1000;
        long lastSweep = now;
        try (EventReader events = record.recording().read(part, lane)) {
            for (Event event = events.next(); event != null; event = events.next()) {
                switch (event) {
                    case Answer answer -> read(answer);
                    case Notice notice -> read(notice);
                }
                now = event.endMicros() * 1000;
                if (now - lastSweep > LINGER) {
                    settleAcknowledgedBefore(lastSweep);
                    lastSweep = now;
                }
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure.getMessage(), failure);
        }
        openById.values().forEach(this::settle);
        return summariser.finish(answers, now);
    }

    private void read(Answer answer) {
        answers.requests++;
        if (answer.status() < Event.UNREADABLE) {
            answers.unanswered++;
            return;
        }
        if (answer.status() == 204
                && answer.endMicros() - answer.writtenMicros() <= Request.LEAST_TMAX_MILLIS * 1000L) {
            return;
        }
        Request request = workload.request(answer.stream(), answer.number());
        Timing timing = new Timing(
                answer.sentMicros() * 1000,
                answer.writtenMicros() * 1000,
                answer.endMicros() * 1000,
                request.tmaxMillis() * 1_000_000L);
        if (answer.status() != 200 && answer.status() != 204) {
            answers.wrongBids.add(() -> "a valid request got an unreadable answer or an error: " + answer);
        } else if (answer.bids().isEmpty()) {
            answers.addNoBid(timing);
        }
        for (Bid bid : answer.bids()) {
            answers.addBid(bid.id(), timing);
            Terms campaign = record.campaignsById().get(bid.campaign());
            String flaw = flaw(bid, campaign, request, answer);
            if (!flaw.isEmpty()) {
                answers.wrongBids.add(() -> flaw + ": " + bid + " on " + request);
            }
            if (campaign == null) {
                continue;
            }
            OpenBid open = new OpenBid(bid, request, campaign, timing);
            if (!bid.won() && !request.finalLosses()) {
                settle(open);
            } else if (openById.putIfAbsent(bid.id(), open) != null) {
                answers.wrongBids.add(() -> "two bids have the id " + bid.id());
            }
        }
    }

    private void read(Notice notice) {
        OpenBid open = openById.get(notice.bidId());
        if (open == null) {
            return;
        }
        open.add(notice);
        if (!open.bid.won()) {
            openById.remove(notice.bidId());
            settle(open);
        }
    }

    private void settleAcknowledgedBefore(long time) {
        for (var bids = openById.values().iterator(); bids.hasNext(); ) {
            OpenBid open = bids.next();
            if (open.acknowledged < time) {
                settle(open);
                bids.remove();
            }
        }
    }

    private void settle(OpenBid open) {
        summariser.add(open.settlement(workload.windowSeconds(open.request) * SECOND), open.campaign);
    }

    private String flaw(Bid bid, @Nullable Terms campaign, Request request, Answer answer) {
        if (!bid.flaw().isEmpty()) {
            return bid.flaw();
        }
        if (campaign == null || bid.impIndex() < 0) {
            return "no such campaign or slot";
        }
        if (!isPriced(bid, campaign.bidCost(), campaign, request, answer)
                && otherPrices.getOrDefault(bid.campaign(), List.of()).stream()
                        .noneMatch(other -> isPriced(bid, other.bidCost(), campaign, request, answer))) {
            return "not the campaign's price";
        }
        if (answer.endMicros() * 1000 + CLOCK_ERROR_NANOS < campaign.startNanos()
                || answer.sentMicros() * 1000 - CLOCK_ERROR_NANOS >= campaign.endNanos()) {
            return "outside the campaign's flight";
        }
        Request.Imp imp = request.imps().get(bid.impIndex());
        if (!campaign.wants(request, imp) || bid.priceNanoUsd() < imp.floorNanoUsd()) {
            return "outside the campaign's targeting, or under the floor";
        }
        Terms.Creative creative = campaign.creativesById().get(bid.creative());
        String size = bid.width() + "x" + bid.height();
        boolean fits = creative != null
                && creative.fits(request, imp)
                && creative.sizes().contains(size)
                && imp.sizes().contains(size);
        return fits ? "" : "the creative is blocked or does not fit";
    }

    private boolean isPriced(Bid bid, long bidCost, Terms campaign, Request request, Answer answer) {
        PriceRules rules = record.priceRulesById().get(campaign.id());
        return rules == null
                ? bid.priceNanoUsd() == bidCost
                : rules.allow(
                        bid.priceNanoUsd(),
                        bidCost,
                        campaign,
                        request,
                        bid.width() + "x" + bid.height(),
                        answer.sentMicros() * 1000);
    }
}
