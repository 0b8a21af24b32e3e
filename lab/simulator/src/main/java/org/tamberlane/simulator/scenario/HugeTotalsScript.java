package org.tamberlane.simulator.scenario;

import java.time.Duration;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.simulator.check.ExchangeBooks;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardStore;

/**
 * The largest budget at the highest price, with a thousand impressions to a bid, and nearly every bid lost. The running
 * totals pass what a {@code long} holds twice over. Bidding must go on, and every snapshot must read back.
 */
final class HugeTotalsScript extends Script implements Observer {
    private static final String ID = "huge";
    private static final int IMPRESSIONS = 1_000;

    /** Each reserves 10^14 nano-dollars, so these come to over 2^64. */
    private static final int BIDS = 190_000;

    private static final int REQUESTS_PER_STEP = 50;
    private static final long STEP_MILLIS = 50;

    /** The whole budget is free again well within this. */
    private static final long LONGEST_PAUSE_MILLIS = 60_000;

    private final ExchangeBooks books = new ExchangeBooks(world, tally);

    /** With no notices the lapsed total wraps, and with them the resolved one. */
    private final double lossNoticeRate = dice.chance(0.5) ? 0 : 0.9;

    private int bids;
    private long lastBidMillis;

    HugeTotalsScript(Setup setup) {
        super(setup, layout(setup));
        world.observe(books);
        world.observe(this);
    }

    private static Layout layout(Setup setup) {
        var geography = Geography.random(1, 1, setup.biddersOr(1), setup.dice().seed());
        return new Layout(
                geography, 1, 50, 50, NOON_MILLIS, new BooksSettings(Duration.ofSeconds(1), Duration.ofSeconds(30)));
    }

    @Override
    void play() {
        ShardStore store = world.shards().getFirst().store();
        operator.put(campaign(ID, "100000", "1000000000"));
        scheduler.every(0, 10_000, store::capture);
        while (bids < BIDS) {
            for (int i = 0; i < REQUESTS_PER_STEP; i++) {
                dice.pick(world.bidders()).bid(ID, "final-losses", IMPRESSIONS, 0, true);
            }
            scheduler.runFor(STEP_MILLIS);
            if (scheduler.millis() - lastBidMillis > LONGEST_PAUSE_MILLIS) {
                throw new Violation("bidding stopped after %d bids, with the budget unspent", bids);
            }
        }
        store.rebuild();
        books.checkReports();
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        bids++;
        lastBidMillis = scheduler.millis();
        if (dice.chance(0.001)) {
            dice.pick(world.bidders())
                    .take(new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), world.wallMillis()), _ -> {});
        } else if (dice.chance(lossNoticeRate)) {
            dice.pick(world.bidders())
                    .take(new Notice(Notice.Kind.FINAL_LOSS, bid.forLoss(), 0, world.wallMillis()), _ -> {});
        }
    }
}
