package org.tamberlane.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;
import static org.tamberlane.system.operations.StandIn.bidRequest;
import static org.tamberlane.system.operations.StandIn.head;
import static org.tamberlane.system.operations.StandIn.send;
import static org.tamberlane.system.operations.StandIn.win;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.system.TestCluster;
import org.tamberlane.system.operations.Balancer.Bidder;
import org.tamberlane.system.operations.Balancer.Front;

/** A full or stopping HAProxy accepts no connection, not even from itself, and must serve those that it has. */
@Execution(ExecutionMode.SAME_THREAD)
class HaproxyLimitsTest {
    private static final int MAXCONN = 20;

    @TempDir
    Path dir;

    private final List<Socket> senders = new ArrayList<>();
    private StandIn standIn;

    @BeforeEach
    void startStandIn() throws Exception {
        assumeTrue(Balancer.areInstalled(), "needs haproxy, and nginx with Lua");
        standIn = new StandIn();
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket sender : senders) {
            sender.close();
        }
        if (standIn != null) {
            standIn.close();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/readyz/ledger", "/readyz/ledger /readyz/notices"})
    void aFullOnePassesWinsOn(String failingChecks) throws Exception {
        try (Balancer balancer = start(failingChecks)) {
            connect(balancer, MAXCONN);
            Thread.sleep(200); // For it to accept them all.
            assertEveryWinIsAnswered();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/readyz/ledger"})
    void aStoppingOnePassesWinsOn(String failingChecks) throws Exception {
        try (Balancer balancer = start(failingChecks)) {
            connect(balancer, 3);
            awaitAccepted(balancer);
            balancer.stopSoftly();
            assertEveryWinIsAnswered();
        }
    }

    @Test
    void oneThatIsReloadedFinishesItsWork() throws Exception {
        try (Balancer old = start("")) {
            connect(old, 1);
            awaitAccepted(old);
            leaveWinsBehind(old);
            try (Balancer _ = old.successor("")) {
                TestCluster.await("the last win", Duration.ofSeconds(20), () -> standIn.wins.contains("last"));
                standIn.wins.clear();
                assertEveryWinIsAnswered();
                assertThat(old.awaitExitStatus()).isZero();
            }
        }
    }

    /** The successor takes the paths of the inner sockets, and then can't bind the stand-in's port. */
    @Test
    void oneWhoseReloadFailedGoesOn() throws Exception {
        String taken = "frontend taken\n    bind 127.0.0.1:" + standIn.bidder().bidPort() + "\n";
        try (Balancer old = start("");
                Balancer failing = old.successor(taken)) {
            assertThat(failing.awaitExitStatus()).isOne();
            TestCluster.await("an answer", Duration.ofSeconds(20), () -> {
                try (Socket sender = old.connect()) {
                    send(sender, win("after"));
                    return head(sender).startsWith("HTTP/1.1 204");
                } catch (IOException reset) {
                    return false;
                }
            });
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/readyz/ledger /readyz/notices"})
    void aStoppingOneSendsOnTheWinsOfSendersThatLeft(String failingChecks) throws Exception {
        try (Balancer balancer = start(failingChecks)) {
            leaveWinsBehind(balancer);
            balancer.signal("USR1");
            assertThat(balancer.awaitExitStatus()).isZero();
            assertThat(standIn.wins).contains("last");
        }
    }

    @Test
    void aStoppingOneSendsOnThePipelinedWinsOfASenderThatStays() throws Exception {
        try (Balancer balancer = start("");
                Socket sender = balancer.connect()) {
            send(sender, win("slow").repeat(5) + win("last"));
            TestCluster.await("the first win", Duration.ofSeconds(20), () -> standIn.wins.contains("slow"));
            balancer.signal("USR1");
            assertThat(balancer.awaitExitStatus()).isZero();
            assertThat(standIn.wins).contains("last");
        }
    }

    @Test
    void aStoppingOneSendsOnAWinThatComesWithTheEndOfItsLastConnection() throws Exception {
        try (Balancer balancer = start("")) {
            connect(balancer, 1);
            awaitAccepted(balancer);
            balancer.stopSoftly();
            balancer.signal("STOP");
            send(senders.getFirst(), win("last"));
            senders.getFirst().close();
            balancer.signal("CONT");
            assertThat(balancer.awaitExitStatus()).isZero();
            assertThat(standIn.wins).contains("last");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoppingOneKeepsAWinWhoseLastReadyBidderDies(boolean resets) throws Exception {
        stopAndLoseTheBidderThatHoldsAWin("", resets);
        assertThat(standIn.wins).contains("held");
    }

    @Test
    void knownIssueAStoppingOneDropsSuchAWinIfItWasNotRelayed() throws Exception {
        stopAndLoseTheBidderThatHoldsAWin(bidRequest("opening"), false);
        // A courier may wake in the moment before the process ends.
        if (!standIn.wins.contains("held")) {
            expectToFail(() -> assertThat(standIn.wins).contains("held"));
        }
    }

    /** The one that holds it is the only ready bidder, and the stand-in is another region's. */
    private void stopAndLoseTheBidderThatHoldsAWin(String opening, boolean resets) throws Exception {
        standIn.failingChecks.addAll(List.of("/readyz/ledger", "/readyz/notices"));
        var dying = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
        try (dying;
                var health = new StandIn()) {
            health.failingChecks.add("/readyz/bids");
            var ready = new Bidder(dying.getLocalPort(), health.bidder().healthPort());
            try (Balancer balancer = start(List.of(ready, ready, standIn.bidder()), true)) {
                try (Socket sender = balancer.connect()) {
                    if (!opening.isEmpty()) {
                        send(sender, opening);
                        head(sender);
                    }
                    send(sender, win("held"));
                    Thread.sleep(200); // For it to pass the win on.
                    sender.setSoLinger(resets, 0);
                }
                balancer.stopSoftly();
                dying.close();
                assertThat(balancer.awaitExitStatus()).isZero();
            }
        }
    }

    /** HAProxy drops a request if it switches the connection to HTTP after it has seen the end. */
    @ParameterizedTest
    @ValueSource(ints = {3, MAXCONN / 2, MAXCONN * 3 / 4, MAXCONN})
    void winsArriveThoughEachIsReadTogetherWithItsConnectionsEnd(int count) throws Exception {
        try (Balancer balancer = start("")) {
            connect(balancer, count);
            Thread.sleep(200); // For it to accept them all.
            balancer.signal("STOP");
            for (int i = 0; i < count; i++) {
                send(senders.get(i), win(i));
                senders.get(i).close();
            }
            balancer.signal("CONT");
            TestCluster.await("every win", Duration.ofSeconds(20), () -> standIn.wins.size() == count);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, MAXCONN / 2})
    void aFirstRequestIsAnsweredThoughItsSenderHasHalfClosed(int open) throws Exception {
        try (Balancer balancer = start("")) {
            connect(balancer, open);
            Thread.sleep(200); // For it to accept them all.
            List<String> requests = List.of(win("first"), bidRequest("first"));
            for (int i = 0; i < requests.size(); i++) {
                balancer.signal("STOP");
                send(senders.get(i), requests.get(i));
                senders.get(i).shutdownOutput();
                balancer.signal("CONT");
                assertThat(head(senders.get(i))).startsWith("HTTP/1.1 20");
            }
        }
    }

    /** Neither connection is relayed. A compressed body may hold any byte. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void winsThatCameWithAFirstRequestArriveThoughTheirSenderHalfCloses(boolean isCrowded) throws Exception {
        try (Balancer balancer = start("")) {
            connect(balancer, isCrowded ? MAXCONN / 2 : 1);
            Thread.sleep(200); // For it to accept them all.
            String first = isCrowded ? win("slow") : bidRequest("slow").replace("{}", "\0\0");
            sendAndHalfClose(senders.getFirst(), first + win("next") + win("last"));
            TestCluster.await(
                    "both wins", Duration.ofSeconds(20), () -> standIn.wins.containsAll(List.of("next", "last")));
        }
    }

    @Test
    void knownIssueAHalfCloseBeforeTheFirstAnswerCostsTheOthersAndLaterWins() throws Exception {
        try (Balancer balancer = start("");
                Socket sender = balancer.connect()) {
            var secondAnswer = new StringBuilder();
            try {
                sendAndHalfClose(sender, bidRequest("slow"), win("later"));
                head(sender);
                secondAnswer.append(head(sender));
            } catch (IOException _) {
                // A reset is no answer either.
            }
            Thread.sleep(500); // For a courier to wake.
            // On a busy machine, the half-close may follow the answer, or both requests may be read at once.
            if (secondAnswer.isEmpty()) {
                expectToFail(() -> assertThat(secondAnswer).isNotEmpty());
            }
            List<String> arrived = List.copyOf(standIn.wins);
            if (!arrived.contains("later")) {
                expectToFail(() -> assertThat(arrived).contains("later"));
            }
        }
    }

    /** The sender stands for a distant one, which has yet to hear that its connection has ended. */
    @Test
    void knownIssueAStoppingOneDropsWinsThatCrossItsLastAnswer() throws Exception {
        try (Balancer balancer = start("");
                Socket sender = balancer.connect()) {
            sender.setTcpNoDelay(true);
            List<String> sent = new ArrayList<>();
            try {
                send(sender, win("opening"));
                head(sender);
                balancer.stopSoftly();
                for (int i = 0; i < 10; i++) {
                    send(sender, win(i));
                    sent.add(Integer.toString(i));
                    Thread.sleep(10);
                }
            } catch (IOException _) {
                // Only wins that were sent with no error count.
            }
            Thread.sleep(1_000); // For the couriers.
            List<String> arrived = List.copyOf(standIn.wins);
            if (!arrived.containsAll(sent)) {
                expectToFail(() -> assertThat(arrived).containsAll(sent));
            }
        }
    }

    private static void sendAndHalfClose(Socket sender, String... writes) throws Exception {
        sender.setTcpNoDelay(true);
        for (String write : writes) {
            send(sender, write);
            Thread.sleep(100); // For HAProxy to read it.
        }
        sender.shutdownOutput();
    }

    /** Its one thread accepts in order, so an answer on a later connection shows that it has the earlier ones. */
    private static void awaitAccepted(Balancer balancer) throws IOException {
        try (Socket later = balancer.connect()) {
            send(later, bidRequest("later"));
            head(later);
        }
    }

    /** They take longer to send on than a soft stop's grace lasts. */
    private void leaveWinsBehind(Balancer balancer) throws Exception {
        try (Socket sender = balancer.connect()) {
            send(sender, win("slow").repeat(5) + win("last"));
            TestCluster.await("the first win", Duration.ofSeconds(20), () -> standIn.wins.contains("slow"));
            sender.setSoLinger(true, 0);
        }
    }

    private void connect(Balancer balancer, int count) throws IOException {
        for (int i = 0; i < count; i++) {
            senders.add(balancer.connect());
        }
    }

    private void assertEveryWinIsAnswered() throws IOException {
        for (int i = 0; i < senders.size(); i++) {
            send(senders.get(i), win(i));
        }
        for (Socket sender : senders) {
            assertThat(head(sender)).startsWith("HTTP/1.1 204");
            sender.close();
        }
        assertThat(standIn.wins).hasSameSizeAs(senders);
    }

    private Balancer start(String failingChecks) throws Exception {
        standIn.failingChecks.addAll(List.of(failingChecks.split(" ")));
        Bidder sound = standIn.bidder();
        return start(List.of(sound, sound, sound), !failingChecks.isEmpty());
    }

    private Balancer start(List<Bidder> bidders, boolean checksFail) throws Exception {
        Balancer balancer = Balancer.haproxy(
                dir,
                bidders,
                Front.PLAIN,
                text -> text.replace("\nglobal\n", "\nglobal\n    nbthread 1\n    maxconn " + MAXCONN + "\n")
                        .replace("timeout check 500ms", "timeout check 20s"));
        Thread.sleep(checksFail ? 1_200 : 0); // Twice what HAProxy takes to see a failing check.
        return balancer;
    }
}
