package org.tamberlane.delivery.cases;

import static org.tamberlane.delivery.cases.PlanCases.winner;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;

/** Plans of six hours, whose wins are held back and then come all at once. */
final class BurstCases {
    private static final int WATCHED_SECONDS = 180;

    /** A share of the wins of the bids from one time to another is held. Both are seconds before the burst. */
    private record Hold(String name, double share, int fromSeconds, int untilSeconds) {}

    private static final List<Hold> HOLDS = List.of(
            new Hold("half for 60 s", 0.5, 60, 0),
            new Hold("all for 30 s", 1, 30, 0),
            new Hold("all for 100 s", 1, 100, 0),
            new Hold("a spool", 0.5, 100, 90),
            new Hold("none", 0, 0, 0));

    private BurstCases() {}

    /** One burst comes after {@code size.seconds()}, and the figures are of the three minutes from then. */
    static void lateBursts(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        long burstMillis = market.millis() + 1_000L * size.seconds();
        List<Line> lines = new ArrayList<>();
        for (Hold hold : HOLDS) {
            for (int percent : new int[] {2, 10, 50}) {
                Line line = line(market, hold.name, percent);
                line.spreadMillis = random -> {
                    long left = burstMillis - market.millis();
                    boolean isDue = left <= 1_000L * hold.fromSeconds && left > 1_000L * hold.untilSeconds;
                    return isDue && random.nextDouble() < hold.share ? left : 0;
                };
                lines.add(line);
            }
        }
        market.write(lines);
        market.run(burstMillis - market.millis());
        watch(market, lines, WATCHED_SECONDS, figures);
    }

    /** From half time on, campaigns win all their bids, and some or all of the notices come in batches. */
    static void batches(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        long fromMillis = market.millis() + 500L * size.seconds();
        List<Line> lines = new ArrayList<>();
        for (int seconds : new int[] {30, 120}) {
            for (int promptPercent : new int[] {0, 20}) {
                Line line = line(market, "every %d s, %d%% prompt".formatted(seconds, promptPercent), 20);
                line.spreadMillis = random -> market.millis() < fromMillis || random.nextInt(100) < promptPercent
                        ? 0
                        : Math.floorMod(fromMillis - market.millis(), 1_000L * seconds);
                lines.add(line);
            }
        }
        market.write(lines);
        market.run(fromMillis - market.millis());
        lines.forEach(line -> line.winShare = 1);
        watch(market, lines, size.seconds() / 2, figures);
    }

    private static Line line(Market market, String name, int percent) {
        Line line = winner("%s, %d%% won".formatted(name, percent), 100, 250, 300);
        line.end = Instant.ofEpochMilli(market.world.wallMillis()).plusSeconds(6 * 3_600);
        line.winShare = percent / 100.0;
        return line;
    }

    private static void watch(Market market, List<Line> lines, int seconds, Figures figures) {
        List<Watch> watches = lines.stream().map(Watch::new).toList();
        List<Long> bidsBefore = lines.stream().map(line -> line.bids).toList();
        for (int second = 0; second < seconds; second++) {
            market.run(1_000);
            for (Watch watch : watches) {
                watch.afterSecond((double) market.plan(watch.line).plannedNanoUsd(market.world.wallMillis()));
            }
        }
        for (Watch watch : watches) {
            watch.report(figures);
            figures.put("bids, " + watch.line.kind, (double) (watch.line.bids - bidsBefore.get(watch.line.number())));
        }
    }
}
