package org.tamberlane.promisecheck.drive;

import static org.tamberlane.promisecheck.history.History.HORIZON;
import static org.tamberlane.promisecheck.history.History.SECOND;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tamberlane.promisecheck.cluster.Cluster;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Condition;

/** Faults that come between a win and the money that is held for it. */
record SpoolFaults(
        Cluster cluster, Disruptions disrupt, Targets targets, Notices notices, Tasks tasks, History history) {
    /** Leaves much of the ledger uncompiled, so that one machine can bring more wins than it commits. */
    private static final String SLOW_LEDGER = Stream.of(
                    "org.tamberlane.books.*", "org.tamberlane.escrow.*", "java.util.*", "java.lang.String*")
            .map(classes -> " -XX:CompileCommand=exclude," + classes + "::*")
            .collect(Collectors.joining("", "-XX:CompileCommand=quiet", ""));

    void cause(Fault fault) throws IOException, InterruptedException {
        switch (fault) {
            case OTHER_WIN_WINDOW -> otherWindow();
            case BACKLOG -> backlog();
            case PARTITION_PAST_HORIZON ->
                disrupt.partition(targets.minorRegion(), () -> {
                    targets.cuts().singly(Targets.insideFirst(targets.minorRegion(), targets.ledgers()));
                    tasks.sleep(HORIZON + 35 * SECOND);
                    // The spool alone must carry the wins over.
                    disrupt.crash(
                            Targets.only(
                                    cluster.nodes("bidder"),
                                    node -> node.region().equals(targets.minorRegion())),
                            () -> {});
                });
            case WIN_FLOOD -> flood();
            case NOTICES_STOP -> stopNotices();
            default -> throw new IllegalArgumentException(fault.name());
        }
    }

    private void otherWindow() throws IOException, InterruptedException {
        Node bidder = targets.bidder();
        Process process = cluster.restartWithOwnFile(bidder, file -> Cluster.withWinWindow(file, 90));
        long from = History.now();
        try {
            cluster.awaitReady();
            targets.cuts().singly(targets.ledgers());
            Thread.sleep(5000);
        } finally {
            process.destroyForcibly().waitFor();
        }
        disrupt.ended(Condition.OTHER_WINDOW, bidder.region(), from);
        cluster.start(bidder);
    }

    /** Fills one bidder's spool with one campaign's wins and starves it, while another bidder dies holding money. */
    private void backlog() throws IOException, InterruptedException {
        Node slow = targets.bidder();
        notices.swamp(slow.region());
        Thread.sleep(2000);
        disrupt.breakLinks(
                List.of("cut", slow.name(), "broker"), List.of(slow.region()), List.of(), () -> Thread.sleep(8000));
        long until = History.now() + 62 * SECOND;
        tasks.start(() -> watchSpool(slow, until));
        tasks.start(() -> disrupt.crash(
                Targets.outside(slow.region(), cluster.nodes("bidder")).subList(0, 1),
                () -> targets.cuts().singly(targets.ledgers())));
        while (History.now() < until) {
            // Longer than a window of notices allows, or the spool would drain.
            disrupt.freeze(List.of(slow), 1500, () -> {});
            Thread.sleep(40);
        }
        notices.swamp("");
    }

    private void flood() throws IOException, InterruptedException {
        cluster.restart(cluster.nodes("ledger"), SLOW_LEDGER);
        var flood = new Flood(cluster.nodes("bidder"), history, tasks);
        flood.collectBids();
        flood.sendWins();
        Thread.sleep(1000);
        targets.cuts().singly(targets.ledgers());
        Thread.sleep(2500);
        flood.awaitHalfOfTheAnswers();
        cluster.restart(cluster.nodes("ledger"), ""); // The wins that still wait get 503.
        flood.awaitAnswers();
    }

    /** Neither an outage nor a restart in the middle may set back the count of bids that brought no win. */
    private void stopNotices() throws IOException, InterruptedException {
        String region = targets.bidder().region();
        long from = History.now();
        notices.silence(region);
        tasks.sleep(280 * SECOND);
        disrupt.partition(targets.minorRegion(), () -> {
            targets.cuts().singly(Targets.insideFirst(targets.minorRegion(), targets.ledgers()));
            Thread.sleep(5000);
        });
        disrupt.crash(List.of(targets.leader(), targets.bidder()), () -> {});
        tasks.sleep(from + 680 * SECOND - History.now());
        disrupt.ended(Condition.NO_NOTICES, region, from);
        notices.silence("");
    }

    private void watchSpool(Node bidder, long until) throws InterruptedException {
        while (History.now() < until) {
            long from = History.now();
            if (Cluster.gauge(bidder, "tamberlane_bidder_spool_bytes") > 0 && tasks.sleep(SECOND)) {
                disrupt.ended(Condition.BACKLOG, bidder.region(), from);
            } else {
                Thread.sleep(200);
            }
        }
    }
}
