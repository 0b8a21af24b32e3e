package org.tamberlane.delivery.cases;

import static org.tamberlane.delivery.cases.PlanCases.winner;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tamberlane.delivery.cases.HabitCases.Habit;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Line.Exchange;
import org.tamberlane.delivery.market.Market;

/** Paced campaigns with ample matches, on exchanges that each have a steady mix of delays. */
final class ExchangeCases {
    /** A little more than a lost bid is held for. */
    private static final long KNOWN_AFTER_MILLIS = 400_000;

    private static final List<Habit> HABITS = Stream.concat(
                    Stream.of(new Habit("prompt", 0, _ -> 0)), HabitCases.HABITS.stream())
            .toList();

    private ExchangeCases() {}

    /** Twelve campaigns have $50 a day, and win one bid in twenty. Their exchange is new. */
    static void usualDelays(Case.Size size, Figures figures) {
        for (int seconds : new int[] {2, 7, 10}) {
            var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
            List<Line> lines = Stream.generate(() -> winner("a mean of %d s".formatted(seconds), 50, 200, 40))
                    .limit(12)
                    .toList();
            for (Line line : lines) {
                line.winShare = 0.05;
                line.priceShare = 0.7;
                line.meanNoticeMillis = 1_000 * seconds;
            }
            follow(market, lines, size, figures);
        }
    }

    /** Each habit is an exchange on which another campaign has been bidding. The leader changes at half time. */
    static void knownExchanges(Case.Size size, Figures figures) {
        onKnownExchanges(size, figures, _ -> {});
    }

    /** The same, where the campaigns start under a leader that has just loaded a snapshot. */
    static void restartedLeader(Case.Size size, Figures figures) {
        onKnownExchanges(size, figures, market -> {
            market.world.shards().getFirst().store().capture();
            market.changeLeader();
            market.run(5_000);
        });
    }

    private static void onKnownExchanges(Case.Size size, Figures figures, Consumer<Market> beforeStart) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        List<Exchange> exchanges =
                HABITS.stream().map(habit -> exchange(market, habit)).toList();
        bidOn(market, exchanges);
        beforeStart.accept(market);
        List<Line> lines = new ArrayList<>();
        for (Exchange exchange : exchanges) {
            lines.addAll(hourPlans(market, exchange.name(), List.of(exchange)));
        }
        lines.addAll(hourPlans(market, "a prompt and a slow exchange", exchanges.subList(0, 2)));
        follow(market, lines, size, figures);
    }

    /** The same in a new fleet, whose only exchange has the habit. */
    static void newExchanges(Case.Size size, Figures figures) {
        for (Habit habit : HABITS) {
            var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
            follow(market, hourPlans(market, habit.name(), List.of(exchange(market, habit))), size, figures);
        }
    }

    /** The seed draws six exchanges' delays, and for each of 40 campaigns its exchanges, its budget and its results. */
    static void randomExchanges(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        SplittableRandom random = market.random;
        List<Exchange> exchanges = IntStream.range(0, 6)
                .mapToObj(number -> exchange(market, randomHabit("exchange " + number, random)))
                .toList();
        bidOn(market, exchanges);
        List<Line> lines = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            List<Exchange> own = random.ints(random.nextInt(1, 4), 0, exchanges.size())
                    .mapToObj(exchanges::get)
                    .toList();
            Line line = hourPlan(market, "an hour", random.nextLong(50, 200), own);
            line.winShare = random.nextDouble(0.3, 1);
            line.priceShare = random.nextDouble(0.5, 1);
            lines.add(line);
        }
        follow(market, lines, size, figures);
    }

    /** Up to three groups of delays, which may come in batches. */
    private static Habit randomHabit(String name, SplittableRandom random) {
        double batchSeconds = random.nextInt(3) == 0 ? random.nextDouble(5, 60) : 0;
        double[] longest = random.doubles(random.nextInt(1, 4))
                .map(share -> 1 + share * share * (290 - batchSeconds))
                .toArray();
        double leastShare = random.nextDouble();
        return new Habit(
                name, batchSeconds, draws -> longest[draws.nextInt(longest.length)] * draws.nextDouble(leastShare, 1));
    }

    private static Exchange exchange(Market market, Habit habit) {
        return new Exchange(habit.name(), random -> habit.delayMillis(random, market.millis()));
    }

    private static void bidOn(Market market, List<Exchange> exchanges) {
        var other = new Line("", 1_000_000, 250, 10 * exchanges.size());
        other.winShare = 0.3;
        other.meanNoticeMillis = 500;
        other.exchanges = exchanges;
        market.write(List.of(other));
        market.run(KNOWN_AFTER_MILLIS);
    }

    private static List<Line> hourPlans(Market market, String name, List<Exchange> exchanges) {
        List<Line> lines = new ArrayList<>();
        for (int percent : new int[] {100, 100, 30, 30}) {
            Line line = hourPlan(market, "%d%% won, %s".formatted(percent, name), 50, exchanges);
            line.winShare = percent / 100.0;
            lines.add(line);
        }
        return lines;
    }

    private static Line hourPlan(Market market, String kind, long dollars, List<Exchange> exchanges) {
        Line line = winner(kind, dollars, 1_000, (double) dollars);
        line.end = Instant.ofEpochMilli(market.world.wallMillis()).plusSeconds(3_600);
        line.meanNoticeMillis = 500;
        line.exchanges = exchanges;
        return line;
    }

    /** Reports the worst of each kind of campaign. */
    private static void follow(Market market, List<Line> lines, Case.Size size, Figures figures) {
        Map<String, List<Watch>> byKind = RushCases.watch(market, lines, size, market::changeLeader).stream()
                .collect(Collectors.groupingBy(watch -> watch.line.kind, LinkedHashMap::new, Collectors.toList()));
        byKind.forEach((kind, watches) -> {
            var ofEach = new Figures();
            for (Watch watch : watches) {
                watch.report(ofEach);
                ofEach.byName().forEach((name, value) -> figures.byName().merge(name, value, Math::max));
            }
            figures.putPercent(
                    "spent against the reference, " + kind,
                    watches.stream().mapToLong(watch -> watch.line.spendNanoUsd).sum(),
                    watches.stream()
                            .mapToLong(watch -> watch.line.referenceSpendNanoUsd)
                            .sum());
        });
    }
}
