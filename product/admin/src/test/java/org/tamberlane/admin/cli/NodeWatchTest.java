package org.tamberlane.admin.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeWatchTest {
    private static final Duration LIMIT = Duration.ofSeconds(3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aCallThatIsGivenUpHangsUp(boolean isCancelled) throws IOException {
        try (var node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var answer = ask(node, isCancelled ? Duration.ofHours(1) : LIMIT);
            try (Socket call = node.accept()) {
                assertThat(call.getInputStream().read()).isEqualTo('G');
                if (isCancelled) {
                    answer.cancel(true);
                } else {
                    assertThatThrownBy(answer::get).hasCauseInstanceOf(HttpTimeoutException.class);
                }
                assertThat(call.getInputStream().readAllBytes()).asString().endsWith("\r\n\r\n");
            }
        }
    }

    @Test
    @Timeout(30)
    void anAnswerThatHasBegunMayTakeLongerThanTheLimit() throws Exception {
        try (var node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var answer = ask(node, LIMIT);
            try (Socket call = node.accept()) {
                call.getOutputStream().write("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\no".getBytes(UTF_8));
                InputStream body = answer.get().body();
                Thread.sleep(LIMIT.plusMillis(500));
                call.getOutputStream().write('k');

                assertThat(body).hasContent("ok");
            }
        }
    }

    private static CompletableFuture<HttpResponse<InputStream>> ask(ServerSocket node, Duration limit) {
        URI url = URI.create("http://127.0.0.1:" + node.getLocalPort());
        return new NodeWatch(HttpClient.newHttpClient(), url)
                .ask(HttpRequest.newBuilder(url).build(), limit);
    }

    @Test
    @Timeout(30)
    void anAnswerThatStallsBreaksOffThoughItsNodeIsAwake() throws IOException, InterruptedException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/probe", call -> call.sendResponseHeaders(204, -1));
        node.createContext("/stalls", call -> {
            call.sendResponseHeaders(200, 0);
            call.getResponseBody().flush();
        });
        node.start();
        try {
            URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
            HttpClient http = HttpClient.newHttpClient();
            InputStream body = http.send(
                            HttpRequest.newBuilder(url.resolve("/stalls")).build(),
                            HttpResponse.BodyHandlers.ofInputStream())
                    .body();

            InputStream guarded = new NodeWatch(http, url.resolve("/probe")).guard(body, Duration.ofMillis(1));

            assertThatIOException().isThrownBy(guarded::read).withMessageContaining("closed");
        } finally {
            node.stop(0);
        }
    }
}
