package org.tamberlane.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.tamberlane.http.RawClient.post;

import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.http.RawClient.Response;
import org.tamberlane.http.framing.Answer;

@ParameterizedClass(name = "https {0}, kernel guard {1}")
@CsvSource({"false, true", "false, false", "true, true", "true, false"})
@Timeout(60)
@Tag("slow")
class HttpListenerTest extends ListenerRig {
    @Test
    void aPostponedRequestKeepsItsPlaceAndItsBody() throws Exception {
        RawClient client = connect();
        for (String body : List.of("a".repeat(3_000), "b", "c".repeat(20_000))) {
            client.send(post("/wait", "", body) + echo("next") + post("/wait", "", "again") + echo("last"));
            for (String expected : List.of(body, "next", "again", "last")) {
                assertThat(client.read().body()).isEqualTo(expected);
            }
        }
    }

    @Test
    void theDeathOfAThreadIsReported() throws Exception {
        var cause = new CompletableFuture<Throwable>();
        listener.onDeath(cause::complete);
        connect().send(post("/die", "", ""));
        assertThat(cause.get()).hasMessage("planned");
    }

    @Test
    void aPostponedRequestHoldsUpNoOtherConnection() throws Exception {
        waitMillis = 3_600_000;
        RawClient waiting = connect().send(echo("first") + post("/wait", "", "a"));
        assertThat(waiting.read().body()).isEqualTo("first");
        assertThat(connect().send(echo("b")).read().body()).isEqualTo("b");
        waitMillis = 0;
        assertThat(waiting.read().body()).isEqualTo("a");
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
    void aFloodOnManyConnectionsGetsOnlyAShareOfATurn() throws Exception {
        String patient = "GET /patient?" + "x".repeat(150) + " HTTP/1.1\r\n\r\n";
        for (int i = 0; i < 50; i++) {
            assertThat(connect().send(patient).read().status()).isEqualTo(410);
        }
        List<RawClient> flood = List.copyOf(clients);
        RawClient urgent = connect();
        assertThat(urgent.send(echo("a")).read().body()).isEqualTo("a");
        freeze();
        for (RawClient client : flood) {
            client.send(patient.repeat(200));
        }
        urgent.send(post("/count", "", ""));
        thaw.release();

        assertThat(patientCounts.take()).isLessThan(500);
        await(() -> patientHandled.get() == 50 * 201);
    }

    @Test
    void requestsThatMustWaitAreHandledOnceTheyNeedNotThoughTheirClientHasClosedItsSide() throws Exception {
        RawClient client = connect().send(post("/patient", "", ""));
        assertThat(client.read().status()).isEqualTo(410);
        patientMustWait = true;
        assertThat(connect().send(echo("a")).read().body()).isEqualTo("a");
        client.send(post("/patient", "", "").repeat(2));
        tcpSockets.getFirst().shutdownOutput();
        assertThat(connect().send(echo("a")).read().body()).isEqualTo("a");
        assertThat(patientHandled).hasValue(1);

        patientMustWait = false;
        assertThat(client.read().status()).isEqualTo(410);
        assertThat(client.read().status()).isEqualTo(410);
    }

    @Test
    void aWinIsReadThoughItsConnectionAlsoFloods() throws Exception {
        RawClient flood = connect().send(post("/surplus", "", "x"));
        await(() -> patientHandled.get() == 1);

        flood.send(post("/surplus", "", "x".repeat(100)).repeat(3_000) + post("/win", "", ""));

        await(() -> wins.get() == 1);
        assertThat(deferred).as("none has been answered").hasSizeGreaterThan(3_000);
    }

    @Test
    void oneConnectionsWinsAreReadThoughThousandsAwaitTheirAnswers() throws Exception {
        RawClient sender = connect();
        for (int hundreds = 1; hundreds <= 100; hundreds++) {
            int sent = 100 * hundreds;
            sender.send(post("/win", "", "").repeat(100));
            await(() -> wins.get() == sent);
        }

        for (int i = 0; i < 10_000; i++) {
            deferred.take().accept(Answer.NO_CONTENT);
        }
        for (int i = 0; i < 10_000; i++) {
            assertThat(sender.read().status()).isEqualTo(204);
        }
    }

    @Test
    void oneConnectionsWinsAreReadForAsLongAsTheHandlerHasRoom() throws Exception {
        RawClient sender = connect();
        for (int thousands = 1; thousands <= 200; thousands++) {
            int sent = 1_000 * thousands;
            sender.send(post("/win", "", "").repeat(1_000));
            await(() -> wins.get() == sent);
            assertThat(wasShortOfPlaces).isEqualTo(sent > 196_000);
        }

        assertThat(deferred).hasSize(200_000);
    }

    @Test
    void anUrgentRequestDoesNotWaitForWhatItsConnectionCarriedBefore() throws Exception {
        RawClient client = connect();
        for (String body : List.of("a", "x".repeat(40_000))) {
            patientMustWait = false;
            assertThat(client.send(post("/patient", "", "").repeat(2)).read().status())
                    .isEqualTo(410);
            assertThat(client.read().status()).isEqualTo(410);
            patientMustWait = true;
            assertThat(connect().send(echo("a")).read().body()).isEqualTo("a");
            assertThat(client.send(echo(body)).read().body()).isEqualTo(body);
        }
    }

    @Test
    void norDoesOneThatBeganWhileThereWasRoom() throws Exception {
        RawClient client = connect().send(post("/patient", "", ""));
        assertThat(client.read().status()).isEqualTo(410);
        client.send("POST /echo/60000 HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 500\r\n\r\n");
        assertThat(client.read().status()).isEqualTo(100);
        patientMustWait = true;
        assertThat(connect().send(echo("a")).read().body()).isEqualTo("a");
        assertThat(client.send("x".repeat(500)).read().status()).isEqualTo(200);
    }

    @Test
    void anUrgentRequestBehindOneThatMustWaitKeepsItsAge() throws Exception {
        RawClient client = connect().send(post("/patient", "", ""));
        assertThat(client.read().status()).isEqualTo(410);
        patientMustWait = true;
        assertThat(connect().send(echo("a")).read().body()).isEqualTo("a");
        client.send(post("/patient", "", "") + post("/echo/" + SHORT_DEADLINE_MILLIS, "", "late"));
        Thread.sleep(2 * SHORT_DEADLINE_MILLIS);
        client.send(echo("b"));

        patientMustWait = false;
        assertThat(client.read().status()).isEqualTo(410);
        assertThat(client.read().status()).isEqualTo(204);
        assertThat(client.read().body()).isEqualTo("b");
    }

    @Test
    void aWinBehindAPostponedRequestIsReadAtOnce() throws Exception {
        RawClient client = connect().send(post("/win", "", "") + echo("a"));
        await(() -> wins.get() == 1);
        client.send(post("/win", "", ""));
        await(() -> wins.get() == 2);

        deferred.take().accept(GONE);
        deferred.take().accept(Answer.NO_CONTENT);
        assertThat(client.read().status()).isEqualTo(410);
        assertThat(client.read().body()).isEqualTo("a");
        assertThat(client.read().status()).isEqualTo(204);
    }

    @Test
    void clientsThatLeaveWhileRequestsMustWaitKeepNoPlace() throws Exception {
        patientMustWait = true;
        for (int i = 0; i < 5; i++) {
            RawClient client = connect().send(post("/patient", "", ""));
            assertThat(client.read().status()).isEqualTo(410);
            client.close();
        }

        await(() -> listener.connections() == 0);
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
    void aPauseIsABacklogOnlyOnceItHasLeftAQueue() throws Exception {
        RawClient client = connect();
        assertThat(client.send(echo("a")).read().body()).isEqualTo("a");
        freeze();
        client.send(post("/shed", "", "").repeat(80));
        Thread.sleep(SHORT_DEADLINE_MILLIS);
        thaw.release();

        assertThat(client.read().status()).isEqualTo(410);
        for (int i = 2; i < 80; i++) {
            assertThat(client.read().status()).isIn(204, 410);
        }
        assertThat(client.read().status()).isEqualTo(204);
    }

    @Test
    void aBusyThreadHandsConnectionsToAnother() throws Exception {
        listener.close();
        threads = 2;
        listener = start(Duration.ofMinutes(1));
        for (int i = 0; i < 20; i++) {
            assertThat(connect().send(echo("a")).read().body()).isEqualTo("a");
        }
        while (workers.size() < 2) {
            for (RawClient client : clients) {
                client.send(post("/work", "", "") + echo("b"));
            }
            for (RawClient client : clients) {
                assertThat(client.read().status()).isEqualTo(204);
                assertThat(client.read().body()).isEqualTo("b");
            }
        }
    }

    @Test
    void everyRequestInALongAcceptQueueKeepsItsAge() throws Exception {
        assumeFalse(https, "no request is sent before the handshake");
        freeze();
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
        assumeTrue(https, "this case is only for HTTPS");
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
        assumeTrue(https, "this case is only for HTTPS");
        RawClient old = connect();
        ((SSLSocket) old.socket).setEnabledProtocols(new String[] {"TLSv1.2"});
        assertThat(old.send(echo("a")).read().body()).isEqualTo("a");

        RawClient client = connect();
        assertThat(client.send(echo("a")).read().body()).isEqualTo("a");
        ((SSLSocket) client.socket).startHandshake();
        assertThat(client.send(echo("b")).read().body()).isEqualTo("b");
    }

    @Test
    void aRequestIsNotAsOldAsAKeyUpdateBeforeIt() throws Exception {
        assumeTrue(https, "this case is only for HTTPS");
        RawClient client = connect();
        assertThat(client.send(echo("a")).read().body()).isEqualTo("a");
        ((SSLSocket) client.socket).startHandshake();
        Thread.sleep(2 * SHORT_DEADLINE_MILLIS);
        assertThat(client.send(post("/echo/" + SHORT_DEADLINE_MILLIS, "", "b"))
                        .read()
                        .body())
                .isEqualTo("b");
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
    void severalEncodingHeadersCountTogether() throws Exception {
        String zipped = "Content-Encoding: gzip\r\n";
        RawClient client = connect();
        for (String none : List.of("Content-Encoding:\r\n", "Content-Encoding: identity\r\n")) {
            for (String headers : List.of(zipped + none, none + zipped)) {
                assertThat(client.send(post("/echo/60000", headers, gzip("a")))
                                .read()
                                .body())
                        .isEqualTo("a");
            }
        }
        assertThat(client.send(post("/echo/60000", zipped + "Content-Encoding: br\r\n", gzip("a")))
                        .read()
                        .status())
                .isEqualTo(415);
    }

    @Test
    void refusesAnOversizedBodyInAWayThatASenderStillHears() throws Exception {
        RawClient client = connect().send(echo("a".repeat(MAX_BODY_BYTES + 1)));
        assertThat(client.read().status()).isEqualTo(413);
        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void deliversAResponseLargerThanANewSocketTakesAtOnce() throws Exception {
        String large = "0123456789".repeat(25_000);
        RawClient client = connectWithWindowFor(large);
        assertThat(client.send(echo("a")).read().body()).isEqualTo("a");
    }

    @Test
    void aResponseThatWouldWaitForItsReaderIsANoBid() throws Exception {
        RawClient client = connect();
        client.socket.setReceiveBufferSize(32 * 1024);
        assertThat(client.send(echo("x".repeat(250_000))).read().status()).isEqualTo(204);
        assertThat(outcomes.take()).isFalse();
        assertThat(client.send(echo("a")).read().body()).isEqualTo("a");
    }

    /** A client's kernel widens its window as it reads. It has been sent this body whole. */
    private RawClient connectWithWindowFor(String body) throws Exception {
        RawClient client = connect();
        client.socket.setReceiveBufferSize(2 * body.length());
        assumeTrue(client.socket.getReceiveBufferSize() >= 2 * body.length(), "net.core.rmem_max is too small");
        Response echoed = client.send(echo(body)).read();
        for (int i = 0; i < 20 && echoed.status() == 204; i++) {
            client.send(post("/large", "", "")).readBytes(LARGE.bytes(false).length);
            echoed = client.send(echo(body)).read();
        }
        assertThat(echoed.body().equals(body)).as("the response came whole").isTrue();
        return client;
    }

    @Test
    void deliversAnAnswerLargerThanAnySocketTakesAtOnce() throws Exception {
        RawClient client = connect().send(post("/large", "", "") + post("/gone", "", ""));
        byte[] expected = LARGE.bytes(false);
        assertThat(client.readBytes(expected.length)).isEqualTo(expected);
        assertThat(client.read().status()).isEqualTo(410);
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
    void aClientThatReadsLateGetsWholeResponsesAndThenNoBids() throws Exception {
        String large = "x".repeat(200_000);
        int requests = 100;
        RawClient client = connect();
        var sent = new FutureTask<>(() -> client.send(
                post("/echo/" + 10 * SHORT_DEADLINE_MILLIS, "", large).repeat(requests)));
        Thread.startVirtualThread(sent);
        Thread.sleep(12 * SHORT_DEADLINE_MILLIS);
        int bids = 0;
        for (int i = 0; i < requests; i++) {
            Response response = client.read();
            assertThat(response.body().length()).isEqualTo(response.status() == 204 ? 0 : large.length());
            bids += response.status() == 200 ? 1 : 0;
            assertThat(outcomes.take()).isEqualTo(response.status() == 200);
        }
        assertThat(bids).isLessThan(requests);
        assertThat(sent.get().send(echo("a")).read().body()).isEqualTo("a");
    }

    @Test
    void aResponseThatNoSocketTakesWholeIsANoBid() throws Exception {
        RawClient client = connect().send(echo("x".repeat(MAX_BODY_BYTES)));
        assertThat(client.read().status()).isEqualTo(204);
        assertThat(outcomes.take()).isFalse();
        assertThat(client.send(echo("a")).read().body()).isEqualTo("a");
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
    void aThreadIsStuckWhileItHangsAndNotWhileItHasNoWork() throws Exception {
        listener.close();
        threads = 2;
        listener = start(Duration.ofMinutes(1));
        freeze();
        await(listener::isStuck);
        thaw.release();
        await(() -> !listener.isStuck());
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
    void anOldConnectionEndsWithItsNextAnswerUnlessItsClientPipelines() throws Exception {
        listener.close();
        maxAge = Duration.ofSeconds(1);
        listener = start(Duration.ofMinutes(1));
        RawClient pipelining = connect().send(echo("a") + echo("b"));
        assertThat(pipelining.read().body() + pipelining.read().body()).isEqualTo("ab");
        long openedNanos = System.nanoTime();
        RawClient client = connect();

        while (!client.send(echo("a")).read().head().contains("Connection: close")) {
            sleep(Duration.ofMillis(20));
        }

        assertThat(Duration.ofNanos(System.nanoTime() - openedNanos)).isGreaterThan(maxAge.dividedBy(2));
        assertThat(client.isClosedByServer()).isTrue();
        sleep(maxAge.dividedBy(2));
        assertThat(pipelining.send(echo("c")).read().head()).doesNotContain("Connection: close");
    }

    @Test
    void anUnreadyListenerSendsItsClientsAwayButNotThoseWhoComeBack() throws Exception {
        RawClient client = connect();
        assertThat(client.send(echo("a")).read().head()).doesNotContain("Connection: close");
        listener.setReady(false);
        assertThat(client.send(echo("a")).read().head()).contains("200 OK", "Connection: close");
        assertThat(connect().send(echo("a")).read().head()).doesNotContain("Connection: close");
    }

    @Test
    void aClientThatIgnoresBeingSentAwayIsStillAnswered() throws Exception {
        RawClient client = connect();
        assertThat(client.send(echo("a")).read().body()).isEqualTo("a");
        listener.setReady(false);
        assertThat(client.send(echo("b")).read().head()).contains("Connection: close");
        assertThat(client.send(echo("c")).read().head()).contains("200 OK").doesNotContain("Connection: close");
    }

    @Test
    void aClientThatStartsToPipelineAsItIsSentAwayGetsAllItsAnswers() throws Exception {
        RawClient client = connect();
        assertThat(client.send(echo("a")).read().body()).isEqualTo("a");
        listener.setReady(false);
        client.send(post("/defer", "", ""));
        Consumer<Answer> first = deferred.take();
        client.send(post("/defer", "", ""));
        deferred.take().accept(GONE);
        first.accept(Answer.NO_CONTENT);

        assertThat(client.read().head()).contains("204").doesNotContain("Connection: close");
        assertThat(client.read().status()).isEqualTo(410);
    }

    @Test
    void takesUntidyCodingsAndGzipThatNoHeaderNames() throws Exception {
        RawClient client = connect();
        for (String coding : List.of(
                "identity, gzip",
                "GZIP ,",
                "gzip; charset=UTF-8",
                "utf-8,x-gzip",
                "gzip;q=1",
                "application/json",
                "UTF-8",
                "")) {
            String header = coding.isEmpty() ? "" : "Content-Encoding: " + coding + "\r\n";
            assertThat(client.send(post("/echo/60000", header, gzip("a")))
                            .read()
                            .body())
                    .isEqualTo("a");
        }
        assertThat(client.send(post("/echo/60000", "Content-Encoding: UTF-8\r\n", "a"))
                        .read()
                        .body())
                .isEqualTo("a");
        assertThat(client.send(post("/echo/60000", "Content-Encoding: gzip, br\r\n", gzip("a")))
                        .read()
                        .status())
                .isEqualTo(415);
    }

    @Test
    void takesALargeHeadAndALengthThatIsRepeated() throws Exception {
        String headers = "Cookie: " + "x".repeat(60_000) + "\r\nContent-Length: 1\r\n";
        assertThat(connect().send(post("/echo/60000", headers, "a")).read().body())
                .isEqualTo("a");
    }

    @Test
    void aLargeResponseThatIsCancelledAfterEncryptionIsANoBid() throws Exception {
        assumeTrue(https, "this case is only for HTTPS");
        RawClient client = connectWithWindowFor("x".repeat(MEGABYTE.length));
        // The deadlines rise by steps that are shorter than the encryption takes, so some fall inside it.
        for (int micros = 0; micros < 4_000; micros += 50) {
            assertThat(client.send(post("/hurry?" + micros, "", "")).read().status())
                    .isIn(200, 204);
        }
    }

    @Test
    void closesAConnectionThatCompletesNoRequest() throws Exception {
        listener.close();
        listener = start(Duration.ofSeconds(1));
        assertThat(connect().send("POST /ech").isClosedByServer()).isTrue();
    }
}
