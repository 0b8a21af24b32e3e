package org.tamberlane.bench.scenario;

import static org.tamberlane.exchange.summary.Tally.Count.BIDS;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS_BID_ON;
import static org.tamberlane.exchange.summary.Tally.Count.WINS;

import java.io.IOException;
import org.tamberlane.audit.reference.Delivery;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.exchange.summary.Tally;

/** The main benchmark: a steady rate over all bidders, and then the same over the floor. */
final class Steady implements Scenario {
    @Override
    public boolean reportsDelivery() {
        return true;
    }

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        Console console = bench.console();
        SteadyRun run = SteadyRun.play(bench);
        return run.findings(report -> {
            // The default workload is held to a shape, so that its figure can't be had with cheap no-bids.
            if (bench.workload().field() == null) {
                printShape(run.trial().series().between(run.from(), run.to()), report.delivery(), console);
                console.gap();
            }
            run.printSpeed(console);
            console.figure(
                    "Delivered",
                    "%.1f%% of what a central counter would have spent",
                    100 * report.delivery().total().share());
            console.figure("", "(it frees a lost bid's money about 20 s sooner, which a short win window magnifies)");
            console.figure(
                    "Money bid",
                    "%.1f%% of a counter with the same hold, with no campaign counted above it",
                    100 * report.delivery().total().moneyBidShare());
            console.figure(
                    "Furthest lead",
                    "%.1f%% of a paced campaign's budget ahead of its plan",
                    100 * report.delivery().total().lead());
        });
    }

    /** Shares of requests and bids are those of the measured time; campaigns are counted over the whole run. */
    private static void printShape(Tally measured, Delivery delivery, Console console) {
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
}
