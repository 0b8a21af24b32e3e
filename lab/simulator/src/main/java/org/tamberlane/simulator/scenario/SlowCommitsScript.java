package org.tamberlane.simulator.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.simulator.check.ReturnChecks;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardLog;

/**
 * Commits take over a second, and the whole ledger freezes now and then. In true time, no bid's period may close before
 * its window and grace have passed, and the money of brokers that die must come back as promised.
 */
final class SlowCommitsScript extends Script implements Observer {
    private static final String ID = "slow";

    /** What a gap between commits counts for at most: two steps, as in the other scenarios. */
    private static final long LONGEST_GAP_MILLIS = 2_000;

    /** By which ledger time may gain on a permit. */
    private static final long STEP_MILLIS = 1_000;

    private record Open(Bid bid, long sentMillis) {}

    private final ShardLog shard = world.shards().getFirst();
    private final long windowMillis = world.layout().settings().winWindowMillis();
    private final List<Open> open = new ArrayList<>();
    private long lastCommitMillis;
    private long outageMillis;

    SlowCommitsScript(Setup setup) {
        super(setup, layout(setup));
        world.observe(this);
    }

    private static Layout layout(Setup setup) {
        Dice dice = setup.dice();
        var geography = Geography.random(dice.count(2, 4), 1, setup.biddersOr(2), dice.seed());
        var settings = new BooksSettings(Duration.ofSeconds(dice.between(20, 120)), Duration.ofHours(1));
        return new Layout(geography, 1, 50, 50, NOON_MILLIS, settings);
    }

    @Override
    void play() {
        operator.put(campaign(ID, "3", "1000"));
        awaitBids(List.of(ID), 25_000);
        scheduler.every(0, 200, () -> dice.pick(world.bidders()).bid(ID));
        long diskMillis = dice.between(1_000, 3_000);
        long jitterMillis = dice.between(0, 1_000);
        trace("commits take %d ms, and up to %d more".formatted(diskMillis, jitterMillis));
        scheduler.every(0, 700, () -> shard.setDiskMillis(diskMillis + dice.between(0, jitterMillis)));
        for (int freezes = dice.count(0, 3); freezes > 0; freezes--) {
            scheduler.runFor(dice.between(5_000, 20_000));
            long millis = dice.spread(500, 60_000);
            trace("the ledger freezes for " + millis + " ms");
            tally.add(Figure.FAULTS, 1);
            world.ledgers().forEach(Node::freeze);
            scheduler.runFor(millis);
            world.ledgers().forEach(Node::thaw);
        }
        scheduler.runFor(dice.between(15_000, 30_000));

        trace("the brokers die");
        world.brokers().forEach(Node::crash);
        long promisedMillis = ReturnChecks.LEASE_MILLIS + ReturnChecks.RETURN_MILLIS + windowMillis;
        scheduler.runFor(promisedMillis);
        long held = shard.books().state().campaigns().getFirst().today().heldNanoUsd();
        if (held > 0) {
            throw new Violation("%d is still held %d ms after the brokers died", held, promisedMillis);
        }
    }

    @Override
    public void sent(String campaign, Bid bid, long promisedMillis) {
        tally.add(Figure.BIDS, 1);
        open.add(new Open(bid, lastCommitMillis - outageMillis + gapMillis()));
    }

    @Override
    public void committed(int number, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        outageMillis += scheduler.millis() - lastCommitMillis - gapMillis();
        lastCommitMillis = scheduler.millis();
        long closedBeforeMillis = books.state().timeline().terms().openFromMillis();
        open.removeIf(each -> {
            long ageMillis = lastCommitMillis - outageMillis - each.sentMillis;
            boolean isClosed = each.bid.stampMillis() < closedBeforeMillis;
            if (isClosed && ageMillis < windowMillis + Timeline.GRACE_MILLIS - STEP_MILLIS) {
                throw new Violation("the money of %s was freed after %d ms", each.bid.id(), ageMillis);
            }
            return isClosed;
        });
    }

    private long gapMillis() {
        return Math.min(scheduler.millis() - lastCommitMillis, LONGEST_GAP_MILLIS);
    }
}
