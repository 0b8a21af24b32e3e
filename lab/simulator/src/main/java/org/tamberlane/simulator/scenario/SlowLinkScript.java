package org.tamberlane.simulator.scenario;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRow.Timing;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.QuorumMessage;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.BrokerNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;

/**
 * One region's bidders take more wins than an uplink can carry at once: their broker's, or each one's own. The
 * wins may be near the end of their window, so that claims are due, and the round trips may change meanwhile. The uplink
 * must carry wins and little else, and no permit or timely win may be lost.
 */
final class SlowLinkScript extends Script implements Observer {
    private static final long STEP_MILLIS = 10;
    private static final long BIDDING_MILLIS = 8_000;
    private static final long NOTICE_DELAY_MILLIS = 9_000;
    private static final int WINS = 120_000;
    private static final long LIMIT_MILLIS = 90_000;

    /** The rest is for claims, control and the heads of messages, and for probes of the link. */
    private static final double LEAST_SHARE = 0.8;

    /** With the longest way back, its vote is then still fresh. */
    private static final long LONGEST_QUERY_MILLIS = 500;

    private final List<String> campaigns;
    private final List<Notice> wins = new ArrayList<>();
    private final boolean biddersAreSlow;

    /** Of the batches that bidders have sent, which give the length of a win. */
    private long sentBytes;

    private long sentWins;

    private final Map<Long, Long> askedMillisByQuery = new HashMap<>();
    private long longestQueryMillis;

    SlowLinkScript(Setup setup) {
        super(setup, layout(setup));
        campaigns = IntStream.range(0, (int) dice.spread(1, 1_000))
                .mapToObj(number -> "winner-" + number)
                .toList();
        biddersAreSlow = world.bidders().size() <= 4 && dice.chance(0.5);
        world.observe(this);
    }

    private static Layout layout(Setup setup) {
        Dice dice = setup.dice();
        int region = dice.count(0, 3);
        List<Integer> bidderRegions = IntStream.range(0, setup.biddersOr((int) dice.spread(2, 40)))
                .mapToObj(_ -> region)
                .toList();
        var geography = new Geography(Geography.random(4, 1, 0, dice.seed()).roundTripMillis(), 1, bidderRegions);
        var settings = dice.chance(0.7) ? new BooksSettings(10_000, 600_000, 92) : BooksSettings.DEFAULT;
        return new Layout(geography, 1, 20, 10, NOON_MILLIS, settings);
    }

    @Override
    void play() {
        // Or the bidders would just move to another.
        world.brokers().stream().filter(broker -> !isNearBidders(broker)).forEach(Node::crash);
        campaigns.forEach(id -> operator.put(campaign(id, "1", "1000000")));
        scheduler.runFor(15_000);
        for (long millis = 0; millis < BIDDING_MILLIS; millis += STEP_MILLIS) {
            for (long left = WINS * STEP_MILLIS / BIDDING_MILLIS; left > 0; left--) {
                dice.pick(world.bidders()).bid(dice.pick(campaigns));
            }
            scheduler.runFor(STEP_MILLIS);
        }
        scheduler.runFor(NOTICE_DELAY_MILLIS - BIDDING_MILLIS);

        List<? extends Node> slow = biddersAreSlow
                ? world.bidders()
                : world.brokers().stream().filter(this::isNearBidders).toList();
        long bytesPerSecond = dice.spread(80_000, 250_000) / slow.size();
        slow.forEach(node -> world.network().limitUplink(node, bytesPerSecond));
        trace("%d wins of %d campaigns come to %d bidders, and %s can send %d bytes a second"
                .formatted(wins.size(), campaigns.size(), world.bidders().size(), slow, bytesPerSecond));
        if (dice.chance(0.5)) {
            scheduler.after(dice.between(0, 20_000), () -> world.network().redrawRoundTrips(70, 150));
        }
        scheduler.every(0, STEP_MILLIS, this::requirePermits);
        long startMillis = scheduler.millis();
        scheduler.runUntil(() -> committed() == wins.size(), LIMIT_MILLIS);

        double share = 1_000.0
                * committed()
                * sentBytes
                / sentWins
                / (scheduler.millis() - startMillis)
                / bytesPerSecond
                / slow.size();
        trace("the uplink carried %.1f%% of the wins that it could".formatted(100 * share));
        trace("the slowest query for a permit took %d ms to arrive".formatted(longestQueryMillis));
        if (longestQueryMillis > LONGEST_QUERY_MILLIS) {
            throw new Violation("a query for a permit took %d ms to arrive", longestQueryMillis);
        }
        if (share < LEAST_SHARE) {
            throw new Violation("the uplink carried %.0f%% of the wins that it could", 100 * share);
        }
        tally.add(Figure.BIDS, wins.size());
        tally.add(Figure.WINS, committed());
    }

    private boolean isNearBidders(BrokerNode broker) {
        return broker.region() == world.bidders().getFirst().region();
    }

    @Override
    public void said(Node from, Node to, Message message) {
        if (from instanceof BidderNode && message instanceof NoticeMessage.Notices batch) {
            sentBytes += batch.notices().packedBytes();
            sentWins += batch.notices().size();
        } else if (message instanceof QuorumMessage.PermitQuery query) {
            askedMillisByQuery.put(query.id(), scheduler.millis());
        } else if (message instanceof QuorumMessage.PermitVote vote) {
            long tookMillis = scheduler.millis() - askedMillisByQuery.getOrDefault(vote.query(), scheduler.millis());
            longestQueryMillis = Math.max(longestQueryMillis, tookMillis);
        }
    }

    private long committed() {
        return world.shards().getFirst().books().state().winCount();
    }

    private void requirePermits() {
        for (BidderNode bidder : world.bidders()) {
            if (!bidder.hasPermit(0)) {
                throw new Violation("%s has lost its permit", bidder);
            }
        }
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        var win = new Notice(Notice.Kind.WIN, withRequestId(bid), bid.reservedNanoUsd(), world.wallMillis());
        wins.add(win);
        scheduler.after(NOTICE_DELAY_MILLIS, () -> dice.pick(world.bidders()).take(win, _ -> {}));
    }

    /** So that a win is as long as a real one. */
    private Bid withRequestId(Bid bid) {
        return new Bid(
                bid.shard(),
                bid.campaign(),
                bid.generation(),
                bid.day(),
                bid.lease(),
                bid.thread(),
                bid.number(),
                bid.stampMillis(),
                bid.reservedNanoUsd(),
                bid.quantityMillionths(),
                bid.timeMillis(),
                bid.exchange(),
                bid.creative(),
                Long.toHexString(dice.seed()),
                bid.impId(),
                bid.epoch(),
                bid.source());
    }

    @Override
    public void committed(int number, List<Command> entry, List<Result> results, List<WinRow> rows, Books books) {
        for (WinRow row : rows) {
            if (row.recorded().timing() != Timing.IN_WINDOW) {
                throw new Violation("the timely win of %s counts as late", row.bid());
            }
        }
    }
}
