package org.tamberlane.bidder.bid;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.Bid;
import org.tamberlane.auction.Buyer;
import org.tamberlane.auction.MatchOutcome;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.bidder.notice.NoticeUrls;
import org.tamberlane.bidder.settings.Exchange;
import org.tamberlane.escrow.wallet.Permit;
import org.tamberlane.escrow.wallet.Slice;
import org.tamberlane.escrow.wallet.Wallet;

/**
 * The money behind one thread's response. Between {@link #open} and {@link #settle} it reserves for each bid, under one
 * permit a shard, and signs the bid's notice URLs.
 */
final class Reservations implements Buyer<Listed> {
    enum Standing {
        PERMITTED,
        NO_PERMIT,
        STOPPED
    }

    /** A test bid's token says that it reserved nothing, and its money goes back once it is sent. */
    private record Held(Slice slice, int slot, long nanos, org.tamberlane.escrow.message.Bid signed) {}

    private final BidderParts parts;
    private final int thread;
    private final @Nullable Permit[] permitByShard;
    private final long[] nextNumberByShard;
    private final List<Held> held = new ArrayList<>();
    private @Nullable Exchange exchange;
    private @Nullable NoticeUrls urls;
    private long wallMillis;
    private long sendByNanos;

    Reservations(BidderParts parts, int thread) {
        this.parts = parts;
        this.thread = thread;
        permitByShard = new Permit[parts.wallets().size()];
        nextNumberByShard = new long[permitByShard.length];
    }

    Standing open(Exchange exchange, NoticeUrls urls, long deadlineNanos, long nowNanos, long wallMillis) {
        this.exchange = exchange;
        this.urls = urls;
        this.wallMillis = wallMillis;
        sendByNanos = deadlineNanos;
        boolean anyUsable = false;
        boolean anyStopped = false;
        for (int shard = 0; shard < permitByShard.length; shard++) {
            Permit permit = parts.wallets().get(shard).permit();
            boolean stopped = permit.stops().stops(parts.region(), exchange.name());
            boolean usable = !stopped && permit.isValid(nowNanos);
            permitByShard[shard] = usable ? permit : null;
            anyUsable |= usable;
            anyStopped |= stopped;
        }
        if (anyUsable) {
            return Standing.PERMITTED;
        }
        return anyStopped ? Standing.STOPPED : Standing.NO_PERMIT;
    }

    /** The request's deadline, or the end of a permit that was used if that comes first. */
    long sendByNanos() {
        return sendByNanos;
    }

    /** Counts the money as used if the response was sent, and otherwise gives it back. */
    void settle(boolean sent) {
        for (int i = 0; i < held.size(); i++) {
            Held each = held.get(i);
            if (sent && each.signed().reservedNanos() > 0) {
                each.slice().commit(each.nanos());
            } else {
                each.slice().cancel(each.nanos());
                parts.catalog().markFunded(each.slot());
            }
        }
        held.clear();
    }

    @Override
    public long[] fundedSlots() {
        return parts.catalog().fundedSlots();
    }

    @Override
    public boolean reserve(Bid<Listed> bid) {
        Listed campaign = bid.campaign();
        Permit permit = permitByShard[campaign.shard()];
        if (permit == null) {
            return false;
        }
        Slice slice = permit.reserve(campaign.number(), campaign.revision(), bid.costNanos());
        if (slice == null) {
            if (!permit.isFunded(campaign.number())) {
                Wallet wallet = parts.wallets().get(campaign.shard());
                parts.catalog()
                        .unmarkUnless(campaign.slot(), () -> wallet.permit().isFunded(campaign.number()));
            }
            return false;
        }
        if (permit.untilNanos() - sendByNanos < 0) {
            sendByNanos = permit.untilNanos();
        }
        held.add(new Held(slice, campaign.slot(), bid.costNanos(), describe(bid, permit, slice)));
        return true;
    }

    private org.tamberlane.escrow.message.Bid describe(Bid<Listed> bid, Permit permit, Slice slice) {
        int shard = bid.campaign().shard();
        return new org.tamberlane.escrow.message.Bid(
                shard,
                slice.campaign,
                slice.generation,
                slice.day(),
                permit.lease(),
                thread,
                nextNumberByShard[shard]++,
                permit.stampMillis(),
                bid.test() ? 0 : bid.costNanos(),
                bid.multiplierMillionths(),
                wallMillis,
                Objects.requireNonNull(exchange).name(),
                bid.creativeId(),
                bid.requestId().toString(),
                bid.impId().toString());
    }

    @Override
    public void writeBidId(Bid<Listed> bid, JsonOutput out) {
        out.raw(held.get(bid.position()).signed().id());
    }

    @Override
    public void writeWinUrl(Bid<Listed> bid, JsonOutput out) {
        String macro = Objects.requireNonNull(exchange).auction().price().macro();
        Objects.requireNonNull(urls).writeWin(held.get(bid.position()).signed(), macro, out);
    }

    @Override
    public void writeLossUrl(Bid<Listed> bid, JsonOutput out) {
        Objects.requireNonNull(urls).writeLoss(held.get(bid.position()).signed(), out);
    }

    @Override
    public void countMatches(Listed campaign, MatchOutcome outcome, int impressions) {
        parts.funnel().count(campaign, outcome, impressions);
    }
}
