package org.tamberlane.delivery.cases;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.tamberlane.books.pacing.Plan;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;
import org.tamberlane.simulator.world.BidderNode;

/** What could bend a paced campaign away from its plan: edits, crashes, quiet spells and cheap wins. */
final class PlanCases {
    private static final long CENT = Line.DOLLAR / 100;
    private static final long CPM_CENT = CENT / 1_000;

    /** Changes a campaign for the nth time. */
    private record Habit(String name, long cpmCents, int everySeconds, ObjIntConsumer<Line> edit) {}

    private static final List<Habit> HABITS = List.of(
            new Habit("price every 10 s", 250, 10, (line, n) -> line.priceNanoUsd += upOrDown(n) * CPM_CENT),
            new Habit("budget every 10 s", 250, 10, (line, n) -> line.budgetNanoUsd += upOrDown(n) * CENT),
            new Habit("price every second at $20", 2_000, 1, (line, n) -> line.priceNanoUsd += upOrDown(n) * CPM_CENT),
            new Habit("budget every second at $20", 2_000, 1, (line, n) -> line.budgetNanoUsd += upOrDown(n) * CENT),
            new Habit("paused and resumed every 5 s", 250, 5, (line, _) -> line.paused = !line.paused),
            new Habit("budget halved and restored every 5 s", 250, 5, (line, n) -> {
                line.budgetNanoUsd += upOrDown(n + 1) * 50L * Line.DOLLAR;
            }));

    private PlanCases() {}

    /** Each $100 campaign wins every bid, and has a twin that nobody edits. */
    static void edits(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        List<Line> edited = HABITS.stream()
                .map(habit -> winner(habit.name, 100, habit.cpmCents, 300))
                .toList();
        List<Line> twins = HABITS.stream()
                .map(habit -> winner("twin", 100, habit.cpmCents, 300))
                .toList();
        market.write(edited);
        market.write(twins);
        long[] ahead = new long[HABITS.size()];
        for (int second = 1; second <= size.seconds(); second++) {
            market.run(1_000);
            for (int i = 0; i < HABITS.size(); i++) {
                ahead[i] = Math.max(ahead[i], edited.get(i).spendNanoUsd - twins.get(i).spendNanoUsd);
                if (second % HABITS.get(i).everySeconds == 0) {
                    HABITS.get(i).edit.accept(edited.get(i), second / HABITS.get(i).everySeconds);
                    market.write(List.of(edited.get(i)));
                }
            }
        }
        for (int i = 0; i < HABITS.size(); i++) {
            figures.putPercent("furthest ahead of its twin, " + HABITS.get(i).name, ahead[i], 100 * Line.DOLLAR);
            figures.putPercent(
                    "spent against its twin, " + HABITS.get(i).name,
                    edited.get(i).spendNanoUsd,
                    twins.get(i).spendNanoUsd);
        }
    }

    /** $100 campaigns with far more matches than money, from their creation. The leader dies twice a minute. */
    static void coldStart(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        List<Line> lines = new ArrayList<>();
        for (int matches : new int[] {30, 300, 3_000}) {
            for (int percent : new int[] {100, 10}) {
                Line line = winner("%,d matches a second, %d%% won".formatted(matches, percent), 100, 250, matches);
                line.winShare = percent / 100.0;
                lines.add(line);
            }
        }
        lines.add(winner("300 matches a second at $20", 100, 2_000, 300));
        lines.add(winner("300 matches a second, notices after 20 s", 100, 250, 300));
        lines.getLast().meanNoticeMillis = 20_000;
        market.write(lines);
        Line late = winner("300 matches a second from the tenth second", 100, 250, 0);
        market.write(List.of(late));
        List<Watch> watches = market.lines.stream().map(Watch::new).toList();
        for (int second = 1; second <= size.seconds(); second++) {
            market.run(1_000);
            late.matchesPerSecond = second < 10 ? 0 : 300;
            if (second % 30 == 0) {
                market.changeLeader();
            }
            for (Watch watch : watches) {
                watch.afterSecond((double) market.plan(watch.line).plannedNanoUsd(market.world.wallMillis()));
            }
        }
        watches.forEach(watch -> watch.report(figures));
    }

    /** How fast new campaigns of $5,000 spend in each of their first half minutes, where their plans' speed is one. */
    static void firstMinutes(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        List<Line> lines = List.of(winner("100% won", 5_000, 250, 2_000), winner("20% won", 5_000, 250, 5_000));
        lines.getLast().winShare = 0.2;
        market.write(lines);
        for (int half = 1; half <= 4; half++) {
            long fromMillis = market.world.wallMillis();
            lines.forEach(line -> line.spendNanoUsd = 0);
            market.run(30_000);
            for (Line line : lines) {
                Plan plan = market.plan(line);
                long planned = plan.plannedNanoUsd(market.world.wallMillis()) - plan.plannedNanoUsd(fromMillis);
                figures.put(
                        "speed in half minute %d, %s".formatted(half, line.kind),
                        (double) line.spendNanoUsd / (double) planned);
            }
        }
    }

    /** Half of the bidders die, with the money that stood ready for $100 campaigns that have few matches or none. */
    static void lostBidders(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        List<Line> lines = List.of(winner("idle", 100, 250, 0), winner("a match in 20 s", 100, 250, 0.05));
        market.write(lines);
        market.run(60_000);
        List<BidderNode> bidders = market.world.bidders();
        for (int i = 0; i < bidders.size(); i += 2) {
            bidders.get(i).crash();
        }
        long evening = Instant.parse(SteadyCases.NOON).toEpochMilli() + 6 * 3_600_000;
        List<Plan> before = lines.stream().map(market::publishedPlan).toList();
        long[] moved = new long[lines.size()];
        for (int second = 0; second < 400; second++) {
            market.run(1_000);
            for (Line line : lines) {
                int i = line.number();
                for (long time : new long[] {evening, Long.MAX_VALUE}) {
                    long planned = market.publishedPlan(line).plannedNanoUsd(time);
                    moved[i] =
                            Math.max(moved[i], Math.abs(planned - before.get(i).plannedNanoUsd(time)));
                }
            }
        }
        for (Line line : lines) {
            figures.putPercent("furthest that the plan moved, " + line.kind, moved[line.number()], line.budgetNanoUsd);
        }
    }

    /** A campaign is resumed while a crowd in the leader's region matches it. */
    static void resumedInCrowd(Case.Size size, Figures figures) {
        for (Campaign.Pacing pacing : List.of(Campaign.Pacing.EVEN, Campaign.Pacing.ASAP)) {
            var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
            Line line = winner("", 1_000, 250, 0);
            line.pacing = pacing;
            line.region = 0;
            market.write(List.of(line));
            var waits = new LongSummaryStatistics();
            for (int round = 0; round < 10; round++) {
                market.run(3_000 + Market.STEP_MILLIS * market.random.nextInt(10));
                line.paused = true;
                market.write(List.of(line));
                market.run(5_000);
                line.paused = false;
                line.matchesPerSecond = 500;
                market.write(List.of(line));
                while (!market.book(line).listing().open()) {
                    market.run(Market.STEP_MILLIS);
                }
                long start = market.millis();
                for (long bids = line.bids; line.bids == bids && market.millis() - start < 10_000; ) {
                    market.run(Market.STEP_MILLIS);
                }
                waits.accept(market.millis() - start);
                line.matchesPerSecond = 0;
            }
            figures.put("ms from the commit to the first bid, slowest of ten, " + Json.name(pacing), waits.getMax());
            figures.put("ms from the commit to the first bid, mean, " + Json.name(pacing), waits.getAverage());
        }
    }

    /** Twelve-minute flights of $10 that find no match until late. Their plan is a straight line from then on. */
    static void lateMatches(Case.Size size, Figures figures) {
        int seconds = 720;
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        List<Integer> firstSeconds = new ArrayList<>();
        for (int quarters : new int[] {2, 1}) {
            for (int percent : new int[] {100, 50}) {
                String name = "%s, paying %d%%".formatted(quarters == 2 ? "second half" : "last quarter", percent);
                market.write(List.of(flight(market, name, seconds, percent, 0)));
                firstSeconds.add(seconds - seconds * quarters / 4);
            }
        }
        followStraightLines(market, seconds, firstSeconds, 300, figures);
    }

    /** Three-minute flights of $10 that win every bid at a tenth of its price. */
    static void cheapWins(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        for (int millis : new int[] {50, 2_500}) {
            Line line = flight(market, "notices after %,d ms".formatted(millis), 180, 10, 0);
            line.meanNoticeMillis = millis;
            market.write(List.of(line));
        }
        followStraightLines(market, 180, List.of(0, 0), 1_500, figures);
    }

    /**
     * $5 campaigns with a quarter of an hour left before midnight, on traffic that may be shown five minutes after the
     * bid. No bid is allowed if that is past the campaign's end or its hour. The leader changes on the way.
     */
    static void shownLater(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), "2027-03-01T23:45:00Z", size.seed());
        Instant midnight = Instant.parse("2027-03-02T00:00:00Z");
        List<Line> lines = Stream.of(
                        "flight",
                        "even",
                        "even, ending just after midnight",
                        "even, in its last hour",
                        "flight, 95% of its traffic",
                        "flight, half of its traffic")
                .map(name -> winner(name, 5, 250, 40))
                .toList();
        for (Line line : lines) {
            line.end = midnight;
            line.delayedShare = 1;
            line.delaySeconds = 300;
            if (line.kind.startsWith("flight")) {
                line.pacing = Campaign.Pacing.FLIGHT;
                line.totalNanoUsd = line.budgetNanoUsd;
            }
        }
        lines.get(2).end = midnight.plusSeconds(60);
        lines.get(3).end = midnight.plusSeconds(86_400);
        lines.get(3).hourOfWeek = 23;
        lines.get(4).delayedShare = 0.95;
        lines.get(5).delayedShare = 0.5;
        market.write(lines);
        market.run(300_000);
        lines.forEach(line ->
                figures.putPercent("spent after five minutes, " + line.kind, line.spendNanoUsd, line.budgetNanoUsd));
        market.changeLeader();
        market.run(midnight.toEpochMilli() - 1_000 - market.world.wallMillis());
        lines.forEach(
                line -> figures.putPercent("budget delivered, " + line.kind, line.spendNanoUsd, line.budgetNanoUsd));
    }

    private static void followStraightLines(
            Market market, int seconds, List<Integer> firstSeconds, double matchesPerSecond, Figures figures) {
        List<Watch> watches = market.lines.stream().map(Watch::new).toList();
        for (int second = 0; second < seconds; second++) {
            for (Line line : market.lines) {
                line.matchesPerSecond = second >= firstSeconds.get(line.number()) ? matchesPerSecond : 0;
            }
            market.run(1_000);
            for (Watch watch : watches) {
                int first = firstSeconds.get(watch.line.number());
                if (second >= first) {
                    watch.afterSecond((double) watch.line.budgetNanoUsd * (second + 1 - first) / (seconds - first));
                }
            }
        }
        for (Watch watch : watches) {
            watch.report(figures);
            figures.putPercent(
                    "budget delivered, " + watch.line.kind, watch.line.spendNanoUsd, watch.line.budgetNanoUsd);
        }
    }

    private static Line flight(Market market, String name, int seconds, int pricePercent, double matchesPerSecond) {
        Line line = winner(name, 10, 250, matchesPerSecond);
        line.priceShare = pricePercent / 100.0;
        line.end = Instant.ofEpochMilli(market.world.wallMillis()).plusSeconds(seconds);
        return line;
    }

    static Line winner(String name, long dollars, long cpmCents, double matchesPerSecond) {
        var line = new Line(name, dollars, cpmCents, matchesPerSecond);
        line.pacing = Campaign.Pacing.EVEN;
        line.winShare = 1;
        return line;
    }

    private static int upOrDown(int n) {
        return n % 2 == 1 ? 1 : -1;
    }
}
