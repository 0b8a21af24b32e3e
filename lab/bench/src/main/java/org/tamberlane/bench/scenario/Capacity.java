package org.tamberlane.bench.scenario;

import static org.tamberlane.bench.scenario.Bench.phase;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS_BID_ON;

import java.io.IOException;
import java.util.List;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.play.Phase;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.summary.Tally;

/**
 * Finds the highest rate that one bidder carries: p99 within 15 ms, under 0.1% of answers late, and no real fall in
 * bids, since a bidder that sheds load answers quickly too. One bidder takes it all, because one machine cannot play
 * three times the capacity of four.
 */
final class Capacity {
    private static final int PROBE_SECONDS = 5;
    private static final double CLIMB = 1.5;
    private static final double PRECISION = 1.06;
    private static final double LEAST_RATE = 100;

    private Capacity() {}

    /** Leaves the bidder warm. With {@code --capacity}, that is all it does. */
    static double of(Bench bench) throws IOException, InterruptedException {
        Double given = bench.options().capacity;
        double rate = given != null ? given / 2 : bench.options().rate() / 4;
        bench.console().step("Warming one bidder up at %,.0f requests a second", rate);
        Trial warmUp = play(bench, Bench.warmedUp(phase(rate, 3)));
        if (given != null) {
            return given;
        }
        double bidShare = warmUp.series()
                .between(Bench.WARM_UP_SECONDS, Integer.MAX_VALUE)
                .share(REQUESTS_BID_ON, REQUESTS);
        double carried = 0;
        double tooMuch = Double.POSITIVE_INFINITY;
        while (tooMuch > carried * PRECISION) {
            if (carries(bench, rate, bidShare)) {
                carried = rate;
            } else {
                tooMuch = rate;
            }
            rate = Double.isInfinite(tooMuch) ? carried * CLIMB : (carried + tooMuch) / 2;
            if (rate < LEAST_RATE) {
                throw new UserError("no rate was carried within 15 ms; is the machine busy?");
            }
        }
        return carried;
    }

    /** A second try keeps one stall of a shared machine from ending the climb. */
    private static boolean carries(Bench bench, double rate, double bidShare) throws IOException, InterruptedException {
        boolean atFirstTry = probe(bench, rate, bidShare);
        return atFirstTry || probe(bench, rate, bidShare);
    }

    private static boolean probe(Bench bench, double rate, double bidShare) throws IOException, InterruptedException {
        Tally tally =
                play(bench, List.of(phase(rate, 1 + PROBE_SECONDS))).series().between(1, 1 + PROBE_SECONDS);
        double bidOn = tally.share(REQUESTS_BID_ON, REQUESTS);
        bench.console()
                .step(
                        "%,9.0f a second: %s; %.2f%% late, %.1f%% bid on",
                        rate, tally.latencies(), 100 * tally.missedShare(), 100 * bidOn);
        return tally.answerMillis(99) <= 15 && tally.missedShare() < 0.001 && bidOn >= 0.95 * bidShare;
    }

    /** Notices come within a second, so that one probe soon follows another. */
    private static Trial play(Bench bench, List<Phase> phases) throws IOException, InterruptedException {
        var plan = new Plan(
                bench.workload().with("max_notice_delay_seconds", 1),
                bench.oneBidder(),
                bench.rig().record(),
                phases);
        return bench.rig().play(plan.connections(bench.options().connections).pipelineLosses(), Trial.Script.NONE);
    }
}
