package org.tamberlane.simulator.scenario;

import java.util.List;
import java.util.function.Supplier;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.World;

/**
 * Sends requests, and a notice for some bids: late, twice, to any region, above the bid, at zero, with and without its price or
 * multiplier, or a win after a loss. It repeats some wins until they are answered, and never retries the others.
 */
final class Exchange implements Observer {
    private static final List<String> NAMES = List.of("default", "final-losses");
    private static final long ONE_IMPRESSION = 1_000_000;

    private final World world;
    private final Dice dice;
    private final Supplier<String> popularId;
    private final double winRate;
    private final double lossRate;
    private final double repeatRate;
    private final double lateRate;
    private final double contraryRate;
    private final double slowSendRate;
    private final double unpricedRate;
    private final double zeroRate;
    private final double noRetryRate;
    private final long meanGapMillis;
    /** Each request has one of these billing windows, in seconds. Zero is the win window. */
    private List<Integer> windows = List.of();

    private boolean sending = true;
    private boolean punctual;
    private boolean unreliable;
    private double falseLossRate;
    private double latePriceRate;
    private boolean billsLate;
    private int unansweredWins;

    Exchange(World world, Dice dice, Supplier<String> popularId) {
        this.world = world;
        this.dice = dice;
        this.popularId = popularId;
        winRate = dice.between(5, 90) / 100.0;
        lossRate = dice.rate(1);
        repeatRate = dice.rate(0.5);
        lateRate = dice.rate(0.3);
        contraryRate = dice.rate(0.3);
        slowSendRate = dice.rate(0.5);
        unpricedRate = dice.rate(0.5);
        noRetryRate = Math.min(1, dice.rate(2));
        meanGapMillis = Math.max(2, dice.spread(60, 600) / world.bidders().size());
        zeroRate = dice.rate(0.5);
    }

    void mixWindows(List<Integer> seconds) {
        windows = seconds;
    }

    /** From now on, it reports every bid as finally lost at once, whether or not that wins. */
    void reportFalseLosses() {
        unreliable = true;
    }

    /** From now on, each win follows a final loss, or gets its price after its window, or comes at about the horizon. */
    void billLate() {
        billsLate = true;
        falseLossRate = dice.rate(1);
        latePriceRate = dice.rate(1);
    }

    void start() {
        if (sending) {
            request(dice.pick(world.bidders()));
            world.scheduler().after(dice.between(0, 2 * meanGapMillis), this::start);
        }
    }

    /** From now on, new notices come within the window. */
    void bePunctual() {
        punctual = true;
    }

    void stop() {
        sending = false;
    }

    int unansweredWins() {
        return unansweredWins;
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        if (billsLate) {
            billLate(bid, windowMillis);
            return;
        }
        if (unreliable) {
            lose(bid);
        }
        boolean wins = dice.chance(winRate);
        if (wins) {
            // Without a price, a win costs the bid for each impression that was billed.
            long unpricedCost = dice.chance(0.1) ? dice.between(0, bid.mediaNanoUsd()) : bid.mediaNanoUsd();
            boolean mayPassBid = unpricedCost == bid.mediaNanoUsd() && dice.chance(0.05);
            long cost = dice.between(0, mayPassBid ? 3 * unpricedCost : unpricedCost);
            // Without a multiplier, it costs its price for each impression that was reserved.
            long reservedCountCost = dice.chance(0.3) ? cost / 2 : Math.max(cost, (cost + unpricedCost) / 2);
            boolean multiplied = bid.quantityMillionths() != ONE_IMPRESSION;
            if (dice.chance(zeroRate)) {
                world.scheduler().after(delayMillis(windowMillis), new Delivery(zeroKind(bid), bid, 0));
            }
            long unpricedNotices = cost;
            do {
                Delivery delivery;
                if (dice.chance(unpricedRate)) {
                    // Every third states a price in the wrong unit.
                    long stated = unpricedNotices++ % 3 == 0 ? Math.ceilDiv(cost, 1_000) : unpricedCost;
                    delivery = new Delivery(Notice.Kind.UNPRICED_WIN, bid, stated);
                } else if (multiplied && dice.chance(0.5)) {
                    delivery = new Delivery(Notice.Kind.WIN_WITHOUT_MULTIPLIER, bid, reservedCountCost);
                } else {
                    delivery = new Delivery(Notice.Kind.WIN, bid, cost);
                }
                world.scheduler().after(delayMillis(windowMillis), delivery);
            } while (dice.chance(repeatRate));
        }
        if (dice.chance(wins ? contraryRate : lossRate)) {
            var notice = new Notice(Notice.Kind.FINAL_LOSS, bid.forLoss(), 0, world.wallMillis());
            do {
                world.scheduler()
                        .after(
                                delayMillis(windowMillis),
                                () -> dice.pick(world.bidders()).take(notice, _ -> {}));
            } while (dice.chance(repeatRate));
        }
    }

    /** A bidder of 0.3.0-beta.3 believes some zeros. */
    private static Notice.Kind zeroKind(Bid bid) {
        return bid.number() % 2 == 0 ? Notice.Kind.UNPRICED_WIN : Notice.Kind.WIN_WITHOUT_MULTIPLIER;
    }

    private void billLate(Bid bid, long windowMillis) {
        long delayMillis = world.layout().settings().horizonMillis() + dice.between(0, 8_000);
        if (dice.chance(falseLossRate)) {
            lose(bid);
            delayMillis = dice.between(500, 4_000);
        } else if (dice.chance(latePriceRate)) {
            new Delivery(Notice.Kind.WIN_WITHOUT_MULTIPLIER, bid, 0).run();
            delayMillis = windowMillis + dice.between(20_000, 26_000);
        }
        if (dice.chance(winRate)) {
            world.scheduler().after(delayMillis, new Delivery(Notice.Kind.WIN, bid, bid.mediaNanoUsd()));
        }
    }

    private void lose(Bid bid) {
        dice.pick(world.bidders())
                .take(new Notice(Notice.Kind.FINAL_LOSS, bid.forLoss(), 0, world.wallMillis()), _ -> {});
    }

    private void request(BidderNode bidder) {
        int impressions = dice.chance(0.03) ? dice.count(2, 5) : 1;
        boolean slow = dice.chance(slowSendRate);
        bidder.bid(
                popularId.get(),
                dice.pick(NAMES),
                impressions,
                slow ? dice.spread(1, 2_000) : 0,
                !slow || dice.chance(0.5),
                windows.isEmpty() ? 0 : dice.pick(windows));
    }

    private long delayMillis(long windowMillis) {
        if (!punctual && dice.chance(lateRate)) {
            long lateMillis = windows.isEmpty() ? 0 : windowMillis;
            return dice.between(
                    windowMillis,
                    Math.max(windowMillis, world.layout().settings().horizonMillis() + lateMillis) + 10_000);
        }
        return dice.chance(0.5) ? dice.between(0, 300) : dice.between(0, windowMillis);
    }

    private final class Delivery implements Runnable {
        private final Notice.Kind kind;
        private final Bid bid;
        private final long costNanoUsd;
        private final boolean retries = !dice.chance(noRetryRate);
        private boolean done;

        Delivery(Notice.Kind kind, Bid bid, long costNanoUsd) {
            this.kind = kind;
            this.bid = bid;
            this.costNanoUsd = costNanoUsd;
            unansweredWins++;
        }

        @Override
        public void run() {
            if (done) {
                return;
            }
            dice.pick(world.bidders()).take(new Notice(kind, bid, costNanoUsd, world.wallMillis()), outcome -> {
                if (outcome == NoticeOutcome.SAVED || outcome == NoticeOutcome.GONE) {
                    finish();
                }
            });
            if (retries) {
                world.scheduler().after(dice.between(2_000, 10_000), this);
            } else {
                finish();
            }
        }

        private void finish() {
            unansweredWins -= done ? 0 : 1;
            done = true;
        }
    }
}
