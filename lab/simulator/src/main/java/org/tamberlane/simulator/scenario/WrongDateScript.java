package org.tamberlane.simulator.scenario;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.books.Books;
import org.tamberlane.books.BooksSettings;
import org.tamberlane.books.WinRow;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Offer;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.TimeChecks;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;

/**
 * Most of the ledger's wall clocks leap ahead for a while, and some nodes may start on them. Nothing may be lost, the
 * date must come back by itself, a flight must go on, and the day must not bill two budgets. A real outage of days must then start the right day.
 */
final class WrongDateScript extends Script implements Observer {
    private static final String ID = "in-flight";
    private static final String SMALL = "small";
    private static final long SMALL_BIDS = 100;
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long RECOVERY_MILLIS = 60_000;

    private final SortedMap<LocalDate, Long> chargedByDay = new TreeMap<>();
    private long smallBids;

    WrongDateScript(Setup setup) {
        super(setup, layout(setup));
        world.observe(this);
    }

    private static Layout layout(Setup setup) {
        Dice dice = setup.dice();
        var geography = Geography.random(dice.count(2, 4), 1, setup.biddersOr(2), dice.seed());
        return new Layout(
                geography,
                1,
                50,
                50,
                NOON_MILLIS,
                new BooksSettings(Duration.ofSeconds(dice.between(2, 60)), Duration.ofHours(1)));
    }

    @Override
    void play() {
        Campaign usual = campaign(ID, "3", "1000");
        Offer offer = usual.offer();
        Instant end = Instant.ofEpochMilli(NOON_MILLIS + 30 * DAY_MILLIS);
        operator.put(new Campaign(
                new Offer(ID, offer.bidCpm(), offer.zoneName(), null, end, offer.targeting(), List.of()),
                usual.advertiser(),
                usual.status(),
                usual.dailyBudget(),
                null,
                usual.pacing(),
                usual.version()));
        scheduler.every(0, 200, () -> dice.pick(world.bidders()).bid(ID));
        operator.put(campaign(SMALL, "10", "1"));
        scheduler.every(0, 200, () -> world.bidders().getFirst().bid(SMALL));
        scheduler.every(0, 7_000, world.shards().getFirst().store()::capture);
        scheduler.runFor(5_000);

        leapAndComeBack();
        awaitTheRightDate();
        if (smallBids > SMALL_BIDS) {
            throw new Violation("one real day paid for %d bids, and its budget for %d", smallBids, SMALL_BIDS);
        }

        long days = dice.between(1, 20);
        trace("everything stops for " + days + " days");
        world.nodes().forEach(Node::crash);
        world.skipWallTime(days * DAY_MILLIS);
        world.nodes().forEach(Node::start);
        awaitTheRightDate();
    }

    private void leapAndComeBack() {
        long error = dice.spread(DAY_MILLIS, 3_650 * DAY_MILLIS);
        long millis = dice.spread(1_000, 90_000);
        List<LedgerNode> wrong = new ArrayList<>(world.ledgers());
        for (int right = dice.count(0, 2); right > 0; right--) {
            wrong.remove(dice.pick(wrong));
        }
        boolean restart = dice.chance(0.5);
        trace("%s are %d ms ahead for %d ms%s".formatted(wrong, error, millis, restart ? ", and restart" : ""));
        tally.add(Figure.FAULTS, 1);
        for (LedgerNode node : wrong) {
            node.setWallError(error);
            if (restart) {
                node.crash();
                node.start();
            }
        }
        scheduler.runFor(millis);
        wrong.forEach(node -> node.setWallError(0));
    }

    private void awaitTheRightDate() {
        LocalDate today = LocalDate.ofEpochDay(world.wallMillis() / DAY_MILLIS);
        // A node may go on reporting what it last believed for a while.
        scheduler.runFor(RECOVERY_MILLIS);
        DaySpend spend = world.reports(ID).spend(ID, null).orElseThrow();
        if (!spend.day().equals(today)) {
            throw new Violation("it is %s, and the campaign is on %s", today, spend.day());
        }
        awaitBids(List.of(ID), RECOVERY_MILLIS);
        chargedByDay.headMap(today.plusDays(1)).forEach((day, charged) -> {
            Optional<DaySpend> report = world.reports(ID).spend(ID, day);
            if (report.isEmpty() || report.get().totals().chargedNanoUsd() != charged) {
                throw new Violation("%s was charged %d, and its report says %s", day, charged, report);
            }
        });
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        smallBids += campaign.equals(SMALL) ? 1 : 0;
        (campaign.equals(SMALL) ? world.bidders().getFirst() : dice.pick(world.bidders()))
                .take(new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), world.wallMillis()), outcome -> {
                    if (outcome == NoticeOutcome.GONE) {
                        throw new Violation("the prompt win of %s was refused", bid.id());
                    }
                });
    }

    @Override
    public void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        wins.stream()
                .filter(row -> row.campaign().equals(ID))
                .forEach(row -> chargedByDay.merge(row.day(), row.chargedNanoUsd(), Long::sum));
        tally.add(Figure.WINS, wins.size());
        long aheadMillis = books.state().timeline().reachedWallMillis() - world.wallMillis();
        if (aheadMillis > TimeChecks.WALL_SKEW_MILLIS) {
            throw new Violation("the time by which old data is deleted is %d ms ahead", aheadMillis);
        }
    }
}
