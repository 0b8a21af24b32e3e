package org.tamberlane.delivery.cases;

import static org.tamberlane.delivery.cases.PlanCases.winner;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;

/** Campaigns of $50 at a $10 CPM that win every bid, from exchanges whose slow notices always come in clumps. */
final class HabitCases {
    /** How far one runs ahead depends on chance, so each figure is the mean of this many campaigns. */
    private static final int TWINS = 5;

    /** A notice is due after so many seconds. Unless that is at once, it then waits for the next batch. */
    record Habit(String name, double batchSeconds, ToDoubleFunction<SplittableRandom> seconds) {
        long delayMillis(SplittableRandom random, long nowMillis) {
            long due = (long) (1_000 * seconds.applyAsDouble(random));
            return due == 0 ? 0 : due + Math.floorMod(-nowMillis - due, Math.max(1, (long) (1_000 * batchSeconds)));
        }
    }

    static final List<Habit> HABITS = List.of(
            new Habit("120 s, every 10 s", 10, _ -> 120),
            new Habit("20 to 200 s, one by one", 0, random -> random.nextDouble(20, 200)),
            new Habit("20 to 200 s, every 10 s", 10, random -> random.nextDouble(20, 200)),
            new Habit("0 to 240 s, every 30 s", 30, random -> random.nextDouble(0, 240)),
            new Habit("a mean of 90 s, every 15 s", 15, random -> Math.min(280, 90 * random.nextExponential())),
            new Habit("a fifth after 25 s, the rest after 180 s", 0, random -> random.nextInt(5) == 0 ? 25 : 180),
            new Habit("a tenth prompt, the rest every 120 s", 120, random -> random.nextInt(10) == 0 ? 0 : 0.1));

    private HabitCases() {}

    /** Each plan of an hour or of twenty has its habit from the start, or from the end of a prompt first minute. */
    static void slowHabits(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), "2027-03-01T04:00:00Z", size.seed());
        long startMillis = market.millis();
        List<Line> lines = new ArrayList<>();
        for (int promptSeconds : new int[] {0, 60}) {
            for (int hours : new int[] {1, 20}) {
                for (Habit habit : HABITS) {
                    String kind = "%s, %d h, %s".formatted(promptSeconds == 0 ? "new" : "turned", hours, habit.name);
                    for (int i = 0; i < TWINS; i++) {
                        Line line = winner(kind, 50, 1_000, 50);
                        line.end =
                                Instant.ofEpochMilli(market.world.wallMillis()).plusSeconds(3_600L * hours);
                        line.meanNoticeMillis = 100;
                        line.spreadMillis = random -> {
                            long millis = market.millis() - startMillis;
                            return millis < 1_000L * promptSeconds ? 0 : habit.delayMillis(random, millis);
                        };
                        lines.add(line);
                    }
                }
            }
        }
        market.write(lines);
        List<Watch> watches = lines.stream().map(Watch::new).toList();
        for (int second = 0; second < size.seconds(); second++) {
            market.run(1_000);
            for (Watch watch : watches) {
                watch.afterSecond((double) market.plan(watch.line).plannedNanoUsd(market.world.wallMillis()));
            }
        }
        for (int first = 0; first < lines.size(); first += TWINS) {
            List<Watch> twins = watches.subList(first, first + TWINS);
            figures.putPercent(
                    "furthest ahead, " + lines.get(first).kind,
                    twins.stream().mapToDouble(Watch::ahead).average().orElseThrow());
        }
    }
}
