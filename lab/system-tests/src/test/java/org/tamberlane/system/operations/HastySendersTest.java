package org.tamberlane.system.operations;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;
import static org.tamberlane.system.operations.StandIn.bidRequest;
import static org.tamberlane.system.operations.StandIn.head;
import static org.tamberlane.system.operations.StandIn.send;
import static org.tamberlane.system.operations.StandIn.win;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.pkitesting.CertificateBuilder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.system.TestCluster;
import org.tamberlane.system.operations.Balancer.Bidder;
import org.tamberlane.system.operations.Balancer.Front;

/** The shipped configurations, between senders that keep no good order and a stand-in for the bidders. */
@Execution(ExecutionMode.SAME_THREAD)
class HastySendersTest {
    private static final int WINS = 30;
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    private StandIn standIn;
    private Set<String> wins;
    private Bidder sound;

    @BeforeEach
    void startStandIn() throws Exception {
        assumeTrue(Balancer.areInstalled(), "needs haproxy, and nginx with Lua");
        standIn = new StandIn();
        wins = standIn.wins;
        sound = standIn.bidder();
    }

    @AfterEach
    void stopStandIn() {
        if (standIn != null) {
            standIn.close();
        }
    }

    @ParameterizedTest
    @CsvSource({"haproxy, PLAIN", "haproxy, TLS", "haproxy, TLS_WITHOUT_TICKETS", "nginx, PLAIN", "nginx, TLS"})
    void everyWinArrivesThoughItsSenderLeavesAtOnce(String program, Front front) throws Exception {
        try (Balancer balancer = start(program, Collections.nCopies(3, sound), front)) {
            Set<String> sent = new HashSet<>();
            // In TLS 1.3 only an answer shows that the handshake is over, and HAProxy drops one that ends with a reset.
            boolean needsAnswer = front == Front.TLS_WITHOUT_TICKETS;
            for (String opening : needsAnswer ? List.of(win("opening")) : List.of("", win("opening"))) {
                for (int count : List.of(1, 5, 150)) {
                    sent.addAll(sendAndLeave(balancer, front, opening, count, false));
                    sent.addAll(sendAndLeave(balancer, front, opening, count, true));
                }
            }
            TestCluster.await("every win", PATIENCE, () -> wins.containsAll(sent));
        }
    }

    @Test
    void nginxKeepsTheWinsOnAConnectionThatBeganWithABidRequest() throws Exception {
        try (Balancer balancer = start("nginx", Collections.nCopies(3, sound), Front.PLAIN)) {
            List<String> sent = sendAndLeave(balancer, Front.PLAIN, bidRequest("opening"), 5, true);
            TestCluster.await("every win", PATIENCE, () -> wins.containsAll(sent));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nginxKeepsPipelinedWinsThroughAReload(boolean senderLeaves) throws Exception {
        try (Balancer balancer = Balancer.reloadableNginx(dir, Collections.nCopies(3, sound));
                Socket sender = balancer.connect()) {
            send(sender, win("slow").repeat(6) + win("last"));
            if (senderLeaves) {
                sender.getOutputStream().close();
            }
            TestCluster.await("the first win", PATIENCE, () -> wins.contains("slow"));
            balancer.signal("HUP");
            TestCluster.await("the last win", PATIENCE, () -> wins.contains("last"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"stays", "closes", "resets"})
    void nginxKeepsPipelinedWinsThroughAStop(String senderThen) throws Exception {
        try (Balancer balancer = Balancer.reloadableNginx(dir, Collections.nCopies(3, sound));
                Socket sender = balancer.connect()) {
            send(sender, win("slow").repeat(3) + bidRequest("between") + win("last"));
            TestCluster.await("the first win", PATIENCE, () -> wins.contains("slow"));
            if (!senderThen.equals("stays")) {
                sender.setSoLinger(senderThen.equals("resets"), 0);
                sender.getOutputStream().close();
            }
            balancer.signal("QUIT");
            TestCluster.await("the last win", PATIENCE, () -> wins.contains("last"));
        }
    }

    /** The dead one is the first that it has tried. */
    @Test
    void aStoppingNginxTakesPipelinedWinsPastADeadBidder() throws Exception {
        var dead = new Bidder(Balancer.freePort(), sound.healthPort());
        try (Balancer balancer = Balancer.reloadableNginx(dir, List.of(dead, sound, dead));
                Socket sender = balancer.connect()) {
            send(sender, win("slow").repeat(3) + win("last"));
            TestCluster.await("the first win", PATIENCE, () -> wins.contains("slow"));
            balancer.signal("QUIT");
            TestCluster.await("the last win", PATIENCE, () -> wins.contains("last"));
        }
    }

    @Test
    void nginxKeepsPipelinedWinsWhenTheirConnectionGetsTooOld() throws Exception {
        try (Balancer balancer = Balancer.nginxWithKeepaliveTime(dir, Collections.nCopies(3, sound), 300);
                Socket sender = balancer.connect()) {
            send(sender, win("slow") + win("next") + win("last"));
            // An answer that does not say that it is the last must be followed by another.
            for (String head = ""; !head.contains("Connection: close"); ) {
                head = head(sender);
                assertThat(head).startsWith("HTTP/1.1 204");
            }
            TestCluster.await("the last win", PATIENCE, () -> wins.contains("last"));
        }
    }

    @Test
    void nginxPassesOnTheWinsOfASenderThatIgnoresTheEndOfItsConnection() throws Exception {
        try (Balancer balancer = Balancer.nginxWithKeepaliveTime(dir, Collections.nCopies(3, sound), 300);
                Socket sender = balancer.connect()) {
            sender.setTcpNoDelay(true);
            send(sender, win("slow") + win("next") + win("held"));
            for (long end = System.nanoTime() + PATIENCE.toNanos(); !wins.contains("held"); Thread.sleep(5)) {
                assertThat(System.nanoTime()).isLessThan(end);
                try {
                    send(sender, win("more"));
                } catch (IOException ended) {
                    break;
                }
            }
            TestCluster.await("the win behind the last answer", PATIENCE, () -> wins.contains("held"));
        }
    }

    /** The wait stands for the time that the win, and the news of the close, spend on their ways. */
    @Test
    void knownIssueAnNginxReloadDropsAWinOnItsWayOverAnIdleConnection() throws Exception {
        try (Balancer balancer = Balancer.reloadableNginx(dir, Collections.nCopies(3, sound));
                Socket sender = balancer.connect()) {
            send(sender, win("opening"));
            head(sender);
            balancer.signal("HUP");
            Thread.sleep(500);
            send(sender, win("crossing"));
            Thread.sleep(300);
            // A busy machine may reload later.
            if (!wins.contains("crossing")) {
                expectToFail(() -> assertThat(wins).contains("crossing"));
            }
        }
    }

    @Test
    void knownIssueHaproxyDropsWinsOnAConnectionThatBeganWithABidRequest() throws Exception {
        try (Balancer balancer = start("haproxy", Collections.nCopies(3, sound), Front.PLAIN)) {
            List<String> sent = sendAndLeave(balancer, Front.PLAIN, bidRequest("opening"), 5, true);
            Thread.sleep(1_000);
            expectToFail(() -> assertThat(wins).containsAll(sent));
        }
    }

    /** The others are ready for anything, and then die. */
    @ParameterizedTest
    @ValueSource(strings = {"/readyz/ledger", "/readyz/ledger /readyz/notices"})
    void haproxyGivesAWinToTheLastBidderThoughItIsUnready(String failingChecks) throws Exception {
        standIn.failingChecks.addAll(List.of(failingChecks.split(" ")));
        var dying = new StandIn();
        try (dying;
                Balancer balancer = start("haproxy", List.of(dying.bidder(), sound, dying.bidder()), Front.PLAIN);
                Socket sender = balancer.connect()) {
            Thread.sleep(1_200); // Twice what HAProxy takes to see a change.
            dying.close();
            for (int i = 0; i < WINS; i++) {
                sendWin(sender, i);
                assertThat(head(sender)).startsWith("HTTP/1.1 204");
            }
            assertThat(wins).hasSize(WINS);
        }
    }

    @Test
    void haproxyAnswersOnAKeptConnectionWhenTheLastBidderDiesWithItsRequest() throws Exception {
        var last = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
        last.setSoTimeout((int) PATIENCE.toMillis());
        var stillHealthy = new Bidder(last.getLocalPort(), sound.healthPort());
        try (last;
                Balancer balancer = Balancer.patientHaproxy(dir, Collections.nCopies(3, stillHealthy));
                Socket exchange = balancer.connect()) {
            // One for each of the region's two servers, so that the third request goes on a connection that is reused.
            List<Socket> accepted = new ArrayList<>();
            for (int i = 0; i < 2; i++) {
                send(exchange, bidRequest(i));
                accepted.add(last.accept());
                head(accepted.getLast());
                send(accepted.getLast(), "HTTP/1.1 204 No Content\r\n\r\n");
                assertThat(head(exchange)).startsWith("HTTP/1.1 204");
            }
            send(exchange, bidRequest("last"));
            Thread.sleep(100);
            last.close();
            for (Socket socket : accepted) {
                socket.setSoLinger(true, 0);
                socket.close();
            }
            assertThat(head(exchange)).startsWith("HTTP/1.1 204");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"haproxy", "nginx"})
    void winsWhoseSendersLeftOutliveTheBidderThatHeldThem(String program) throws Exception {
        var frozen = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
        var stillHealthy = new Bidder(frozen.getLocalPort(), sound.healthPort());
        try (frozen;
                Balancer balancer = start(program, List.of(stillHealthy, sound, sound), Front.PLAIN)) {
            for (int i = 0; i < WINS; i++) {
                try (Socket sender = balancer.connect()) {
                    sendWin(sender, i);
                }
            }
            Thread.sleep(200);
            assertThat(wins).hasSizeLessThan(WINS);
            frozen.close();
            TestCluster.await("every win", PATIENCE, () -> wins.size() == WINS);
        }
    }

    /** A bidder that dies after reading ends its connection in the ordinary way, and not with a reset. */
    @ParameterizedTest
    @CsvSource({"haproxy, false", "haproxy, true", "nginx, false"})
    void aWinWhoseSenderHasClosedOutlivesTheBidderThatHadReadIt(String program, boolean afterBidRequest)
            throws Exception {
        var dying = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
        List<String> sent = new ArrayList<>();
        var stillHealthy = new Bidder(dying.getLocalPort(), sound.healthPort());
        try (dying;
                Balancer balancer = start(program, List.of(stillHealthy, sound, sound), Front.PLAIN)) {
            Thread.startVirtualThread(() -> readAndHangUp(dying));
            for (int i = 0; i < WINS; i++) {
                sent.addAll(sendAndLeave(balancer, Front.PLAIN, afterBidRequest ? bidRequest(i) : "", 1, false));
            }
            TestCluster.await("every win", PATIENCE, () -> wins.containsAll(sent));
        }
    }

    @ParameterizedTest
    @CsvSource({"haproxy, TLS, TLSv1.2", "haproxy, TLS_WITHOUT_TICKETS, TLSv1.3", "nginx, TLS, TLSv1.3"})
    void winsArriveFromTlsSendersThatCloseWithoutReading(String program, Front front, String version) throws Exception {
        try (Balancer balancer = start(program, Collections.nCopies(3, sound), front)) {
            String agreed = "";
            for (int i = 0; i < WINS; i++) {
                try (Socket tcp = balancer.connect()) {
                    tcp.setTcpNoDelay(true);
                    var sender = secured(tcp);
                    agreed = sender.getSession().getProtocol();
                    Thread.sleep(5); // For any tickets to arrive, which then turn the close into a reset.
                    sendWin(sender, i);
                }
            }
            TestCluster.await("every win", PATIENCE, () -> wins.size() == WINS);
            assertThat(agreed).isEqualTo(version);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"haproxy", "nginx"})
    void aBalancersOwnNoBidKeepsTheConnectionThoughTheBodyIsLate(String program) throws Exception {
        var dead = new Bidder(Balancer.freePort(), Balancer.freePort());
        try (Balancer balancer = start(program, Collections.nCopies(3, dead), Front.PLAIN);
                Socket exchange = balancer.connect()) {
            Thread.sleep(1_200); // Twice what HAProxy takes to see that they are dead.
            var answers = new BufferedReader(new InputStreamReader(exchange.getInputStream(), US_ASCII));
            for (int i = 0; i < 3; i++) {
                send(exchange, "POST /bid/a HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\n{");
                Thread.sleep(20);
                send(exchange, "}");
                assertThat(answers.lines().takeWhile(line -> !line.isEmpty()).toList())
                        .contains("HTTP/1.1 204 No Content");
            }
        }
    }

    /** Pipelines wins while the balancer is stopped, so that it finds them together with the connection's end. */
    private static List<String> sendAndLeave(Balancer balancer, Front front, String opening, int count, boolean resets)
            throws Exception {
        List<String> names =
                Stream.generate(() -> UUID.randomUUID().toString()).limit(count).toList();
        try (Socket tcp = balancer.connect()) {
            tcp.setTcpNoDelay(true);
            Socket sender = front == Front.PLAIN ? tcp : secured(tcp);
            if (!opening.isEmpty()) {
                send(sender, opening);
                assertThat(head(sender)).startsWith("HTTP/1.1 204");
            }
            balancer.signal("STOP");
            send(sender, names.stream().map(StandIn::win).collect(joining()));
            tcp.setSoLinger(resets, 0);
        }
        balancer.signal("CONT");
        return names;
    }

    private static void readAndHangUp(ServerSocket server) {
        while (!server.isClosed()) {
            try (Socket taken = server.accept()) {
                head(taken);
            } catch (IOException _) {
                // A health check ends with a reset.
            }
        }
    }

    private static SSLSocket secured(Socket tcp) throws Exception {
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        var socket = (SSLSocket) tls.getSocketFactory().createSocket(tcp, "localhost", tcp.getPort(), false);
        socket.startHandshake();
        return socket;
    }

    private Balancer start(String program, List<Bidder> bidders, Front front) throws Exception {
        var bundle = new CertificateBuilder()
                .subject("CN=localhost")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        Files.writeString(dir.resolve("region.pem"), bundle.getCertificatePEM() + bundle.getPrivateKeyPEM());
        return Balancer.start(program, dir, bidders, front);
    }

    private static void sendWin(Socket sender, int number) throws IOException {
        send(sender, win(number));
    }
}
