package org.tamberlane.bench.scenario;

import static org.tamberlane.bench.scenario.Bench.phase;

import java.io.IOException;
import java.util.List;
import org.tamberlane.bench.rig.Trial;

/** A failover as the surviving bidder sees it: from 60% to 90% of its capacity, with half as many connections again. */
final class LoadStep implements Scenario {
    private static final int SECONDS_BEFORE = 10;

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        double capacity = bench.capacity();
        int end = SECONDS_BEFORE + bench.options().seconds();
        var phases = List.of(
                phase(0.6 * capacity, SECONDS_BEFORE),
                phase(0.9 * capacity, bench.options().seconds()).withNewConnections(bench.options().connections / 2));
        bench.console().step("Stepping from 60%% to 90%% of %,.0f requests a second", capacity);
        Trial trial = bench.play(bench.plan(bench.oneBidder(), phases));
        return Findings.of(trial, SECONDS_BEFORE, end, _ -> {
            double missed = trial.series().between(SECONDS_BEFORE, end).missedShare();
            double worstP99 = trial.seconds(0, end).stream()
                    .mapToDouble(second -> second.answerMillis(99))
                    .max()
                    .orElseThrow();
            Figures.printCapacity(capacity, bench);
            Figures.printLoad(trial, SECONDS_BEFORE, end, bench.console());
            bench.console().check("Late after the step", missed < 0.001, "%.3f%% (under 0.1%%)", 100 * missed);
            bench.console().check("Worst second's p99", worstP99 < 15, "%.2f ms (under 15)", worstP99);
            bench.console().keep("worst_p99", worstP99);
        });
    }
}
