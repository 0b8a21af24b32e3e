package org.tamberlane.auction;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.tamberlane.auction.index.CampaignIndex;
import org.tamberlane.auction.index.Candidates;
import org.tamberlane.auction.index.Slots;
import org.tamberlane.auction.rules.Audience;
import org.tamberlane.auction.rules.CampaignRules;
import org.tamberlane.auction.rules.Fit;
import org.tamberlane.auction.rules.Opportunity;
import org.tamberlane.auction.rules.ProfileRules;
import org.tamberlane.auction.rules.Work;

/**
 * Counts for the funnel the campaigns that matched an imp and did not bid. It does so for a sample of the imps, after
 * the request's auctions, and where many campaigns could match, for a sample of those. Reused by one thread.
 */
final class Losers {
    /** The most campaigns that are tried for an imp. */
    private static final int SAMPLED_POSTINGS = 128;

    /** A sample passes over all of a request's postings, so a request with more than this many is sampled less often. */
    private static final int USUAL_POSTINGS = 4096;

    static final int NO_WINNER = -1;

    private final Opportunity opportunity;
    private final Buyer buyer;
    private final SplittableRandom random;
    private final FunnelSampler sampler;
    private final Candidates candidates;
    private final Fit fit = new Fit();

    /** Three numbers for each imp that was picked: its place in the request, its weight and its winner's slot. */
    private final IntArrayList picks = new IntArrayList();

    private final IntArrayList refusedSlots = new IntArrayList();
    private long[] sampledSlots = {};

    Losers(Opportunity opportunity, Buyer buyer, SplittableRandom random, Work work) {
        this.opportunity = opportunity;
        this.buyer = buyer;
        this.random = random;
        sampler = new FunnelSampler(random);
        candidates = new Candidates(opportunity, buyer::fetch, _ -> Fit.ALL_FORMATS, random, work);
    }

    void start() {
        picks.clear();
        refusedSlots.clear();
    }

    void noteRefusal(int slot) {
        refusedSlots.add(slot);
    }

    /** How many imps the next one stands for, or 0 if it is not picked. */
    int drawWeight() {
        return sampler.nextWeight(opportunity.wallMillis);
    }

    boolean hasPicks() {
        return !picks.isEmpty();
    }

    void noteAuction(int imp, int weight, int winnerSlot) {
        if (weight > 0) {
            picks.add(imp);
            picks.add(weight);
            picks.add(winnerSlot);
        }
    }

    /** {@code postings} is how many the request's keys have. */
    void count(CampaignIndex index, long postings, long[] fundedSlots) {
        if (picks.isEmpty() || postings == 0) {
            return;
        }
        long rarity = Math.ceilDiv(postings, USUAL_POSTINGS);
        if (random.nextLong(rarity) != 0) {
            return;
        }
        int stride =
                HashCommon.nextPowerOfTwo((int) Math.min(Math.ceilDiv(postings, SAMPLED_POSTINGS), index.slotLimit()));
        sampleSlots(index.slotLimit(), stride);
        opportunity.request.context.user.supposeMember();
        candidates.start(index, sampledSlots);
        int refused = refusedSlots.size();
        Arrays.sort(refusedSlots.elements(), 0, refused);
        for (int pick = 0; pick < picks.size(); pick += 3) {
            opportunity.select(picks.getInt(pick));
            int weight = (int) Math.min(rarity * stride * picks.getInt(pick + 1), Integer.MAX_VALUE);
            int winner = picks.getInt(pick + 2);
            candidates.startImp();
            while (candidates.next(fit)) {
                if (fit.slot != winner) {
                    boolean outbid = winner != NO_WINNER
                            && Slots.has(fundedSlots, fit.slot)
                            && Arrays.binarySearch(refusedSlots.elements(), 0, refused, fit.slot) < 0;
                    count(index, outbid ? MatchOutcome.OUTBID : MatchOutcome.NO_MONEY, weight);
                }
            }
        }
        candidates.finish();
    }

    /** A user who is blocked, or who was not looked up for a campaign with audiences, makes no match. */
    private void count(CampaignIndex index, MatchOutcome otherwise, int weight) {
        long[] page = index.page(fit.address);
        int row = CampaignIndex.row(fit.address);
        MatchOutcome outcome = switch (ProfileRules.judge(page, row, opportunity)) {
            case PASSES, COUNTS -> otherwise;
            case NEEDS_PROFILE -> CampaignRules.find(Audience.AUDIENCES, page, row) < 0 ? otherwise : null;
            case BLOCKED, NO_MEMBER -> null;
            case CAPPED -> MatchOutcome.CAPPED;
            case UNKNOWN_USER -> MatchOutcome.UNKNOWN_USER;
            case NO_PROFILE -> MatchOutcome.NO_PROFILE;
        };
        if (outcome != null) {
            buyer.countMatches(fit.slot, outcome, weight);
        }
    }

    /** Takes one slot in every {@code stride}, a power of two, from a random one on. */
    private void sampleSlots(int limit, int stride) {
        if (sampledSlots.length != Math.ceilDiv(limit, Long.SIZE)) {
            sampledSlots = new long[Math.ceilDiv(limit, Long.SIZE)];
        }
        int first = random.nextInt(stride);
        long pattern = 0;
        for (int bit = first % Long.SIZE; bit < Long.SIZE; bit += stride) {
            pattern |= 1L << bit;
        }
        Arrays.fill(sampledSlots, 0);
        for (int word = first / Long.SIZE; word < sampledSlots.length; word += Math.ceilDiv(stride, Long.SIZE)) {
            sampledSlots[word] = pattern;
        }
    }
}
