package org.tamberlane.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;
import static org.tamberlane.system.operations.StandIn.SLOW_MILLIS;
import static org.tamberlane.system.operations.StandIn.bidRequest;
import static org.tamberlane.system.operations.StandIn.head;
import static org.tamberlane.system.operations.StandIn.send;
import static org.tamberlane.system.operations.StandIn.win;

import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.system.TestCluster;
import org.tamberlane.system.operations.Balancer.Front;

/** How the shipped configurations date requests, and what they do with a bid that is past its deadline. */
@Execution(ExecutionMode.SAME_THREAD)
class BalancerClocksTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    @TempDir
    Path dir;

    private StandIn standIn;

    @BeforeEach
    void startStandIn() throws Exception {
        assumeTrue(Balancer.areInstalled(), "needs haproxy, and nginx with Lua");
        standIn = new StandIn();
    }

    @AfterEach
    void stopStandIn() {
        if (standIn != null) {
            standIn.close();
        }
    }

    @ParameterizedTest
    @CsvSource({"haproxy, true", "haproxy, false", "nginx, true", "nginx, false"})
    void aPipelinedRequestIsDatedBeforeItsWaitAndTheNextIsNot(String program, boolean behindWin) throws Exception {
        String slow = behindWin ? win("slow") : bidRequest("slow");
        try (Balancer balancer = start(program)) {
            for (int gapMillis : List.of(0, 50)) {
                // A busy machine may make the balancer answer in the bidder's place, or date any request too early.
                TestCluster.await("a fresh date after a pipeline", PATIENCE, () -> {
                    standIn.stamps.clear();
                    try (Socket exchange = balancer.connect()) {
                        exchange.setTcpNoDelay(true);
                        send(exchange, gapMillis == 0 ? slow + bidRequest("behind") : slow);
                        Thread.sleep(gapMillis);
                        send(exchange, gapMillis == 0 ? "" : bidRequest("behind"));
                        long midway = System.currentTimeMillis() + SLOW_MILLIS / 2;
                        head(exchange);
                        head(exchange);
                        send(exchange, bidRequest("fresh"));
                        head(exchange);
                        if (!standIn.stamps.containsKey("behind")) {
                            return false;
                        }
                        assertThat(standIn.stamps.get("behind")).isLessThan(midway);
                        return standIn.stamps.getOrDefault("fresh", 0L) > midway;
                    }
                });
            }
        }
    }

    /** A long body is read apart from its head, and the blank line then stays in the kernel. */
    @ParameterizedTest
    @CsvSource({"haproxy, 2", "nginx, 2", "nginx, 5000"})
    void aBlankLineAfterABodyIsNoPipeline(String program, int length) throws Exception {
        String request = "POST /bid/a?next HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s\r\n"
                .formatted(length, "x".repeat(length));
        try (Balancer balancer = start(program);
                Socket exchange = balancer.connect()) {
            send(exchange, request);
            head(exchange);
            long afterFirst = System.currentTimeMillis() + 50;
            TestCluster.await("a later date", PATIENCE, () -> {
                send(exchange, request);
                head(exchange);
                return standIn.stamps.getOrDefault("next", 0L) > afterFirst;
            });
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5_000, 50_000})
    void nginxDatesARequestByItsFirstByteAndNotByABlankLineBeforeIt(int length) throws Exception {
        String request = "POST /bid/a?next HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s\r\n"
                .formatted(length, "x".repeat(length));
        try (Balancer balancer = start("nginx");
                Socket exchange = balancer.connect()) {
            exchange.setTcpNoDelay(true);
            send(exchange, request);
            head(exchange);
            TestCluster.await("a date after the gap", PATIENCE, () -> {
                Thread.sleep(SLOW_MILLIS);
                long began = System.currentTimeMillis();
                send(exchange, request.substring(0, 2));
                Thread.sleep(SLOW_MILLIS);
                send(exchange, request.substring(2));
                assertThat(head(exchange)).startsWith("HTTP/1.1 204");
                long stamp = standIn.stamps.getOrDefault("next", 0L);
                return Math.abs(stamp - began) < SLOW_MILLIS / 2;
            });
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"haproxy", "nginx"})
    void timeInTheAcceptQueueCounts(String program) throws Exception {
        List<Socket> crowd = new ArrayList<>();
        try (Balancer balancer = program.equals("nginx")
                ? start(program)
                : Balancer.patientHaproxy(dir, Collections.nCopies(3, standIn.bidder()))) {
            try (Socket first = balancer.connect()) {
                send(first, win("shows-that-it-runs"));
                head(first);
            }
            balancer.signal("STOP");
            for (int i = 0; i < 2_000; i++) {
                crowd.add(balancer.connect());
                send(crowd.getLast(), bidRequest(i));
            }
            long allSent = System.currentTimeMillis();
            Thread.sleep(SLOW_MILLIS);
            balancer.signal("CONT");
            for (Socket exchange : crowd) {
                assertThat(head(exchange)).startsWith("HTTP/1.1 204");
            }
            assertThat(Collections.max(standIn.stamps.values())).isLessThan(allSent + SLOW_MILLIS / 4);
        } finally {
            for (Socket exchange : crowd) {
                exchange.close();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true"})
    void aPauseOfHaproxyAgesOnlyTheRequestsThatHadBegun(boolean isUsed, boolean afterWin) throws Exception {
        try (Balancer balancer = Balancer.patientHaproxy(dir, Collections.nCopies(3, standIn.bidder()))) {
            // A busy machine may date any request too early.
            TestCluster.await("a date after the pause", PATIENCE, () -> {
                try (Socket idle = balancer.connect();
                        Socket begun = balancer.connect()) {
                    for (Socket exchange : isUsed ? List.of(idle, begun) : List.<Socket>of()) {
                        send(exchange, afterWin ? win("opening") : bidRequest("opening"));
                        head(exchange);
                    }
                    send(begun, bidRequest("begun").substring(0, 20));
                    Thread.sleep(50);
                    balancer.signal("STOP");
                    long paused = System.currentTimeMillis();
                    Thread.sleep(SLOW_MILLIS);
                    balancer.signal("CONT");
                    Thread.sleep(100);
                    long sent = System.currentTimeMillis();
                    send(idle, bidRequest("idle"));
                    head(idle);
                    send(begun, bidRequest("begun").substring(20));
                    head(begun);
                    assertThat(standIn.stamps.get("begun")).isLessThan(paused + SLOW_MILLIS / 2);
                    return standIn.stamps.get("idle") > sent - 50;
                }
            });
        }
    }

    /** The pause is a rule that spins, before the deadline is checked. */
    @Test
    void haproxySeesAPauseInsideOnePass() throws Exception {
        try (Balancer balancer = haproxyThatStallsBefore("    http-response set-var(txn.now)");
                Socket exchange = balancer.connect()) {
            send(exchange, bidRequest("due-150"));
            assertThat(head(exchange)).startsWith("HTTP/1.1 204");
            assertTimelyBidPasses(exchange);
        }
    }

    @Test
    void haproxySeesAPauseOnTheWayToItsRelay() throws Exception {
        try (Balancer balancer = haproxyThatStallsBefore("    http-response del-header");
                Socket exchange = balancer.connect()) {
            send(exchange, win("opening"));
            head(exchange);
            send(exchange, bidRequest("due-150"));
            assertThat(head(exchange)).startsWith("HTTP/1.1 204");
            assertTimelyBidPasses(exchange);
        }
    }

    @Test
    void knownIssueAPauseAfterHaproxysLastCheckMakesABidLate() throws Exception {
        try (Balancer balancer = haproxyThatStallsBefore("    http-response del-header");
                Socket exchange = balancer.connect()) {
            // A busy machine may make a bid late before the check, too.
            boolean passed = false;
            for (int tries = 0; tries < 30 && !passed; tries++) {
                send(exchange, bidRequest("due-150"));
                passed = head(exchange).startsWith("HTTP/1.1 200");
            }
            boolean wasLate = passed;
            expectToFail(() -> assertThat(wasLate).isFalse());
        }
    }

    @Test
    void haproxySeesAPauseOfOneThread() throws Exception {
        try (Balancer balancer = haproxyThatStallsBefore("    http-response del-header");
                Socket first = balancer.connect();
                Socket second = balancer.connect()) {
            TestCluster.await("a request during the pause", PATIENCE, () -> {
                send(first, bidRequest("first"));
                Thread.sleep(50);
                send(second, bidRequest("second"));
                long sent = System.currentTimeMillis();
                head(first);
                head(second);
                assertThat(standIn.stamps.getOrDefault("second", 0L)).isLessThan(sent + 100);
                return standIn.stamps.containsKey("second");
            });
        }
    }

    /** Each answer to a bid request pauses the thread. The request is split in its first line, or before its body. */
    @ParameterizedTest
    @CsvSource({"bid, 20, false", "bid, 58, false", "bid, 20, true", "win, 20, false", "none, 20, false"})
    void haproxySeesAPauseInWhichOnlyARequestsStartCame(String opening, int split, boolean pausesAgain)
            throws Exception {
        String request = bidRequest("split");
        try (Balancer balancer = haproxyThatStallsBefore("    http-response del-header");
                Socket first = balancer.connect()) {
            // A busy machine may make the balancer answer in the bidder's place.
            TestCluster.await("a request during the pause", PATIENCE, () -> {
                try (Socket second = balancer.connect()) {
                    second.setTcpNoDelay(true);
                    if (!opening.equals("none")) {
                        send(second, opening.equals("win") ? win("opening") : bidRequest("opening"));
                        head(second);
                    }
                    send(first, bidRequest("first"));
                    Thread.sleep(50);
                    send(second, request.substring(0, split));
                    long began = System.currentTimeMillis();
                    head(first);
                    Thread.sleep(100);
                    if (pausesAgain) {
                        send(first, bidRequest("first"));
                        head(first);
                    }
                    send(second, request.substring(split));
                    head(second);
                    assertThat(standIn.stamps.getOrDefault("split", 0L)).isLessThan(began + 100);
                    return standIn.stamps.containsKey("split");
                }
            });
        }
    }

    @Test
    void aRequestThatBeginsAfterAPauseOfHaproxyIsDatedByItsFirstByte() throws Exception {
        try (Balancer balancer = haproxyThatStallsBefore("    http-response del-header");
                Socket exchange = balancer.connect()) {
            exchange.setTcpNoDelay(true);
            // A busy machine may date any request too early.
            TestCluster.await("a date after the pause", PATIENCE, () -> {
                send(exchange, bidRequest("first"));
                head(exchange);
                Thread.sleep(150);
                long began = System.currentTimeMillis();
                send(exchange, bidRequest("split").substring(0, 20));
                Thread.sleep(100);
                send(exchange, bidRequest("split").substring(20));
                head(exchange);
                return standIn.stamps.getOrDefault("split", 0L) > began - 50;
            });
        }
    }

    /** HAProxy spreads the first runs of all its checks over the interval of a slow one. */
    @Test
    void haproxysClockRunsFromTheStartThoughACheckIsSlow() throws Exception {
        String slow = "backend slow\n    server s 127.0.0.1:%d check inter 1h\n"
                .formatted(standIn.bidder().bidPort());
        try (Balancer balancer = Balancer.haproxy(
                        dir, Collections.nCopies(3, standIn.bidder()), Front.PLAIN, text -> text + slow);
                Socket exchange = balancer.connect()) {
            long started = System.currentTimeMillis();
            TestCluster.await("a date after the start", PATIENCE, () -> {
                send(exchange, bidRequest("next"));
                head(exchange);
                return standIn.stamps.getOrDefault("next", 0L) > started + 100;
            });
        }
    }

    /** The stand-in's deadline ignores the stamp, so only the relay can make this bid late. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRelayCountsTheWaitForItsOwnThread(boolean endsAfterPause) throws Exception {
        String request = bidRequest("due-150");
        int split = endsAfterPause ? 10 : request.length();
        String rule = "    tcp-request content switch-mode";
        String stall = "    tcp-request content set-var(txn.stall) lua.stall if { var(txn.start) -m beg STALL }\n";
        try (Balancer balancer = haproxyThatCanStall(text -> text.replace("shards by-thread", "thread 1")
                        .replace("name inside", "name inside thread 2")
                        .replace(rule, stall + rule));
                Socket exchange = balancer.connect()) {
            send(exchange, win("opening"));
            head(exchange);
            TestCluster.await("a no-bid for a request that came during the pause", PATIENCE, () -> {
                try (Socket stalling = balancer.connect()) {
                    send(stalling, "STALL\n");
                    Thread.sleep(50);
                    send(exchange, request.substring(0, split));
                    Thread.sleep(endsAfterPause ? SLOW_MILLIS : 0);
                    send(exchange, request.substring(split));
                    boolean isBid = head(exchange).startsWith("HTTP/1.1 200");
                    exchange.getInputStream().skipNBytes(isBid ? 2 : 0);
                    return !isBid;
                }
            });
            assertTimelyBidPasses(exchange);
        }
    }

    private static void assertTimelyBidPasses(Socket exchange) throws Exception {
        TestCluster.await("a bid", PATIENCE, () -> {
            send(exchange, bidRequest("due-60000"));
            String head = head(exchange);
            assertThat(head).startsWith("HTTP/1.1 20").doesNotContainIgnoringCase("deadline");
            return head.startsWith("HTTP/1.1 200");
        });
        assertThat(exchange.getInputStream().readNBytes(2)).asString().isEqualTo("{}");
    }

    private Balancer haproxyThatStallsBefore(String rule) throws Exception {
        return haproxyThatCanStall(text -> {
            assertThat(text).containsOnlyOnce(rule);
            return text.replaceAll("(?m)^    bind .*", "$0 thread 2")
                    .replace(rule, "    http-response set-var(txn.stall) lua.stall\n" + rule);
        });
    }

    private Balancer haproxyThatCanStall(UnaryOperator<String> edit) throws Exception {
        Path stall = Files.writeString(dir.resolve("stall.lua"), """
                core.register_fetches("stall", function()
                    local stop = os.clock() + 0.3
                    while os.clock() < stop do end
                    return 0
                end)
                """);
        String global = "\nglobal\n    nbthread 2\n    lua-load-per-thread " + stall + "\n";
        return Balancer.haproxy(
                dir,
                Collections.nCopies(3, standIn.bidder()),
                Front.PLAIN,
                text -> edit.apply(text.replace("\nglobal\n", global)));
    }

    private Balancer start(String program) throws Exception {
        return Balancer.start(program, dir, Collections.nCopies(3, standIn.bidder()), Front.PLAIN);
    }
}
