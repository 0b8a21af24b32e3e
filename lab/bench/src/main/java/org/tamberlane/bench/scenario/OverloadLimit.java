package org.tamberlane.bench.scenario;

import static org.tamberlane.exchange.summary.Tally.Count.BIDS;
import static org.tamberlane.exchange.summary.Tally.Count.NOT_SENT;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.exchange.summary.Tally;

/** The highest multiple of one bidder's capacity at which under 1% of answers are late, as at every lower one. */
final class OverloadLimit implements Scenario {
    private static final List<Integer> PERCENTS = List.of(100, 120, 140, 160, 180, 200, 220);
    private static final int TARGET_PERCENT = 180;
    private static final int SECONDS = 4;

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        Console console = bench.console();
        double capacity = bench.capacity();
        int connections = Math.max(Overload.LEAST_CONNECTIONS, bench.options().connections);
        var phases = new ArrayList<>(List.of(Bench.phase(capacity / 2, SECONDS)));
        PERCENTS.forEach(percent -> phases.add(Bench.phase(capacity * percent / 100, SECONDS)));
        console.step("Climbing to %d%% of %,.0f requests a second", PERCENTS.getLast(), capacity);
        Trial trial = bench.play(bench.briefPlan(bench.oneBidder(), phases).connections(connections));
        // This shows whether the generator and the machine can carry the target at all.
        FloorRun floor = FloorRun.play(
                bench, bench.oneBidder(), capacity * TARGET_PERCENT / 100, connections, at(TARGET_PERCENT, trial));
        int limit = PERCENTS.stream()
                .takeWhile(percent -> at(percent, trial).missedShare() < 0.01)
                .reduce(0, Math::max);
        return Findings.of(trial, SECONDS, 2 * SECONDS, _ -> {
            Figures.printCapacity(capacity, bench);
            PERCENTS.forEach(percent -> print(percent, at(percent, trial), console));
            floor.print(console);
            console.check(
                    "Under 1% late",
                    limit >= TARGET_PERCENT,
                    "up to %d%% of capacity (at least %d%%, the floor's load)",
                    limit,
                    TARGET_PERCENT);
            console.keep("multiple", limit / 100.0);
        });
    }

    private static Tally at(int percent, Trial trial) {
        int from = (1 + PERCENTS.indexOf(percent)) * SECONDS;
        return trial.series().between(from, from + SECONDS);
    }

    private static void print(int percent, Tally tally, Console console) {
        console.figure(
                "At " + percent + "%",
                "%.2f%% late, including %.2f%% not sent; %,d bids a second; %s",
                100 * tally.missedShare(),
                100 * tally.share(NOT_SENT, REQUESTS),
                tally.get(BIDS) / SECONDS,
                tally.latencies());
        console.keep(percent + ".late", tally.missedShare());
        console.keep(percent + ".bid_rate", tally.get(BIDS) / (double) SECONDS);
    }
}
