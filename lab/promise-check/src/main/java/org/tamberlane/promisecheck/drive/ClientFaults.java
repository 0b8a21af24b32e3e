package org.tamberlane.promisecheck.drive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.promisecheck.cluster.Cluster;
import org.tamberlane.promisecheck.cluster.Commands;
import org.tamberlane.promisecheck.cluster.Disks;
import org.tamberlane.promisecheck.cluster.HttpsBidder;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Command;
import org.tamberlane.promisecheck.history.History.Condition;

/** Senders of wins that don't wait for an answer, and the product's own commands, each at a bad time. */
record ClientFaults(Cluster cluster, Disruptions disrupt, Targets targets, Tasks tasks, History history) {
    private static final String STOPPED_EXCHANGE = "final-losses";

    void cause(Fault fault) throws IOException, InterruptedException {
        Node bidder = targets.bidder();
        switch (fault) {
            case SENDERS_LEAVE -> {
                try (Senders first = senders(bidder);
                        Senders second = senders(bidder)) {
                    first.sendAndLeave("plain HTTP");
                    disrupt.freeze(List.of(bidder), 500, () -> second.sendAndLeave("plain HTTP, frozen"));
                    cutAndWait(1000);
                }
            }
            case SENDERS_LEAVE_TLS -> overTls();
            case STALLED_UPLOADS -> besideStalledUploads();
            case STOP_WITH_WINS_UNREAD -> {
                try (Senders senders = senders(bidder)) {
                    disrupt.freeze(List.of(bidder), 0, () -> {
                        senders.sendAndLeave("a stop");
                        cluster.signal("TERM", List.of(bidder));
                    });
                    cutAndWait(0);
                    cluster.awaitExit(List.of(bidder));
                }
                cluster.start(bidder);
            }
            case FULL_DISK -> withFullDisk();
            case SLOW_DISK -> withSlowDisk();
            case COMMANDS_AT_FROZEN_LEADER -> commandsAtFrozenLeader();
            default -> throw new IllegalArgumentException(fault.name());
        }
    }

    private void overTls() throws IOException, InterruptedException {
        try (var https = HttpsBidder.start(cluster, targets.bidder());
                Senders first = senders(https.node());
                Senders second = senders(https.node())) {
            first.shakeHands(https.client());
            second.shakeHands(https.client());
            first.sendAndLeave("TLS");
            disrupt.freeze(List.of(https.node()), 500, () -> second.sendAndLeave("TLS, frozen"));
            cutAndWait(1000);
        }
    }

    /** Uploads that show no key stop midway, in sizes that would fill any room for unfinished requests to the brim. */
    private void besideStalledUploads() throws IOException, InterruptedException {
        URI url = targets.bidder().bidUrl("default");
        List<Socket> stalled = new ArrayList<>();
        try (Senders senders = senders(targets.bidder())) {
            for (int size : new int[] {1_000_000, 60_000, 4000, 300}) {
                byte[] upload = ("POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1048576\r\n\r\n"
                                + " ".repeat(size))
                        .getBytes(ISO_8859_1);
                for (int i = 0; i < 100; i++) {
                    var socket = new Socket(url.getHost(), url.getPort());
                    stalled.add(socket);
                    tasks.start(() -> {
                        try {
                            socket.getOutputStream().write(upload);
                        } catch (IOException refused) {
                            // The bidder may drop such a connection at any time.
                        }
                    });
                }
                Thread.sleep(300);
            }
            senders.sendAndLeave("stalled uploads");
            cutAndWait(2000);
        } finally {
            for (Socket socket : stalled) {
                socket.close();
            }
        }
    }

    /** The ledger is out of reach until the bidder has stopped, so only the disk can carry the wins over. */
    private void withFullDisk() throws IOException, InterruptedException {
        Node bidder = bidderOfMinorRegion();
        var disks = new Disks(cluster);
        try (Senders senders = senders(bidder)) {
            whileCutOff(bidder, () -> {
                disks.fill(bidder);
                senders.sendAndLeave("a full disk");
                Thread.sleep(5000);
                disks.clear(bidder);
            });
        }
    }

    private void withSlowDisk() throws IOException, InterruptedException {
        new Disks(cluster).restartWithSlowSyncs(bidderOfMinorRegion());
        Node bidder = bidderOfMinorRegion();
        var line = new NoticeLine(bidder);
        try (Senders senders = senders(bidder)) {
            whileCutOff(bidder, () -> {
                for (int i = 0; i < 900; i++) {
                    tasks.start(() -> line.repeat(senders.anyWin().url(), 300));
                }
                Thread.sleep(1500);
                senders.sendAndLeave("a slow disk and a flood of repeats");
                Thread.sleep(2500);
            });
        }
    }

    private void whileCutOff(Node bidder, Tasks.Task task) throws IOException, InterruptedException {
        disrupt.partition(bidder.region(), () -> {
            targets.cuts().singly(Targets.insideFirst(bidder.region(), targets.ledgers()));
            task.run();
            cluster.command("stop", bidder.name());
        });
        cluster.start(bidder);
    }

    private void commandsAtFrozenLeader() throws IOException, InterruptedException {
        var nodes = new ArrayList<>(targets.followers());
        nodes.addFirst(targets.leader());
        var commands = new Commands(cluster, nodes);
        disrupt.freeze(List.of(targets.leader()), 0, () -> {
            targets.cuts().singly(targets.followers());
            targets.cuts().importPause(commands);
            Command stop = commands.run("", "bidding", "stop", "--exchange", STOPPED_EXCHANGE);
            history.commands().add(stop);
            long from = History.now();
            Thread.sleep(3000);
            disrupt.ended(Condition.STOPPED, STOPPED_EXCHANGE, from);
        });
        cluster.run(List.of(
                "bin/tamberlane",
                "bidding",
                "start",
                "--exchange",
                STOPPED_EXCHANGE,
                "--dir",
                cluster.dir().toString()));
    }

    private Senders senders(Node taker) throws IOException, InterruptedException {
        return new Senders(cluster.nodes("bidder"), taker, history);
    }

    private Node bidderOfMinorRegion() throws IOException {
        return Targets.insideFirst(targets.minorRegion(), cluster.nodes("bidder"))
                .getFirst();
    }

    private void cutAndWait(long millis) throws InterruptedException {
        targets.cuts().singly(targets.ledgers());
        Thread.sleep(millis);
    }
}
