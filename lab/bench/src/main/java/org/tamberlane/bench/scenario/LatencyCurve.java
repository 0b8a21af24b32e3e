package org.tamberlane.bench.scenario;

import static org.tamberlane.exchange.summary.Tally.Count.BIDS;

import java.io.IOException;
import java.util.List;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.exchange.play.Phase;
import org.tamberlane.exchange.summary.Tally;

/** One bidder's capacity, and its latency at each share of that. */
final class LatencyCurve implements Scenario {
    private static final List<Integer> PERCENTS = List.of(10, 30, 50, 70, 80, 90, 100);
    private static final int STEP_SECONDS = 5;

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        double capacity = bench.capacity();
        bench.console().step("Climbing to %,.0f requests a second", capacity);
        List<Phase> phases = PERCENTS.stream()
                .map(percent -> Bench.phase(capacity * percent / 100, STEP_SECONDS))
                .toList();
        Trial trial = bench.play(bench.briefPlan(bench.oneBidder(), phases));
        int end = PERCENTS.size() * STEP_SECONDS;
        return Findings.of(trial, end - STEP_SECONDS, end, _ -> {
            Figures.printCapacity(capacity, bench);
            for (int step = 0; step < PERCENTS.size(); step++) {
                int from = step * STEP_SECONDS;
                Tally tally = trial.series().between(from, from + STEP_SECONDS);
                Figures.keepLatency(PERCENTS.get(step) + ".", tally, bench.console());
                bench.console()
                        .figure(
                                "At " + PERCENTS.get(step) + "%",
                                "%s; %,d bids a second; bidders %,.0f answers/CPU-s",
                                tally.latencies(),
                                tally.get(BIDS) / STEP_SECONDS,
                                trial.answersPerCpuSecond("bidder"::equals, from, from + STEP_SECONDS));
            }
        });
    }
}
