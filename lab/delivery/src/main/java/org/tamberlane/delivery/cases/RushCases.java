package org.tamberlane.delivery.cases;

import static org.tamberlane.delivery.cases.PlanCases.winner;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;

/** What could make a paced campaign of $100 spend in a rush: prices that come late, and a plan that changes at once. */
final class RushCases {
    private static final long MIDNIGHT = Instant.parse("2027-03-02T00:00:00Z").toEpochMilli();
    private static final double RUSH_MATCHES_PER_SECOND = 3_000;

    private record Delays(String name, ToLongFunction<SplittableRandom> millis) {}

    private static final Delays WIDE = between(20, 180);

    private static final List<Delays> DELAYS = List.of(
            between(100, 100),
            between(114, 126),
            between(30, 90),
            WIDE,
            between(0, 280),
            new Delays(
                    "a long tail", random -> Math.min(280_000, 15_000 + (long) (40_000 * random.nextExponential()))));

    private RushCases() {}

    /** Some or all prices come three minutes after their bids. Spend is counted when the bid is made. */
    static void slowPrices(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        List<Line> lines = new ArrayList<>();
        for (String habit : List.of("all slow", "most slow", "zeros first", "losses first", "slow after a while")) {
            for (int percent : new int[] {100, 20}) {
                Line line = winner("%s, %d%% won".formatted(habit, percent), 100, 250, 300);
                line.winShare = percent / 100.0;
                line.slowMillis = 180_000;
                line.slowShare = habit.equals("most slow") ? 0.9 : habit.equals("slow after a while") ? 0 : 1;
                line.zeroFirst = habit.equals("zeros first");
                line.finalLosses = habit.equals("losses first");
                lines.add(line);
            }
        }
        play(market, lines, size, figures, () -> {
            lines.stream().filter(line -> line.slowShare == 0).forEach(line -> line.slowShare = 1);
            market.changeLeader();
        });
    }

    /** Two campaigns win one bid in fifty. One hears of its losses late, and the other comes to win all, and hear late. */
    static void mostlyLost(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        Line slowLosses = winner("slow losses", 100, 250, 300);
        slowLosses.finalLosses = true;
        slowLosses.lossMillis = 280_000;
        Line turning = winner("sudden slow wins", 100, 250, 300);
        turning.slowMillis = 180_000;
        List<Line> lines = List.of(slowLosses, turning);
        lines.forEach(line -> line.winShare = 0.02);
        play(market, lines, size, figures, () -> {
            turning.winShare = 1;
            turning.slowShare = 1;
        });
    }

    /** At half time, campaigns come to win five times as often or more, and hear of that three minutes late. */
    static void leaps(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        List<Line> lines = new ArrayList<>();
        for (int percent : new int[] {5, 20}) {
            Line line = winner("from %d%% won".formatted(percent), 100, 250, 300);
            line.winShare = percent / 100.0;
            lines.add(line);
        }
        Line hidden = winner("beside 20% that stay prompt", 100, 250, 300);
        hidden.winShare = 0.2;
        lines.add(hidden);
        play(market, lines, size, figures, () -> {
            for (Line line : lines) {
                line.winShare = 1;
                line.slowShare = 1;
                line.slowMillis = 180_000;
            }
            hidden.slowShare = 0.8;
        });
    }

    /** Flights whose notices are all slow. */
    static void slowFlights(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        List<Line> lines = new ArrayList<>();
        for (int seconds : new int[] {180, 20}) {
            for (int percent : new int[] {100, 50, 10}) {
                Line line = winner("after %d s, %d%% won".formatted(seconds, percent), 10, 250, 300);
                line.end = Instant.ofEpochMilli(market.world.wallMillis()).plusSeconds(size.seconds());
                line.winShare = percent / 100.0;
                line.slowShare = 1;
                line.slowMillis = 1_000L * seconds;
                lines.add(line);
            }
        }
        play(market, lines, size, figures, market::changeLeader);
        lines.forEach(line -> DayCases.putDelivery(line, figures));
    }

    /** Plans of an hour, whose notices don't all take equally long. Some are prompt until half time. */
    static void spreadDelays(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        List<Line> lines = spreadLines(100, 2_000);
        List<Line> turning = new ArrayList<>();
        for (int percent : new int[] {100, 20}) {
            turning.add(spreadLine("prompt at first", 100, 2_000, percent, _ -> 0));
            turning.add(spreadLine("after 20 s at first", 100, 2_000, percent, _ -> 20_000));
        }
        lines.addAll(turning);
        lines.forEach(line -> line.end = Instant.ofEpochMilli(market.world.wallMillis() + 3_600_000));
        play(market, lines, size, figures, () -> turning.forEach(line -> line.spreadMillis = WIDE.millis));
    }

    /** Flights whose notices don't all take equally long. */
    static void spreadFlights(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        List<Line> lines = spreadLines(10, 250);
        lines.forEach(line -> line.end = Instant.ofEpochMilli(market.world.wallMillis() + 1_000L * size.seconds()));
        play(market, lines, size, figures, market::changeLeader);
        lines.forEach(line -> DayCases.putDelivery(line, figures));
    }

    private static List<Line> spreadLines(long dollars, long cpmCents) {
        List<Line> lines = new ArrayList<>();
        for (Delays delays : DELAYS) {
            for (int percent : new int[] {100, 20}) {
                lines.add(spreadLine(delays.name, dollars, cpmCents, percent, delays.millis));
            }
        }
        Line slowLosses = spreadLine("losses as slow", dollars, cpmCents, 20, WIDE.millis);
        Line lossesFirst = spreadLine("losses first", dollars, cpmCents, 20, _ -> 0);
        lossesFirst.slowShare = 1;
        lossesFirst.slowMillis = 60_000;
        slowLosses.finalLosses = true;
        lossesFirst.finalLosses = true;
        lines.addAll(List.of(slowLosses, lossesFirst));
        return lines;
    }

    private static Line spreadLine(
            String name, long dollars, long cpmCents, int percent, ToLongFunction<SplittableRandom> millis) {
        Line line = winner("%d%% won, %s".formatted(percent, name), dollars, cpmCents, 100);
        line.winShare = percent / 100.0;
        line.meanNoticeMillis = 100;
        line.spreadMillis = millis;
        return line;
    }

    private static Delays between(int leastSeconds, int mostSeconds) {
        return new Delays(
                "after %d to %d s".formatted(leastSeconds, mostSeconds),
                random -> random.nextLong(1_000L * leastSeconds, 1_000L * mostSeconds + 1));
    }

    static void play(Market market, List<Line> lines, Case.Size size, Figures figures, Runnable atHalfTime) {
        watch(market, lines, size, atHalfTime).forEach(watch -> watch.report(figures));
    }

    static List<Watch> watch(Market market, List<Line> lines, Case.Size size, Runnable atHalfTime) {
        market.write(lines);
        List<Watch> watches = lines.stream().map(Watch::new).toList();
        for (int second = 1; second <= size.seconds(); second++) {
            market.run(1_000);
            if (second == size.seconds() / 2) {
                atHalfTime.run();
            }
            for (Watch watch : watches) {
                watch.afterSecond((double) market.plan(watch.line).plannedNanoUsd(market.world.wallMillis()));
            }
        }
        return watches;
    }

    /** Campaigns that have most of their budgets left at the end of the day meet a rush in the first 2 s of the next. */
    static void midnight(Case.Size size, Figures figures) {
        midnight(size, figures, _ -> {});
    }

    /** The same with notices after a second, of which hardly any is slow by chance. */
    static void promptMidnight(Case.Size size, Figures figures) {
        midnight(size, figures, line -> line.meanNoticeMillis = 1_000);
    }

    private static void midnight(Case.Size size, Figures figures, Consumer<Line> change) {
        var market = new Market(size.bidders(), "2027-03-01T23:53:00Z", size.seed());
        Line idle = winner("idle", 100, 250, 0);
        Line slow = winner("a match a second", 100, 250, 1);
        Line busy = winner("busy in its last minute", 100, 250, 0);
        Line calmed = winner("busy until 35 s before", 100, 250, 0);
        Line flight = winner("a flight that ends a day later", 100, 250, 1);
        flight.pacing = Campaign.Pacing.FLIGHT;
        flight.budgetNanoUsd *= 2;
        flight.totalNanoUsd = 100 * Line.DOLLAR;
        flight.end = Instant.ofEpochMilli(MIDNIGHT).plusSeconds(86_400);
        List<Line> lines = List.of(idle, slow, busy, calmed, flight);
        lines.forEach(change);
        market.write(lines);
        market.run(MIDNIGHT - 60_000 - market.world.wallMillis());
        busy.matchesPerSecond = 1_000;
        calmed.matchesPerSecond = 1_000;
        market.run(25_000);
        calmed.matchesPerSecond = 0;
        market.run(MIDNIGHT - market.world.wallMillis());
        figures.putPercent("budget delivered, " + busy.kind, busy.spendNanoUsd, busy.budgetNanoUsd);
        rush(market, market.lines, figures);
    }

    /** A rush comes 2 s after an edit that leaves an idle campaign a slower plan than its standing bids were for. */
    static void afterEdit(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        Line paced = winner("asap until then", 100, 250, 0);
        paced.pacing = Campaign.Pacing.ASAP;
        Line cut = winner("cut from $2,000", 2_000, 250, 0);
        Line extended = winner("about to end until then", 100, 250, 0);
        Instant never = extended.end;
        extended.end = Instant.ofEpochMilli(market.world.wallMillis()).plusSeconds(120);
        List<Line> lines = List.of(paced, cut, extended);
        market.write(lines);
        List<Line> others = new ArrayList<>();
        for (int i = 0; i < size.campaigns(); i++) {
            others.add(new Line("", 100, 250, 0));
        }
        market.write(others);
        market.run(60_000);
        paced.pacing = Campaign.Pacing.EVEN;
        cut.budgetNanoUsd = 100 * Line.DOLLAR;
        extended.end = never;
        market.write(lines);
        market.run(2_000);
        rush(market, lines, figures);
    }

    /** A campaign of $1,000 moves five hours west before its midnight, and has plenty of matches from then on. */
    static void stretchedDay(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), "2027-03-01T23:58:00Z", size.seed());
        Line line = winner("moved west", 1_000, 250, 0.2);
        market.write(List.of(line));
        market.run(30_000);
        line.zone = "America/New_York";
        market.write(List.of(line));
        market.run(MIDNIGHT + 10_000 - market.world.wallMillis());
        line.matchesPerSecond = 500;
        var watch = new Watch(line);
        var plan = market.planFromNow(line);
        for (int second = 0; second < 300; second++) {
            market.run(1_000);
            watch.afterSecond((double) plan.plannedNanoUsd(market.world.wallMillis()));
        }
        watch.report(figures);
    }

    private static void rush(Market market, List<Line> lines, Figures figures) {
        for (Line line : lines) {
            figures.putPercent(
                    "leased before the rush, " + line.kind, market.book(line).leasedNanoUsd(), 100 * Line.DOLLAR);
            line.spendNanoUsd = 0;
            line.matchesPerSecond = RUSH_MATCHES_PER_SECOND;
        }
        market.run(2_000);
        lines.forEach(
                line -> figures.putPercent("taken by the rush, " + line.kind, line.spendNanoUsd, 100 * Line.DOLLAR));
    }
}
