package org.tamberlane.bench.scenario;

import static org.tamberlane.bench.scenario.Bench.phase;
import static org.tamberlane.exchange.summary.Tally.Count.REPEATS_ACKNOWLEDGED;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS_BID_ON;
import static org.tamberlane.exchange.summary.Tally.Count.WIN_FAILURES;

import java.io.IOException;
import java.util.List;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.exchange.play.Exchange;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.play.Target;
import org.tamberlane.exchange.summary.Series;
import org.tamberlane.exchange.summary.Tally;

/** One bidder has the steady load. Then 200 more connections pipeline repeats of acknowledged wins at it. */
final class RepeatFlood implements Scenario {
    private static final int CONNECTIONS = 200;
    private static final int PIPELINE = 128;
    private static final double REPEATS_PER_SECOND = 300_000;

    /** The flood's own requests, which win the bids that it repeats. */
    private static final double REQUESTS_PER_SECOND = 2_000;

    private static final int MOST_P99_MILLIS = 15;

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        int seconds = bench.options().seconds();
        List<Target> targets = bench.oneBidder();
        Bench.Course course = bench.warmedUp(targets, phase(bench.options().rateOr(bench.rate() / 4), 2 * seconds));
        int floodStart = course.from() + seconds;
        int end = floodStart + seconds;
        Plan flood = bench.briefPlan(
                        targets.subList(0, 1),
                        List.of(
                                phase(REQUESTS_PER_SECOND, floodStart),
                                phase(1, seconds).withReplays(REPEATS_PER_SECOND)))
                .generator(1)
                .threads(2)
                .noticeConnections(CONNECTIONS, PIPELINE);
        bench.console().step("Playing requests to one bidder, and then a flood of repeated wins besides");
        Trial trial;
        Tally repeats;
        try (Exchange flooding = Exchange.start(flood)) {
            trial = bench.play(bench.plan(targets, course.phases()));
            flooding.await();
            repeats = Series.read(flood.record(), flooding.part()).between(floodStart, end);
        }
        return Findings.of(trial, floodStart, end, _ -> {
            Console console = bench.console();
            Tally before = trial.series().between(course.from(), floodStart);
            Tally during = trial.series().between(floodStart, end);
            double share = during.share(REQUESTS_BID_ON, REQUESTS) / before.share(REQUESTS_BID_ON, REQUESTS);
            Figures.printLoad(trial, floodStart, end, console);
            console.figure("Repeats", "%,d acknowledged a second", repeats.get(REPEATS_ACKNOWLEDGED) / seconds);
            console.check("Bids in the flood", share >= 0.95, "%.1f%% of those before it (at least 95)", 100 * share);
            console.check(
                    "Requests in the flood",
                    during.answerMillis(99) <= MOST_P99_MILLIS,
                    "p99 %.1f ms (at most %d), and %.1f ms before it",
                    during.answerMillis(99),
                    MOST_P99_MILLIS,
                    before.answerMillis(99));
            console.figure(
                    "Other wins in the flood",
                    "p99 %.0f ms; %,d attempts failed",
                    during.winMillis(99),
                    during.get(WIN_FAILURES));
            console.keep("bid_share", share);
            Figures.keepLatency("", during, console);
        });
    }
}
