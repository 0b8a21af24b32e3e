package org.tamberlane.bidder.bid;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.tamberlane.escrow.message.Bid.idPrefix;

import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.Bid;
import org.tamberlane.auction.Buyer;
import org.tamberlane.auction.MatchOutcome;
import org.tamberlane.auction.Reservation;
import org.tamberlane.auction.ResponseEncoder;
import org.tamberlane.auction.text.Output;
import org.tamberlane.bidder.settings.Exchange;
import org.tamberlane.bidder.url.EventUrls;
import org.tamberlane.bidder.url.NoticeUrls;
import org.tamberlane.campaign.Rates;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.bidder.Source;
import org.tamberlane.escrow.message.RateTable;
import org.tamberlane.escrow.token.Token;
import org.tamberlane.escrow.wallet.FundingState;
import org.tamberlane.escrow.wallet.Permit;
import org.tamberlane.escrow.wallet.Wallet;
import org.tamberlane.http.Responder;
import org.tamberlane.node.config.BillingConfig;
import org.tamberlane.status.MatchCounts;

/**
 * The money behind one thread's response. Between {@link #open} and {@link #take} it reserves for each bid, under the
 * permits that the {@link Admission} fixed, and signs the bid's notice URLs.
 */
final class Reservations implements Buyer {
    /**
     * The money behind one bid, and behind the earlier ones of its response. A test bid's goes back once it is sent. The
     * object is reused once it is settled.
     */
    final class Held implements Reservation {
        private @Nullable Held earlier;
        private @Nullable Permit permit;
        private int row;
        private int delaySeconds;
        private int window;
        private @Nullable Source ofSource;
        private int slot;
        private int shard;
        private long number;
        private long nanoUsd;
        private boolean test;

        @Override
        public void writeBidId(Output<?> out) {
            out.raw(shards[shard].idPrefix).base36(number);
        }

        @Override
        public void writeWinUrl(Bid bid, Output<?> out) {
            Exchange seller = Objects.requireNonNull(exchange);
            Token token = tokens.fill(
                    bid, Objects.requireNonNull(permit), row, number, seller, Objects.requireNonNull(ofSource));
            Objects.requireNonNull(urls).writeWin(token, seller.auction().price(), out);
        }

        @Override
        public void writeLossUrl(Bid bid, Output<?> out) {
            Objects.requireNonNull(urls)
                    .writeLoss(tokens.last(), Objects.requireNonNull(exchange).auction(), out);
        }

        @Override
        public void writeClickUrl(Bid bid, Output<?> page, Output<?> domains, Output<?> out) {
            events().writeClick(shown(bid), page, domains, clickMacro(), out);
        }

        @Override
        public void writeClickJoint(Output<?> out) {
            EventUrls.writeClickJoint(clickMacro(), out);
        }

        @Override
        public void writeClickId(Bid bid, Output<?> out) {
            events().writeClickId(shown(bid), out);
        }

        @Override
        public void writePlayedUrl(Bid bid, Output<?> out) {
            events().writePlayed(shown(bid), out);
        }

        private Token shown(Bid bid) {
            return tokens.shown(bid, Objects.requireNonNull(exchange));
        }

        private EventUrls events() {
            return Objects.requireNonNull(urls).events();
        }

        private String clickMacro() {
            return Objects.requireNonNull(exchange).auction().rules().clickMacro();
        }

        @Override
        public byte @Nullable [] feedbackToken() {
            return billing().hasFeedback() && !test
                    ? Objects.requireNonNull(urls)
                            .feedback()
                            .sign(
                                    tokens.last(),
                                    Objects.requireNonNull(exchange).name())
                    : null;
        }
    }

    /** The ids of this thread's bids in one shard. */
    private static final class Shard {
        byte[] idPrefix = {};
        long idPrefixLease = -1;
        long nextNumber;
    }

    /** The most that one request's auctions may hold up the others on its thread. */
    private static final long MAX_MATCHING_NANOS = 2_000_000;

    private final BidderParts parts;
    private final FundedWindows funded;
    private final MissAllowance misses = new MissAllowance(System.nanoTime());
    private final int thread;
    private final Shard[] shards;
    private final IntFunction<FundingState> latestFunding;
    private final Admission admission;
    private final BidTokens tokens;
    private @Nullable Held held;
    private @Nullable Held spare;
    private @Nullable Exchange exchange;
    private @Nullable Source source;
    private @Nullable NoticeUrls urls;
    private RateTable rateTable = RateTable.NONE;
    private Rates rates = Rates.NONE;
    private long nowNanos;
    private long sendByNanos;
    private @Nullable Responder connection;
    private @Nullable ResponseEncoder encoder;
    private long priceBatches;
    /** Of the bid that was last refused. */
    private int refusedWindow;

    Reservations(BidderParts parts, int thread) {
        this.parts = parts;
        funded = parts.campaigns().funded();
        this.thread = thread;
        shards = parts.wallets().stream().map(_ -> new Shard()).toArray(Shard[]::new);
        latestFunding = slot ->
                parts.wallets().get(slot % shards.length).permit().fundingState(slot / shards.length, refusedWindow);
        admission = new Admission(parts.region(), parts.wallets());
        tokens = new BidTokens(thread, shards.length, parts.store());
    }

    /** Call it before taking the request's index. */
    @SuppressWarnings("ReferenceEquality")
    Admission.Standing open(Exchange exchange, NoticeUrls urls, long deadlineNanos, long nowNanos) {
        if (this.exchange != exchange || this.urls != urls) { // Storing a reference costs a collector's barrier.
            this.exchange = exchange;
            this.urls = urls;
            source = parts.sources().of(exchange.name());
        }
        this.nowNanos = nowNanos;
        sendByNanos = deadlineNanos;
        priceBatches = parts.campaigns().prices().appliedBatches();
        return admission.admit(exchange, Objects.requireNonNull(source), nowNanos);
    }

    /** Says how the next answer will be written, and where it will go. */
    @SuppressWarnings("ReferenceEquality")
    void answerOn(Responder nextConnection, ResponseEncoder nextEncoder) {
        if (connection != nextConnection || encoder != nextEncoder) {
            connection = nextConnection;
            encoder = nextEncoder;
        }
    }

    @Override
    public boolean canDeliver(int answerBytes) {
        return connection == null || connection.sendDelayNanos(answerBytes) < sendByNanos - nowNanos;
    }

    @Override
    public boolean canDeliver(Bid[] bids, int count) {
        Output<?> body = Objects.requireNonNull(encoder)
                .encode(bids, count, Objects.requireNonNull(exchange).auction());
        return canDeliver(Objects.requireNonNull(connection).answerBytes(body.bytes(), body.length()));
    }

    @Override
    public void cancelLast() {
        Held last = Objects.requireNonNull(held);
        held = last.earlier;
        last.earlier = null;
        settle(last, false);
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
        for (Held each = money, earlier; each != null; each = earlier) {
            Permit permit = Objects.requireNonNull(each.permit);
            if (sent && !each.test) {
                Source ofBid = Objects.requireNonNull(each.ofSource);
                permit.commit(each.row, each.nanoUsd, each.delaySeconds, ofBid.exchangeMark());
                ofBid.countBid(each.shard, each.window);
            } else {
                permit.cancel(each.row, each.nanoUsd);
                funded.in(each.window).markFunded(each.slot);
            }
            earlier = each.earlier;
            each.permit = null;
            each.earlier = spare;
            spare = each;
        }
    }

    @Override
    public int winWindowSeconds() {
        return (int) (admission.winWindowMillis() / 1_000);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public Rates rates() {
        RateTable inForce = Wallet.ratesInForce(parts.wallets());
        if (inForce != rateTable) {
            rateTable = inForce;
            rates = new Rates(inForce.picoUsdByCurrency());
        }
        return rates;
    }

    @Override
    public boolean isOutOfTime() {
        return System.nanoTime() - nowNanos > Math.min(MAX_MATCHING_NANOS, sendByNanos - nowNanos);
    }

    @Override
    public long[] fundedSlots() {
        return fundedSlots(0);
    }

    @Override
    public long[] fundedSlots(int windowSeconds) {
        return funded.in(windowFor(windowSeconds)).words(misses.isLeft(nowNanos));
    }

    @Override
    public int longestWindowSeconds() {
        return Math.max(winWindowSeconds(), billing().mostSeconds());
    }

    @Override
    public int billingWindowSeconds(int format) {
        return billing().seconds(format);
    }

    @Override
    public int windowFor(int seconds) {
        return seconds <= winWindowSeconds()
                ? Windows.ORDINARY
                : Windows.covering(seconds, billing().mostSeconds());
    }

    private BillingConfig billing() {
        return Objects.requireNonNull(exchange).billing();
    }

    @Override
    public long fetch(int slot) {
        int campaign = slot / shards.length;
        int shard = slot - campaign * shards.length;
        return admission.permit(shard).fetch(campaign) + parts.matches().bids(shard, campaign);
    }

    @Override
    public @Nullable Reservation reserve(Bid bid) {
        int slot = bid.slot();
        int campaign = slot / shards.length;
        int shardNumber = slot - campaign * shards.length;
        Shard shard = shards[shardNumber];
        if (!admission.mayBid(shardNumber)) {
            return null;
        }
        Permit permit = admission.permit(shardNumber);
        int window = windowFor(bid.windowSeconds());
        int row = permit.reserve(campaign, window, bid.revision(), bid.costNanoUsd(), bid.wallMillis());
        if (row == Permit.REFUSED) {
            refusedWindow = window;
            noteRefusal(slot, campaign, bid.revision(), permit);
            return null;
        }
        // Only now, since the money may have come with a price that was listed a moment ago.
        if (parts.campaigns().prices().isOverdue(slot, priceBatches, nowNanos)) {
            permit.cancel(row, bid.costNanoUsd());
            funded.in(window).markFunded(slot);
            return null;
        }
        if (permit.untilNanos() - sendByNanos < 0) {
            sendByNanos = permit.untilNanos();
        }
        if (shard.idPrefixLease != permit.lease()) {
            shard.idPrefixLease = permit.lease();
            shard.idPrefix = idPrefix(shardNumber, permit.epoch(), permit.lease(), thread)
                    .getBytes(US_ASCII);
        }

        Held money = spare == null ? new Held() : spare;
        spare = money.earlier;
        money.earlier = held;
        held = money;
        money.permit = permit;
        money.row = row;
        money.window = window;
        money.delaySeconds = bid.billingDelaySeconds();
        money.ofSource = source;
        money.slot = slot;
        money.shard = shardNumber;
        money.number = shard.nextNumber++;
        money.nanoUsd = bid.costNanoUsd();
        money.test = bid.test();
        return money;
    }

    private void noteRefusal(int slot, int campaign, long revision, Permit permit) {
        if (permit.isSuperseded(campaign, revision)) {
            funded.in(refusedWindow).unmarkUntilReindexed(slot, revision);
            return;
        }
        if (permit.fundingState(campaign, refusedWindow) != FundingState.FUNDED) {
            misses.spend(nowNanos);
        }
        funded.in(refusedWindow).recheck(slot, latestFunding);
    }

    @Override
    public void countMatches(int slot, MatchOutcome outcome, int impressions) {
        MatchCounts.End end = switch (outcome) {
            case BID -> MatchCounts.End.BID;
            case CAPPED -> MatchCounts.End.CAPPED;
            case UNKNOWN_USER -> MatchCounts.End.UNKNOWN_USER;
            case NO_PROFILE -> MatchCounts.End.NO_PROFILE;
            case OUTBID -> MatchCounts.End.OUTBID;
            case NO_MONEY -> MatchCounts.End.UNFUNDED;
        };
        parts.matches().add(slot % shards.length, slot / shards.length, end, impressions);
    }
}
