package org.tamberlane.admin.cli;

import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class VigilTest {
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

            InputStream guarded = new Vigil(http, url.resolve("/probe")).guard(body, Duration.ofMillis(1));

            assertThatIOException().isThrownBy(guarded::read).withMessageContaining("closed");
        } finally {
            node.stop(0);
        }
    }
}
