package org.tamberlane.bench.scenario;

import static org.tamberlane.bench.scenario.Bench.phase;
import static org.tamberlane.exchange.summary.Tally.Count.REPEATS_ACKNOWLEDGED;
import static org.tamberlane.exchange.summary.Tally.Count.WINS_ACKNOWLEDGED;
import static org.tamberlane.exchange.summary.Tally.Count.WIN_FAILURES;

import java.io.IOException;
import java.util.Arrays;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.summary.Tally;
import org.tamberlane.exchange.workload.WorkloadSpec;

/** Every request is bid on and every bid wins; then acknowledged notices are sent again at the same rate besides. */
final class WinStorm implements Scenario {
    private static final double WINS_PER_SECOND = 120_000;
    private static final int STORM_SECONDS = 10;
    private static final int THREE_ROUND_TRIPS_MILLIS = 450;

    /** A notice takes a trip across regions, so tens of thousands are under way: more than a process has sockets. */
    private static final int NOTICE_CONNECTIONS = 1_000;

    private static final int NOTICE_PIPELINE = 64;

    @Override
    public WorkloadSpec adapt(WorkloadSpec workload) {
        return workload.with("bid_on_everything", true).with("win_share", 1);
    }

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        double rate = bench.options().rateOr(WINS_PER_SECOND);
        Bench.Course course = bench.warmedUp(
                bench.targets(),
                phase(rate, bench.options().seconds()),
                phase(rate, STORM_SECONDS).withReplays(rate));
        int from = course.from();
        int stormStart = from + bench.options().seconds();
        int end = stormStart + STORM_SECONDS;
        bench.console().step("Playing %,.0f winning requests a second, and then a replay storm", rate);
        Plan plan = bench.plan(bench.targets(), course.phases()).noticeConnections(NOTICE_CONNECTIONS, NOTICE_PIPELINE);
        Trial trial = bench.play(plan);
        double[] gaps = BidGaps.longestSeconds(
                bench.rig().record(), trial.part(), bench.options().cluster().shards(), from, end);
        double gap = Arrays.stream(gaps).max().orElseThrow();
        return Findings.of(trial, from, stormStart, _ -> {
            Figures.printLoad(trial, from, stormStart, bench.console());
            print("Wins", "", trial.series().between(from, stormStart), stormStart - from, rate, bench.console());
            print(
                    "Wins in the storm",
                    "storm.",
                    trial.series().between(stormStart, end),
                    STORM_SECONDS,
                    rate,
                    bench.console());
            bench.console().check("Permits unharmed", gap < 0.1, "no bidder went more than %.3f s without a bid", gap);
            bench.console().keep("gap_s", gap);
        });
    }

    private static void print(String label, String prefix, Tally tally, int seconds, double rate, Console console) {
        long wins = tally.get(WINS_ACKNOWLEDGED) / seconds;
        console.check(
                label,
                wins >= rate && tally.get(WIN_FAILURES) == 0 && tally.winMillis(99) <= THREE_ROUND_TRIPS_MILLIS,
                "%,d and %,d repeats acknowledged a second, p99 %.0f ms (at most %d); %,d attempts failed",
                wins,
                tally.get(REPEATS_ACKNOWLEDGED) / seconds,
                tally.winMillis(99),
                THREE_ROUND_TRIPS_MILLIS,
                tally.get(WIN_FAILURES));
        console.figure(
                "Requests meanwhile", "%s; %.3f%% late or unanswered", tally.latencies(), 100 * tally.missedShare());
        Figures.keepLatency(prefix, tally, console);
        console.keep(prefix + "win_rate", (double) wins);
        console.keep(prefix + "repeat_rate", tally.get(REPEATS_ACKNOWLEDGED) / (double) seconds);
        console.keep(prefix + "win_p99", tally.winMillis(99));
        console.keep(prefix + "win_failures", (double) tally.get(WIN_FAILURES));
    }
}
