package org.tamberlane.simulator.scenario;

import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.Money;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardStore;

/**
 * For months the fleet runs some seconds a day, with wins and new budgets. The snapshot must stop growing, and the
 * history must still give the spend and budget of every day that it promises to keep.
 */
final class ManyDaysScript extends Script implements Observer {
    private static final List<String> IDS = List.of("first", "second");
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long AWAKE_MILLIS = 15_000;
    private static final long RECOVERY_MILLIS = 25_000;
    private static final int HISTORY_DAYS = 30;
    /** The books keep an edit's key for ten minutes of running, which is 40 of these days. */
    private static final int FILLING_DAYS = 45;

    /** Until the last bid's minute is past the horizon, so that nothing is left which comes and goes with the traffic. */
    private static final long QUIET_MILLIS = 100_000;

    private static final double MOST_GROWTH = 1.05;

    private record CampaignDay(String id, LocalDate date) {}

    private final Map<CampaignDay, Long> chargedNanoUsd = new HashMap<>();
    private final Map<CampaignDay, Long> budgetNanoUsd = new HashMap<>();

    private boolean quiet;

    ManyDaysScript(Setup setup) {
        super(setup, layout(setup));
        world.observe(this);
    }

    private static Layout layout(Setup setup) {
        var geography = Geography.random(2, 1, setup.biddersOr(2), setup.dice().seed());
        return new Layout(geography, 1, 100, 100, NOON_MILLIS, new BooksSettings(2_000, 25_000, HISTORY_DAYS));
    }

    @Override
    void play() {
        ShardStore store = world.shards().getFirst().store();
        scheduler.every(0, 250, () -> {
            if (!quiet) {
                dice.pick(world.bidders()).bid(dice.pick(IDS));
            }
        });
        List<Integer> snapshotBytes = new ArrayList<>();
        for (int day = 1; day <= 2 * FILLING_DAYS; day++) {
            liveOneDay();
            checkHistory();
            if (day % FILLING_DAYS == 0) {
                quiet = true;
                scheduler.runFor(QUIET_MILLIS);
                snapshotBytes.add(store.snapshot().length);
                quiet = false;
            }
            store.capture();
            world.nodes().forEach(Node::crash);
            world.skipWallTime(DAY_MILLIS);
            world.nodes().forEach(Node::start);
        }
        double earlier = snapshotBytes.getFirst();
        double later = snapshotBytes.getLast();
        trace("the snapshot had %.0f bytes, and %d days later %.0f".formatted(earlier, FILLING_DAYS, later));
        if (later > MOST_GROWTH * earlier) {
            throw new Violation("the snapshot grew from %.0f to %.0f bytes in %d days", earlier, later, FILLING_DAYS);
        }
    }

    private void liveOneDay() {
        long endMillis = scheduler.millis() + AWAKE_MILLIS;
        // An edit before the ledger knows the date would be yesterday's.
        scheduler.runUntil(
                () -> world.reports(IDS.getFirst()).wallMillis() > world.wallMillis() - DAY_MILLIS / 2,
                RECOVERY_MILLIS);
        for (String id : IDS) {
            String budget = String.valueOf(dice.between(1_000, 2_000));
            budgetNanoUsd.put(new CampaignDay(id, today()), Money.parse(budget).nanoUsd());
            operator.put(campaign(id, "3", budget));
        }
        awaitBids(IDS, RECOVERY_MILLIS);
        scheduler.runFor(Math.max(0, endMillis - scheduler.millis()));
    }

    private void checkHistory() {
        budgetNanoUsd.keySet().removeIf(day -> day.date.isBefore(today().minusDays(HISTORY_DAYS)));
        budgetNanoUsd.forEach((day, budget) -> {
            long charged = chargedNanoUsd.getOrDefault(day, 0L);
            Optional<DaySpend> report = world.reports(day.id).spend(day.id, day.date);
            if (report.isEmpty()
                    || report.get().totals().chargedNanoUsd() != charged
                    || report.get().budgetNanoUsd() != budget) {
                throw new Violation("%s was charged %d of %d, and its report says %s", day, charged, budget, report);
            }
        });
    }

    private LocalDate today() {
        return LocalDate.ofEpochDay(world.wallMillis() / DAY_MILLIS);
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        var kind = dice.pick(OUTCOMES);
        dice.pick(world.bidders()).take(new Notice(kind, bid, bid.reservedNanoUsd(), world.wallMillis()), _ -> {});
    }

    @Override
    public void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        for (WinRow row : wins) {
            chargedNanoUsd.merge(new CampaignDay(row.campaign(), row.day()), row.chargedNanoUsd(), Long::sum);
        }
        tally.add(Figure.WINS, wins.size());
    }
}
