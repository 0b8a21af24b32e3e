package org.tamberlane.delivery.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.delivery.market.Line.DOLLAR;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;
import org.tamberlane.simulator.world.BidderNode;

/** Impressions that count as many. Every bid wins, and all time is virtual. */
@Tag("slow")
class LargeBidsTest {
    private Market market = new Market(12, SteadyCases.NOON, 7);

    @ParameterizedTest
    @ValueSource(ints = {1_001, 5_000, 90_000})
    void anyMultiplierThatTheBudgetCoversGetsBids(int impressions) {
        Line line = start(new Line("", 10_000, 1_000, 0));
        for (int second = 0; second < 10; second++) {
            market.offer(line, market.world.bidders().getLast(), impressions);
            market.run(1_000);
        }
        assertThat(line.bids).isGreaterThanOrEqualTo(7);
    }

    @ParameterizedTest
    @CsvSource({"12, 250, 200", "12, 1250, 200", "12, 25, 200", "12, 250, 4", "100, 250, 200"})
    void theEndOfABudgetIsGathered(int bidders, int impressions, int perSecond) {
        market = new Market(bidders, SteadyCases.NOON, 7);
        Line line = start(new Line("", 50, 2_000, 0));
        offer(line, impressions, perSecond, 60);
        assertThat(line.spendNanoUsd).isEqualTo(50 * DOLLAR);
    }

    @Test
    void aRequestThatItCannotAffordCostsNoOtherBid() {
        Line plain = start(new Line("", 50, 200, 0));
        Line screens = start(new Line("", 50, 200, 0));
        plain.matchesPerSecond = 20;
        for (int round = 0; round < 25; round++) {
            for (BidderNode bidder : market.world.bidders()) {
                market.offer(plain, bidder, 30_000);
                market.offer(screens, bidder, 30_000);
            }
            offer(screens, 5, 20, 2);
        }
        for (Line line : List.of(plain, screens)) {
            assertThat((double) line.bids / (line.matches - 25 * 12)).isGreaterThan(0.99);
        }
    }

    @Test
    void aRequestThatItCannotAffordHidesNoSmallerOne() {
        Line line = start(new Line("", 50, 200, 0));
        BidderNode bidder = market.world.bidders().getFirst();
        for (int second = 0; second < 10; second++) {
            market.offer(line, bidder, 30_000);
            market.offer(line, bidder, 2_000);
            market.run(1_000);
        }
        assertThat(line.bids).isGreaterThanOrEqualTo(7);
    }

    @Test
    void moneyThatWaitsForALoneLargeRequestGoesToThoseThatCome() {
        Line line = start(new Line("", 50, 200, 0));
        market.offer(line, market.world.bidders().getFirst(), 20_000);
        market.run(5_000);
        line.matchesPerSecond = 1_000;
        market.run(30_000);
        assertThat(line.spendNanoUsd).isEqualTo(50 * DOLLAR);
    }

    @Test
    void soItDoesThoughRequestsThatItCannotAffordGoOn() {
        Line line = start(new Line("", 50, 200, 0));
        BidderNode screens = market.world.bidders().getFirst();
        market.offer(line, screens, 15_000);
        market.run(2_000);
        for (int tenth = 0; tenth < 600; tenth++) {
            if (tenth % 50 == 0) {
                market.offer(line, screens, 30_000);
            }
            for (int each = 0; each < 100; each++) {
                market.offer(line, market.world.bidders().getLast(), 1);
            }
            market.run(100);
        }
        assertThat(line.spendNanoUsd).isEqualTo(50 * DOLLAR);
    }

    @Test
    void aRaiseEndsTheWaitAtOnce() {
        Line line = start(new Line("", 1, 200, 0));
        offer(line, 30, 100, 60);
        assertThat(line.bids).isEqualTo(16);
        line.budgetNanoUsd *= 1_000;
        market.write(List.of(line));
        offer(line, 30, 100, 2);
        assertThat(line.bids).isGreaterThan(16);
    }

    @Test
    void ordinaryRequestsGetWhatLargeOnesLeft() {
        Line line = start(new Line("", 50, 200, 0));
        offer(line, 900, 100, 60);
        assertThat(line.bids).isEqualTo(27);
        line.matchesPerSecond = 100;
        offer(line, 900, 100, 20);
        assertThat(line.spendNanoUsd).isEqualTo(50 * DOLLAR);
    }

    /** Its plan pays for one screen every 20 s. */
    @ParameterizedTest
    @CsvSource({"12, 1001", "12, 1000", "100, 1000"})
    void aPacedCampaignSavesUpAndKeepsToItsPlan(int bidders, int impressions) {
        market = new Market(bidders, SteadyCases.NOON, 7);
        var line = new Line("", 60, 200, 0);
        line.pacing = Campaign.Pacing.EVEN;
        line.end = Instant.ofEpochMilli(market.world.wallMillis()).plusSeconds(600);
        start(line);
        for (int minute = 1; minute <= 9; minute++) {
            offer(line, impressions, 200, 60);
            assertThat(line.bids).as("after %d minutes", minute).isBetween(3L * minute - 3, 3L * minute + 1);
            if (minute == 4) {
                market.changeLeader();
            }
        }
    }

    @Test
    void whatAPacedCampaignSavesPaysForNoRush() {
        var line = new Line("", 100, 250, 0);
        line.pacing = Campaign.Pacing.EVEN;
        start(line);
        offer(line, 20_000, 1, 3_600);
        assertThat(line.bids).isZero();
        line.matchesPerSecond = 3_000;
        offer(line, 20_000, 1, 10);
        assertThat(line.spendNanoUsd).isBetween(DOLLAR / 4, 3 * DOLLAR / 2);
    }

    /** Its plan has $2 for those 10 s, and its lead and a rush may add $4. */
    @Test
    void savingsThatHaveReachedABidderPayForNoRush() {
        Line line = saveUpAtABidder(600);
        assertThat(rushNanoUsd(line, 1)).isLessThan(6 * DOLLAR);

        long before = line.spendNanoUsd;
        market.offer(line, market.world.bidders().getFirst(), 300);
        market.run(5_000);
        assertThat(line.spendNanoUsd - before).isGreaterThanOrEqualTo(15 * DOLLAR);
    }

    /** The shorter flight runs short of other money, and the longer one forgets the large impression. */
    @ParameterizedTest
    @ValueSource(ints = {600, 750})
    void savingsThatABidderGivesUpAreSpreadOverTheTimeLeft(int flightSeconds) {
        Line line = saveUpAtABidder(flightSeconds);
        for (int second = 110; second < flightSeconds; second += 10) {
            assertThat(rushNanoUsd(line, 1)).as("after %d s", second).isLessThan(6 * DOLLAR);
        }
        assertThat(line.spendNanoUsd).isEqualTo(line.budgetNanoUsd);
    }

    @Test
    void savingsLeaveABidderAtWhichOnlyLargerImpressionsMiss() {
        Line line = start(new Line("", 100, 5_000, 0));
        BidderNode bidder = market.world.bidders().getFirst();
        market.offer(line, bidder, 600);
        market.run(30_000);
        long leased = market.book(line).leasedNanoUsd();
        for (int second = 0; second < 630; second += 30) {
            market.offer(line, bidder, 10_000);
            market.run(30_000);
        }
        assertThat(line.bids).isZero();
        assertThat(leased - market.book(line).leasedNanoUsd()).isGreaterThan(25 * DOLLAR);
    }

    @Test
    void savingsDoNotPayForARushOfSmallerMultiples() {
        Line line = saveUpAtABidder(600);
        long spent = rushNanoUsd(line, 2);

        assertThat(line.spendNanoUsd)
                .isLessThan(market.plan(line).plannedNanoUsd(market.world.wallMillis()) + 2 * DOLLAR);
        assertThat(spent).isBetween(DOLLAR, 6 * DOLLAR);
        market.run(5_000);
        long before = line.spendNanoUsd;
        market.offer(line, market.world.bidders().getFirst(), 300);
        assertThat(line.spendNanoUsd - before).isEqualTo(15 * DOLLAR);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 20, 500})
    void largeImpressionsCostAnUnpacedCampaignNoOrdinaryBid(int perSecond) {
        Line line = start(new Line("", 2_000, 200, 0));
        line.matchesPerSecond = perSecond;
        market.run(5_000);
        long missedBefore = line.matches - line.bids;
        for (int second = 0; second < 60; second++) {
            market.offer(line, market.world.bidders().getFirst(), 5_000);
            market.run(1_000);
        }
        assertThat(line.matches - line.bids - missedBefore).isLessThanOrEqualTo(1);
    }

    /** An even campaign misses a $15 impression, and then has no match for 110 s. */
    private Line saveUpAtABidder(int flightSeconds) {
        var line = new Line("", flightSeconds / 6, 5_000, 0);
        line.pacing = Campaign.Pacing.EVEN;
        line.end = Instant.ofEpochMilli(market.world.wallMillis()).plusSeconds(flightSeconds);
        start(line);
        market.offer(line, market.world.bidders().getFirst(), 300);
        market.run(110_000);
        return line;
    }

    /** What 10 s of requests at that bidder cost. */
    private long rushNanoUsd(Line line, int impressions) {
        long before = line.spendNanoUsd;
        for (int step = 0; step < 10_000 / Market.STEP_MILLIS; step++) {
            market.offer(line, market.world.bidders().getFirst(), impressions);
            market.run(Market.STEP_MILLIS);
        }
        return line.spendNanoUsd - before;
    }

    private Line start(Line line) {
        line.winShare = 1;
        market.write(List.of(line));
        market.run(3_000);
        return line;
    }

    private void offer(Line line, int impressions, int perSecond, int seconds) {
        List<BidderNode> bidders = market.world.bidders();
        double due = 0;
        for (long step = 0; step < 1_000L * seconds / Market.STEP_MILLIS; step++) {
            for (due += (double) (perSecond * Market.STEP_MILLIS) / 1_000; due >= 1; due--) {
                market.offer(line, bidders.get(market.random.nextInt(bidders.size())), impressions);
            }
            market.run(Market.STEP_MILLIS);
        }
    }
}
