package org.tamberlane.bench.scenario;

import static org.tamberlane.exchange.summary.Tally.Count.BIDS;
import static org.tamberlane.exchange.summary.Tally.Count.NOT_SENT;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS_BID_ON;
import static org.tamberlane.exchange.summary.Tally.Count.WINS_ACKNOWLEDGED;
import static org.tamberlane.exchange.summary.Tally.Count.WIN_FAILURES;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.exchange.play.Phase;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.summary.Tally;

/** One bidder at its capacity, then at 130% and at 300% of it, with a rest at 60% after each. */
final class Overload implements Scenario {
    private static final int SECONDS = 10;
    private static final int AT_130 = SECONDS;
    private static final int AT_300 = 3 * SECONDS;
    private static final int AFTER = 4 * SECONDS;

    /** Few connections would hold the load back in the generator, out of the bidder's sight. */
    static final int LEAST_CONNECTIONS = 5_000;

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        double capacity = bench.capacity();
        List<Phase> phases = Stream.of(1.0, 1.3, 0.6, 3.0, 0.6)
                .map(share -> Bench.phase(share * capacity, SECONDS))
                .toList();
        bench.console().step("Playing 100%%, 130%%, 60%%, 300%% and 60%% of %,.0f requests a second", capacity);
        Plan plan = bench.plan(bench.oneBidder(), phases)
                .connections(Math.max(LEAST_CONNECTIONS, bench.options().connections));
        Trial trial = bench.play(plan);
        return Findings.of(trial, 0, SECONDS, _ -> {
            Figures.printCapacity(capacity, bench);
            print130(trial, bench.console());
            print300(trial, bench.console());
        });
    }

    private static void print130(Trial trial, Console console) {
        Tally tally = trial.series().between(AT_130, AT_130 + SECONDS);
        double ofPeak =
                tally.get(BIDS) / (double) trial.series().between(0, SECONDS).get(BIDS);
        console.check(
                "Late at 130%",
                tally.missedShare() < 0.01, "%.2f%% (under 1%%); %s", 100 * tally.missedShare(), tally.latencies());
        console.check("Bids at 130%", ofPeak >= 0.5, "%.0f%% of the rate at capacity (at least half)", 100 * ofPeak);
        Figures.keepLatency("130.", tally, console);
        console.keep("130.bids_of_peak", ofPeak);
    }

    private static void print300(Trial trial, Console console) {
        Tally tally = trial.series().between(AT_300, AFTER);
        console.figure(
                "At 300%",
                "%.1f%% late or unanswered, including %.1f%% not sent; %,d bids a second",
                100 * tally.missedShare(),
                100 * tally.share(NOT_SENT, REQUESTS),
                tally.get(BIDS) / SECONDS);
        console.figure(
                "Bidder memory",
                "%d MB before, %d MB at 300%%",
                trial.meter().peakMegabytes("bidder", 0, AT_300),
                trial.meter().peakMegabytes("bidder", AT_300, AFTER));
        console.check(
                "Notices at 300%",
                tally.get(WINS_ACKNOWLEDGED) > 0 && tally.get(WIN_FAILURES) == 0,
                "%,d acknowledged, p99 %.0f ms; %,d attempts failed",
                tally.get(WINS_ACKNOWLEDGED),
                tally.winMillis(99),
                tally.get(WIN_FAILURES));
        double usualBidShare =
                trial.series().between(AT_300 - SECONDS / 2, AT_300).share(REQUESTS_BID_ON, REQUESTS);
        Tally after = trial.series().between(AFTER + 1, AFTER + 2);
        double bidShare = after.share(REQUESTS_BID_ON, REQUESTS);
        console.check(
                "1 s after the end",
                after.answerMillis(99) < 15 && after.missedShare() < 0.001 && bidShare >= 0.95 * usualBidShare,
                "p99 %.2f ms; %.1f%% bid on, against %.1f%% before",
                after.answerMillis(99),
                100 * bidShare,
                100 * usualBidShare);
        console.keep("300.late", tally.missedShare());
        console.keep("300.not_sent", tally.share(NOT_SENT, REQUESTS));
        console.keep("300.bid_rate", tally.get(BIDS) / (double) SECONDS);
        console.keep("300.bidder_mb", (double) trial.meter().peakMegabytes("bidder", AT_300, AFTER));
        console.keep("300.win_failures", (double) tally.get(WIN_FAILURES));
        console.keep("after.p99", after.answerMillis(99));
        console.keep("after.bids_of_usual", bidShare / usualBidShare);
    }
}
