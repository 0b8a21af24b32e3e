package org.tamberlane.simulator.scenario;

import java.util.List;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.simulator.check.ExchangeBooks;
import org.tamberlane.simulator.check.Stall;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Network.Filter;
import org.tamberlane.simulator.world.VirtualDisk;
import org.tamberlane.simulator.world.VirtualDisk.Health;

/**
 * One bidder's notices are mostly turned away, and no win is sent twice, so its disk alone must keep them. Every few seconds
 * that disk has another fault, or the bidder crashes.
 */
final class SpoolScript extends Script {
    private static final String ID = "sale";
    private static final long PATIENCE_MILLIS = 25_000;

    /** A file that could not be read is tried again after up to 5 minutes. */
    private static final long FORWARDING_MILLIS = 400_000;

    private static final Filter NOTICES = (_, _, message) -> message instanceof NoticeMessage.Notices;

    private final ExchangeBooks books = new ExchangeBooks(world, tally);
    private final SectorFaults sectors = new SectorFaults(world, dice, tally, this::trace);
    private final BidderNode bidder = world.bidders().getFirst();
    private final VirtualDisk disk = bidder.disks().getFirst();
    private final long meanGapMillis = dice.spread(40, 400);
    private boolean isOver;

    SpoolScript(Setup setup) {
        super(
                setup,
                new Layout(
                        Geography.random(2, 1, 1, setup.dice().seed()),
                        1,
                        50,
                        50,
                        NOON_MILLIS,
                        new BooksSettings(10_000, 3_600_000, 92)));
        world.observe(books);
        world.observe(sectors);
    }

    @Override
    void play() {
        operator.put(campaign(ID, "3", "1000"));
        awaitBids(List.of(ID), PATIENCE_MILLIS);
        // The largest make files of several blocks.
        disk.setSegmentWins((int) dice.spread(5, 500));
        world.network().addFilter(NOTICES);
        keepWinning();
        for (int left = dice.count(6, 16); left > 0; left--) {
            misbehave();
        }

        trace("notices get through, beside sectors that still fail");
        isOver = true;
        disk.set(Health.SOUND, VirtualDisk.USUAL_ACCESS_MILLIS);
        world.network().removeFilter(NOTICES);
        for (int left = dice.count(0, 2); left > 0; left--) {
            restart();
            scheduler.runFor(dice.between(0, 25_000));
        }

        trace("the faults end");
        sectors.mendAll();
        scheduler.runFor(10_000);
        if (!scheduler.runUntil(disk::isEmpty, FORWARDING_MILLIS)) {
            throw new Stall("the spool has not drained");
        }
        if (!scheduler.runUntil(() -> books.owedWins().isEmpty(), PATIENCE_MILLIS)) {
            throw new Violation("wins that a bidder had kept are not on record: %s", books.owedWins());
        }
    }

    private void keepWinning() {
        if (!isOver) {
            Bid bid = bidder.bid(ID);
            if (bid != null) {
                bidder.take(new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), world.wallMillis()), _ -> {});
            }
            scheduler.after(dice.between(0, 2 * meanGapMillis), this::keepWinning);
        }
    }

    private void restart() {
        trace("the bidder crashes");
        bidder.crash();
        scheduler.runFor(dice.between(0, 2_000));
        bidder.start();
    }

    private void misbehave() {
        tally.add(Figure.FAULTS, 1);
        Health health = dice.chance(0.5) ? Health.SOUND : dice.pick(List.of(Health.values()));
        long accessMillis = dice.chance(0.2) ? dice.spread(20, 1_000) : VirtualDisk.USUAL_ACCESS_MILLIS;
        if (!disk.isWell() || health != Health.SOUND || accessMillis != VirtualDisk.USUAL_ACCESS_MILLIS) {
            trace("the disk is " + health + ", at " + accessMillis + " ms");
            disk.set(health, accessMillis);
        }
        scheduler.runFor(dice.between(200, 12_000));
        if (dice.chance(0.6)) {
            restart();
        } else if (dice.chance(0.5)) {
            sectors.spoil(bidder);
        }
        if (dice.chance(0.15)) {
            trace("notices get through for a moment");
            world.network().removeFilter(NOTICES);
            scheduler.runFor(dice.spread(100, 15_000));
            world.network().addFilter(NOTICES);
        }
    }
}
