package org.tamberlane.auction;

import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.index.CampaignIndex;
import org.tamberlane.auction.index.Candidates;
import org.tamberlane.auction.index.IndexedCampaign;
import org.tamberlane.auction.index.Work;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.json.MalformedRequest;
import org.tamberlane.auction.request.BidRequest;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.Limits;
import org.tamberlane.auction.request.RequestReader;
import org.tamberlane.auction.response.ResponseWriter;
import org.tamberlane.auction.rules.Fit;
import org.tamberlane.auction.rules.Opportunity;

/**
 * Turns a bid request into a bid response. Each bidding thread has its own, and calls {@link #read} and then
 * {@link #bid}. For each imp, the dearest campaign that matches and can reserve the cost makes the bid.
 *
 * @param <T> what the caller attached to each campaign in the index
 */
public final class Auctioneer<T> {
    public static final int MAX_BODY_BYTES = Limits.BODY_BYTES;

    private static final int BYTES_PER_WORK = 64;

    private final RequestReader reader = new RequestReader();
    private final BidRequest request = reader.request();
    private final Opportunity opportunity = new Opportunity(request);
    private final Fit fit = new Fit();
    private final Bid<T> bid = new Bid<>(opportunity, fit);

    private final Buyer<T> buyer;

    private final Work work;
    private final Candidates<T> candidates;
    private final Losers<T> losers;
    private final ResponseWriter<T> writer;

    private boolean requestIsValid;
    private String problem = "";
    private NoBidReason noBidReason = NoBidReason.NO_FUNDED_MATCH;

    /** The seed decides draws between equal campaigns, so threads should have different ones. */
    public Auctioneer(Buyer<T> buyer, long seed) {
        this.buyer = buyer;

        var random = new SplittableRandom(seed);
        work = new Work(buyer::isOutOfTime);
        candidates = new Candidates<>(opportunity, random, work);
        losers = new Losers<>(opportunity, buyer, random, work);
        writer = new ResponseWriter<>(buyer);
    }

    /** Reads a body, and keeps no reference to it. False if it is malformed or past a limit: see {@link #problem}. */
    public boolean read(byte[] body, int offset, int length) {
        return read(body, offset, length, 0);
    }

    /** Quicker where several exchanges send requests, if {@code sender} is a number that tells them apart. */
    public boolean read(byte[] body, int offset, int length, int sender) {
        requestIsValid = false;
        try {
            reader.read(body, offset, length, sender);
            requestIsValid = true;
        } catch (MalformedRequest e) {
            problem = Objects.requireNonNull(e.getMessage());
        }
        return requestIsValid;
    }

    /** Why the last body was refused. */
    public String problem() {
        return problem;
    }

    /** The time that the request allows, network included. */
    public int tmaxMillis(ExchangeSettings exchange) {
        return request.tmaxMillis > 0 ? request.tmaxMillis : exchange.defaultTmaxMillis();
    }

    /** Bids on the request last read, and returns the number of bids. Each has been reserved with the {@link Buyer}. */
    public int bid(CampaignIndex<T> index, ExchangeSettings exchange, long wallMillis) {
        if (!requestIsValid) {
            throw new IllegalStateException("no valid request has been read");
        }
        opportunity.open(exchange, wallMillis);
        NoBidReason refusal = refusalOfRequest();
        if (refusal != null) {
            noBidReason = refusal;
            return 0;
        }
        noBidReason = NoBidReason.CURRENCY;
        long[] fundedSlots = buyer.fundedSlots();
        work.start();
        losers.start();
        long postings = candidates.start(index, fundedSlots);
        int bids = 0;
        for (int i = 0; i < request.imps.size(); i++) {
            opportunity.select(request.imps.get(i));
            NoBidReason reason = work.isOutOfTime() ? NoBidReason.TOO_COSTLY : refusalOfImp();
            if (reason == null) {
                reason = auction(i, exchange, bids);
            }
            if (reason == null) {
                bids++;
            } else if (reason.compareTo(noBidReason) > 0) {
                noBidReason = reason;
            }
        }
        losers.count(index, postings, fundedSlots);
        if (bids > 0) {
            writer.finish(exchange);
        }
        return bids;
    }

    /** The response's JSON, after {@link #bid} has made at least one bid. */
    public JsonOutput response() {
        return writer.output();
    }

    /** After {@link #bid} has made none. */
    public NoBidReason noBidReason() {
        return noBidReason;
    }

    private @Nullable NoBidReason refusalOfRequest() {
        if (!request.takesDollars) {
            return NoBidReason.CURRENCY;
        }
        if (!request.allowedSeats.allows(opportunity.seat) || request.blockedSeats.contains(opportunity.seat)) {
            return NoBidReason.SEAT;
        }
        return request.understood && request.creativeLimits.canBeJudged() ? null : NoBidReason.UNREADABLE_RESTRICTION;
    }

    private @Nullable NoBidReason refusalOfImp() {
        Imp imp = opportunity.imp;
        if (!imp.understood) {
            return NoBidReason.UNREADABLE_RESTRICTION;
        }
        if (imp.billingDelaySeconds(opportunity.wallMillis) > buyer.winWindowSeconds()) {
            return NoBidReason.EXPIRY;
        }
        if (!imp.offersAnyFormat()) {
            return NoBidReason.FORMAT;
        }
        if (opportunity.hasOpenAuction() || opportunity.hasOpenDeal()) {
            return null;
        }
        return opportunity.marketplace.dealsOnly ? NoBidReason.PRIVATE_AUCTION : NoBidReason.CURRENCY;
    }

    /** Bids on the selected imp and returns null, or says why not. */
    private @Nullable NoBidReason auction(int imp, ExchangeSettings exchange, int position) {
        NoBidReason reason = NoBidReason.NO_FUNDED_MATCH;
        work.add(opportunity.listed / 4);
        candidates.startImp(imp);
        for (IndexedCampaign<T> campaign; (campaign = candidates.next(fit)) != null; ) {
            bid.propose(campaign, position);
            if (buyer.reserve(bid)) {
                int written = position == 0 ? 0 : writer.output().length();
                writer.add(bid, opportunity.imp, campaign.texts, fit, exchange);
                work.add((writer.output().length() - written) / BYTES_PER_WORK);
                buyer.countMatches(campaign.attachment, MatchOutcome.BID, 1);
                losers.noteAuction(imp, campaign);
                return null;
            }
            losers.noteRefusal(campaign);
            reason = NoBidReason.NO_MONEY;
        }
        if (work.isOutOfTime()) {
            return NoBidReason.TOO_COSTLY;
        }
        losers.noteAuction(imp, null);
        return reason;
    }
}
