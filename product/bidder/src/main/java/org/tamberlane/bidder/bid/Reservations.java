package org.tamberlane.bidder.bid;

import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.Bid;
import org.tamberlane.auction.Buyer;
import org.tamberlane.auction.MatchOutcome;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.bidder.notice.NoticeUrls;
import org.tamberlane.bidder.settings.Exchange;
import org.tamberlane.escrow.bidder.Source;
import org.tamberlane.escrow.wallet.FundingState;
import org.tamberlane.escrow.wallet.Permit;
import org.tamberlane.escrow.wallet.Slice;
import org.tamberlane.escrow.wallet.Wallet;

/**
 * The money behind one thread's response. Between {@link #open} and {@link #take} it reserves for each bid, under one
 * permit a shard, and signs the bid's notice URLs.
 */
final class Reservations implements Buyer<Listed> {
    enum Standing {
        PERMITTED,
        NO_PERMIT,
        STOPPED,
        WINS_BEHIND,
        NO_NOTICES
    }

    /** The money behind one bid, and behind the earlier ones of its response. A test bid's goes back once it is sent. */
    record Held(
            Slice slice,
            int slot,
            int shard,
            Source source,
            long nanoUsd,
            boolean test,
            @Nullable Held earlier) {}

    /** The most that one request's auctions may hold up the others on its thread. */
    private static final long MAX_MATCHING_NANOS = 2_000_000;

    private final BidderParts parts;
    private final FundedSlots funded;
    private final MissAllowance misses = new MissAllowance(System.nanoTime());
    private final int thread;
    private final @Nullable Permit[] permitByShard;
    private final long[] nextNumberByShard;
    private final StringBuilder bidId = new StringBuilder();
    private @Nullable Held held;
    private org.tamberlane.escrow.message.@Nullable Bid latest;
    private @Nullable Exchange exchange;
    private @Nullable Source source;
    private @Nullable NoticeUrls urls;
    private long nowNanos;
    private long wallMillis;
    private long sendByNanos;
    private long winWindowMillis;

    Reservations(BidderParts parts, int thread) {
        this.parts = parts;
        funded = parts.campaigns().funded();
        this.thread = thread;
        permitByShard = new Permit[parts.wallets().size()];
        nextNumberByShard = new long[permitByShard.length];
    }

    Standing open(Exchange exchange, NoticeUrls urls, long deadlineNanos, long nowNanos, long wallMillis) {
        source = parts.sources().of(exchange.name());
        if (source.bidShare() < 1
                && exchange.expectsNotices()
                && ThreadLocalRandom.current().nextDouble() >= source.bidShare()) {
            return Standing.NO_NOTICES;
        }
        this.exchange = exchange;
        this.urls = urls;
        this.nowNanos = nowNanos;
        this.wallMillis = wallMillis;
        sendByNanos = deadlineNanos;
        winWindowMillis = Long.MAX_VALUE;
        boolean anyUsable = false;
        boolean anyStopped = false;
        boolean anyBehind = false;
        for (int shard = 0; shard < permitByShard.length; shard++) {
            Wallet wallet = parts.wallets().get(shard);
            Permit permit = wallet.permit();
            boolean stopped = permit.stops().stops(parts.region(), exchange.name());
            boolean usable = !stopped && permit.isValid(nowNanos);
            if (usable && wallet.bidShare() < 1 && ThreadLocalRandom.current().nextDouble() >= wallet.bidShare()) {
                usable = false;
                anyBehind = true;
            }
            permitByShard[shard] = usable ? permit : null;
            if (usable) {
                winWindowMillis = Math.min(winWindowMillis, permit.winWindowMillis());
            }
            anyUsable |= usable;
            anyStopped |= stopped;
        }
        if (anyUsable) {
            return Standing.PERMITTED;
        }
        return anyBehind ? Standing.WINS_BEHIND : anyStopped ? Standing.STOPPED : Standing.NO_PERMIT;
    }

    /** The request's deadline, or the end of a permit that was used if that comes first. */
    long sendByNanos() {
        return sendByNanos;
    }

    /** Hands over what has been reserved, which must be given to {@link #settle}. */
    @Nullable
    Held take() {
        Held taken = held;
        held = null;
        return taken;
    }

    /** Counts the money as used if the response was sent, and otherwise gives it back. */
    void settle(@Nullable Held money, boolean sent) {
        for (Held each = money; each != null; each = each.earlier()) {
            if (sent && !each.test()) {
                each.slice().commit(each.nanoUsd());
                each.source().countBid(each.shard());
            } else {
                each.slice().cancel(each.nanoUsd());
                funded.markFunded(each.slot());
            }
        }
    }

    /** The shortest of the permits', which differ only while a change reaches the shards. */
    @Override
    public int winWindowSeconds() {
        return (int) (winWindowMillis / 1_000);
    }

    @Override
    public boolean isOutOfTime() {
        return System.nanoTime() - nowNanos > Math.min(MAX_MATCHING_NANOS, sendByNanos - nowNanos);
    }

    @Override
    public long[] fundedSlots() {
        return funded.words(misses.isLeft(nowNanos));
    }

    @Override
    public boolean reserve(Bid<Listed> bid) {
        Listed campaign = bid.campaign();
        Permit permit = permitByShard[campaign.shard()];
        if (permit == null || parts.campaigns().prices().isOverdue(campaign.slot(), nowNanos)) {
            return false;
        }
        Slice slice = permit.reserve(campaign.number(), campaign.revision(), bid.costNanoUsd());
        if (slice == null) {
            if (permit.isSuperseded(campaign.number(), campaign.revision())) {
                funded.unmarkUntilReindexed(campaign);
            } else {
                if (permit.fundingState(campaign.number()) != FundingState.FUNDED) {
                    misses.spend(nowNanos);
                }
                Wallet wallet = parts.wallets().get(campaign.shard());
                funded.recheck(campaign.slot(), () -> wallet.permit().fundingState(campaign.number()));
            }
            return false;
        }
        if (permit.untilNanos() - sendByNanos < 0) {
            sendByNanos = permit.untilNanos();
        }
        slice.noteDelay(bid.billingDelaySeconds());
        held = new Held(
                slice,
                campaign.slot(),
                campaign.shard(),
                Objects.requireNonNull(source),
                bid.costNanoUsd(),
                bid.test(),
                held);
        latest = describe(bid, permit, slice);

        return true;
    }

    private org.tamberlane.escrow.message.Bid describe(Bid<Listed> bid, Permit permit, Slice slice) {
        int shard = bid.campaign().shard();
        return new org.tamberlane.escrow.message.Bid(
                shard,
                slice.campaign,
                slice.generation,
                slice.listing().dayAt(wallMillis),
                permit.lease(),
                thread,
                nextNumberByShard[shard]++,
                permit.stampMillis(),
                bid.test() ? 0 : bid.costNanoUsd(),
                bid.multiplierMillionths(),
                wallMillis,
                Objects.requireNonNull(exchange).name(),
                bid.creativeId().toString(),
                bid.requestId().toString(),
                bid.impId().toString(),
                permit.epoch(),
                Objects.requireNonNull(source).id());
    }

    @Override
    public void writeBidId(Bid<Listed> bid, JsonOutput out) {
        bidId.setLength(0);
        out.raw(Objects.requireNonNull(latest).appendId(bidId));
    }

    @Override
    public void writeWinUrl(Bid<Listed> bid, JsonOutput out) {
        String macro = Objects.requireNonNull(exchange).auction().price().macro();
        Objects.requireNonNull(urls).writeWin(Objects.requireNonNull(latest), bid.leastCpmNanoUsd(), macro, out);
    }

    @Override
    public void writeLossUrl(Bid<Listed> bid, JsonOutput out) {
        Objects.requireNonNull(urls).writeLoss(Objects.requireNonNull(latest), out);
    }

    @Override
    public void countMatches(Listed campaign, MatchOutcome outcome, int impressions) {
        parts.funnel().count(campaign, outcome, impressions);
    }
}
