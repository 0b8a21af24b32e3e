package org.tamberlane.delivery.cases;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.audit.reference.CentralCounter;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.simulator.world.BidderNode;

/**
 * Campaigns with inventory whose billing window is six hours. Of its bids 5% win. Nine wins in ten are billed within
 * minutes, and the rest at any time in the window. The counter bids on that inventory flat out, with the same holds.
 */
final class WindowCases {
    private static final int WINDOW_SECONDS = 21_600;
    private static final long HOLD_MILLIS = 1_000L * WINDOW_SECONDS + 300_000;
    private static final long FEEDBACK_MILLIS = 1_000;

    /** @param heardShare of its slow inventory's losses */
    private record Slow(Line line, double matchesPerSecond, double heardShare) {}

    private final Market market;
    private final List<Slow> slow = new ArrayList<>();
    private final CentralCounter counter = new CentralCounter(new long[100]);
    // Spend would differ by some percent through the luck of a few thousand wins, so bids are compared.
    private final long[] counterBids = new long[100];
    private final long[] fleetBids = new long[100];

    private WindowCases(Case.Size size, String startTime) {
        market = new Market(size.bidders(), startTime, size.seed());
    }

    /** A day of $50 campaigns with slow inventory alone, and with prompt inventory that is worth 1.3 budgets. */
    static void day(Case.Size size, Figures figures) {
        var run = new WindowCases(size, "2027-03-01T00:00:00Z");
        for (Campaign.Pacing pacing : List.of(Campaign.Pacing.EVEN, Campaign.Pacing.ASAP)) {
            run.add("99% of losses heard", pacing, 0, 50, 0.99);
            run.add("no losses heard", pacing, 0, 50, 0);
            run.add("prompt", pacing, 6, 0, 0);
            run.add("prompt and slow", pacing, 6, 50, 0);
        }
        run.play(86_399_900, figures);
    }

    /** Ten minutes in which prompt inventory, which always wins, could spend the budget twice over. */
    static void flight(Case.Size size, Figures figures) {
        var run = new WindowCases(size, "2027-03-01T12:00:00Z");
        for (Campaign.Pacing pacing : List.of(Campaign.Pacing.EVEN, Campaign.Pacing.ASAP)) {
            run.add("prompt", pacing, 70, 0, 0);
            run.add("prompt and slow", pacing, 70, 100, 0);
        }
        for (Slow each : run.slow) {
            each.line.winShare = 1;
            each.line.end = Instant.ofEpochMilli(run.market.world.wallMillis()).plusSeconds(600);
        }
        run.play(603_000, figures);
    }

    private void add(String kind, Campaign.Pacing pacing, double promptRate, double slowRate, double heardShare) {
        var line = new Line(Json.name(pacing) + ", " + kind, 50, 250, promptRate);
        line.pacing = pacing;
        slow.add(new Slow(line, slowRate, heardShare));
    }

    private void play(long untilMillis, Figures figures) {
        market.write(slow.stream().map(Slow::line).toList());
        slow.forEach(each -> counter.setBudget(each.line.number(), each.line.budgetNanoUsd));
        while (market.millis() < untilMillis) {
            market.run(Market.STEP_MILLIS);
            counter.advanceTo(market.millis());
            for (Slow each : slow) {
                if (market.random.nextDouble() < each.matchesPerSecond * Market.STEP_MILLIS / 1_000) {
                    match(each);
                }
            }
            if (market.millis() % (3_600_000 * 6) == 0) {
                slow.forEach(each -> figures.putPercent(
                        "spent by %02d:00, %s".formatted(market.millis() / 3_600_000, each.line.kind),
                        each.line.spendNanoUsd,
                        each.line.budgetNanoUsd));
            }
        }
        for (Slow each : slow) {
            Line line = each.line;
            figures.putPercent("budget delivered, " + line.kind, line.spendNanoUsd, line.budgetNanoUsd);
            if (line.matchesPerSecond == 0) {
                figures.putPercent(
                        "against the counter, " + line.kind, fleetBids[line.number()], counterBids[line.number()]);
            }
        }
    }

    private void match(Slow inventory) {
        Line line = inventory.line;
        boolean wins = market.random.nextDouble() < 0.05;
        boolean heard = wins || market.random.nextDouble() < inventory.heardShare;
        long billedMillis = market.random.nextInt(10) == 0
                ? market.random.nextLong(1_000L * WINDOW_SECONDS)
                : (long) (60_000 * market.random.nextExponential());
        long millis = wins ? billedMillis : heard ? FEEDBACK_MILLIS : HOLD_MILLIS;
        long cost = wins ? line.priceNanoUsd : 0;
        if (counter.covers(line.number(), line.priceNanoUsd)) {
            counter.bid(line.number(), line.priceNanoUsd, market.millis() + millis, cost);
            counterBids[line.number()]++;
        }
        Bid bid = anyBidder().bid("c" + line.number(), "slow", 1, 0, true, WINDOW_SECONDS);
        fleetBids[line.number()] += bid == null ? 0 : 1;
        if (bid != null && heard) {
            line.spendNanoUsd += cost;
            var notice = new Notice(wins ? Notice.Kind.WIN : Notice.Kind.FINAL_LOSS, bid, cost, 0);
            market.world.scheduler().after(millis, () -> anyBidder().take(notice, _ -> {}));
        }
    }

    private BidderNode anyBidder() {
        return market.world
                .bidders()
                .get(market.random.nextInt(market.world.bidders().size()));
    }
}
