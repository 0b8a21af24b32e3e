package org.tamberlane.bench.scenario;

import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS_BID_ON;

import java.io.IOException;
import java.util.List;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Meter;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.cluster.LocalCluster;
import org.tamberlane.exchange.summary.Tally;

/** Starts a bidder anew in a warm cluster, and gives it a bidder's share of the steady load as soon as it is ready. */
final class FreshBidder implements Scenario {

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        Console console = bench.console();
        LocalCluster cluster = bench.rig().cluster();
        double rate = bench.options().rate() / 4;
        int seconds = bench.options().seconds();
        console.step("Warming up the generator and the cluster");
        bench.play(bench.briefPlan(
                bench.oneBidder(),
                bench.warmedUp(bench.oneBidder(), Bench.phase(rate, 1)).phases()));
        // What the start of a run costs by itself: new threads in the generator, and new connections.
        Tally control = bench.play(bench.briefPlan(bench.oneBidder(), List.of(Bench.phase(rate, 1))))
                .series()
                .between(0, 1);
        String name = bench.oneBidder().getFirst().bidder().name();
        console.step("Starting %s anew, and then playing %,.0f requests a second", name, rate);
        cluster.stop(name);
        long startNanos = System.nanoTime();
        cluster.start(name);
        cluster.awaitReady(name);
        double readySeconds = (System.nanoTime() - startNanos) / 1e9;
        long pid = cluster.file().node(name).pid();
        long readyMegabytes = Meter.residentBytes(pid) / 1_000_000;
        Trial trial = bench.play(bench.plan(bench.oneBidder(), List.of(Bench.phase(rate, seconds))));
        long loadedMegabytes = Meter.residentBytes(pid) / 1_000_000;
        return Findings.of(trial, 0, seconds, _ -> {
            Tally first = trial.series().between(0, 1);
            Figures.printLoad(trial, 0, seconds, console);
            console.check("Ready after", readySeconds <= 5, "%.1f s (at most 5)", readySeconds);
            console.check(
                    "First second",
                    first.answerMillis(99) < 15 && first.missedShare() < 0.001,
                    "%s, slowest %.1f ms; %.1f%% bid on",
                    first.latencies(),
                    first.answerMillis(100),
                    100 * first.share(REQUESTS_BID_ON, REQUESTS));
            console.figure("Without a restart", "%s", control.latencies());
            console.keep("control_p99", control.answerMillis(99));
            console.check(
                    "Resident memory",
                    Math.max(readyMegabytes, loadedMegabytes) < 512,
                    "%d MB when ready, %d MB after the load (under 512)",
                    readyMegabytes,
                    loadedMegabytes);
            console.keep("ready_s", readySeconds);
            console.keep("ready_mb", (double) readyMegabytes);
            console.keep("loaded_mb", (double) loadedMegabytes);
            console.keep("first_max", first.answerMillis(100));
            console.keep("first_p99", first.answerMillis(99));
        });
    }
}
