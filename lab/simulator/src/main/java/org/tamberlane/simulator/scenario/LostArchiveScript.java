package org.tamberlane.simulator.scenario;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.simulator.check.Stall;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Network.Filter;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.ShardLog;
import org.tamberlane.simulator.world.VirtualDisk;

/**
 * Two bidders spool the same wins, of which some are on record already. They then stay down for hours, or for longer than
 * the archive of wins lasts.
 */
final class LostArchiveScript extends Script {
    private static final String ID = "sale";
    private static final long PATIENCE_MILLIS = 25_000;
    private static final int HISTORY_DAYS = 1;
    private static final Filter NOTICES = (_, _, message) -> message instanceof NoticeMessage.Notices;

    LostArchiveScript(Setup setup) {
        super(
                setup,
                new Layout(
                        Geography.random(2, 1, 2, setup.dice().seed()),
                        1,
                        50,
                        50,
                        NOON_MILLIS,
                        new BooksSettings(10_000, 60_000, HISTORY_DAYS)));
    }

    @Override
    void play() {
        operator.put(campaign(ID, "3", "1000"));
        awaitBids(List.of(ID), PATIENCE_MILLIS);
        List<Bid> bids = Stream.generate(this::bid)
                .filter(Objects::nonNull)
                .limit(dice.count(5, 20))
                .toList();
        List<Bid> recorded = bids.subList(0, dice.count(1, bids.size() - 1));
        recorded.forEach(bid -> dice.pick(world.bidders()).take(win(bid), _ -> {}));
        scheduler.runFor(2_000);
        world.network().addFilter(NOTICES);
        world.bidders().forEach(bidder -> bids.forEach(bid -> bidder.take(win(bid), _ -> {})));
        scheduler.runFor(5_000);
        world.nodes().forEach(Node::crash);
        world.network().removeFilter(NOTICES);

        boolean outlasts = dice.chance(0.7);
        Duration away = outlasts ? Duration.ofDays(HISTORY_DAYS + 2).plusHours(1) : Duration.ofHours(dice.count(1, 12));
        trace("the bidders are away for " + away);
        ShardLog shard = world.shards().getFirst();
        shard.age(away);
        shard.store().capture();
        world.nodes().forEach(Node::start);
        scheduler.runFor(PATIENCE_MILLIS);
        if (!world.bidders().stream().flatMap(bidder -> bidder.disks().stream()).allMatch(VirtualDisk::isEmpty)) {
            throw new Stall("a spool has not drained");
        }

        for (Bid bid : bids) {
            List<Totals> lines = shard.store().winLog().stream()
                    .filter(row -> row.bid().equals(bid))
                    .map(WinRow::totals)
                    .toList();
            long counted = lines.stream().filter(line -> line.wins() == 1).count();
            long unverified = lines.stream().filter(Totals.NONE::equals).count();
            if (counted != (outlasts && !recorded.contains(bid) ? 0 : 1)
                    || unverified != (outlasts ? 1 : 0)
                    || counted + unverified != lines.size()) {
                throw new Violation("after %s, the win of %s has the lines %s", away, bid.id(), lines);
            }
            tally.add(Figure.WINS_PAST_HORIZON, 1);
        }
        shard.store().rebuild();
    }

    private @Nullable Bid bid() {
        scheduler.runFor(20);
        return dice.pick(world.bidders()).bid(ID);
    }

    private Notice win(Bid bid) {
        return new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), world.wallMillis());
    }
}
