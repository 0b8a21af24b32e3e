package org.tamberlane.bench.scenario;

import java.io.IOException;
import java.util.List;
import org.tamberlane.bench.rig.Trial;

/** One bidder's capacity alone, to be compared between workloads or numbers of connections. */
final class Throughput implements Scenario {
    private static final int SECONDS = 5;

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        double capacity = bench.capacity();
        Trial trial = bench.play(bench.briefPlan(bench.oneBidder(), List.of(Bench.phase(0.9 * capacity, 1 + SECONDS))));
        return Findings.of(trial, 1, 1 + SECONDS, _ -> {
            Figures.printCapacity(capacity, bench);
            Figures.printLoad(trial, 1, 1 + SECONDS, bench.console());
        });
    }
}
