package org.tamberlane.bench.scenario;

import static org.tamberlane.bench.scenario.Bench.phase;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS_BID_ON;
import static org.tamberlane.exchange.summary.Tally.Count.WINS_ACKNOWLEDGED;
import static org.tamberlane.exchange.summary.Tally.Count.WIN_FAILURES;

import java.io.IOException;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.audit.witness.Witness;
import org.tamberlane.bench.outage.Sentinels;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Metrics;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.exchange.play.Phase;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.summary.Tally;
import org.tamberlane.exchange.workload.WorkloadSpec;

/**
 * Every request could be bid on and every bid wins, at a rate that the ledger can't commit. A campaign is paused in the
 * middle. Then the rate falls to a tenth for a minute.
 */
final class WinOverload implements Scenario {
    /** For wins to follow their bids. */
    private static final int RAMP_SECONDS = 5;

    private static final int WARM_UP_SECONDS = 20;
    private static final int RECOVERY_SECONDS = 60;
    private static final double CALM = 0.1;

    @Override
    public WorkloadSpec adapt(WorkloadSpec workload) {
        return workload.with("bid_on_everything", true).with("win_share", 1);
    }

    @Override
    public String ownCampaigns(int shards) {
        return Sentinels.jsonLinesWithVictim(shards);
    }

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        double rate = bench.rate();
        int from = WARM_UP_SECONDS + RAMP_SECONDS;
        int end = from + bench.options().seconds();
        List<Phase> phases = List.of(
                phase(rate * CALM / 3, WARM_UP_SECONDS / 2),
                phase(rate * CALM, WARM_UP_SECONDS / 2),
                phase(rate, end - WARM_UP_SECONDS),
                phase(rate * CALM, RECOVERY_SECONDS));
        bench.console().step("Playing %,.0f winning requests a second, and then a tenth of that", rate);
        Plan plan = bench.plan(bench.targets(), phases).noticeConnections(1_000, 128);
        var seen = new Object() {
            double pauseSeconds;
            int wellAfterSeconds;
            double mostSpoolBytes;
        };
        Trial trial;
        try (Witness witness = bench.rig().witness()) {
            trial = bench.rig().play(plan, exchange -> {
                exchange.sleepUntil(Duration.ofSeconds(WARM_UP_SECONDS));
                confineLedger(bench);
                exchange.sleepUntil(Duration.ofSeconds((from + end) / 2));
                long startNanos = System.nanoTime();
                witness.pause(Sentinels.VICTIM);
                seen.pauseSeconds = (System.nanoTime() - startNanos) / 1e9;
                for (int second = 0; second < RECOVERY_SECONDS; second++) {
                    exchange.sleepUntil(Duration.ofSeconds(end + second));
                    double spoolBytes = ofBidders(bench, "spool_bytes", "");
                    seen.mostSpoolBytes = Math.max(seen.mostSpoolBytes, spoolBytes);
                    if (spoolBytes > 0
                            || ofBidders(bench, "bid_share", "")
                                    < bidders(bench).size()) {
                        seen.wellAfterSeconds = second + 1;
                    }
                }
            });
        }
        double unsaved = ofBidders(bench, "notices_total", "kind=\"win\",outcome=\"unsaved\"");
        double withoutPermit = ofBidders(bench, "no_bids_total", "reason=\"no_permit\"");
        return Findings.of(trial, from, end, _ -> {
            Console console = bench.console();
            Figures.printLoad(trial, from, end, console);
            printWins(trial, from, end, bench.options().capacity, console);
            console.check("Pause", seen.pauseSeconds <= 2, "acknowledged in %.2f s (at most 2)", seen.pauseSeconds);
            console.check("Wins dropped unsaved", unsaved == 0, "%,.0f", unsaved);
            console.check("Requests without a permit", withoutPermit == 0, "%,.0f", withoutPermit);
            console.check(
                    "Recovery",
                    seen.wellAfterSeconds < RECOVERY_SECONDS,
                    "bidding in full with empty spools after %d s; they held at most %.0f MB",
                    seen.wellAfterSeconds,
                    seen.mostSpoolBytes / 1e6);
            console.keep("pause_s", seen.pauseSeconds);
            console.keep("recovery_s", (double) seen.wellAfterSeconds);
        });
    }

    /** Without a given capacity, it takes the best five seconds for it. */
    private static void printWins(Trial trial, int from, int end, @Nullable Double capacity, Console console) {
        Tally all = trial.series().between(from, end);
        double mean = all.get(WINS_ACKNOWLEDGED) / (double) (end - from);
        IntSummaryStatistics fives = IntStream.rangeClosed(from, end - 5)
                .map(start -> (int) trial.series().between(start, start + 5).get(WINS_ACKNOWLEDGED) / 5)
                .summaryStatistics();
        double most = capacity != null ? capacity : fives.getMax();
        console.check(
                "Wins acknowledged",
                mean > 0 && mean >= 0.9 * most,
                "%,.0f a second, %.0f%% of %,.0f; %,d to %,d over five seconds; p99 %.0f ms; %,d attempts failed",
                mean,
                100 * mean / most,
                most,
                fives.getMin(),
                fives.getMax(),
                all.winMillis(99),
                all.get(WIN_FAILURES));
        console.figure("Requests bid on", "%.0f%%", 100 * all.share(REQUESTS_BID_ON, REQUESTS));
        console.keep("win_rate", mean);
    }

    /** On one machine, only a ledger that is short of processors falls behind its bidders. */
    private static void confineLedger(Bench bench) throws IOException, InterruptedException {
        String cpus = bench.options().ledgerCpus;
        if (cpus != null) {
            bench.rig().cluster().confine("ledger", cpus);
        }
    }

    private static double ofBidders(Bench bench, String metric, String labels) throws IOException {
        double sum = 0;
        for (ClusterFile.Node bidder : bidders(bench)) {
            sum += Metrics.sum(bidder, "tamberlane_bidder_" + metric, labels);
        }
        return sum;
    }

    private static List<ClusterFile.Node> bidders(Bench bench) {
        return bench.rig().cluster().file().withRole("bidder");
    }
}
