package org.tamberlane.admin.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.command.AdminOptions;
import picocli.CommandLine;

/** Two nodes stand behind a proxy. The one that is written to first is dead, and the proxy answers for it. */
class ProxyErrorsTest {
    private final List<String> writes = new CopyOnWriteArrayList<>();
    private HttpServer proxy;

    @AfterEach
    void stop() {
        proxy.stop(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {502, 504})
    void aCallGoesOnToTheNextNode(int status) throws Exception {
        try (AdminClient client = clientOfProxy(status)) {
            client.sendToAny("/v1/bidding", request -> request.PUT(BodyPublishers.noBody()), false)
                    .body()
                    .close();
        }

        assertThat(writes).contains("/a/v1/bidding", "/b/v1/bidding");
    }

    @Test
    void aLargeFileThatMayHaveEndedItsNodeGoesToNoOther() throws Exception {
        try (AdminClient client = clientOfProxy(502)) {
            var file = BodyPublishers.ofByteArray(new byte[1 << 20]);

            assertThatThrownBy(() -> client.send("/v1/campaigns", request -> request.PUT(file)))
                    .hasMessageContaining("sent to no other node");
        }
        assertThat(writes).hasSize(1);
    }

    private AdminClient clientOfProxy(int status) throws IOException {
        proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", call -> {
            String path = call.getRequestURI().getPath();
            boolean isWrite = call.getRequestMethod().equals("PUT");
            if (isWrite) {
                writes.add(path);
            }
            call.getRequestBody().transferTo(OutputStream.nullOutputStream());
            call.sendResponseHeaders(isWrite && writes.getFirst().equals(path) ? status : 204, -1);
            call.close();
        });
        proxy.start();
        String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
        return new AdminClient(
                CommandLine.populateCommand(new AdminOptions(), "--url", url + "/a," + url + "/b", "--token", "t"));
    }
}
