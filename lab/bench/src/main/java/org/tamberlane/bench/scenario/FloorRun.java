package org.tamberlane.bench.scenario;

import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS_BID_ON;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import org.tamberlane.bench.floor.Floor;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.play.Target;
import org.tamberlane.exchange.summary.Tally;

/**
 * A load that the bidders had, played again to the floor.
 *
 * @param trial null on a machine that can't build the floor, for the reason in {@code whyNot}
 */
record FloorRun(@Nullable Trial trial, String whyNot) {
    private static final int FROM = 2;
    private static final int TO = 10;

    /** The floor bids on the same share of requests as the bidders did in {@code theirs}. */
    static FloorRun play(Bench bench, List<Target> bidders, double rate, int connections, Tally theirs)
            throws IOException, InterruptedException {
        bench.console().step("Measuring the floor");
        Path program;
        try {
            program = Floor.build();
        } catch (IOException e) {
            return new FloorRun(null, String.valueOf(e.getMessage()));
        }
        Path dir = bench.rig().cluster().dir();
        int threads = bench.options().cluster().bidderThreads();
        try (var floor = new Floor(program, bidders, threads, theirs.share(REQUESTS_BID_ON, REQUESTS), dir)) {
            var plan =
                    new Plan(bench.workload(), floor.targets(), dir.resolve("floor"), List.of(Bench.phase(rate, TO)));
            bench.options().wire.applyTo(plan).connections(connections);
            return new FloorRun(Trial.run(plan, floor::servers, Trial.Script.NONE), "");
        }
    }

    OptionalDouble answersPerCpuSecond() {
        return trial == null
                ? OptionalDouble.empty()
                : OptionalDouble.of(trial.answersPerCpuSecond(_ -> true, FROM, TO));
    }

    void print(Console console) {
        if (trial == null) {
            console.figure("Floor", "not measured: building it needs cc, libssl-dev and libdeflate-dev (%s)", whyNot);
            return;
        }
        Tally tally = trial.series().between(FROM, TO);
        double answers = answersPerCpuSecond().orElseThrow();
        console.figure(
                "Floor", "%,.0f answers/CPU-s; %s; %.2f%% late", answers, tally.latencies(), 100 * tally.missedShare());
        console.keep("floor", answers);
        Figures.keepLatency("floor_", tally, console);
    }
}
