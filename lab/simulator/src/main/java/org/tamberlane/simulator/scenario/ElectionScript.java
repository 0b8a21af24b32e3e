package org.tamberlane.simulator.scenario;

import java.util.List;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardLog;

/**
 * A leader is lost under a flow of wins that the ledger can carry several times over. Its successor is elsewhere, and the
 * links to it are cold. The wins that have waited meanwhile are no overload, so no bidder may bid less.
 */
final class ElectionScript extends Script implements Observer {
    private static final long STEP_MILLIS = 10;
    private static final long UPLINK_BYTES_PER_SECOND = 12_000_000;
    private static final long RETRY_MILLIS = 1_000;
    private static final double LEAST_SHARE = 0.99;
    private static final String WINNER = "winner";

    private final long winsPerSecond;
    private boolean bidding = true;
    private long bids;
    private double lowestShare = 1;

    ElectionScript(Setup setup) {
        super(setup, layout(setup));
        winsPerSecond = dice.spread(2_000, 30_000);
        world.observe(this);
    }

    private static Layout layout(Setup setup) {
        var geography = Geography.random(
                4, 2, setup.biddersOr(setup.dice().count(4, 40)), setup.dice().seed());
        return new Layout(geography, 1, 20, 10, NOON_MILLIS, BooksSettings.DEFAULT);
    }

    @Override
    void play() {
        ShardLog shard = world.shards().getFirst();
        operator.put(campaign(WINNER, "1", "1000000"));
        awaitBids(List.of(WINNER), 30_000);
        long capacity = winsPerSecond * dice.between(3, 20);
        shard.commitNoticesAt(capacity);
        world.brokers().forEach(broker -> world.network().limitUplink(broker, UPLINK_BYTES_PER_SECOND));
        scheduler.every(0, STEP_MILLIS, this::request);
        scheduler.runFor(6_000);

        trace("the leader is lost at %d wins a second, of %d that it could commit".formatted(winsPerSecond, capacity));
        shard.leader().orElseThrow().crash();
        world.network().redrawRoundTrips(70, 150);
        tally.add(Figure.FAULTS, 1);
        scheduler.runFor(10_000);
        bidding = false;

        trace("the lowest share of bids was %.1f%%".formatted(100 * lowestShare));
        if (lowestShare < LEAST_SHARE) {
            throw new Violation("after an election, bidders bid on only %.0f%% of requests", 100 * lowestShare);
        }
        if (!scheduler.runUntil(() -> shard.books().state().winCount() == bids, 3_000)) {
            throw new Violation(
                    "of %d wins, the books have %d", bids, shard.books().state().winCount());
        }
        tally.add(Figure.BIDS, bids);
        tally.add(Figure.WINS, bids);
    }

    private void request() {
        for (long left = bidding ? winsPerSecond * STEP_MILLIS / 1_000 : 0; left > 0; left--) {
            dice.pick(world.bidders()).bid(WINNER);
        }
        double share = world.bidders().stream()
                .mapToDouble(bidder -> bidder.bidShare(0))
                .average()
                .orElseThrow();
        lowestShare = Math.min(lowestShare, share);
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        bids++;
        var win = new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), world.wallMillis());
        scheduler.after(dice.between(0, 2_000), () -> send(win));
    }

    private void send(Notice win) {
        BidderNode taker = dice.pick(world.bidders());
        taker.take(win, outcome -> {
            if (outcome != NoticeOutcome.SAVED) {
                scheduler.after(RETRY_MILLIS, () -> send(win));
            }
        });
    }
}
