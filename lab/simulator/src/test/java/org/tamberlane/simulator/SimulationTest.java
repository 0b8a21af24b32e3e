package org.tamberlane.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.simulator.check.Tally;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.scenario.Fault;
import org.tamberlane.simulator.scenario.Scenario;
import org.tamberlane.simulator.scenario.Simulation;
import picocli.CommandLine;

@Tag("slow")
@Tag("processors-8")
class SimulationTest {
    private static Simulation.Outcome run(long seed, int bidders) {
        return Simulation.run(new Simulation.Plan(Scenario.FAULTS, List.of(), bidders), seed, _ -> {});
    }

    @Test
    void thePromisesHoldOnAFixedSetOfSeeds() {
        List<Simulation.Outcome> outcomes = LongStream.range(0, 300)
                .parallel()
                .mapToObj(seed -> run(seed, 1 + (int) seed % 6))
                .toList();

        var total = new Tally();
        for (Simulation.Outcome outcome : outcomes) {
            assertThat(outcome.failure())
                    .as(
                            "simulate --scenario FAULTS --seed %d --runs 1 --bidders %d",
                            outcome.seed(), 1 + outcome.seed() % 6)
                    .isNull();
            total.addAll(outcome.tally());
        }
        for (Figure figure : EnumSet.complementOf(EnumSet.of(
                Figure.RESTORES,
                Figure.WORST_GAP_MILLIS,
                Figure.GROUP_EDITS,
                Figure.SHARES_DIVIDED,
                Figure.DEFERRED_WINS_CHARGED,
                Figure.WINS_CHARGED_ON_A_LATER_LINE,
                Figure.CLICKS,
                Figure.CONVERSIONS,
                Figure.BIDS_NEAR_A_GROUPS_BUDGET))) {
            assertThat(total.get(figure)).as(figure.name()).isPositive();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "GAPS, 200, FAULTS",
        "RESTORES, 50, WINS_REFUSED",
        "SPOOLS, 100, BAD_SECTORS",
        "AWAY, 20, WINS_LEFT_IN_PAGES",
        "LOST_ARCHIVE, 6, WINS_PAST_HORIZON",
        "HORIZON, 30, WINS_PAST_HORIZON",
        "MALFORMED, 100, FAULTS",
        "WRONG_DATE, 50, WINS",
        "SLOW_COMMITS, 50, BIDS",
        "ODD_MIDNIGHT, 30, RESTORES",
        "LATE_EDITS, 100, EDITS_REFUSED",
        "WINDOWS, 40, EXPIRED_LEASES",
        "BILLING_WINDOWS, 100, MIDNIGHTS",
        "LONG_RESTORES, 10, RESTORES",
        "SLOW_LINK, 8, WINS",
        "ELECTION, 8, FAULTS",
        "OVERLOAD, 3, WINS_SPOOLED",
        "STARVED, 3, WINS_SPOOLED",
        "HUGE_TOTALS, 3, WINS",
        "RATES, 1, WINS",
        "MULTIPLIERS, 1, WINS",
        "CLICKS, 8, CONVERSIONS",
        "FEES, 100, CORRECTIONS",
        "FEES_IN_LONG_WINDOWS, 20, WINS",
        "FEES_IN_GROUPS, 50, BIDS_NEAR_A_GROUPS_BUDGET",
        "FEES_BILLED_LATE, 15, DEFERRED_WINS_CHARGED",
        "FEES_OF_FINAL_DAYS, 15, WINS_CHARGED_ON_A_LATER_LINE",
        "FEES_RESTORED, 15, RESTORES",
        "FEES_MULTIPLIED, 2, CORRECTIONS",
        "PRICES, 10, WINS",
        "MODELS, 10, FAULTS",
        "MANY_DAYS, 3, WINS",
        "FINAL_DAYS, 30, WINS_CHARGED_ON_A_LATER_LINE",
        "SILENT_EXCHANGE, 4, FAULTS",
        "LATE_BILLS, 30, DEFERRED_WINS_CHARGED",
        "GROUPS, 300, BIDS_NEAR_A_GROUPS_BUDGET"
    })
    void theyHoldInTheOtherScenarios(Scenario scenario, int seeds, Figure exercised) {
        var plan = new Simulation.Plan(scenario, List.of(), 0);
        List<Simulation.Outcome> outcomes = LongStream.range(0, seeds)
                .parallel()
                .mapToObj(seed -> Simulation.run(plan, seed, _ -> {}))
                .toList();

        assertThat(outcomes)
                .allSatisfy(outcome -> assertThat(outcome.failure())
                        .as("simulate --scenario %s --seed %d --runs 1", scenario, outcome.seed())
                        .isNull())
                .anyMatch(outcome -> outcome.tally().get(exercised) > 0);
    }

    @Test
    void thePromisesHoldWith600Bidders() {
        Simulation.Outcome outcome = run(3, 600);

        assertThat(outcome.failure()).isNull();
        assertThat(outcome.tally().get(Figure.WINS)).isPositive();
    }

    @Test
    void theWallTimeIsCurrentInRunsThatEndJustAfterAnOutage() {
        var plan = new Simulation.Plan(Scenario.FAULTS, List.of(Fault.LOSE_QUORUM, Fault.CRASH_ALL), 1);

        assertThat(LongStream.range(0, 50).mapToObj(seed -> Simulation.run(plan, seed, _ -> {})))
                .allSatisfy(outcome -> assertThat(outcome.failure()).isNull());
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 0; seed < 10; seed++) {
            Simulation.Outcome first = run(seed, 4);
            Simulation.Outcome second = run(seed, 4);

            assertThat(second.digest())
                    .isEqualTo(first.digest())
                    .isNotEqualTo(run(seed + 100, 4).digest());
            assertThat(second.tally().get(Figure.EVENTS))
                    .isEqualTo(first.tally().get(Figure.EVENTS));
        }
    }

    @Test
    void theCommandReportsItsRuns() {
        var out = new StringWriter();

        int exit = new CommandLine(new SimulateCommand())
                .setOut(new PrintWriter(out))
                .execute("--seed", "7", "--runs", "3", "--bidders", "2");

        assertThat(exit).isZero();
        assertThat(out.toString()).contains("0 of 3 seeds from 7 failed");
    }
}
