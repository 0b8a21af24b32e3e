package org.tamberlane.bench.scenario;

import static org.tamberlane.bench.scenario.Bench.WARM_UP_SECONDS;
import static org.tamberlane.bench.scenario.Bench.phase;
import static org.tamberlane.exchange.summary.Tally.Count.BIDS;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS_BID_ON;
import static org.tamberlane.exchange.summary.Tally.Count.WINS;

import java.io.IOException;
import java.util.List;
import org.tamberlane.audit.reference.Delivery;
import org.tamberlane.bench.floor.Floor;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.summary.Tally;

/** The main benchmark: a steady rate over all bidders, and then the same over the floor. */
final class Steady implements Scenario {
    private static final int FLOOR_WARM_UP_SECONDS = 7;
    private static final int FLOOR_SECONDS = 8;

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        double rate = bench.options().rate();
        int seconds = bench.options().seconds();
        int end = WARM_UP_SECONDS + seconds;
        Console console = bench.console();
        console.step(
                "Playing %,.0f requests a second with seed %d: %d s to warm up, %d s measured",
                rate, bench.workload().seed(), WARM_UP_SECONDS, seconds);
        Trial trial =
                bench.rig().play(bench.plan(bench.targets(), Bench.warmedUp(phase(rate, seconds))), Trial.Script.NONE);
        console.step("Measuring the floor");
        Trial floor = floor(bench, rate);
        return Findings.of(trial, WARM_UP_SECONDS, end, report -> {
            printShape(trial, end, report.delivery(), console);
            console.gap();
            printSpeed(trial, floor, end, console);
            console.figure(
                    "Delivered",
                    "%.1f%% of what a central counter would have spent",
                    100 * report.delivery().total().share());
            console.figure("", "(it frees a lost bid's money about 20 s sooner, which a short win window magnifies)");
        });
    }

    private static Trial floor(Bench bench, double rate) throws IOException, InterruptedException {
        try (var floor = new Floor(bench.targets(), bench.options().cluster().bidderThreads())) {
            var phases = List.of(phase(rate / 4, 2), phase(rate, FLOOR_WARM_UP_SECONDS - 2 + FLOOR_SECONDS));
            Plan plan = new Plan(
                    bench.workload(),
                    floor.targets(),
                    bench.rig().cluster().dir().resolve("floor"),
                    phases);
            return Trial.run(plan.connections(bench.options().connections), floor::servers, Trial.Script.NONE);
        }
    }

    /** Shares of requests and bids are those of the measured time; campaigns are counted over the whole run. */
    private static void printShape(Trial trial, int end, Delivery delivery, Console console) {
        Tally measured = trial.series().between(WARM_UP_SECONDS, end);
        double bidOn = measured.share(REQUESTS_BID_ON, REQUESTS);
        double won = measured.share(WINS, BIDS);
        double largest = delivery.mostBids() / (double) delivery.total().bids();
        double limited = delivery.budgetLimited() / (double) delivery.campaignsThatBid();
        console.check("Requests bid on", bidOn >= 0.3, "%.1f%% (at least 30%%)", 100 * bidOn);
        console.check("Bids won", won >= 0.05, "%.1f%% (at least 5%%)", 100 * won);
        console.check("Largest campaign", largest <= 1 / 3.0, "%.1f%% of bids (at most a third)", 100 * largest);
        console.check(
                "Campaigns that bid",
                delivery.campaignsThatBid() >= 2000,
                "%,d (thousands)",
                delivery.campaignsThatBid());
        console.check(
                "Limited by their budget", limited >= 0.25, "%.1f%% of those (at least a quarter)", 100 * limited);
    }

    private static void printSpeed(Trial trial, Trial floor, int end, Console console) {
        Figures.printLoad(trial, WARM_UP_SECONDS, end, console);
        int floorEnd = FLOOR_WARM_UP_SECONDS + FLOOR_SECONDS;
        double least = floor.answersPerCpuSecond(_ -> true, FLOOR_WARM_UP_SECONDS, floorEnd);
        double bidders = trial.answersPerCpuSecond("bidder"::equals, WARM_UP_SECONDS, end);
        double all = trial.answersPerCpuSecond(_ -> true, WARM_UP_SECONDS, end);
        console.figure(
                "Generator",
                "%,.0f requests per CPU-second, not counted",
                trial.series().total().sent() * 1e9 / trial.generatorCpu().toNanos());
        console.figure(
                "Floor",
                "%,.0f answers/CPU-s; %s",
                least,
                floor.series().between(FLOOR_WARM_UP_SECONDS, floorEnd).latencies());
        console.figure("Bidders alone", "%,.0f answers/CPU-s, %.0f%% of the floor", bidders, 100 * bidders / least);
        console.figure("All server processes", "%,.0f answers/CPU-s, %.0f%% of the floor", all, 100 * all / least);
    }
}
