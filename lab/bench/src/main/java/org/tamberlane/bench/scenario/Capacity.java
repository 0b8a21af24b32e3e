package org.tamberlane.bench.scenario;

import static org.tamberlane.bench.scenario.Bench.phase;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS_BID_ON;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.exchange.play.Phase;
import org.tamberlane.exchange.play.Target;
import org.tamberlane.exchange.summary.Tally;

/**
 * Finds the highest rate that some bidders carry: p99 within 15 ms, under 0.1% of answers late, and no real fall in
 * bids, since a bidder that sheds load answers quickly too.
 */
record Capacity(Bench bench, List<Target> targets, int connections) {
    private static final Staircase COARSE = new Staircase(6, 1.25, 2);
    private static final Staircase FINE = new Staircase(6, 1.05, 4);

    /** Returns the share of requests that were bid on. */
    double warmUp(double rate) throws IOException, InterruptedException {
        bench.console().step("Warming up at %,.0f requests a second", rate);
        Bench.Course course = bench.warmedUp(targets, phase(rate, 2));
        return play(course.phases())
                .series()
                .between(course.from(), Integer.MAX_VALUE)
                .share(REQUESTS_BID_ON, REQUESTS);
    }

    /** Warms up at this rate, and searches from there. */
    double from(double rate) throws IOException, InterruptedException {
        double bidShare = warmUp(rate);
        Staircase.Climb climb = (rates, seconds) -> climb(rates, seconds, bidShare);
        double roughly = COARSE.highestCarried(rate * COARSE.rise(), climb);
        return FINE.highestCarried(roughly / FINE.rise(), climb);
    }

    private List<Boolean> climb(List<Double> rates, int seconds, double bidShare)
            throws IOException, InterruptedException {
        var phases = new ArrayList<>(List.of(phase(rates.getFirst() * 0.8, 1)));
        rates.forEach(rate -> phases.add(phase(rate, seconds)));
        Trial trial = play(phases);
        var carried = new ArrayList<Boolean>();
        for (double rate : rates) {
            int from = 1 + carried.size() * seconds;
            Tally tally = trial.series().between(from, from + seconds);
            double bidOn = tally.share(REQUESTS_BID_ON, REQUESTS);
            bench.console()
                    .step(
                            "%,9.0f a second: %s; %.2f%% late, %.1f%% bid on",
                            rate, tally.latencies(), 100 * tally.missedShare(), 100 * bidOn);
            carried.add(tally.answerMillis(99) <= 15 && tally.missedShare() < 0.001 && bidOn >= 0.95 * bidShare);
        }
        return carried;
    }

    private Trial play(List<Phase> phases) throws IOException, InterruptedException {
        return bench.play(bench.briefPlan(targets, phases).connections(connections));
    }
}
