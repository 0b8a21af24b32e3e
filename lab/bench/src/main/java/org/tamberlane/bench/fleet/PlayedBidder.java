package org.tamberlane.bench.fleet;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.HdrHistogram.Recorder;
import org.tamberlane.bidder.fleet.Uplink;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.escrow.wallet.Permit;
import org.tamberlane.escrow.wallet.Wallet;
import org.tamberlane.exchange.workload.WorkloadSpec;
import org.tamberlane.node.config.BidderConfig;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.link.Links;

/** A bidder's own links, wallet and notice path, with made-up bids in place of requests. It runs on its links' thread. */
final class PlayedBidder implements Wallet.Listener {
    /** As in the default workload. */
    private static final double BIDS_PER_REQUEST = 0.39;

    /** A request that one campaign can't pay for goes to the next. */
    private static final int CAMPAIGNS_TRIED = 4;

    private static final long ONE_IN_MILLIONTHS = 1_000_000;

    /** Over all bidders. */
    record Counts(
            LongAdder due,
            LongAdder withoutPermit,
            LongAdder bids,
            LongAdder wins,
            LongAdder winsAnswered,
            Recorder winMillis) {
        Counts() {
            this(new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder(), new Recorder(2));
        }
    }

    private final WorkloadSpec workload;
    private final Counts counts;
    private final Consumer<Definition> onDefined;
    private final SplittableRandom random;
    private final long[] revisions;
    private final long[] prices;
    private final Uplink uplink;
    private long playedNanos = System.nanoTime();
    private double bidsDue;
    private long nextNumber;

    PlayedBidder(
            BidderConfig self,
            FleetConfig fleet,
            Links links,
            WorkloadSpec workload,
            Counts counts,
            Consumer<Definition> onDefined)
            throws IOException {
        this.workload = workload;
        this.counts = counts;
        this.onDefined = onDefined;
        random = new SplittableRandom(self.name().hashCode());
        revisions = new long[workload.campaigns()];
        prices = new long[workload.campaigns()];
        uplink = new Uplink(self, fleet, links, _ -> this, (_, _) -> {}, () -> true);
    }

    Uplink uplink() {
        return uplink;
    }

    /** Makes the bids that so many requests a second have called for since the last call. */
    void play(double rate) {
        long nowNanos = System.nanoTime();
        bidsDue += (nowNanos - playedNanos) / 1e9 * rate * BIDS_PER_REQUEST;
        playedNanos = nowNanos;
        int due = (int) bidsDue;
        bidsDue -= due;
        counts.due.add(due);
        Permit permit = uplink.wallets().getFirst().permit();
        if (!permit.isValid(nowNanos)) {
            counts.withoutPermit.add(due);
            return;
        }
        for (int i = 0; i < due; i++) {
            bid(permit, nowNanos);
        }
    }

    @Override
    public void defined(List<Definition> definitions) {
        definitions.forEach(definition -> revisions[definition.campaign()] = definition.sequence());
        definitions.forEach(onDefined);
    }

    @Override
    public void priced(int campaign, long nanoUsd, long oldUntilNanos) {
        prices[campaign] = nanoUsd;
    }

    @Override
    public void worthTrying(int campaign) {}

    /** A few campaigns make most of the bids. */
    private void bid(Permit permit, long nowNanos) {
        for (int tried = 0; tried < CAMPAIGNS_TRIED; tried++) {
            int campaign = (int) (prices.length * Math.pow(random.nextDouble(), 4));
            int row = permit.isWorthTrying(campaign)
                    ? permit.reserve(campaign, revisions[campaign], prices[campaign])
                    : Permit.REFUSED;
            if (row != Permit.REFUSED) {
                counts.bids.increment();
                settle(permit, campaign, row, nextNumber++, nowNanos);
                permit.commit(row, prices[campaign], 0, 0);
                return;
            }
        }
    }

    private void settle(Permit permit, int campaign, int row, long number, long nowNanos) {
        boolean won = random.nextDouble() < workload.winShare();
        if (!won && random.nextDouble() >= workload.finalLossesShare()) {
            return;
        }
        long wallMillis = System.currentTimeMillis();
        var bid = new Bid(
                0,
                campaign,
                permit.generation(row),
                permit.day(row, wallMillis),
                permit.lease(),
                0,
                number,
                permit.stampMillis(),
                prices[campaign],
                ONE_IN_MILLIONTHS,
                wallMillis,
                "default",
                "300x250",
                won ? new UUID(random.nextLong(), random.nextLong()).toString() : "",
                "1",
                permit.epoch(),
                Bid.NO_SOURCE);
        var committer = uplink.committers().getFirst();
        if (won) {
            counts.wins.increment();
            committer.submit(
                    new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), wallMillis),
                    (_, outcome) -> count(outcome, nowNanos),
                    0);
        } else {
            committer.submit(new Notice(Notice.Kind.FINAL_LOSS, bid.forLoss(), 0, wallMillis), (_, _) -> {}, 0);
        }
    }

    private void count(NoticeOutcome outcome, long sentNanos) {
        if (outcome == NoticeOutcome.SAVED) {
            counts.winsAnswered.increment();
            counts.winMillis.recordValue(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sentNanos));
        }
    }
}
