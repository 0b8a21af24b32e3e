package org.tamberlane.auction;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.index.CampaignIndex;
import org.tamberlane.auction.index.Candidates;
import org.tamberlane.auction.privacy.DsaTerms;
import org.tamberlane.auction.request.BidRequest;
import org.tamberlane.auction.request.Feedback;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.Limits;
import org.tamberlane.auction.request.RequestDecoder;
import org.tamberlane.auction.request.User;
import org.tamberlane.auction.response.AdView;
import org.tamberlane.auction.rules.Fit;
import org.tamberlane.auction.rules.Opportunity;
import org.tamberlane.auction.rules.ProfileRules;
import org.tamberlane.auction.rules.Work;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.auction.text.MalformedRequest;
import org.tamberlane.auction.text.Output;

/**
 * Turns a bid request into a bid response, in stages that each bidding thread runs on an auctioneer of its own. {@link #read}
 * decodes it, and {@link #writeResponse} encodes the bids. Between them, {@link #bid} takes each imp through five steps:
 *
 * <ol>
 *   <li><b>Match.</b> {@link Candidates} finds the campaigns whose targeting, creative and terms fit, from the highest ceiling down.
 *   <li><b>Cap.</b> It passes over a creative that has had its share, which so far is one slot of a pod.
 *   <li><b>Price.</b> Each bids its paced price times its factors, or a deal's agreed price.
 *   <li><b>Rank.</b> {@link Ranking} orders them by that, and draws no more matches than it must.
 *   <li><b>Reserve.</b> The first for which the buyer has the money bids.
 * </ol>
 *
 * <p>A match may need the user's profile, which takes a round trip. The auction then goes on with a {@link Supposition}, so that
 * most requests are read and matched only once.
 */
public final class Auctioneer {
    public static final int MAX_BODY_BYTES = Limits.BODY_BYTES;

    private static final int BYTES_PER_WORK = 64;

    /** For all the ads of one answer. */
    private static final int MOST_AD_BYTES = 1 << 20;

    /** The most that a bid's ids and notice URLs add to its ad. */
    private static final int BYTES_AROUND_AD = 3 * 1024;

    /** Any sound connection sends a bid with such an ad at once. */
    private static final int SMALL_AD_BYTES = 3 * 1024;

    private final BidRequest request = new BidRequest();
    private final Opportunity opportunity;
    private final Bid[] bids = new Bid[Limits.IMPS];

    private final AdView ad = new AdView();
    private final Buyer buyer;

    private final Work work;
    private final BillingWindows windows;
    private final Candidates candidates;
    private final Ranking ranking;
    private final Losers losers;
    private int bidCount;
    private long adBytes;

    /** What {@link #adBytes} was when the answer was last found to arrive in time. */
    private long triedAdBytes;

    /** The size of the smallest ad that this answer had no room for. */
    private long refusedAdBytes;

    private boolean requestIsValid;
    private boolean needsProfile;
    private boolean supposes;
    private Supposition supposition = new Supposition();
    private String problem = "";
    private NoBidReason noBidReason = NoBidReason.NO_FUNDED_MATCH;

    /** The seed decides draws between equal campaigns, so threads should have different ones. */
    public Auctioneer(Buyer buyer, long seed) {
        this.buyer = buyer;

        var random = new SplittableRandom(seed);
        work = new Work(buyer::isOutOfTime);
        opportunity = new Opportunity(request, work);
        windows = new BillingWindows(opportunity, buyer);
        candidates = new Candidates(opportunity, buyer::fetch, windows::formatsOf, random, work);
        ranking = new Ranking(candidates, random, work);
        losers = new Losers(opportunity, buyer, random, work);
        Arrays.setAll(bids, _ -> new Bid(opportunity, candidates, ad));
    }

    /** Reads a body, which must stay as it is until the bid is made. False if it is malformed or past a limit: see {@link #problem}. */
    public boolean read(RequestDecoder decoder, byte[] body, int offset, int length) {
        requestIsValid = false;
        try {
            decoder.decode(body, offset, length, request);
            requestIsValid = true;
        } catch (MalformedRequest e) {
            problem = Objects.requireNonNull(e.getMessage());
        }
        return requestIsValid;
    }

    /** For a request that came with a privacy signal outside its body, after {@link #read}. */
    public void forbidPersonalData() {
        request.context.privacy.forbid();
    }

    /** Of the request last read. */
    public Feedback feedback() {
        return request.feedback;
    }

    public void useProfiles(User.Profiles profiles) {
        request.context.user.profiles = profiles;
    }

    /**
     * Whether {@link #bid} gave up because a match needs a profile that the store has not been asked for. What it reserved must
     * then be given back.
     */
    public boolean needsProfile() {
        return needsProfile;
    }

    /** Whether the outcome of {@link #bid} stands only once the profile {@link #confirms} it. */
    public boolean supposes() {
        return supposes;
    }

    /** After a {@link #bid} that {@link #supposes} or {@link #needsProfile}. The spare one takes its place. */
    public Supposition takeSupposition(Supposition spare) {
        Supposition taken = supposition;
        supposition = spare;
        return taken;
    }

    /** Whether an earlier request's outcome stands, now that the source has its user's profiles. Its bids are then counted. */
    public boolean confirms(Supposition earlier, Consumer<User> source, long wallMillis) {
        request.context.user.recall(source);
        boolean holds = earlier.holdsFor(request.context.user, wallMillis);
        for (int i = 0; holds && i < earlier.slots.size(); i++) {
            buyer.countMatches(earlier.slots.getInt(i), MatchOutcome.BID, 1);
        }
        return holds;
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
    public int bid(CampaignIndex index, ExchangeSettings exchange, long wallMillis) {
        return bid(index, exchange, wallMillis, null);
    }

    /** The same, for a request that may have had an auction before its profile came. */
    public int bid(CampaignIndex index, ExchangeSettings exchange, long wallMillis, @Nullable Supposition earlier) {
        if (!requestIsValid) {
            throw new IllegalStateException("no valid request has been read");
        }
        bidCount = 0;
        adBytes = 0;
        triedAdBytes = 0;
        refusedAdBytes = Long.MAX_VALUE;
        needsProfile = false;
        supposes = false;
        supposition.clear();
        if (earlier != null) {
            supposition.funnelWeights.addAll(earlier.funnelWeights);
        }
        NoBidReason refusal = opportunity.open(exchange, index.traits, buyer.rates(), wallMillis)
                ? refusalOfRequest(index)
                : NoBidReason.CURRENCY;
        if (refusal != null) {
            noBidReason = refusal;
            return 0;
        }
        noBidReason = NoBidReason.CURRENCY;
        long[] fundedSlots = windows.start();
        work.start();
        losers.start();
        long postings = candidates.start(index, fundedSlots);
        for (int i = 0; i < request.imps.size() && !needsProfile; i++) {
            opportunity.select(i);
            NoBidReason reason = work.isOutOfTime() ? NoBidReason.TOO_COSTLY : refusalOfImp();
            if (reason == null) {
                reason = auction(i, bids[bidCount]);
            }
            if (reason == null) {
                bidCount++;
            } else if (reason.compareTo(noBidReason) > 0) {
                noBidReason = reason;
            }
        }
        needsProfile |= supposes && losers.hasPicks();
        supposes &= !needsProfile;
        if (needsProfile) {
            bidCount = 0;
        } else {
            shorten();
            losers.count(index, postings, fundedSlots);
        }
        for (int i = 0; i < bidCount; i++) {
            if (supposes) {
                supposition.add(bids[i]);
            } else {
                buyer.countMatches(bids[i].slot(), MatchOutcome.BID, 1);
            }
        }
        if (bidCount == 0) {
            candidates.finish();
            ad.finish();
        }
        return bidCount;
    }

    /** Encodes the response, once, after {@link #bid} has made at least one bid. */
    public Output<?> writeResponse(ResponseEncoder encoder, ExchangeSettings exchange) {
        Output<?> response = encoder.encode(bids, bidCount, exchange);
        candidates.finish();
        ad.finish();
        return response;
    }

    /** One of those that {@link #bid} made, until the response is written. */
    public Bid madeBid(int place) {
        return bids[place];
    }

    /** The one last read. */
    public BidRequest request() {
        return request;
    }

    /** After {@link #bid} has made none. */
    public NoBidReason noBidReason() {
        return noBidReason;
    }

    private @Nullable NoBidReason refusalOfRequest(CampaignIndex index) {
        if (!opportunity.takesUsualSeat() && !opportunity.mayTakeOwnSeat(request.allowedSeats)) {
            return NoBidReason.SEAT;
        }
        DsaTerms dsa = request.context.privacy.dsa;
        if (request.understood && (dsa.unreadable || (dsa.requiresDisclosure() && !index.traits.hasDisclosure()))) {
            return NoBidReason.DISCLOSURE;
        }
        return request.understood && request.creativeLimits.canBeJudged() ? null : NoBidReason.UNREADABLE_RESTRICTION;
    }

    private @Nullable NoBidReason refusalOfImp() {
        Imp imp = opportunity.imp;
        if (!imp.understood) {
            return NoBidReason.UNREADABLE_RESTRICTION;
        }
        if (!windows.allows(windows.shortestSeconds(imp))) {
            return NoBidReason.EXPIRY;
        }
        if (!imp.offersAnyFormat()) {
            return NoBidReason.FORMAT;
        }
        if (opportunity.hasOpenAuction() || opportunity.hasOpenDeal()) {
            return null;
        }
        if (opportunity.marketplace.dealsOnly) {
            return NoBidReason.PRIVATE_AUCTION;
        }
        return imp.floor.inDollars() ? NoBidReason.BILLING_ID : NoBidReason.CURRENCY;
    }

    /** Takes back the last bids of an answer that could not arrive in time. */
    private void shorten() {
        while (bidCount > 1 && !canArrive(bidCount, adBytes)) {
            for (int kept = bidCount * 3 / 4; bidCount > kept; bidCount--) {
                buyer.cancelLast();
            }
        }
    }

    /**
     * Whether the answer can take the bid that has just been reserved. An ad that is too large must give way to a smaller one, or
     * it would silence every request that it matches. Trying is dear, so it is done only each time that the answer doubles.
     */
    private boolean keepsLast(long bytesOfAd) {
        long withIt = adBytes + bytesOfAd;
        if (bytesOfAd <= SMALL_AD_BYTES || withIt <= 2 * triedAdBytes) {
            return true;
        }
        if (canArrive(bidCount + 1, withIt)) {
            triedAdBytes = withIt;
            return true;
        }
        buyer.cancelLast();
        refusedAdBytes = bytesOfAd;
        work.add(withIt / BYTES_PER_WORK);
        return false;
    }

    /** The bound spares most answers from being written twice. */
    private boolean canArrive(int count, long mostAdBytes) {
        return buyer.canDeliver((int) mostAdBytes + count * BYTES_AROUND_AD) || buyer.canDeliver(bids, count);
    }

    /** Bids on the selected imp and returns null, or says why not. */
    private @Nullable NoBidReason auction(int imp, Bid bid) {
        NoBidReason reason = NoBidReason.NO_FUNDED_MATCH;
        work.add(opportunity.listed / 4);
        windows.startImp();
        ranking.startImp();
        int weight = funnelWeight(imp);
        for (boolean found = ranking.next(bid.fit); found; found = ranking.nextAfterRefusal(bid.fit)) {
            User user = request.context.user;
            ProfileRules.Verdict verdict = ProfileRules.judge(bid.page(), bid.row(), opportunity);
            boolean isSupposed = verdict == ProfileRules.Verdict.NEEDS_PROFILE;
            if (isSupposed && weight == 0) { // The funnel needs the profile for the losers too.
                verdict = ProfileRules.suppose(bid.page(), bid.row(), user);
            }
            if (verdict == ProfileRules.Verdict.NEEDS_PROFILE) {
                needsProfile = true;
                return NoBidReason.NO_PROFILE;
            }
            if (verdict != ProfileRules.Verdict.PASSES && verdict != ProfileRules.Verdict.COUNTS) {
                bid.fit.ruleOutFormats(Fit.ALL_FORMATS);
                work.add(user.entries() / 4);
                candidates.exclude(bid.slot(), ProfileRules.keyOfRefusal(bid.page(), bid.row(), opportunity));
                if (verdict == ProfileRules.Verdict.NO_MEMBER) {
                    supposes = supposition.isInNoAudience = true;
                    continue;
                }
                NoBidReason refusal =
                        verdict == ProfileRules.Verdict.NO_PROFILE ? NoBidReason.NO_PROFILE : NoBidReason.USER;
                reason = refusal.compareTo(reason) > 0 ? refusal : reason;
                continue;
            }
            bid.setUser(verdict == ProfileRules.Verdict.COUNTS ? user : null);
            bid.workOutCost(imp);
            bid.workOutWindow(windows);
            if (!windows.allows(bid.windowSeconds())) {
                bid.fit.ruleOutFormats(windows.formatsRefusedWith(bid));
                reason = NoBidReason.EXPIRY;
                continue;
            }
            long bytes = bid.adBytes();
            if (adBytes + bytes > MOST_AD_BYTES || bytes >= refusedAdBytes) {
                bid.fit.ruleOutCreative();
                work.add(bytes / MOST_AD_BYTES * BYTES_PER_WORK);
                reason = NoBidReason.TOO_COSTLY;
                continue;
            }
            Reservation reservation = buyer.reserve(bid);
            if (reservation != null) {
                bid.setReservation(reservation, buyer.winWindowSeconds());
                if (!keepsLast(bytes)) {
                    bid.fit.ruleOutCreative();
                    reason = NoBidReason.TOO_COSTLY;
                    continue;
                }
                opportunity.pods.take(bid.page(), bid.fit.ad);
                adBytes += bytes;
                work.add(bytes / BYTES_PER_WORK);
                if (verdict == ProfileRules.Verdict.COUNTS) {
                    ProfileRules.countBid(bid.page(), bid.row(), user);
                }
                supposes |= isSupposed;
                losers.noteAuction(imp, weight, bid.slot());
                return null;
            }
            bid.fit.ruleOutFormats(windows.formatsRefusedWith(bid));
            losers.noteRefusal(bid.slot());
            reason = NoBidReason.NO_MONEY;
        }
        if (work.isInOvertime()) {
            return NoBidReason.TOO_COSTLY;
        }
        losers.noteAuction(imp, weight, Losers.NO_WINNER);
        return reason;
    }

    private int funnelWeight(int imp) {
        IntArrayList weights = supposition.funnelWeights;
        while (weights.size() < imp) {
            weights.add(0); // It had no auction.
        }
        if (weights.size() == imp) {
            weights.add(losers.drawWeight());
        }
        return weights.getInt(imp);
    }
}
