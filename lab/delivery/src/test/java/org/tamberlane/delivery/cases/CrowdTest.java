package org.tamberlane.delivery.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.pacing.AwaitedWins;
import org.tamberlane.campaign.Campaign.Pacing;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;

/** Paced campaigns that meet crowds without warning. Their budgets buy 200,000 bids. All time here is virtual. */
@Tag("slow")
class CrowdTest {
    private final Market market = new Market(8, SteadyCases.NOON, 7);

    @Test
    void aNewCampaignWhoseBidsMostlyLoseKeepsItsMoneyThroughItsFirstCrowd() {
        List<Line> lines = start(0.05);
        crowd(lines, 1_000, 10_000);
        assertThat(lines).allMatch(line -> line.bids >= 0.95 * (double) line.matches);
    }

    @Test
    void oneThatWinsThemAllIsStillHeldBack() {
        List<Line> lines = start(1);
        crowd(lines, 30_000, 30_000);
        assertThat(lines).allMatch(line -> line.spendNanoUsd <= 0.015 * (double) line.budgetNanoUsd);
    }

    /** Its plan has caught up after a few minutes, with no change to its books. */
    @Test
    void standingBidsComeBackBeforeTheNextCrowd() {
        List<Line> lines = start(1);
        crowd(lines, 800, 1_000);
        market.run(240_000);
        long before = lines.stream().mapToLong(line -> line.bids).sum();
        crowd(lines, 200, 200);
        assertThat(lines.stream().mapToLong(line -> line.bids).sum() - before).isGreaterThan(190L * lines.size());
    }

    /** The last report of a crowd has a later stamp than most of its bids. */
    @Test
    void theEndOfACrowdIsNotTakenForTheEndOfWins() {
        List<Line> lines = start(0.5);
        lines.forEach(line -> line.pacing = Pacing.ASAP);
        market.write(lines);
        market.run(5_000);
        for (int crowds = 0; crowds < 6; crowds++) {
            crowd(lines, 3_000, 3_000);
            for (int second = 0; second < 30; second++) {
                market.run(1_010);
                assertThat(lines).noneMatch(line -> market.awaited(line).basis() == AwaitedWins.Basis.CHANGED);
            }
        }
    }

    private List<Line> start(double winShare) {
        List<Line> lines =
                Stream.generate(() -> new Line("", 500, 250, 0)).limit(10).toList();
        for (Line line : lines) {
            line.pacing = Pacing.EVEN;
            line.winShare = winShare;
        }
        market.write(lines);
        market.run(10_000);
        return lines;
    }

    private void crowd(List<Line> lines, int matches, int millis) {
        lines.forEach(line -> line.matchesPerSecond = matches * 1_000.0 / millis);
        market.run(millis);
        lines.forEach(line -> line.matchesPerSecond = 0);
    }
}
