package org.tamberlane.delivery.cases;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;

/** Whole days, for a sample of campaigns. Traffic swings by 45% around its mean, and peaks at 16:00. */
final class DayCases {
    private static final int SLOTS = 288;
    private static final long SLOT_MILLIS = 300_000;

    /** No traffic from 10:00 to 10:30, in the run that has an outage. */
    private static final int OUTAGE_SLOT = 120;

    private static final int OUTAGE_SLOTS = 6;

    private DayCases() {}

    static void evenDay(Case.Size size, Figures figures) {
        List<Line> lines = List.of(
                new Line("$50 broad", 50, 250, 100),
                new Line("$50 narrow", 50, 250, 10),
                new Line("$300 in one region", 300, 400, 80),
                new Line("$2,000 broad", 2_000, 500, 400));
        lines.get(2).region = 2;
        lines.forEach(line -> line.pacing = Campaign.Pacing.EVEN);
        double[] offPlan = new double[lines.size()];
        double[] burst = new double[lines.size()];
        double[] lead = {0, 0};
        long[] before = new long[lines.size()];
        Market market = start(size, lines);
        runDay(market, true, slot -> {
            long now = market.world.wallMillis();
            lead[0] += volume(slot) / SLOTS;
            for (Line line : lines) {
                int i = line.number();
                double planned = market.plan(line).shareSpentBy(now);
                double slotPlan = planned - market.plan(line).shareSpentBy(now - SLOT_MILLIS);
                offPlan[i] = Math.max(offPlan[i], Math.abs((double) line.spendNanoUsd / line.budgetNanoUsd - planned));
                if (slot >= OUTAGE_SLOT && slot < OUTAGE_SLOT + 4 * OUTAGE_SLOTS) {
                    double spend = (double) (line.spendNanoUsd - before[i]);
                    burst[i] = Math.max(burst[i], spend / line.budgetNanoUsd / slotPlan);
                }
                before[i] = line.spendNanoUsd;
                lead[1] = Math.max(lead[1], planned - lead[0]);
            }
        });
        for (Line line : lines) {
            putDelivery(line, figures);
            figures.putPercent("furthest from the plan, " + line.kind, offPlan[line.number()]);
            figures.putPercent(
                    "fastest 5 minutes after the outage, against the plan, " + line.kind, burst[line.number()]);
        }
        figures.putPercent("the plan's furthest lead over the traffic", lead[1]);
    }

    /** What holding each lost bid for five minutes costs. */
    static void lowWinRates(Case.Size size, Figures figures) {
        List<Line> lines = new ArrayList<>();
        for (int percent : new int[] {1, 2, 5, 10, 50}) {
            for (boolean even : new boolean[] {true, false}) {
                var line = new Line("%s, %d%% wins".formatted(even ? "even" : "asap", percent), 50, 250, 100);
                line.pacing = even ? Campaign.Pacing.EVEN : Campaign.Pacing.ASAP;
                line.winShare = percent / 100.0;
                lines.add(line);
            }
        }
        runDay(start(size, lines), false, slot -> {});
        lines.forEach(line -> putDelivery(line, figures));
    }

    private static Market start(Case.Size size, List<Line> lines) {
        var market = new Market(size.bidders(), "2027-03-01T00:00:00Z", size.seed());
        market.write(lines);
        return market;
    }

    /** Stops a moment short of midnight. */
    private static void runDay(Market market, boolean withOutage, IntConsumer afterSlot) {
        for (int slot = 0; slot < SLOTS; slot++) {
            boolean out = withOutage && slot >= OUTAGE_SLOT && slot < OUTAGE_SLOT + OUTAGE_SLOTS;
            market.volume = out ? 0 : volume(slot);
            market.run((slot + 1) * SLOT_MILLIS - 100 - market.millis());
            afterSlot.accept(slot);
        }
    }

    static double volumeAt(long wallMillis) {
        return volume((int) (wallMillis / SLOT_MILLIS % SLOTS));
    }

    static double volume(int slot) {
        return 1 + 0.45 * Math.cos(2 * Math.PI * (slot - SLOTS * 16 / 24.0) / SLOTS);
    }

    static void putDelivery(Line line, Figures figures) {
        figures.putPercent("budget delivered, " + line.kind, line.spendNanoUsd, line.budgetNanoUsd);
        figures.putPercent(
                "budget delivered by the reference, " + line.kind, line.referenceSpendNanoUsd, line.budgetNanoUsd);
    }
}
