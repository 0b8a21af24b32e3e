package org.tamberlane.system.operations;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.pkitesting.CertificateBuilder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.system.TestCluster;
import org.tamberlane.system.operations.Balancer.Bidder;
import org.tamberlane.system.operations.Balancer.Front;

/** The shipped configurations, between senders that keep no good order and a stand-in for the bidders. */
class HastySendersTest {
    private static final int WINS = 30;
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    @TempDir
    Path dir;

    private final Set<String> wins = ConcurrentHashMap.newKeySet();
    private HttpServer standIn;
    private Bidder sound;

    @BeforeEach
    void startStandIn() throws Exception {
        assumeTrue(Balancer.areInstalled(), "needs haproxy, and nginx with Lua");
        standIn = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 100, "/", call -> {
            if (call.getRequestURI().getPath().equals("/win")) {
                wins.add(call.getRequestURI().getQuery());
            }
            call.sendResponseHeaders(204, -1);
            call.close();
        });
        standIn.start();
        sound = new Bidder(standIn.getAddress().getPort(), standIn.getAddress().getPort());
    }

    @AfterEach
    void stopStandIn() {
        if (standIn != null) {
            standIn.stop(0);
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

    @ParameterizedTest
    @CsvSource({"haproxy, TLS, TLSv1.2", "haproxy, TLS_WITHOUT_TICKETS, TLSv1.3", "nginx, TLS, TLSv1.3"})
    void winsArriveFromTlsSendersThatCloseWithoutReading(String program, Front front, String version) throws Exception {
        var bundle = new CertificateBuilder()
                .subject("CN=localhost")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        Files.writeString(dir.resolve("region.pem"), bundle.getCertificatePEM() + bundle.getPrivateKeyPEM());
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        try (Balancer balancer = start(program, Collections.nCopies(3, sound), front)) {
            String agreed = "";
            for (int i = 0; i < WINS; i++) {
                try (Socket tcp = balancer.connect()) {
                    tcp.setTcpNoDelay(true);
                    var sender = (SSLSocket) tls.getSocketFactory().createSocket(tcp, "localhost", i, false);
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

    private Balancer start(String program, List<Bidder> bidders, Front front) throws Exception {
        return program.equals("nginx") ? Balancer.nginx(dir, bidders, front) : Balancer.haproxy(dir, bidders, front);
    }

    private static void sendWin(Socket sender, int number) throws IOException {
        send(sender, "GET /win?" + number + " HTTP/1.1\r\nHost: a\r\n\r\n");
    }

    private static void send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(US_ASCII));
    }
}
