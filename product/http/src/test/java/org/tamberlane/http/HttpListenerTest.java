package org.tamberlane.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.tamberlane.http.RawClient.post;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.pkitesting.CertificateBuilder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.http.RawClient.Response;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.RefusedException;
import org.tamberlane.http.framing.Request;

@ParameterizedClass(name = "https {0}, kernel guard {1}")
@CsvSource({"false, true", "false, false", "true, true", "true, false"})
@Timeout(60)
class HttpListenerTest {
    private static final int MAX_BODY_BYTES = 8 << 20;
    private static final int SHORT_DEADLINE_MILLIS = 200;
    private static final Answer GONE = Answer.error(410, "gone");

    @Parameter(0)
    boolean https;

    @Parameter(1)
    boolean kernelGuard;

    private final BlockingQueue<Consumer<Answer>> deferred = new LinkedBlockingQueue<>();
    private final BlockingQueue<Boolean> outcomes = new LinkedBlockingQueue<>();
    private final Semaphore frozen = new Semaphore(0);
    private final Semaphore thaw = new Semaphore(0);
    private final List<RawClient> clients = new ArrayList<>();
    private final List<Socket> tcpSockets = new ArrayList<>();
    private final AtomicInteger patientHandled = new AtomicInteger();
    private final BlockingQueue<Integer> patientCounts = new LinkedBlockingQueue<>();
    private volatile boolean patientMustWait;
    private HttpListener listener;
    private boolean splitsWrites;

    @BeforeEach
    void start() throws Exception {
        listener = start(Duration.ofMinutes(1));
    }

    @AfterEach
    void stop() throws IOException {
        for (RawClient client : clients) {
            client.close();
        }
        listener.close();
    }

    /** {@code /echo/N} returns the body if it can within N ms of the request's arrival. */
    private void handle(Request request, Responder responder) throws RefusedException {
        if (request.target().equals("/defer")) {
            deferred.add(responder.defer());
        } else if (request.target().equals("/patient")) {
            if (!responder.postponeUntilItsTurn(patientMustWait)) {
                patientHandled.incrementAndGet();
                responder.send(GONE);
            }
        } else if (request.target().equals("/count")) {
            patientCounts.add(patientHandled.get());
            responder.send(Answer.NO_CONTENT);
        } else if (request.target().equals("/gone")) {
            responder.send(GONE);
        } else if (request.target().equals("/freeze")) {
            frozen.release();
            thaw.acquireUninterruptibly();
            responder.send(Answer.NO_CONTENT);
        } else if (!responder.postponeIfBehind()) {
            long allowed = TimeUnit.MILLISECONDS.toNanos(
                    Long.parseLong(request.target().substring("/echo/".length())));
            responder.sendBefore(responder.arrivalNanos() + allowed, request.body(), outcomes::add);
        }
    }

    @Test
    void keepsPipelinedAnswersInOrderAroundDeferredOnes() throws Exception {
        RawClient client = connect().send(echo("a") + post("/defer", "", "").repeat(2) + echo("b") + echo("c"));
        assertThat(client.read().body()).isEqualTo("a");
        Consumer<Answer> first = deferred.take();
        deferred.take().accept(Answer.NO_CONTENT);
        first.accept(GONE);

        assertThat(client.read().status()).isEqualTo(410);
        assertThat(client.read().status()).isEqualTo(204);
        assertThat(client.read().body()).isEqualTo("b");
        assertThat(client.read().body()).isEqualTo("c");
        assertThat(client.send(echo("d")).read().body()).isEqualTo("d");
    }

    @Test
    void pipelinedRequestsThatCanWaitLetOthersGoFirstAndAreAllAnswered() throws Exception {
        RawClient flood = connect();
        RawClient urgent = connect();
        assertThat(flood.send(echo("a")).read().body()).isEqualTo("a");
        assertThat(urgent.send(echo("a")).read().body()).isEqualTo("a");
        RawClient freezer = connect().send(post("/freeze", "", ""));
        frozen.acquire();
        flood.send("GET /patient HTTP/1.1\r\n\r\n".repeat(1_000));
        urgent.send(post("/count", "", ""));
        thaw.release();

        assertThat(freezer.read().status()).isEqualTo(204);
        assertThat(patientCounts.take()).isLessThan(500);
        for (int i = 0; i < 1_000; i++) {
            assertThat(flood.read().status()).isEqualTo(410);
        }
    }

    @Test
    void aRequestThatMustWaitIsHandledOnceItNeedNotThoughItsClientHasClosedItsSide() throws Exception {
        patientMustWait = true;
        RawClient client = connect().send(post("/patient", "", "").repeat(2));
        tcpSockets.getLast().shutdownOutput();
        assertThat(connect().send(echo("a")).read().body()).isEqualTo("a");
        assertThat(patientHandled).hasValue(0);

        patientMustWait = false;
        assertThat(client.read().status()).isEqualTo(410);
        assertThat(client.read().status()).isEqualTo(410);
    }

    @Test
    void requestsThatMustWaitAreHandledAndNotRefusedWhenThereIsNoRoomToKeepThem() throws Exception {
        patientMustWait = true;
        String large = post("/patient", "", "x".repeat(1 << 20));
        RawClient other = connect();
        List<RawClient> waiting = new ArrayList<>();
        for (int i = 0; i < 80; i++) {
            waiting.add(connect().send(large));
            assertThat(other.send(post("/gone", "", "")).read().status()).isEqualTo(410);
        }

        patientMustWait = false;
        for (RawClient client : waiting) {
            assertThat(client.read().status()).isEqualTo(410);
        }
    }

    @Test
    void everyRequestInALongAcceptQueueKeepsItsAge() throws Exception {
        assumeFalse(https, "no request is sent before the handshake");
        listener.acceptLoop.execute(() -> {
            frozen.release();
            thaw.acquireUninterruptibly();
        });
        frozen.acquire();
        for (int i = 0; i < 40; i++) {
            connect().send(post("/echo/" + SHORT_DEADLINE_MILLIS, "", "late"));
        }
        Thread.sleep(SHORT_DEADLINE_MILLIS);
        thaw.release();
        for (RawClient client : clients) {
            assertThat(client.read().status()).isEqualTo(204);
        }
    }

    @Test
    void answersAClientThatHasClosedItsSide() throws Exception {
        RawClient client = connect().send(post("/defer", "", ""));
        Consumer<Answer> answer = deferred.take();
        tcpSockets.getLast().shutdownOutput(); // Below TLS, whose own close_notify ends both directions.
        answer.accept(Answer.NO_CONTENT);
        assertThat(client.read().status()).isEqualTo(204);
    }

    @Test
    void invitesTheBodyOfAClientThatExpectsIt() throws Exception {
        RawClient client = connect()
                .send("POST /echo/60000 HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n");
        assertThat(client.read().status()).isEqualTo(100);
        assertThat(client.send("2\r\nab\r\n").send("1\r\nc\r\n0\r\n\r\n").read().body())
                .isEqualTo("abc");
    }

    @Test
    void takesAndGivesGzip() throws Exception {
        String text = "some text ".repeat(5000);
        RawClient client = connect();
        Response response = client.send(post(
                        "/echo/60000", "Content-Encoding: gzip\r\nAccept-Encoding: br, GZIP;q=0.5\r\n", gzip(text)))
                .read();
        assertThat(response.head()).contains("Content-Encoding: gzip");
        assertThat(new GZIPInputStream(new ByteArrayInputStream(response.body().getBytes(ISO_8859_1))))
                .hasContent(text);
        assertThat(client.send(post("/echo/60000", "Accept-Encoding: gzip;q=0\r\n", "x"))
                        .read()
                        .body())
                .isEqualTo("x");
    }

    @Test
    void takesAGzipBodyOfSeveralMembersAndLeavesASmallAnswerPlain() throws Exception {
        String headers = "Content-Encoding: gzip\r\nAccept-Encoding: gzip\r\n";
        RawClient client = connect().send(post("/echo/60000", headers, gzip("a") + gzip("") + gzip("b") + "\n"));
        assertThat(client.read().body()).isEqualTo("ab");
        for (String broken :
                List.of("", gzip("abc").substring(0, 20), gzip("a") + gzip("b").substring(0, 12))) {
            assertThat(client.send(post("/echo/60000", headers, broken)).read().status())
                    .isEqualTo(400);
        }
    }

    @Test
    void aFailedOrStalledHandshakeAffectsNobodyElse() throws Exception {
        assumeTrue(https);
        try (var stalled = new RawClient(connectTcp());
                var plain = new RawClient(connectTcp())) {
            stalled.send("\026\003\001");
            plain.send("GET / HTTP/1.1\r\n\r\n").bytesUntilClosed();
            assertThat(connect().send(echo("a")).read().body()).isEqualTo("a");
        }
        while (listener.connections() != 1) {
            Thread.sleep(10);
        }
    }

    @Test
    void speaksBothVersionsOfTlsAndFollowsAKeyUpdate() throws Exception {
        assumeTrue(https);
        RawClient old = connect();
        ((SSLSocket) old.socket).setEnabledProtocols(new String[] {"TLSv1.2"});
        assertThat(old.send(echo("a")).read().body()).isEqualTo("a");

        RawClient client = connect();
        assertThat(client.send(echo("a")).read().body()).isEqualTo("a");
        ((SSLSocket) client.socket).startHandshake();
        assertThat(client.send(echo("b")).read().body()).isEqualTo("b");
    }

    @Test
    void refusesABadEncodingAndKeepsTheConnection() throws Exception {
        RawClient client = connect()
                .send(post("/echo/60000", "Content-Encoding: gzip\r\n", gzip("0".repeat(MAX_BODY_BYTES + 1))))
                .send(post("/echo/60000", "Content-Encoding: gzip\r\n", "plain"))
                .send(post("/echo/60000", "Content-Encoding: br\r\n", "plain"));
        assertThat(client.read().status()).isEqualTo(413);
        assertThat(client.read().status()).isEqualTo(400);
        assertThat(client.read().status()).isEqualTo(415);
        assertThat(client.send(echo("a")).read().body()).isEqualTo("a");
    }

    @Test
    void refusesAnOversizedBodyInAWayThatASenderStillHears() throws Exception {
        RawClient client = connect().send(echo("a".repeat(MAX_BODY_BYTES + 1)));
        assertThat(client.read().status()).isEqualTo(413);
        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void deliversAResponseLargerThanTheSocketTakesAtOnce() throws Exception {
        String large = "0123456789".repeat(MAX_BODY_BYTES / 10);
        RawClient client = connect();
        assertThat(client.send(echo(large)).read().body().equals(large)).isTrue();
        assertThat(client.send(echo("a")).read().body()).isEqualTo("a");
    }

    @Test
    void requestsThatWaitedOutAPauseAreLateAndLaterOnesAreNot() throws Exception {
        String hurried = post("/echo/" + SHORT_DEADLINE_MILLIS, "", "x".repeat(2000));
        RawClient pipelining = connect();
        RawClient idle = connect();
        assertThat(pipelining.send(echo("a")).read().status()).isEqualTo(200);
        assertThat(idle.send(echo("a")).read().status()).isEqualTo(200);

        connect().send(post("/freeze", "", ""));
        frozen.acquire();
        pipelining.send(hurried.repeat(40));
        // A TLS client can't send a request before the server has answered its handshake.
        RawClient fresh = https ? null : connect().send(hurried);
        Thread.sleep(2 * SHORT_DEADLINE_MILLIS);
        thaw.release();

        for (int i = 0; i < 40; i++) {
            assertThat(pipelining.read().status()).isEqualTo(204);
        }
        if (fresh != null) {
            assertThat(fresh.read().status()).isEqualTo(204);
        }
        Thread.sleep(2 * SHORT_DEADLINE_MILLIS);
        assertThat(idle.send(hurried).read().status()).isEqualTo(200);
    }

    @Test
    void tellsEachResponsesOutcomeOnceAndInOrder() throws Exception {
        RawClient client = connect().send(echo("a") + post("/echo/0", "", "late") + echo("b"));
        assertThat(client.read().body()).isEqualTo("a");
        assertThat(client.read().status()).isEqualTo(204);
        assertThat(client.read().body()).isEqualTo("b");
        assertThat(List.of(outcomes.take(), outcomes.take(), outcomes.take())).containsExactly(true, false, true);
        assertThat(outcomes).isEmpty();
    }

    @Test
    void keepsApartTheRequestsOfClientsThatAreReadTogether() throws Exception {
        for (int i = 0; i < 80; i++) {
            assertThat(connect().send(echo("a")).read().body()).isEqualTo("a");
        }
        List<RawClient> waiting = List.copyOf(clients);
        connect().send(post("/freeze", "", ""));
        frozen.acquire();
        for (int i = 0; i < waiting.size(); i++) {
            // Some are large, and every third ends in the middle of a second request.
            waiting.get(i)
                    .send(echo(bodyOf(i)) + (i % 3 == 0 ? echo("rest of " + i).substring(0, 20) : ""));
        }
        thaw.release();
        for (int i = 0; i < waiting.size(); i++) {
            assertThat(waiting.get(i).read().body()).isEqualTo(bodyOf(i));
        }
        for (int i = 0; i < waiting.size(); i += 3) {
            String rest = echo("rest of " + i).substring(20);
            assertThat(waiting.get(i).send(rest).read().body()).isEqualTo("rest of " + i);
        }
    }

    private static String bodyOf(int client) {
        return (client + ",").repeat(client % 10 == 0 ? 15_000 : 1 + client);
    }

    @Test
    void cutsShortAResponseThatIsNotReadByItsDeadline() throws Exception {
        int deadlineMillis = 10 * SHORT_DEADLINE_MILLIS;
        RawClient client = connect().send(post("/echo/" + deadlineMillis, "", "x".repeat(MAX_BODY_BYTES)));
        assertThat(outcomes.take()).isTrue();
        while (listener.connections() > 0) {
            Thread.sleep(10);
        }
        assertThat(client.bytesUntilClosed()).isLessThan(MAX_BODY_BYTES);
    }

    @Test
    void answersEveryRequestOfAClientThatReadsLate() throws Exception {
        int requests = 150_000; // Their answers overfill the socket's buffers.
        RawClient client = connect();
        var sent = new FutureTask<>(() -> client.send(post("/gone", "", "").repeat(requests)));
        Thread.startVirtualThread(sent);
        Thread.sleep(2 * SHORT_DEADLINE_MILLIS);
        for (int i = 0; i < requests; i++) {
            assertThat(client.read().status()).isEqualTo(410);
        }
        assertThat(sent.get().send(echo("a")).read().body()).isEqualTo("a");
    }

    @Test
    void aHandlersFailureClosesOnlyItsConnection() throws Exception {
        RawClient other = connect();
        assertThat(connect().send(post("/echo/NaN", "", "") + echo("lost")).isClosedByServer())
                .isTrue();
        assertThat(other.send(echo("a")).read().body()).isEqualTo("a");
    }

    @Test
    void aSplitRequestIsAsOldAsItsFirstByte() throws Exception {
        String hurried = post("/echo/" + SHORT_DEADLINE_MILLIS, "", "x");
        RawClient client = connect().send(hurried.substring(0, 10));
        Thread.sleep(2 * SHORT_DEADLINE_MILLIS);
        assertThat(client.send(hurried.substring(10)).read().status()).isEqualTo(204);
    }

    @Test
    void aRequestWhosePacketsArriveApartIsAsOldAsTheFirst() throws Exception {
        RawClient client = connect();
        assertThat(client.send(echo("a")).read().body()).isEqualTo("a");
        splitsWrites = true;
        assertThat(client.send(post("/echo/" + SHORT_DEADLINE_MILLIS, "", "x"))
                        .read()
                        .status())
                .isEqualTo(204);
        splitsWrites = false;
        assertThat(client.send(echo("b")).read().body()).isEqualTo("b");
    }

    @Test
    void aBalancersStampCanOnlyMakeARequestOlder() throws Exception {
        long now = System.currentTimeMillis();
        RawClient client = connect();
        assertThat(client.send(stamped(60_000, now - 60_000)).read().status()).isEqualTo(204);
        assertThat(client.send(stamped(60_000, now / 1000 + ".000-60.000"))
                        .read()
                        .status())
                .isEqualTo(204);
        assertThat(client.send(stamped(0, now + 60_000)).read().status()).isEqualTo(204);
        assertThat(client.send(stamped(60_000, now)).read().head()).contains("Tamberlane-Deadline: " + (now + 60_000));
        assertThat(client.send(echo("a")).read().head()).contains("200 OK").doesNotContain("Deadline");
        assertThat(client.send(stamped(60_000, "noon")).read().status()).isEqualTo(400);
    }

    private static String stamped(int allowedMillis, Object stamp) {
        return post("/echo/" + allowedMillis, "Tamberlane-Received: " + stamp + "\r\n", "x");
    }

    @Test
    void closesAfterTheAnswerWhenAskedOrDraining() throws Exception {
        RawClient asking = connect().send(post("/echo/60000", "Connection: close\r\n", "a"));
        assertThat(asking.read().head()).contains("Connection: close");
        assertThat(asking.isClosedByServer()).isTrue();

        RawClient other = connect();
        assertThat(other.send(echo("a")).read().head()).doesNotContain("Connection: close");
        listener.drain();
        assertThat(other.send(echo("a")).read().head()).contains("Connection: close");
        assertThat(other.isClosedByServer()).isTrue();
    }

    @Test
    void closesAConnectionThatCompletesNoRequest() throws Exception {
        listener.close();
        listener = start(Duration.ofSeconds(1));
        assertThat(connect().send("POST /ech").isClosedByServer()).isTrue();
    }

    private HttpListener start(Duration idleTimeout) throws Exception {
        SslContext tls = null;
        if (https) {
            var certificate = new CertificateBuilder()
                    .subject("CN=localhost")
                    .setIsCertificateAuthority(true)
                    .buildSelfSigned();
            tls = SslContextBuilder.forServer(certificate.toKeyManagerFactory()).build();
        }
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return HttpListener.start(
                new ListenerSettings(address, tls, 1, MAX_BODY_BYTES, idleTimeout, kernelGuard), loop -> this::handle);
    }

    private Socket connectTcp() throws IOException {
        return new Socket(listener.address().getAddress(), listener.address().getPort()) {
            @Override
            public OutputStream getOutputStream() throws IOException {
                return new FilterOutputStream(super.getOutputStream()) {
                    @Override
                    public void write(byte[] bytes, int from, int length) throws IOException {
                        int early = splitsWrites ? length / 2 : 0;
                        out.write(bytes, from, early);
                        LockSupport.parkNanos(
                                splitsWrites ? TimeUnit.MILLISECONDS.toNanos(2 * SHORT_DEADLINE_MILLIS) : 0);
                        out.write(bytes, from + early, length - early);
                    }
                };
            }
        };
    }

    private RawClient connect() throws Exception {
        Socket socket = connectTcp();
        tcpSockets.add(socket);
        if (https) {
            SSLContext tls = SSLContext.getInstance("TLS");
            tls.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
            socket = tls.getSocketFactory().createSocket(socket, "localhost", socket.getPort(), true);
        }
        clients.add(new RawClient(socket));
        return clients.getLast();
    }

    private static String echo(String body) {
        return post("/echo/60000", "", body);
    }

    private static String gzip(String text) throws IOException {
        var compressed = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(compressed)) {
            out.write(text.getBytes(ISO_8859_1));
        }
        return compressed.toString(ISO_8859_1);
    }
}
