package org.tamberlane.bench.scenario;

import static org.tamberlane.bench.scenario.Bench.phase;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS_BID_ON;

import java.io.IOException;
import java.util.List;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Metrics;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.exchange.summary.Tally;

/** A failover as the surviving bidder sees it: from 60% to 90% of its capacity, with thousands of new connections. */
final class LoadStep implements Scenario {
    private static final int SETTLING_SECONDS = 2;
    private static final int STEP_SECOND = 8;
    private static final int NEW_CONNECTIONS = 3_000;

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        Console console = bench.console();
        double capacity = bench.capacity();
        int seconds = bench.options().seconds();
        int end = STEP_SECOND + seconds;
        var phases = List.of(
                phase(0.6 * capacity, STEP_SECOND),
                phase(0.9 * capacity, seconds).withNewConnections(NEW_CONNECTIONS));
        console.step("Stepping from 60%% to 90%% of %,.0f requests a second", capacity);
        List<ClusterFile.Node> bidder =
                bench.rig().cluster().file().withRole("bidder").subList(0, 1);
        double shedBefore = Metrics.shed(bidder);
        Trial trial = bench.play(bench.briefPlan(bench.oneBidder(), phases));
        Tally before = trial.series().between(SETTLING_SECONDS, STEP_SECOND);
        Tally after = trial.series().between(STEP_SECOND, end);
        double shedShare = (Metrics.shed(bidder) - shedBefore) / after.get(REQUESTS);
        FloorRun floor = FloorRun.play(
                bench, bench.oneBidder(), 0.9 * capacity, bench.options().connections + NEW_CONNECTIONS, after);
        return Findings.of(trial, STEP_SECOND, end, _ -> {
            Figures.printCapacity(capacity, bench);
            Figures.printLoad(trial, STEP_SECOND, end, console);
            floor.print(console);
            console.check(
                    "Late after the step",
                    after.missedShare() < 0.001,
                    "%.3f%% (under 0.1%%)",
                    100 * after.missedShare());
            console.check(
                    "Shed",
                    shedShare == 0,
                    "%.3f%% (none); %.1f%% bid on, against %.1f%% before",
                    100 * shedShare,
                    100 * after.share(REQUESTS_BID_ON, REQUESTS),
                    100 * before.share(REQUESTS_BID_ON, REQUESTS));
            console.keep("shed", shedShare);
            Figures.printWorstSecond(trial, SETTLING_SECONDS, end, 15, console);
        });
    }
}
