package org.tamberlane.promisecheck.drive;

import static org.tamberlane.promisecheck.history.History.SECOND;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.tamberlane.promisecheck.cluster.Admin;
import org.tamberlane.promisecheck.cluster.Cluster;
import org.tamberlane.promisecheck.cluster.Diagnosis;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.WinLine;
import org.tamberlane.promisecheck.history.Scenario;

/** One run: start a cluster, load it, cause the faults, let the money settle, and read the books. */
public final class Run {
    /** Longer than a lease, 30 s and the win window, so that the last fault's money is due back. */
    private static final long SETTLING_MILLIS = 55_000;

    private Run() {}

    public static History record(Cluster cluster, Scenario scenario, long seed, int shards, boolean withFees)
            throws IOException, InterruptedException {
        History history = History.empty(scenario);
        var random = new SplittableRandom(seed);
        var tasks = new Tasks(history);
        cluster.command(
                "up",
                "--win-window=" + History.WIN_WINDOW / SECOND + "s",
                "--horizon=" + History.HORIZON / SECOND + "s",
                "--bidder-threads=2",
                "--shards=" + shards);
        var admin = new Admin(cluster.adminToken());
        var diagnosis = new Diagnosis(cluster, admin);
        List<Node> ledgers = cluster.nodes("ledger");
        var calendar = Calendar.begin(cluster, history);
        var campaigns = new Campaigns(random.split(), history, calendar.zone().getId(), withFees);
        admin.write(ledgers, "POST", "/v1/campaigns", "application/x-ndjson", campaigns.jsonLines());
        var notices = new Notices(cluster.nodes("bidder"), history, tasks);
        for (Node bidder : cluster.nodes("bidder")) {
            var loop = new BidLoop(bidder, campaigns, notices, history, random.split());
            tasks.start(Thread.ofPlatform().daemon(), () -> loop.runWhile(tasks::running));
        }
        for (Node ledger : ledgers) {
            tasks.start(() -> watchSpend(admin, ledger, history, tasks));
        }
        if (scenario == Scenario.CONVERSIONS) {
            Visitors.start(cluster.nodes("bidder"), history, tasks, random.split());
        }
        Thread.sleep(8000);
        try {
            new Faults(cluster, admin, history, tasks, campaigns, notices, calendar, random.split()).causeAll();
        } catch (IOException failure) {
            history.mishaps().add(failure.getMessage() + ". " + diagnosis.state());
            cluster.command("heal"); // or the broken links would keep the books from being read
        }
        Thread.sleep(SETTLING_MILLIS);
        calendar.endCertainty(History.now());
        tasks.stop();
        Thread.sleep(5000); // for notices that got no answer, or 503
        printSpools(cluster);
        for (Node ledger : ledgers) {
            try {
                List<WinLine> wins = admin.wins(ledger);
                history.winLogByReplica().put(ledger.name(), wins);
                if (scenario == Scenario.CONVERSIONS) {
                    history.countedByReplica().put(ledger.name(), admin.counted(ledger));
                }
                Set<String> dates = new TreeSet<>();
                history.days().forEach(day -> dates.add(day.date()));
                wins.forEach(win -> dates.add(win.day()));
                for (String date : dates) {
                    history.finalSpend().addAll(admin.spend(ledger, date));
                }
            } catch (IOException failure) {
                history.mishaps().add(ledger.name() + "'s books could not be read: " + failure.getMessage());
            }
        }
        if (!history.mishaps().isEmpty()) {
            history.mishaps().add("At the end: " + diagnosis.state());
        }
        return history;
    }

    /** Tells a slow drain from a loss, if wins turn out to be missing. Either fails the check. */
    private static void printSpools(Cluster cluster) throws IOException, InterruptedException {
        for (Node bidder : cluster.nodes("bidder")) {
            if (Cluster.gauge(bidder, "tamberlane_bidder_spool_bytes") > 0) {
                System.out.println("The spool of " + bidder.name() + " is not empty yet");
            }
        }
    }

    private static void watchSpend(Admin admin, Node ledger, History history, Tasks tasks) throws InterruptedException {
        while (tasks.sleep(SECOND)) {
            try {
                history.spendReads().addAll(admin.spend(ledger));
            } catch (IOException down) {
                // A node may refuse a read during a fault. It must not give a wrong one.
            }
        }
    }
}
