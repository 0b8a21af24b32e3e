package org.tamberlane.delivery.cases;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.books.pacing.Plan;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;

/** How closely paced campaigns keep to the plans that they would have if their results were known from the start. */
final class PacingCases {
    /** Percentages: the share of bids that win, and the share of its bid that a win pays. */
    private static final int[][] RESULTS = {
        {100, 100}, {100, 50}, {100, 2}, {90, 80}, {50, 100}, {50, 20}, {10, 100}, {5, 60}, {1, 100}, {1, 2}
    };

    private static final long CPM_CENTS = 250;
    private static final int FIVE_MINUTES = 300;

    private PacingCases() {}

    static void shortFlights(Case.Size size, Figures figures) {
        for (int minutes : new int[] {3, 10, 60}) {
            flights(size, "2027-03-01T14:20:00Z", Duration.ofMinutes(minutes), 10, figures);
        }
    }

    static void dayFlights(Case.Size size, Figures figures) {
        flights(size, "2027-03-01T00:00:00Z", Duration.ofHours(24).minusSeconds(10), 50, figures);
    }

    /** No traffic for half an hour, from an hour after the start. The next hour is judged against a plan that spreads what is left. */
    static void outage(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), "2027-03-01T00:00:00Z", size.seed());
        List<Line> lines = new ArrayList<>();
        for (int percent : new int[] {100, 20, 5}) {
            for (int[] kind : new int[][] {{50, 10}, {50, 100}, {1_000, 300}}) {
                String name = "$%,d, %d matches a second, %d%% won".formatted(kind[0], kind[1], percent);
                var line = new Line(name, kind[0], CPM_CENTS, kind[1]);
                line.pacing = Campaign.Pacing.EVEN;
                line.winShare = percent / 100.0;
                lines.add(line);
            }
        }
        market.write(lines);
        market.run(3_600_000);
        market.rest(1_800_000);
        List<Plan> plans = lines.stream().map(market::planFromNow).toList();
        List<Watch> watches = lines.stream().map(Watch::new).toList();
        for (int second = 0; second < 3_600; second++) {
            market.run(1_000);
            for (Watch watch : watches) {
                watch.afterSecond((double) plans.get(watch.line.number()).plannedNanoUsd(market.world.wallMillis()));
            }
        }
        watches.forEach(watch -> watch.report(figures));
    }

    /** $30 from 23:40 to 00:20, with $25 a day at most. One campaign finds no match before midnight. */
    static void flightPacing(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), "2027-03-01T23:40:00Z", size.seed());
        List<Line> lines =
                List.of(new Line("both days", 25, CPM_CENTS, 60), new Line("first day missed", 25, CPM_CENTS, 0));
        for (Line line : lines) {
            line.pacing = Campaign.Pacing.FLIGHT;
            line.totalNanoUsd = 30 * Line.DOLLAR;
            line.end = Instant.parse("2027-03-02T00:20:00Z");
            line.winShare = 1;
        }
        market.write(lines);
        for (int day = 1; day <= 2; day++) {
            market.run(day * 1_200_000L - market.millis());
            for (Line line : lines) {
                figures.putPercent(
                        "total spent by the end of day %d, %s".formatted(day, line.kind),
                        line.spendNanoUsd,
                        line.totalNanoUsd);
                line.matchesPerSecond = 60;
            }
        }
    }

    /** The leader changes a third of the way through. Each campaign has three times the matches that it could pay for. */
    static void flights(Case.Size size, String start, Duration length, long dollars, Figures figures) {
        var market = new Market(size.bidders(), start, size.seed());
        long seconds = length.toSeconds();
        List<Line> lines = new ArrayList<>();
        for (int[] result : RESULTS) {
            String name = "%d minutes, %d%% won at %d%%".formatted(Math.ceilDiv(seconds, 60), result[0], result[1]);
            var line = new Line(name, dollars, CPM_CENTS, 0);
            line.pacing = Campaign.Pacing.EVEN;
            line.end = Instant.ofEpochMilli(market.world.wallMillis()).plus(length);
            line.winShare = result[0] / 100.0;
            line.priceShare = result[1] / 100.0;
            double chargedShare = line.winShare * line.priceShare;
            double budgetBids = (double) line.budgetNanoUsd / (double) line.priceNanoUsd;
            double byHold = 1 / ((1 - line.winShare + chargedShare) * (double) Math.min(seconds, FIVE_MINUTES));
            line.matchesPerSecond = 3 * budgetBids * Math.min(byHold, 3 / (chargedShare * (double) seconds));
            lines.add(line);
        }
        market.write(lines);
        double[] ahead = new double[lines.size()];
        double[] behind = new double[lines.size()];
        for (long second = 0; second < seconds; second++) {
            market.run(1_000);
            if (second == seconds / 3) {
                market.changeLeader();
            }
            for (Line line : lines) {
                double lead =
                        (double) (line.spendNanoUsd - market.plan(line).plannedNanoUsd(market.world.wallMillis()));
                ahead[line.number()] = Math.max(ahead[line.number()], lead / (double) line.budgetNanoUsd);
                behind[line.number()] = Math.max(behind[line.number()], -lead / (double) line.budgetNanoUsd);
            }
        }
        for (Line line : lines) {
            figures.putPercent("furthest ahead of the plan, " + line.kind, ahead[line.number()]);
            figures.putPercent("furthest behind the plan, " + line.kind, behind[line.number()]);
            figures.putPercent("budget delivered, " + line.kind, line.spendNanoUsd, line.budgetNanoUsd);
            figures.putPercent("budget planned, " + line.kind, market.plan(line).shareSpentBy(Long.MAX_VALUE));
        }
    }
}
