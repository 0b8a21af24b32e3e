package org.tamberlane.simulator.scenario;

import java.util.List;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.PacerCommand;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Fees;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Pricing;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardLog;

/**
 * A {@code lowest_cost} campaign has far more matches than it needs. Its price must fall, outlast a change of leader, and keep
 * within bounds that edits move again and again.
 */
final class PricesScript extends Script implements Observer {
    private static final String ID = "thrifty";
    private static final long HIGHEST_NANO_USD = 4_000_000;
    private static final long FALL_MILLIS = 240_000;
    private static final long EDIT_MILLIS = 2_000;

    private Campaign campaign;
    private long editedMillis;
    private long lastPriceNanoUsd;

    PricesScript(Setup setup) {
        super(
                setup,
                new Layout(
                        Geography.random(
                                4,
                                2,
                                setup.biddersOr(setup.dice().count(4, 12)),
                                setup.dice().seed()),
                        1,
                        20,
                        20,
                        NOON_MILLIS,
                        BooksSettings.DEFAULT));
        Campaign plain = campaign(ID, "4", Long.toString(dice.spread(50, 500)));
        campaign = dice.chance(0.25)
                ? plain
                : new Campaign(
                        plain.offer(),
                        plain.advertiser(),
                        plain.status(),
                        plain.dailyBudget(),
                        null,
                        Campaign.Pacing.EVEN,
                        plain.version());
        world.observe(this);
        // The price is read off one bid, whose listing must have gone through its bytes.
        world.network().encodeEvery(1);
    }

    @Override
    void play() {
        ShardLog shard = world.shards().getFirst();
        put(Pricing.Strategy.LOWEST_COST, 0, HIGHEST_NANO_USD);
        awaitBids(List.of(ID), 30_000);
        scheduler.every(0, 20, () -> dice.pick(world.bidders()).bid(ID));
        scheduler.runFor(FALL_MILLIS - 10_000);
        shard.store().capture();
        scheduler.runFor(10_000);
        long before = listedNanoUsd();
        if (lastPriceNanoUsd > HIGHEST_NANO_USD * 96 / 100) {
            throw new Violation("after four minutes of ample matches, a bid still cost %d", lastPriceNanoUsd);
        }
        shard.leader().orElseThrow().crash();
        tally.add(Figure.FAULTS, 1);
        scheduler.runFor(10_000);
        operator.put(campaign.withStatus(Campaign.Status.PAUSED));
        scheduler.runFor(EDIT_MILLIS);
        operator.put(campaign);
        scheduler.runFor(EDIT_MILLIS);
        if (listedNanoUsd() > (before + HIGHEST_NANO_USD) / 2) {
            throw new Violation("a new leader and a pause took the price from %d to %d", before, listedNanoUsd());
        }
        for (int edit = 0; edit < 20; edit++) {
            put(
                    dice.chance(0.2) ? Pricing.Strategy.FIXED : Pricing.Strategy.LOWEST_COST,
                    dice.between(0, HIGHEST_NANO_USD / 2),
                    dice.between(HIGHEST_NANO_USD / 8, HIGHEST_NANO_USD));
            scheduler.runFor(500);
            // As if the pacer had proposed it before the edit.
            shard.submit(new PacerCommand.SetPrice(0, dice.between(1, HIGHEST_NANO_USD)));
            scheduler.runFor(dice.between(EDIT_MILLIS, 4 * EDIT_MILLIS));
        }
    }

    @Override
    public void sent(String id, Bid bid, long windowMillis) {
        lastPriceNanoUsd = bid.reservedNanoUsd();
        Pricing pricing = campaign.offer().pricing();
        long most = campaign.offer().bidCostNanoUsd();
        long least = pricing.strategy() == Pricing.Strategy.FIXED
                ? most
                : Math.min(most, pricing.minCpm().nanoUsd() / 1_000);
        if (scheduler.millis() - editedMillis > EDIT_MILLIS && (lastPriceNanoUsd < least || lastPriceNanoUsd > most)) {
            throw new Violation("a bid cost %d, where its campaign allows %d to %d", lastPriceNanoUsd, least, most);
        }
        tally.add(Figure.BIDS, 1);
        if (dice.between(0, 2 * HIGHEST_NANO_USD) < lastPriceNanoUsd) {
            var win = new Notice(Notice.Kind.WIN, bid, lastPriceNanoUsd, world.wallMillis());
            scheduler.after(
                    dice.between(0, 2_000), () -> dice.pick(world.bidders()).take(win, _ -> {}));
            tally.add(Figure.WINS, 1);
        }
    }

    private void put(Pricing.Strategy strategy, long leastNanoUsd, long mostNanoUsd) {
        campaign = campaign.withOffer(campaign.offer()
                .withBidCpm(new Money(1_000 * mostNanoUsd))
                .withPricing(new Pricing(strategy, new Money(1_000 * leastNanoUsd), "", List.of(), Fees.NONE)));
        editedMillis = scheduler.millis();
        operator.put(campaign);
    }

    private long listedNanoUsd() {
        return world.shardOf(ID)
                .books()
                .state()
                .campaigns()
                .getFirst()
                .listing()
                .priceNanoUsd();
    }
}
