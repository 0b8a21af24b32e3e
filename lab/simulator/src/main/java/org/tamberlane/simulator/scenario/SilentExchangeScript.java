package org.tamberlane.simulator.scenario;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.escrow.bidder.Source;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;

/**
 * One exchange's wins stop coming for one region's bids, while nodes restart. It must fall to 1% there after ten
 * minutes, and be back with its next win. Nothing else may lose a bid.
 */
final class SilentExchangeScript extends Script implements Observer {
    private static final List<String> CAMPAIGNS = List.of("a", "b", "c", "d");

    /** Its wins stop in one region, but for repeats of an old one. */
    private static final String BROKEN = "broken";

    /** It finally loses every bid. */
    private static final String LOSING = "losing";

    /** It has too few bids to judge, and no notices. */
    private static final String SMALL = "small";

    /** Only one campaign wins there, so the other shards hear of no win. */
    private static final String CHOOSY = "choosy";

    /** It loses many bids without a notice, then wins for one campaign, and has only a few bids after that. */
    private static final String FADING = "fading";

    /** Its last win is for one campaign, and just enough bids follow it. */
    private static final String STOPPED = "stopped";

    /** It sends no notices for its first bids, whose billing window is six minutes. */
    private static final String LATE = "late";

    private static final long PATIENCE_MILLIS = 600_000;

    /** Ledger time stands still in an election, and bids that were sent in one may go uncounted. */
    private static final long SLACK_MILLIS = 60_000;

    private final List<BidderNode> struck;
    private final int struckSource;
    private @Nullable Notice oldWin;
    private boolean noticesArrive = true;
    private boolean winsOnce;
    private int lateBids;

    SilentExchangeScript(Setup setup) {
        super(setup, layout(setup));
        int region = world.bidders().getFirst().region();
        struck =
                world.bidders().stream().filter(each -> each.region() == region).toList();
        struckSource = Source.idOf(struck.getFirst().regionName(), BROKEN);
        world.observe(this);
    }

    private static Layout layout(Setup setup) {
        Dice dice = setup.dice();
        var geography = Geography.random(2, 1, setup.biddersOr(3), dice.seed());
        var settings = new BooksSettings(Duration.ofSeconds(dice.between(10, 200)), Duration.ofHours(1));
        return new Layout(geography, dice.chance(0.25) ? 1 : 2, 50, 50, NOON_MILLIS, settings);
    }

    @Override
    void play() {
        CAMPAIGNS.forEach(id -> operator.put(campaign(id, "1", "100000")));
        awaitBids(CAMPAIGNS, 30_000);
        scheduler.every(0, 25, () -> List.of(BROKEN, LOSING, CHOOSY).forEach(name -> bid(dice.pick(struck), name)));
        scheduler.every(0, 25, () -> bid(dice.pick(struck), CHOOSY));
        scheduler.every(0, 100, () -> bid(dice.pick(struck), SMALL));
        scheduler.every(0, 500, () -> bid(dice.pick(world.bidders()), BROKEN));
        scheduler.every(0, 3_000, () -> deliver(oldWin));
        scheduler.every(
                0, 20_000, () -> world.shards().forEach(shard -> shard.store().capture()));
        scheduler.every(0, 25, this::bidLate);
        bidFor(FADING, 30_000);
        bidFor(STOPPED, 3_000);
        scheduler.runFor(15_000);
        winsOnce = true;
        bidFor(FADING, 1);
        bidFor(STOPPED, 1);
        winsOnce = false;
        scheduler.runFor(15_000);
        bidFor(FADING, 100);
        bidFor(STOPPED, 10_500);
        scheduler.runFor(5_000);

        trace("wins stop for the bids of " + struck);
        noticesArrive = false;
        for (long left = PATIENCE_MILLIS; left > 0; left -= PATIENCE_MILLIS / 4) {
            restart(dice.pick(world.nodes()));
            scheduler.runFor(PATIENCE_MILLIS / 4 - 1_000);
            requireShares(1);
        }
        // A new process judges an exchange only once it has had a request of it.
        struck.forEach(bidder -> List.of(FADING, STOPPED, LATE).forEach(bidder::bidShare));
        scheduler.after(10_000, () -> requireLateShare(1));
        scheduler.runFor(SLACK_MILLIS);
        requireShares(0.01);
        if (struck.stream().anyMatch(bidder -> bidder.bidShare(STOPPED) == 1)) {
            throw new Violation("'%s' has all its bids, though 10,500 have followed its last win", STOPPED);
        }

        world.nodes().forEach(this::restart);
        scheduler.runFor(20_000);
        requireShares(0.01);

        trace("wins come again");
        noticesArrive = true;
        struck.forEach(bidder -> bidder.bidShare(LATE));
        scheduler.runFor(SLACK_MILLIS);
        requireShares(1);
        requireLateShare(0.01);
    }

    private void bidLate() {
        for (int left = 25; left > 0 && lateBids < 11_000; left--) {
            lateBids += struck.getFirst().bid(CAMPAIGNS.getLast(), LATE, 1, 0, true, 360) == null ? 0 : 1;
        }
    }

    private void requireLateShare(double due) {
        if (struck.stream().anyMatch(bidder -> bidder.bidShare(LATE) != due)) {
            throw new Violation("'%s' does not have %s of its bids after %d ms", LATE, due, scheduler.millis());
        }
    }

    private void restart(Node node) {
        trace(node + " restarts");
        tally.add(Figure.FAULTS, 1);
        node.crash();
        node.start();
    }

    private void bid(BidderNode bidder, String exchange) {
        bidder.bid(dice.pick(CAMPAIGNS), exchange, 1, 0, true);
    }

    private void bidFor(String exchange, int bids) {
        for (int sent = 0, tries = 1; sent < bids; tries++) {
            sent += dice.pick(struck).bid(dice.pick(CAMPAIGNS), exchange, 1, 0, true) == null ? 0 : 1;
            if (tries % 100 == 0) {
                scheduler.runFor(50);
            }
        }
    }

    private void requireShares(double ofStruck) {
        for (BidderNode bidder : world.bidders()) {
            for (String exchange : List.of(BROKEN, LOSING, SMALL, CHOOSY, FADING)) {
                double due = exchange.equals(BROKEN) && struck.contains(bidder) ? ofStruck : 1;
                if (bidder.bidShare(exchange) != due) {
                    throw new Violation(
                            "%s bids on %s of the requests of '%s', not %s",
                            bidder, bidder.bidShare(exchange), exchange, due);
                }
            }
        }
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        var win = new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), world.wallMillis());
        if (bid.exchange().equals(LOSING)) {
            deliver(new Notice(Notice.Kind.FINAL_LOSS, bid.forLoss(), 0, world.wallMillis()));
        } else if (bid.source() == struckSource && noticesArrive) {
            oldWin = oldWin == null ? win : oldWin;
            deliver(win);
        } else if (bid.exchange().equals(BROKEN) && bid.source() != struckSource) {
            deliver(win);
        } else if (winsOnce && List.of(FADING, STOPPED).contains(bid.exchange())) {
            deliver(win);
        } else if (bid.exchange().equals(CHOOSY) && campaign.equals(CAMPAIGNS.getFirst()) && dice.chance(0.02)) {
            deliver(win);
        }
    }

    private void deliver(@Nullable Notice notice) {
        if (notice != null) {
            dice.pick(world.bidders()).take(notice, _ -> {});
        }
    }
}
