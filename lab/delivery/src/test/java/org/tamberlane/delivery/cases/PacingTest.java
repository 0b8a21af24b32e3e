package org.tamberlane.delivery.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tamberlane.knownissues.KnownIssues.expectToFailIf;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;

/** The pacing targets, on a fleet small enough to be quick. All time here is virtual. */
@Tag("slow")
@Tag("processors-8")
class PacingTest {
    private static final Case.Size SIZE = new Case.Size(12, 20, 600, 7);
    private static final Case.Size SHORT = new Case.Size(12, 20, 180, 7);

    /** Those of the spread cases under which no win is prompt. */
    private static final List<String> SLOW_DELAYS =
            List.of("after 100 to 100 s", "after 114 to 126 s", "after 30 to 90 s", "after 20 to 180 s", "a long tail");

    @Test
    void aShortFlightKeepsToItsPlanFromAColdStartAndUnderANewLeader() {
        var figures = new Figures();
        PacingCases.flights(SIZE, "2027-03-01T14:20:00Z", Duration.ofMinutes(4), 10, figures);
        assertThat(named(figures, "furthest")).hasSize(20).allMatch(percent -> percent <= 5);
        assertThat(named(figures, "budget delivered, 4 minutes, 100% won at 100%"))
                .singleElement()
                .matches(percent -> percent >= 98);
    }

    @Test
    void afterAnOutageItSpreadsWhatIsLeft() {
        Figures figures = Case.OUTAGE.run(SIZE);
        assertThat(named(figures, "furthest behind")).hasSize(9).allMatch(percent -> percent <= 0.5);
        assertThat(named(figures, "furthest ahead, $1,000")).hasSize(3).allMatch(percent -> percent <= 1.5);
        // The pages that stand ready are 1.4% of so small a budget, and come on top of its lead.
        assertThat(named(figures, "furthest ahead, $50")).hasSize(6).allMatch(percent -> percent <= 2.25);
    }

    @Test
    void noSeriesOfEditsPutsACampaignAheadOfItsTwin() {
        Figures figures = Case.EDITS.run(SHORT);
        assertThat(named(figures, "furthest ahead")).hasSize(6).allMatch(percent -> percent <= 1.5);
        assertThat(named(figures, "spent against its twin, price")).hasSize(2).allMatch(percent -> percent >= 90);
    }

    @ParameterizedTest
    @CsvSource({"12, 300, 1.5", "600, 90, 5"})
    void aCampaignKeepsToItsPlanFromTheStartWhileLeadersDie(int bidders, int seconds, double mostPercent) {
        Figures figures = Case.COLD_START.run(new Case.Size(bidders, 20, seconds, 7));
        assertThat(named(figures, "furthest")).hasSize(18).allMatch(percent -> percent <= mostPercent);
        // Slow notices look like lost bids at first, and the wins that then turn up must be waited out.
        assertThat(figures.byName().remove("longest pause in seconds, 300 matches a second, notices after 20 s"))
                .isLessThan(120);
        assertThat(named(figures, "longest pause")).hasSize(8).allMatch(pause -> pause < 60);
    }

    @Test
    void slowPricesStartNoRush() {
        Figures figures = Case.SLOW_PRICES.run(new Case.Size(12, 20, 1_200, 7));
        assertThat(named(figures, "furthest ahead, zeros first")).hasSize(2).allMatch(percent -> percent <= 1);
        for (String habit : List.of("all slow", "losses first", "slow after a while")) {
            assertThat(named(figures, "furthest ahead, " + habit)).hasSize(2).allMatch(percent -> percent <= 5);
        }
        assertThat(named(figures, "furthest behind")).hasSize(10).allMatch(percent -> percent <= 1);
    }

    @Test
    void aNewCampaignWhoseFewPromptWinsHideManySlowOnesStillOvershoots() {
        Figures figures = Case.SLOW_PRICES.run(new Case.Size(12, 20, 400, 7));
        List<Double> ahead = named(figures, "furthest ahead, most slow");
        assertThat(ahead).hasSize(2).allMatch(percent -> percent <= 10);
        assertThatThrownBy(() -> assertThat(ahead).allMatch(percent -> percent <= 1.5), "expected to fail")
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void slowLossesHoldNothingBackAndSuddenSlowWinsStartNoRush() {
        Figures figures = Case.MOSTLY_LOST.run(new Case.Size(12, 20, 1_200, 7));
        assertThat(named(figures, "furthest behind, slow losses")).hasSize(1).allMatch(percent -> percent <= 1);
        assertThat(named(figures, "furthest ahead, sudden slow wins"))
                .hasSize(1)
                .allMatch(percent -> percent <= 5);
    }

    @Test
    void aLeapInSlowWinsStartsNoRush() {
        Figures figures = Case.LEAPS.run(new Case.Size(12, 20, 1_500, 7));
        assertThat(named(figures, "furthest ahead")).hasSize(3).allMatch(percent -> percent <= 3);
    }

    @Test
    void aShortFlightWithSlowNoticesIsSpreadAndDelivered() {
        Figures figures = Case.SLOW_FLIGHTS.run(SIZE);
        assertThat(named(figures, "furthest ahead")).hasSize(6).allMatch(percent -> percent <= 12);
        List<Double> reference = named(figures, "budget delivered by the reference");
        List<Double> delivered = named(figures, "budget delivered,");
        assertThat(delivered).hasSize(6);
        for (int i = 0; i < delivered.size(); i++) {
            assertThat(delivered.get(i)).isGreaterThan(0.95 * reference.get(i));
        }
    }

    @Test
    void delaysThatVaryStartNoRush() {
        Figures figures = Case.SPREAD_DELAYS.run(new Case.Size(12, 20, 900, 7));
        for (String delays : SLOW_DELAYS) {
            assertThat(named(figures, "furthest ahead, 100% won, " + delays))
                    .as(delays)
                    .singleElement()
                    .matches(percent -> percent <= 3);
        }
        for (String habit :
                List.of("100% won, prompt at first", "100% won, after 20 s at first", "20% won, losses first")) {
            assertThat(named(figures, "furthest ahead, " + habit))
                    .as(habit)
                    .singleElement()
                    .matches(percent -> percent <= 5);
        }
    }

    @Test
    void aShortFlightWhoseDelaysVaryIsSpreadAndDelivered() {
        Figures figures = Case.SPREAD_FLIGHTS.run(SIZE);
        assertThat(named(figures, "budget delivered, 100% won")).hasSize(6).allMatch(percent -> percent >= 98);
        for (String delays : SLOW_DELAYS) {
            assertThat(named(figures, "furthest ahead, 100% won, " + delays))
                    .as(delays)
                    .singleElement()
                    .matches(percent -> percent <= 15);
            double reference = named(figures, "budget delivered by the reference, 20% won, " + delays)
                    .getFirst();
            assertThat(named(figures, "budget delivered, 20% won, " + delays))
                    .as(delays)
                    .singleElement()
                    .matches(percent -> percent >= 0.85 * reference);
        }
    }

    /** Before its first lost bids have lapsed, and after. */
    @ParameterizedTest
    @ValueSource(ints = {120, 700})
    void aBurstOfLateWinsStopsNoCampaignForLong(int seconds) {
        Figures figures = Case.LATE_BURSTS.run(new Case.Size(12, 20, seconds, 7));
        for (String won : seconds > 600 ? List.of("2%", "10%", "50%") : List.of("10%", "50%")) {
            double usualBids = named(figures, "bids, none, " + won).getFirst();
            for (String held : List.of("half for 60 s", "all for 30 s", "all for 100 s", "a spool")) {
                String kind = held + ", " + won;
                assertThat(named(figures, "longest pause in seconds, " + kind))
                        .as(kind)
                        .singleElement()
                        .matches(pause -> pause <= 45);
                assertThat(named(figures, "bids, " + kind).getFirst()).as(kind).isGreaterThan(0.6 * usualBids);
            }
        }
        assertThat(named(figures, "furthest ahead")).hasSize(15).allMatch(percent -> percent <= 1.5);
    }

    @Test
    void aSmallCampaignWhoseFirstBidsLoseGoesOnBidding() {
        Figures figures = Case.RARE_WINS.run(new Case.Size(12, 20, 900, 7));
        assertThat(named(figures, "matches bid on, $50")).hasSize(4).allMatch(percent -> percent >= 88);
        assertThat(named(figures, "longest pause in seconds, $50")).hasSize(4).allMatch(pause -> pause <= 60);
        List<Double> smallest = named(figures, "matches bid on, $10");
        assertThat(smallest).hasSize(4).allMatch(percent -> percent >= 55);
        assertThatThrownBy(() -> assertThat(smallest).allMatch(percent -> percent >= 98), "expected to fail")
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void onAKnownExchangeTheSmallestMissFewMatches() {
        Figures figures = Case.RARE_WINS_ON_A_KNOWN_EXCHANGE.run(SIZE);
        assertThat(named(figures, "matches bid on")).hasSize(8).allMatch(percent -> percent >= 95);
    }

    @Test
    void aNewCampaignGainsItsLeadWithoutARush() {
        assertThat(named(Case.FIRST_MINUTES.run(SIZE), "speed")).hasSize(8).allMatch(speed -> speed >= 1 && speed <= 3);
    }

    @Test
    void noticesOfAFewSecondsStopNoCampaign() {
        Figures figures = Case.USUAL_DELAYS.run(new Case.Size(12, 20, 400, 7));
        assertThat(named(figures, "longest pause")).hasSize(3).allMatch(pause -> pause <= 30);
        assertThat(named(figures, "spent against")).hasSize(3).allMatch(percent -> percent >= 88);
    }

    @Test
    void aSmallCampaignKnowsAfterMidnightThatItsWinsAreRare() {
        Figures figures = Case.RARE_WINS_AT_MIDNIGHT.run(SIZE);
        assertThat(named(figures, "matches bid on, $50")).hasSize(4).allMatch(percent -> percent >= 98);
    }

    @Test
    void theBidsThatASmallCampaignMayTryStartNoRush() {
        Figures figures = Case.SMALL_SLOW_WINNERS.run(SIZE);
        assertThat(named(figures, "furthest ahead")).hasSize(3).allMatch(percent -> percent <= 3);
    }

    @Test
    void trialBidsAndTheLeadTogetherAreAtMostTwoPercent() {
        Figures figures = Case.SMALL_SLOW_WINNERS.run(new Case.Size(12, 20, 240, 7));
        assertThat(named(figures, "furthest ahead")).hasSize(3).allMatch(percent -> percent <= 2);
    }

    @Test
    void whatDeadBiddersHadIsNotTakenForSlowWins() {
        Figures figures = Case.DEAD_STANDING_BIDS.run(new Case.Size(12, 20, 300, 7));
        assertThat(named(figures, "matches bid on")).hasSize(3).allMatch(percent -> percent >= 98);
    }

    /** Expected to fail if the new leader has read a snapshot since the deaths. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesANewLeaderTakeItForThem(boolean readsSnapshot) {
        var figures = new Figures();
        SparseCases.deadStandingBids(new Case.Size(12, 20, 300, 7), figures, market -> {
            if (readsSnapshot) {
                market.world.shards().getFirst().store().capture();
            }
            market.changeLeader();
        });

        List<Double> bidOn = named(figures, "matches bid on");
        assertThat(bidOn).hasSize(3);
        expectToFailIf(readsSnapshot, () -> assertThat(bidOn).allMatch(percent -> percent >= 98));
    }

    @Test
    void noticesThatComeInBatchesStartNoRush() {
        Figures figures = Case.BATCHES.run(new Case.Size(12, 20, 1_200, 7));
        assertThat(named(figures, "furthest ahead")).hasSize(4).allMatch(percent -> percent <= 4);
    }

    @Test
    void slowWinsThatAlwaysComeInClumpsAreNotTakenForOneBurst() {
        Figures figures = Case.SLOW_HABITS.run(new Case.Size(12, 20, 240, 7));
        for (String start : List.of("furthest ahead, new, ", "furthest ahead, turned, ")) {
            Map.of("20 to 200 s, every 10 s", 3, "0 to 240 s", 5, "a mean of 90 s", 9, "a fifth", 49)
                    .forEach((habit, most) -> assertThat(named(figures, start + "1 h, " + habit))
                            .as(start + habit)
                            .singleElement()
                            .matches(percent -> percent <= most));
        }
        assertThat(figures.byName().remove("furthest ahead, new, 20 h, a tenth prompt, the rest every 120 s, %"))
                .isLessThan(7);
        assertThat(named(figures, "furthest ahead, new, 20 h")).hasSize(6).allMatch(percent -> percent <= 2);
        double hidden = figures.byName().remove("furthest ahead, new, 1 h, a tenth prompt, the rest every 120 s, %");
        assertThat(hidden).isLessThan(72);
        assertThatThrownBy(() -> assertThat(hidden).isLessThan(5), "expected to fail")
                .isInstanceOf(AssertionError.class);
        assertThat(named(figures, "furthest ahead, new, 1 h")).hasSize(6).allMatch(percent -> percent < 5);
    }

    /** There, a tenth of the wins that is prompt looks just like a tenth of the bids that wins. */
    @Test
    void anHoursPlanOnANewExchangeKeepsWithinFivePercentUnlessItsFirstWinsArePrompt() {
        Figures figures = Case.NEW_EXCHANGES.run(new Case.Size(12, 20, 300, 7));
        assertThat(named(figures, "longest pause")).hasSize(16).allMatch(pause -> pause <= 30);
        figures.byName().keySet().removeIf(name -> name.contains("a tenth prompt"));
        assertThat(named(figures, "furthest ahead")).hasSize(14).allMatch(percent -> percent <= 5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"KNOWN_EXCHANGES", "RESTARTED_LEADER"})
    void anHoursPlanOnAKnownExchangeKeepsWithinFivePercentWhateverItsDelays(Case start) {
        Figures figures = start.run(new Case.Size(12, 20, 480, 7));
        assertThat(named(figures, "longest pause")).hasSize(18).allMatch(pause -> pause <= 30);
        assertThat(named(figures, "furthest ahead")).hasSize(18).allMatch(percent -> percent <= 5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"created", "resumed", "raised", "first bid"})
    void aPlanThatBeganUnderClocksThatWereAheadGoesOnOnceTheyAreRight(String how) {
        var market = new Market(12, SteadyCases.NOON, 7);
        Line line = PlanCases.winner("", how.equals("raised") ? 80 : 100, 250, 0);
        line.paused = how.equals("resumed");
        Line twin = PlanCases.winner("", 100, 250, 0);
        market.write(how.equals("created") ? List.of(twin) : List.of(line, twin));
        market.run(5_000);
        market.world.ledgers().forEach(ledger -> ledger.setWallError(3 * 3_600_000));
        // A leap is believed after 30 s.
        market.run(35_000);
        line.winShare = 0.2;
        twin.winShare = 0.2;
        line.paused = false;
        line.budgetNanoUsd = twin.budgetNanoUsd;
        if (how.equals("first bid")) {
            line.matchesPerSecond = 10;
        } else {
            market.write(List.of(line));
        }
        market.run(5_000);
        market.world.ledgers().forEach(ledger -> ledger.setWallError(0));
        line.matchesPerSecond = 100;
        twin.matchesPerSecond = 100;
        market.run(300_000);
        // It may have taken its lead while the clocks were ahead.
        assertThat(line.spendNanoUsd).isBetween(twin.spendNanoUsd * 85 / 100, twin.spendNanoUsd + Line.DOLLAR / 2);
        assertThat(market.book(line).today().replannedMillis()).isLessThan(market.world.wallMillis());
    }

    @Test
    void whatIsLeasedAtMidnightFitsTheNewDay() {
        Figures figures = Case.MIDNIGHT_RUSH.run(SIZE);
        assertThat(named(figures, "leased before")).hasSize(5).allMatch(percent -> percent <= 1.5);
        assertThat(named(figures, "taken")).hasSize(5).allMatch(percent -> percent > 0.25 && percent <= 1.5);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 4})
    void yesterdaysWinsDoNotMakeTodaysLookCheap(int seed) {
        Figures figures = Case.PROMPT_MIDNIGHT_RUSH.run(new Case.Size(12, 20, 0, seed));
        assertThat(named(figures, "taken")).hasSize(5).allMatch(percent -> percent <= 1.5);
    }

    @Test
    void whatIsLeasedAfterAnEditFitsTheNewPlan() {
        Figures figures = Case.RUSH_AFTER_EDIT.run(new Case.Size(12, 200, 0, 7));
        assertThat(named(figures, "leased before")).hasSize(3).allMatch(percent -> percent <= 1.5);
        assertThat(named(figures, "taken")).hasSize(3).allMatch(percent -> percent > 0.25 && percent <= 1.5);
    }

    @Test
    void aDayThatAMoveWestStretchedIsPacedToItsEnd() {
        Figures figures = Case.STRETCHED_DAY.run(SIZE);
        assertThat(named(figures, "furthest")).hasSize(2).allMatch(percent -> percent <= 1.5);
        assertThat(named(figures, "longest pause")).singleElement().matches(pause -> pause <= 15);
    }

    @Test
    void aNewLeaderRecallsNoPagesBeforeItHasCountedTheFleet() {
        var market = new Market(100, SteadyCases.NOON, 7);
        List<Line> lines =
                Stream.generate(() -> new Line("", 100, 250, 0.2)).limit(50).toList();
        for (Line line : lines) {
            line.pacing = Campaign.Pacing.EVEN;
            line.winShare = 1;
        }
        market.write(lines);
        market.run(20_000);
        market.changeLeader();
        market.run(10_000);
        assertThat(lines).allMatch(line -> market.book(line).listing().generation() == 1);
    }

    /** A plan gives up 0.4% as soon as any bid is really lost. */
    @Test
    void deadBiddersDoNotMoveThePlan() {
        assertThat(named(Case.LOST_BIDDERS.run(SIZE), "furthest")).hasSize(2).allMatch(percent -> percent <= 0.5);
    }

    @Test
    void aFlightThatFindsMatchesLateSpreadsItsBudgetOverTheRest() {
        Figures figures = Case.LATE_MATCHES.run(SIZE);
        assertThat(named(figures, "budget delivered")).hasSize(4).allMatch(percent -> percent >= 98);
        assertThat(named(figures, "furthest")).hasSize(8).allMatch(percent -> percent <= 10);
        assertThat(named(figures, "longest pause")).hasSize(4).allMatch(pause -> pause <= 15);
    }

    @Test
    void aPlanEndsWhenItsTrafficAllowsNoMoreBids() {
        Figures figures = Case.SHOWN_LATER.run(SIZE);
        assertThat(named(figures, "budget delivered")).hasSize(6).allMatch(percent -> percent >= 98);
        assertThat(named(figures, "spent after five minutes"))
                .hasSize(6)
                .allMatch(percent -> percent >= 33 && percent <= 55);
    }

    @Test
    void cheapWinsWithPromptNoticesFollowAStraightLine() {
        assertThat(Case.CHEAP_WINS.run(SIZE).byName())
                .hasEntrySatisfying(
                        "furthest ahead, notices after 50 ms, %",
                        it -> assertThat(it).isLessThan(10))
                .hasEntrySatisfying(
                        "furthest behind, notices after 50 ms, %",
                        it -> assertThat(it).isLessThan(10))
                .hasEntrySatisfying(
                        "budget delivered, notices after 50 ms, %",
                        it -> assertThat(it).isGreaterThan(98));
    }

    /** The grant's commit takes 100 ms here, between two waits of up to 100 ms for a renewal and one for an entry. */
    @Test
    void aCampaignThatIsResumedInACrowdBidsAtOnce() {
        Figures figures = Case.RESUMED_IN_CROWD.run(SIZE);
        assertThat(named(figures, "ms from the commit to the first bid, mean"))
                .hasSize(2)
                .allMatch(millis -> millis <= 300);
        assertThat(named(figures, "ms")).allMatch(millis -> millis <= 350);
    }

    /** The hour before midnight typically has 54% of the two hours' traffic, and the daily budget is 83% of the total. */
    @Test
    void aFlightSpreadsItsTotalAndMakesUpAMissedDayWithinItsDailyBudget() {
        List<Double> spent = named(Case.FLIGHT_PACING.run(SIZE), "total spent");
        assertThat(spent.get(0)).isBetween(52.0, 57.0);
        assertThat(spent.get(1)).isZero();
        assertThat(spent.get(2)).isBetween(98.0, 100.0);
        assertThat(spent.get(3)).isBetween(0.98 * 2_500 / 30, 2_500.0 / 30 + 1e-9);
    }

    private static List<Double> named(Figures figures, String prefix) {
        return figures.byName().keySet().stream()
                .filter(name -> name.startsWith(prefix))
                .map(figures.byName()::get)
                .toList();
    }
}
