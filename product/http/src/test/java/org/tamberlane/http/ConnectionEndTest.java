package org.tamberlane.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.http.RawClient.post;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.http.framing.RefusedLine;

/** However a connection ends, every request that has arrived whole reaches the handler. */
@ParameterizedClass(name = "https {0}, kernel guard {1}")
@CsvSource({"false, true", "true, true"})
@Timeout(20)
class ConnectionEndTest extends ListenerRig {
    private static final String WIN = "GET /win?" + "x".repeat(150) + " HTTP/1.1\r\n\r\n";
    /** More than one read and one turn take, and fewer than a socket's buffer holds. */
    private static final int WINS = 300;

    @Test
    void theClientClosesBehindItsWins() throws Exception {
        RawClient client = established();
        freeze();
        client.send(WIN.repeat(WINS)).socket.shutdownOutput(); // Over TLS, with a close_notify.
        thaw.release();
        await(() -> wins.get() == WINS);
    }

    @Test
    void aSenderThatWaitsAtAClosedWindowHearsOfTheEnd() throws Exception {
        // Nothing is read while a large bid request waits behind a notice.
        RawClient client = connect().send(WIN + echo("a".repeat(40_000)));
        await(() -> wins.get() == 1);
        var sent = new AtomicInteger();
        var sending = new FutureTask<>(() -> {
            while (true) {
                client.send("\r\n".repeat(8_000));
                sent.incrementAndGet();
            }
        });
        Thread.startVirtualThread(sending);
        for (int before = 0; before == 0 || sent.get() > before; sleep(Duration.ofMillis(500))) {
            before = sent.get();
        }

        listener.close();

        assertThat(sending)
                .failsWithin(Duration.ofSeconds(12))
                .withThrowableOfType(ExecutionException.class)
                .withCauseInstanceOf(IOException.class);
    }

    @Test
    void theEndOfTheInputIsSeenThoughItCameWithARequest() throws Exception {
        RawClient client = established();
        Socket tcp = tcpSockets.getLast();
        freeze();
        client.send(echo("b"));
        tcp.shutdownOutput();
        thaw.release();
        assertThat(client.read().body()).isEqualTo("b");
        await(() -> listener.connections() == 1);
    }

    @Test
    void theClientResetsSoThatEveryWriteFails() throws Exception {
        RawClient client = established();
        Socket tcp = tcpSockets.getLast();
        freeze();
        client.send((echo("a") + WIN).repeat(WINS / 2));
        tcp.setSoLinger(true, 0);
        tcp.close();
        thaw.release();
        await(() -> wins.get() == WINS / 2);
        await(() -> listener.connections() == 1);
    }

    @Test
    void theClientConnectsSendsAndLeavesWithoutReading() throws Exception {
        for (int i = 0; i < 50; i++) {
            connect().send(WIN);
            tcpSockets.getLast().close();
        }
        await(() -> wins.get() == 50);
    }

    @Test
    void anEarlierRequestEndsTheConnectionOrFails() throws Exception {
        List<String> endings = List.of(
                post("/echo/60000", "Connection: close\r\n", "a"),
                "GET /gone HTTP/1.0\r\n\r\n",
                post("/echo/NaN", "", ""),
                echo("x".repeat(MAX_BODY_BYTES + 1)));
        for (String ending : endings) {
            wins.set(0);
            connect().send(ending + WIN.repeat(20));
            await(() -> wins.get() == 20);
        }
    }

    @Test
    void aClientThatDoesNotReadIsTimedOut() throws Exception {
        listener.close();
        listener = start(Duration.ofSeconds(2));
        RawClient client = connect().send(post("/large", "", ""));
        assertThat(outcomes.take()).isTrue();
        client.send(WIN.repeat(WINS));
        await(() -> listener.connections() == 0);
        assertThat(wins).hasValue(WINS);
    }

    @Test
    void winsFollowTheLastAnswerOfADrain() throws Exception {
        RawClient client = established();
        listener.drain();
        assertThat(client.send(echo("a")).read().head()).contains("Connection: close");
        client.send(WIN.repeat(WINS));
        await(() -> wins.get() == WINS);
    }

    @Test
    void aWinCrossesTheEndOfAnIdleConnection() throws Exception {
        listener.close();
        listener = start(Duration.ofSeconds(1));
        RawClient client = established();
        sendAcrossTheEnd(client);
        await(() -> wins.get() == 1);
    }

    @Test
    void aWinCrossesTheEndOfTheListener() throws Exception {
        RawClient client = established();
        Thread closer = Thread.ofPlatform().start(listener::close);
        sendAcrossTheEnd(client);
        closer.join();
        assertThat(wins).hasValue(1);
    }

    private void sendAcrossTheEnd(RawClient client) throws Exception {
        tcpSockets.getLast().getInputStream().readAllBytes(); // Below TLS, which has not heard of the end.
        client.send(WIN);
    }

    @Test
    void theLineOfARequestThatIsRefusedOrCutShortIsTold() throws Exception {
        String line = "POST /win?a HTTP/1.1\r\n";
        for (String rest : List.of(
                "Content-Length: x\r\n\r\n",
                "Content-Length: 9\r\n\r\nshort",
                "Cookie: " + "x".repeat(100_000) + "\r\n\r\n",
                "Host")) {
            connect().send(line + rest);
            tcpSockets.getLast().shutdownOutput();
            assertThat(refusedLines.take()).isEqualTo(new RefusedLine("/win?a", true));
        }
        await(() -> listener.connections() == 0);
        assertThat(refusedLines).isEmpty();
    }

    @Test
    void theLinesBehindARequestOfDoubtfulLengthAreToldButNotAnswered() throws Exception {
        RawClient client = connect().send("POST /gone HTTP/1.1\r\nContent-Length: x\r\n\r\n{}" + post("/win", "", ""));
        assertThat(client.read().status()).isEqualTo(400);
        assertThat(client.isClosedByServer()).isTrue();
        assertThat(refusedLines).map(RefusedLine::target).containsExactly("/gone", "/win");
    }

    @Test
    void theListenerClosesWhileWinsWaitInSocketsAndInTheAcceptQueue() throws Exception {
        RawClient client = connect().send(post("/patient", "", ""));
        assertThat(client.read().status()).isEqualTo(410);
        patientMustWait = true;
        freeze();
        client.send(WIN.repeat(WINS));
        int unaccepted = https ? 0 : 100;
        for (int i = 0; i < unaccepted; i++) {
            connect().send(WIN);
        }
        Thread closer = Thread.ofPlatform().start(listener::close);
        await(() -> closer.getState() == Thread.State.WAITING);
        thaw.release();
        closer.join();
        assertThat(wins).hasValue(WINS + unaccepted);
    }

    @Test
    void stalledUploadsWithoutAKeyGiveWayToThoseWithOne() throws Exception {
        String large = echo("x".repeat(2 << 20));
        RawClient keyed = connect().send(large.substring(0, large.length() - 1));
        RawClient unknown = connect().send(WIN.substring(0, 100));
        String stalled = post("/gone", "", "x".repeat(MAX_BODY_BYTES)).substring(0, 1 << 20);
        for (int i = 0; i < 96; i++) {
            connect().send(stalled);
        }
        await(() -> listener.connections() < 70);

        assertThat(keyed.send("x").read().status()).isIn(200, 204);
        assertThat(echoedLengths).containsExactly(2 << 20);
        unknown.send(WIN.substring(100) + WIN.repeat(WINS));
        await(() -> wins.get() == WINS + 1);
    }

    @Test
    void atTheCapTheOldestConnectionWithoutAKeyIsDropped() throws Exception {
        listener.close();
        maxConnections = 10;
        listener = start(Duration.ofMinutes(1));
        RawClient keyed = established();
        List<RawClient> idle = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            idle.add(new RawClient(connectTcp()));
        }
        clients.addAll(idle);
        RawClient newest = established();

        for (RawClient dropped : idle.subList(0, 92)) {
            dropped.bytesUntilClosed();
        }
        await(() -> listener.connections() == 10);
        assertThat(keyed.send(echo("b")).read().body()).isEqualTo("b");
        assertThat(newest.send(echo("c")).read().body()).isEqualTo("c");
    }

    @Test
    void connectionsThatShowOnlyATokenCannotFillTheListener() throws Exception {
        listener.close();
        maxConnections = 10;
        listener = start(Duration.ofMinutes(1));
        List<RawClient> crowd = new ArrayList<>();
        for (int i = 0; i < maxConnections; i++) {
            crowd.add(connect());
            assertThat(crowd.getLast()
                            .send(RawClient.post("/patient", "", ""))
                            .read()
                            .status())
                    .isEqualTo(410);
        }
        RawClient exchange = crowd.get(7);
        assertThat(exchange.send(echo("a")).read().body()).isEqualTo("a");
        // Its first answer may leave before its key is noted.
        assertThat(exchange.send(echo("a")).read().body()).isEqualTo("a");

        established();
        established();

        assertThat(exchange.send(echo("b")).read().body()).isEqualTo("b");
        assertThat(crowd.getFirst().send(echo("c")).read().body()).isEqualTo("c");
    }

    private RawClient established() throws Exception {
        RawClient client = connect();
        assertThat(client.send(echo("a")).read().body()).isEqualTo("a");
        return client;
    }
}
