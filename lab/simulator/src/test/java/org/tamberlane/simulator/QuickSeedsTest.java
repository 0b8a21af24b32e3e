package org.tamberlane.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.simulator.scenario.Scenario;
import org.tamberlane.simulator.scenario.Simulation;

/** A few seeds of the short scenarios for {@code bin/check --quick}, apart from those of {@link SimulationTest}. */
class QuickSeedsTest {
    private static final int FIRST_SEED = 1_000;
    private static final int BIDDERS = 3;

    @ParameterizedTest
    @CsvSource({
        "FAULTS, 30",
        "BILLING_WINDOWS, 6",
        "GAPS, 8",
        "RESTORES, 4",
        "SPOOLS, 4",
        "MALFORMED, 4",
        "WRONG_DATE, 2",
        "ODD_MIDNIGHT, 2"
    })
    void thePromisesHold(Scenario scenario, int seeds) {
        int bidders = scenario == Scenario.FAULTS ? BIDDERS : 0;
        var plan = new Simulation.Plan(scenario, List.of(), bidders);

        LongStream.range(FIRST_SEED, FIRST_SEED + seeds)
                .parallel()
                .forEach(seed -> assertThat(Simulation.run(plan, seed, _ -> {}).failure())
                        .as("simulate --scenario %s --seed %d --runs 1 --bidders %d", scenario, seed, bidders)
                        .isNull());
    }
}
