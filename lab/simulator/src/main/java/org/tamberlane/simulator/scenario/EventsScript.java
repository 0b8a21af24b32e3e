package org.tamberlane.simulator.scenario;

import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.report.Events;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.ShownBid;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.simulator.check.Stall;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Observer;

/**
 * Won ads are clicked and convert, at any bidder and several times over, under random faults and across a midnight. Each event
 * that was acknowledged must be in the win log once, and each day's figures must be the sum of its rows.
 */
final class EventsScript extends Script implements Observer {
    private static final List<String> IDS = List.of("sale", "brand", "launch");
    private static final long PATIENCE_MILLIS = 90_000;
    private static final int MOST_CONVERSIONS = 10;

    /** A click has an empty ref. */
    private record Key(String bid, String ref) {
        Key(Notice event) {
            this(event.bid().id(), event.bid().requestId());
        }
    }

    private record Line(String campaign, LocalDate day) {}

    private final List<Fault> chosenFaults;
    private final Map<Key, Set<Long>> sentValues = new HashMap<>();
    private final Set<Key> listed = new HashSet<>();
    private final Map<String, Integer> conversionsByBid = new HashMap<>();
    private final Map<Line, Events> sums = new HashMap<>();
    private int unanswered;
    private boolean isOver;

    EventsScript(Setup setup) {
        super(
                setup,
                new Layout(
                        Geography.random(3, 1, 2, setup.dice().seed()),
                        setup.dice().count(1, 3),
                        25,
                        25,
                        NOON_MILLIS + TimeUnit.HOURS.toMillis(12) - setup.dice().between(20_000, 90_000),
                        new BooksSettings(10_000, 40_000, 92)));
        chosenFaults = setup.plan().faults();
        world.observe(this);
    }

    @Override
    void play() {
        IDS.forEach(id -> operator.put(campaign(id, "3", "1000")));
        awaitBids(IDS, PATIENCE_MILLIS);
        var faults = new Faults(world, operator, chosenFaults, new Dice(dice.seed()), tally, this::trace);
        faults.start();
        keepShowing();
        scheduler.runFor(dice.between(40_000, 90_000));

        trace("the faults end");
        isOver = true;
        faults.mendAll();
        awaitBids(IDS, PATIENCE_MILLIS);
        if (!scheduler.runUntil(() -> unanswered == 0, PATIENCE_MILLIS)) {
            throw new Stall(unanswered + " conversions are still not acknowledged");
        }
        sums.forEach((line, events) -> {
            Events booked = world.reports(line.campaign)
                    .spend(line.campaign, line.day)
                    .orElseThrow()
                    .totals()
                    .events();
            if (!booked.equals(events)) {
                throw new Violation("%s shows %s, and its rows come to %s", line, booked, events);
            }
        });
    }

    @Override
    public void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> rows, Books books) {
        for (WinRow row : rows.stream().filter(WinRow::isEvent).toList()) {
            var key = new Key(row.notice());
            if (!listed.add(key)) {
                throw new Violation("%s is in the win log twice", key);
            }
            if (!sentValues.getOrDefault(key, Set.of()).contains(row.notice().costNanoUsd())
                    || row.costNanoUsd() != 0) {
                throw new Violation("nobody sent %s", row);
            }
            if (!key.ref.isEmpty() && conversionsByBid.merge(key.bid, 1, Integer::sum) > MOST_CONVERSIONS) {
                throw new Violation("%s has too many conversions", key.bid);
            }
            if (books.reports().spend(row.campaign(), row.day()).orElseThrow().isFinal()) {
                throw new Violation("%s went to a final day", row);
            }
            sums.merge(new Line(row.campaign(), row.day()), Events.of(row.notice()), Events::plus);
            tally.add(key.ref.isEmpty() ? Figure.CLICKS : Figure.CONVERSIONS, 1);
        }
    }

    private void keepShowing() {
        if (isOver) {
            return;
        }
        Bid bid = dice.pick(world.bidders()).bid(dice.pick(IDS));
        if (bid != null) {
            var win = new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), world.wallMillis());
            dice.pick(world.bidders()).take(win, _ -> {});
            ShownBid shown = ShownBid.of(new NoticeFields().set(win));
            for (int left = dice.count(0, 3); left > 0; left--) {
                scheduler.after(dice.spread(1, 20_000), () -> send(shown.click(), () -> {}));
            }
            int refs = dice.chance(0.05) ? 2 * MOST_CONVERSIONS : 2;
            for (int left = dice.count(0, 2 * refs); left > 0; left--) {
                Notice conversion = shown.conversion(dice.count(1, refs), dice.between(0, 1_000_000_000));
                unanswered++;
                scheduler.after(dice.spread(1, 20_000), () -> sendUntilAnswered(conversion, new AtomicBoolean()));
            }
        }
        scheduler.after(dice.between(0, 300), this::keepShowing);
    }

    private void sendUntilAnswered(Notice conversion, AtomicBoolean isAnswered) {
        if (!isAnswered.get()) {
            send(conversion, () -> unanswered -= isAnswered.getAndSet(true) ? 0 : 1);
            scheduler.after(dice.between(1_000, 6_000), () -> sendUntilAnswered(conversion, isAnswered));
        }
    }

    private void send(Notice event, Runnable onAnswered) {
        var key = new Key(event);
        sentValues.computeIfAbsent(key, _ -> new HashSet<>()).add(event.costNanoUsd());
        dice.pick(world.bidders()).take(event, outcome -> {
            if (outcome == NoticeOutcome.SAVED) {
                if (!listed.contains(key)) {
                    throw new Violation("%s was acknowledged, but is not in the win log", key);
                }
                onAnswered.run();
            } else if (outcome == NoticeOutcome.TOO_MANY && isSurplus(key)) {
                onAnswered.run();
            } else if (outcome != NoticeOutcome.UNSAVED) {
                throw new Violation("%s was answered as %s", key, outcome);
            }
        });
    }

    /** Only a new conversion of a bid that has its ten may be refused. */
    private boolean isSurplus(Key key) {
        return !key.ref.isEmpty()
                && !listed.contains(key)
                && conversionsByBid.getOrDefault(key.bid, 0) == MOST_CONVERSIONS;
    }
}
