package org.tamberlane.simulator.scenario;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Day;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.BrokerNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardStore;

/**
 * Beside the real messages, brokers and replicas get damaged copies from the same senders, and the log gets
 * bad edits. No node may stop, no budget may be passed,
 * every snapshot must read back, and bidding must go on once the damage ends.
 */
final class MalformedScript extends Script implements Observer {
    private static final long RECOVERY_MILLIS = 25_000;
    private static final List<String> IDS = List.of("first", "second");
    private static final String BUDGET = "1000000";

    /** As the wire writes them: zero, small, and about the limits of an int and a long. */
    private static final List<byte[]> NUMBERS = LongStream.of(
                    0, 1, -1, Integer.MAX_VALUE, 1L << 31, 1L << 62, Long.MAX_VALUE, Long.MIN_VALUE)
            .mapToObj(number -> new WireWriter().number(number).toBytes())
            .toList();

    private double damageRate;

    MalformedScript(Setup setup) {
        super(setup, layout(setup));
        world.observe(this);
        // Damage can make a message name any broker.
        world.allowUnknownNames();
    }

    private static Layout layout(Setup setup) {
        var geography = Geography.random(2, 1, setup.biddersOr(2), setup.dice().seed());
        return new Layout(
                geography, 1, 50, 50, NOON_MILLIS, new BooksSettings(Duration.ofSeconds(2), Duration.ofSeconds(25)));
    }

    @Override
    void play() {
        ShardStore store = world.shards().getFirst().store();
        IDS.forEach(id -> operator.put(campaign(id, "3", BUDGET)));
        scheduler.every(0, 50, () -> dice.pick(world.bidders()).bid(dice.pick(IDS)));
        scheduler.every(0, 5_000, store::capture);
        // Then there are claims and forwarded wins to damage too.
        Node behind = world.bidders().getFirst();
        world.network().addFilter((_, to, message) -> message instanceof NoticeMessage.Receipts && to.equals(behind));
        damageRate = 1.0 / dice.spread(2, 50);
        var badEdits = new BadEdits(store, dice, this::damage);
        for (int left = dice.count(10, 40); left > 0; left--) {
            scheduler.runFor(1_000);
            badEdits.logOne();
        }

        trace("the damage ends");
        damageRate = 0;
        world.network().heal();
        scheduler.runFor(Terms.LEASE_MILLIS);
        awaitBids(IDS, RECOVERY_MILLIS);
        store.rebuild();
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        var kind = dice.pick(OUTCOMES);
        dice.pick(world.bidders()).take(new Notice(kind, bid, bid.reservedNanoUsd(), world.wallMillis()), _ -> {});
    }

    @Override
    public void said(Node from, Node to, Message message) {
        boolean upward = from instanceof BidderNode || (from instanceof BrokerNode && to instanceof LedgerNode);
        if (upward && dice.chance(damageRate)) {
            damage(message).ifPresent(damaged -> {
                tally.add(Figure.FAULTS, 1);
                world.network().deliver(from, to, damaged);
            });
        }
    }

    @Override
    public void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        for (CampaignBook book : books.state().campaigns()) {
            Day day = book.today();
            // The budget of a badly edited campaign can fall below what it holds already.
            boolean overBudget =
                    IDS.contains(book.terms().id()) && day.chargedNanoUsd() > day.budgetNanoUsd() - day.heldNanoUsd();
            if (day.chargedNanoUsd() < 0 || day.heldNanoUsd() < 0 || overBudget) {
                throw new Violation(
                        "%s is charged %d and holds %d", book.terms().id(), day.chargedNanoUsd(), day.heldNanoUsd());
            }
        }
    }

    private byte[] damage(byte[] bytes) {
        int at = dice.count(0, bytes.length - 1);
        byte[] patch = dice.chance(0.5) ? dice.pick(NUMBERS) : new byte[] {(byte) dice.count(0, 255)};
        System.arraycopy(patch, 0, bytes, at, Math.min(patch.length, bytes.length - at));
        return bytes;
    }

    /** Empty if the link would refuse the bytes. */
    private Optional<Message> damage(Message message) {
        try {
            return Optional.of(Wire.decode(damage(Wire.encode(message))))
                    .filter(damaged -> damaged.shard() == message.shard());
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }
}
