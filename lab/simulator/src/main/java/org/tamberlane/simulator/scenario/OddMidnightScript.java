package org.tamberlane.simulator.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.state.Day;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.simulator.check.ReturnChecks;
import org.tamberlane.simulator.check.Stall;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardLog;
import org.tamberlane.simulator.world.ShardStore;

/**
 * A midnight that follows a false date, and then the restore of a backup from before it, a day later. Every win must be
 * charged to its bid's day, before the restore and again after it, and no money may stay held.
 */
final class OddMidnightScript extends Script implements Observer {
    private static final String ID = "all-night";
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long MIDNIGHT_MILLIS = NOON_MILLIS + DAY_MILLIS / 2;
    private static final long PATIENCE_MILLIS = 25_000;

    private final ShardLog shard = world.shards().getFirst();
    private final long windowMillis = world.layout().settings().winWindowMillis();
    private final List<Bid> winners = new ArrayList<>();
    private boolean restored;

    OddMidnightScript(Setup setup) {
        super(setup, layout(setup));
        world.observe(this);
    }

    private static Layout layout(Setup setup) {
        Dice dice = setup.dice();
        var geography = Geography.random(dice.count(2, 4), 1, setup.biddersOr(2), dice.seed());
        var settings = new BooksSettings(Duration.ofSeconds(dice.between(10, 60)), Duration.ofDays(2));
        return new Layout(geography, 1, 50, 50, MIDNIGHT_MILLIS - dice.between(30_000, 80_000), settings);
    }

    @Override
    void play() {
        operator.put(campaign(ID, "3", "1000"));
        awaitBids(List.of(ID), PATIENCE_MILLIS);
        ShardStore.Backup backup = shard.store().backup();
        scheduler.every(0, 200, () -> dice.pick(world.bidders()).bid(ID));
        scheduler.runFor(dice.between(1_000, 10_000));

        trace("the ledger's clocks leap ahead, and the operator confirms them");
        tally.add(Figure.FAULTS, 1);
        long errorMillis = dice.spread(DAY_MILLIS, 400 * DAY_MILLIS);
        confirmClocks(errorMillis);
        scheduler.runFor(dice.between(3_000, 6_000));
        confirmClocks(0);
        scheduler.runFor(Math.max(0, MIDNIGHT_MILLIS - world.wallMillis()) + dice.between(5_000, 20_000));
        settle();

        trace("everything stops for a day, and the backup is restored");
        tally.add(Figure.RESTORES, 1);
        world.nodes().forEach(Node::crash);
        world.skipWallTime(DAY_MILLIS);
        restored = true;
        shard.restore(backup);
        world.nodes().forEach(Node::start);
        sendEveryWinAgain();
    }

    private void confirmClocks(long wallErrorMillis) {
        world.ledgers().forEach(node -> node.setWallError(wallErrorMillis));
        scheduler.runFor(2_000);
        shard.submit(new TimeCommand.ConfirmTime(world.wallMillis() + wallErrorMillis));
    }

    private void settle() {
        operator.put(campaign(ID, "3", "0"));
        scheduler.runFor(ReturnChecks.LEASE_MILLIS + ReturnChecks.RETURN_MILLIS + windowMillis);
        for (Day day : shard.books().state().campaigns().getFirst().recentDays()) {
            if (day.heldNanoUsd() > 0) {
                throw new Violation("%s still holds %d", day.date(), day.heldNanoUsd());
            }
        }
    }

    private void sendEveryWinAgain() {
        scheduler.runFor(dice.between(0, 5_000));
        // A false date means nothing to the restored books.
        winners.removeIf(bid -> bid.day() > world.wallMillis() / DAY_MILLIS);
        winners.forEach(this::sendWin);
        if (!scheduler.runUntil(() -> shard.books().state().winCount() == winners.size(), 4 * PATIENCE_MILLIS)) {
            throw new Stall("some wins are not on record after the restore");
        }
    }

    @Override
    public void sent(String campaign, Bid bid, long promisedMillis) {
        tally.add(Figure.BIDS, 1);
        if (dice.chance(0.5)) {
            winners.add(bid);
            scheduler.after(dice.between(0, promisedMillis), () -> sendWin(bid));
        }
    }

    private void sendWin(Bid bid) {
        var win = new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), world.wallMillis());
        dice.pick(world.bidders()).take(win, outcome -> {
            if (outcome == NoticeOutcome.GONE) {
                throw new Violation("the win of %s was refused", bid.id());
            }
        });
    }

    @Override
    public void committed(int number, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        tally.add(Figure.WINS, wins.size());
        for (WinRow row : wins) {
            if (row.writtenOffNanoUsd() > 0
                    || row.recorded().day() != row.bid().day()
                    || (!restored && row.timing() != WinRow.Timing.IN_WINDOW)) {
                throw new Violation("the win of %s was booked as %s", row.bid().id(), row.recorded());
            }
        }
    }
}
