package org.tamberlane.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.simulator.check.Tally;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.scenario.Simulation;
import picocli.CommandLine;

class SimulationTest {
    private static Simulation.Outcome run(long seed, int bidders) {
        return Simulation.run(seed, bidders, _ -> {});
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
                    .as("simulate --seed %d --runs 1 --bidders %d", outcome.seed(), 1 + outcome.seed() % 6)
                    .isNull();
            total.addAll(outcome.tally());
        }
        for (Figure figure : Figure.values()) {
            assertThat(total.get(figure)).as(figure.name()).isPositive();
        }
    }

    @Test
    void thePromisesHoldWith600Bidders() {
        Simulation.Outcome outcome = run(3, 600);

        assertThat(outcome.failure()).isNull();
        assertThat(outcome.tally().get(Figure.WINS)).isPositive();
    }

    @Test
    void theWallTimeIsCurrentInRunsThatEndJustAfterAnOutage() {
        assertThat(run(48680608410529L, 0).failure()).isNull();
        assertThat(run(25674227442225L, 0).failure()).isNull();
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
