package org.tamberlane.delivery.cases;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Pricing;
import org.tamberlane.delivery.market.Auctions;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;
import org.tamberlane.delivery.market.RivalPrices;

/**
 * {@code lowest_cost} campaigns in first-price auctions, with {@code bid_cpm} at the 75th percentile of the rivals' prices. A
 * {@code fixed} campaign would pay that for every impression. Each plan is a day, or as many seconds as the size says if that is an hour or more.
 */
final class PriceCases {
    private static final long CPM_CENTS = 300;
    private static final long DOLLARS_A_DAY = 24;
    private static final long SLOT_MILLIS = 300_000;
    private static final int DAY_SLOTS = 288;
    private static final int HALF_HOUR_SLOTS = 6;
    private static final double ENOUGH = 0.98;

    private final RivalPrices rivals;
    private final int highest;
    private final int slots;
    private final Market market;

    private PriceCases(Case.Size size) {
        rivals = size.rivals();
        highest = rivals.percentile(0.75);
        slots = size.seconds() < 3_600 ? DAY_SLOTS : (int) Math.min(DAY_SLOTS, 1_000L * size.seconds() / SLOT_MILLIS);
        market = new Market(size.bidders(), "2027-03-01T00:00:00Z", size.seed());
    }

    /** With so many times the auctions that the budgets need at {@code bid_cpm}, alone and four at once. */
    static void lowestCost(Case.Size size, Figures figures) {
        var run = new PriceCases(size);
        Map<String, Auctions> all = new LinkedHashMap<>();
        for (String supply : List.of("1.2", "3", "10", "100")) {
            all.put(supply + " times, alone", run.add(1, Double.parseDouble(supply), 2_500));
            all.put(supply + " times, competing", run.add(4, Double.parseDouble(supply), 2_500));
        }
        all.put("10 times, notices after a minute", run.add(1, 10, 60_000));
        run.run(_ -> {});
        all.forEach((name, auctions) -> {
            double paid = (double) spend(auctions)
                    / (double)
                            auctions.lines.stream().mapToLong(line -> line.wins).sum()
                    / auctions.unitNanoUsd;
            figures.putPercent("least budget delivered, " + name, leastDelivered(auctions));
            figures.put("impressions a dollar against fixed, " + name, run.highest / paid);
            figures.putPercent("against the best single price, " + name, run.bestPrice(auctions, true) / paid);
            figures.putPercent(
                    "against the best if no money were held, " + name, run.bestPrice(auctions, false) / paid);
        });
        figures.put(
                "listings a campaign and minute",
                (double) run.market.book(run.market.lines.getLast()).listing().sequence()
                        / run.market.lines.size()
                        / (run.slots * 5.0));
    }

    /** Rivals' prices change halfway, and soon afterwards so does the ledger's leader. */
    static void priceShocks(Case.Size size, Figures figures) {
        var run = new PriceCases(size);
        record Shock(
                String name, double factor, Auctions auctions, double[] spent, double[] planned, double[] logPrices) {}
        List<Shock> shocks = new ArrayList<>();
        for (double factor : new double[] {2, 0.5}) {
            for (int campaigns : new int[] {1, 4}) {
                shocks.add(new Shock(
                        (factor > 1 ? "doubled" : "halved") + (campaigns == 1 ? ", alone" : ", competing"),
                        factor,
                        run.add(campaigns, 10, 2_500),
                        new double[run.slots],
                        new double[run.slots],
                        new double[run.slots]));
            }
        }
        int noon = run.slots / 2;
        run.run(slot -> {
            for (Shock shock : shocks) {
                shock.auctions.unitNanoUsd *= slot == noon - 1 ? shock.factor : 1;
                shock.spent[slot] = (double) spend(shock.auctions);
                for (Line line : shock.auctions.lines) {
                    shock.planned[slot] +=
                            (double) run.market.publishedPlan(line).plannedNanoUsd(run.market.world.wallMillis());
                    shock.logPrices[slot] += Math.log(
                                    (double) run.market.book(line).listing().priceNanoUsd())
                            / shock.auctions.lines.size();
                }
            }
            if (slot == noon) {
                run.market.changeLeader();
            }
        });
        int from = noon - 1 + HALF_HOUR_SLOTS;
        int to = Math.clamp(run.slots * 7L / 8, from, from + 4 * HALF_HOUR_SLOTS);
        for (Shock shock : shocks) {
            figures.putPercent(
                    "furthest from the plan after 30 minutes, " + shock.name,
                    IntStream.rangeClosed(from, to)
                            .mapToDouble(slot -> Math.abs(shock.spent[slot] / shock.planned[slot] - 1))
                            .max()
                            .orElseThrow());
            int next = Math.min(to, from + HALF_HOUR_SLOTS);
            figures.putPercent(
                    "pace against the plan's in the next 30, " + shock.name,
                    (shock.spent[next] - shock.spent[from]) / (shock.planned[next] - shock.planned[from]));
            DoubleSummaryStatistics prices =
                    Arrays.stream(shock.logPrices, from, to + 1).summaryStatistics();
            figures.putPercent(
                    "the price's range after 30 minutes, " + shock.name, Math.expm1(prices.getMax() - prices.getMin()));
            figures.putPercent("least budget delivered, " + shock.name, leastDelivered(shock.auctions));
        }
    }

    /** Competing campaigns have uneven budgets, and each matches four auctions in five. */
    private Auctions add(int campaigns, double supply, double noticeMillis) {
        List<Line> lines = new ArrayList<>();
        for (int i = 0; i < campaigns; i++) {
            var line = new Line("lowest_cost", DOLLARS_A_DAY, CPM_CENTS, 0);
            line.budgetNanoUsd = line.budgetNanoUsd * slots / DAY_SLOTS / (1 + i);

            line.end = Instant.parse("2027-03-01T00:00:00Z").plusMillis(slots * SLOT_MILLIS);
            line.pacing = Campaign.Pacing.EVEN;
            line.strategy = Pricing.Strategy.LOWEST_COST;
            line.meanNoticeMillis = noticeMillis;
            lines.add(line);
        }
        var auctions = new Auctions(lines, rivals);
        auctions.matchShare = campaigns == 1 ? 1 : 0.8;
        auctions.unitNanoUsd = (double) Math.floorDiv(lines.getFirst().priceNanoUsd, highest);
        auctions.perSecond =
                supply * budget(auctions) / (auctions.unitNanoUsd * highest * rivals.winShare(highest)) / seconds();
        market.write(lines);
        market.auctions.add(auctions);
        return auctions;
    }

    private void run(IntConsumer afterSlot) {

        for (int slot = 0; slot < slots; slot++) {
            market.volume = volume(slot);
            market.run((slot + 1) * SLOT_MILLIS - 100 - market.millis());
            afterSlot.accept(slot);
        }
    }

    /** The lowest price that would spend 98% of the budgets if a central counter bid it in every auction. */
    private int bestPrice(Auctions auctions, boolean holds) {
        return IntStream.range(1, highest)
                .filter(price -> left(auctions, price, holds) <= (1 - ENOUGH) * budget(auctions))
                .findFirst()
                .orElse(highest);
    }

    /** A slot is as long as a lost bid is held, so what is left can be bid once in each. */
    private double left(Auctions auctions, int price, boolean holds) {
        double left = budget(auctions);
        for (int slot = 0; slot < slots; slot++) {
            double offered = auctions.perSecond * volume(slot) * SLOT_MILLIS / 1_000 * price * auctions.unitNanoUsd;
            left -= rivals.winShare(price) * (holds ? Math.min(offered, left) : offered);
        }
        return left;
    }

    private double volume(int slot) {
        return DayCases.volume(slot)
                / IntStream.range(0, slots)
                        .mapToDouble(DayCases::volume)
                        .average()
                        .orElseThrow();
    }

    private double seconds() {
        return slots * (double) SLOT_MILLIS / 1_000;
    }

    private static double leastDelivered(Auctions auctions) {
        return auctions.lines.stream()
                .mapToDouble(line -> (double) line.spendNanoUsd / (double) line.budgetNanoUsd)
                .min()
                .orElseThrow();
    }

    private static double budget(Auctions auctions) {
        return (double)
                auctions.lines.stream().mapToLong(line -> line.budgetNanoUsd).sum();
    }

    private static long spend(Auctions auctions) {
        return auctions.lines.stream().mapToLong(line -> line.spendNanoUsd).sum();
    }
}
