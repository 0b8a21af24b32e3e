package org.tamberlane.delivery.cases;

import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.tamberlane.delivery.market.OrderMarket;

/** Forty campaigns share an order's daily budget, on one shard and on four. */
final class OrderCases {
    private static final int MEMBERS = 40;
    private static final int[] SHARDS = {1, 4};

    /** Budgets and rates are given for so many bidders, and scaled to the fleet. */
    private static final double FULL_FLEET = 600;

    private record Shape(String name, long dollars, IntToDoubleFunction matchesPerSecond) {}

    private static final List<Shape> SHAPES = List.of(
            new Shape("uneven demand", 300, member -> 700.0 / (member + 1)),
            new Shape("one busy member", 300, member -> member == 0 ? 3_000 : 0),
            new Shape("one busy member of a small order", 30, member -> member == 0 ? 300 : 0),
            new Shape("ample budget", 3_000, member -> 700.0 / (member + 1) / (member + 1)),
            new Shape("rare matches", 300, _ -> 3));

    private OrderCases() {}

    /** The first three shapes could bid their whole budget in about 40 s of the 120. */
    static void delivery(Case.Size size, Figures figures) {
        double scale = size.bidders() / FULL_FLEET;
        for (Shape shape : SHAPES) {
            for (int shards : SHARDS) {
                var market = new OrderMarket(
                        size.bidders(),
                        shards,
                        Math.max(1, Math.round(shape.dollars * scale)),
                        IntStream.range(0, MEMBERS)
                                .mapToDouble(shape.matchesPerSecond)
                                .map(rate -> rate * scale)
                                .toArray(),
                        size.seed());

                String note = ", %s, %d shards".formatted(shape.name, shards);
                market.run(20_000);
                figures.putPercent("of the counter's first 20 s" + note, market.bids, market.referenceBids);
                market.run(100_000);
                figures.putPercent("of the counter's bids" + note, market.bids, market.referenceBids);
                if (shards > 1) {
                    figures.put("commands that moved shares" + note, market.shareCommands);
                }
            }
        }
    }

    /** All of them race for $40, at 500 matches a second each. */
    static void lastDollars(Case.Size size, Figures figures) {
        for (int shards : SHARDS) {
            var market = new OrderMarket(
                    size.bidders(),
                    shards,
                    40,
                    DoubleStream.generate(() -> 500).limit(MEMBERS).toArray(),
                    size.seed());
            long millis = 0;
            for (; market.bids < OrderMarket.bidsFor(40) * 99 / 100 && millis < 30_000; millis += 100) {
                market.run(100);
            }
            market.run(10_000);
            figures.put("ms until 99%% of $40 is bid, %d shards".formatted(shards), millis);
            figures.putPercent("budget bid, %d shards".formatted(shards), market.bids, OrderMarket.bidsFor(40));
        }
    }
}
