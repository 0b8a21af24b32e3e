package org.tamberlane.node.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.port.ConnectionLimit;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WebServerTest {
    private final WebServer server = new WebServer(null, new ConnectionLimit(() -> 3));
    private int port;

    @BeforeEach
    void listen() {
        server.mount(
                "/count",
                request -> request.answerText(
                        200, "<" + request.body().transferTo(OutputStream.nullOutputStream()) + ">"));
        port = server.listen(new Address("127.0.0.1", 0));
    }

    @AfterEach
    void close() {
        server.close();
    }

    @Test
    void answersPipelinedRequestsInOrderAfterTheClientHasStoppedSending() throws IOException {
        String large = "x".repeat(3 << 20);

        assertThat(ask("POST /count HTTP/1.1\r\nContent-Length: " + large.length() + "\r\n\r\n" + large
                        + "POST /other HTTP/1.1\r\nContent-Length: 2\r\n\r\nab"
                        + "HEAD /count HTTP/1.1\r\n\r\n"
                        + "POST /count HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n"
                        + "1\r\na\r\n".repeat(5_000) + "0\r\n\r\n"))
                .containsSubsequence("200 OK", "<3145728>", "404 Not Found", "200 OK", "100 Continue", "<5000>")
                .doesNotContain("<0>");
    }

    @Test
    void refusesWhatIsNotARequestAndNeverTakesHalfABodyForAWholeOne() throws IOException {
        assertThat(ask("GET /a b c d\r\n\r\n")).startsWith("HTTP/1.1 400");
        assertThat(ask("GET /%zz HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 400");
        assertThat(ask("POST /count HTTP/1.1\r\nContent-Length: 5\r\n\r\nab")).isEmpty();
        assertThat(ask("POST /count HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\nzz\r\n"))
                .isEmpty();
    }

    @Test
    void aCallUnderAKeyOutlastsACrowd() throws Exception {
        var keyShown = new Semaphore(0);
        server.mount("/keyed", request -> {
            request.keepConnection();
            keyShown.release();
            request.answerText(200, new String(request.body().readAllBytes(), UTF_8));
        });
        try (var keyed = new Socket("127.0.0.1", port)) {
            keyed.getOutputStream().write("POST /keyed HTTP/1.0\r\nContent-Length: 4\r\n\r\n".getBytes(UTF_8));
            keyShown.acquire();
            try (var oldest = new Socket("127.0.0.1", port);
                    var _ = new Socket("127.0.0.1", port)) {
                assertThat(ask("GET /count HTTP/1.1\r\n\r\n")).endsWith("<0>");
                oldest.setSoTimeout(20_000);
                assertThat(oldest.getInputStream().read()).isEqualTo(-1);
            }
            keyed.getOutputStream().write("kept".getBytes(UTF_8));

            assertThat(new String(keyed.getInputStream().readAllBytes(), UTF_8)).endsWith("kept");
        }
    }

    @Test
    void refusesMoreThanAHundredHeadersOrTrailers() throws IOException {
        assertThat(ask("GET /count HTTP/1.1\r\n" + "a:\r\n".repeat(100) + "\r\n"))
                .endsWith("<0>");
        assertThat(ask("GET /count HTTP/1.1\r\n" + "a:\r\n".repeat(101) + "\r\n"))
                .startsWith("HTTP/1.1 400");
        assertThat(ask("POST /count HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n" + "a:\r\n".repeat(101)
                        + "\r\n"))
                .isEmpty();
    }

    @Test
    void onlySomeConnectionsMayHoldLargeHeads() throws Exception {
        List<Socket> crowd = new ArrayList<>();
        try (var roomy = new WebServer(null, new ConnectionLimit(() -> 512))) {
            port = roomy.listen(new Address("127.0.0.1", 0));
            var closed = new Semaphore(0);
            for (int i = 0; i < 100; i++) {
                var socket = new Socket("127.0.0.1", port);
                crowd.add(socket);
                socket.getOutputStream().write(("GET /" + "a".repeat(30_000)).getBytes(UTF_8));
                Thread.startVirtualThread(() -> {
                    try {
                        socket.getInputStream().read();
                    } catch (IOException reset) {
                        // Also an end.
                    }
                    closed.release();
                });
            }

            assertThat(closed.tryAcquire(100 - 512 / 16, 30, TimeUnit.SECONDS)).isTrue();
            assertThat(ask("GET /" + "a".repeat(30_000) + " HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 404");
        } finally {
            for (Socket socket : crowd) {
                socket.close();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {22_000, 30_000})
    void everyEditOfABurstWithLargeHeadsIsAnswered(int cookieBytes) throws Exception {
        int burst = 512 / 16 + 8;
        List<Socket> editors = new ArrayList<>();
        try (var roomy = new WebServer(null, new ConnectionLimit(() -> 512))) {
            roomy.mount("/keyed", request -> {
                request.keepConnection();
                request.answerText(200, new String(request.body().readAllBytes(), UTF_8));
            });
            port = roomy.listen(new Address("127.0.0.1", 0));
            assertThat(ask("GET /keyed HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 200");
            String head = "POST /keyed HTTP/1.1\r\nConnection: close\r\nExpect: 100-continue\r\nContent-Length: 4\r\n"
                    + "Cookie: " + "a".repeat(cookieBytes) + "\r\n\r\n";
            for (int i = 0; i < burst; i++) {
                editors.add(new Socket("127.0.0.1", port));
            }
            for (Socket editor : editors) {
                editor.getOutputStream().write(head.getBytes(UTF_8));
            }
            for (Socket editor : editors) {
                assertThat(editor.getInputStream().read()).isEqualTo('H');
            }

            for (Socket editor : editors) {
                editor.getOutputStream().write("kept".getBytes(UTF_8));
                assertThat(new String(editor.getInputStream().readAllBytes(), UTF_8))
                        .endsWith("kept");
            }
        } finally {
            for (Socket editor : editors) {
                editor.close();
            }
        }
    }

    @Test
    void inputWithNoKeyIsHeldToItsShareOfTheThread() throws IOException {
        int chunks = 500_000;
        long startNanos = System.nanoTime();

        assertThat(ask("POST /count HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + "1\r\na\r\n".repeat(chunks)
                        + "0\r\n\r\n"))
                .endsWith("<" + chunks + ">");

        assertThat(System.nanoTime() - startNanos).isGreaterThan(3L * chunks * InputPace.CHUNK_NANOS);
    }

    private String ask(String requests) throws IOException {
        try (var socket = new Socket("127.0.0.1", port)) {
            socket.getOutputStream().write(requests.getBytes(UTF_8));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
