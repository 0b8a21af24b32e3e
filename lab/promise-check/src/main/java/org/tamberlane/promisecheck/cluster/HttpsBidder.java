package org.tamberlane.promisecheck.cluster;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.tamberlane.promisecheck.history.History;

/** One more bidder, which speaks HTTPS and gets none of the timed load. Closing it stops it gracefully. */
public record HttpsBidder(Node node, Process process, SSLSocketFactory client) implements AutoCloseable {
    /** Starts it in the region of its {@code neighbour}, and waits until it is ready. */
    public static HttpsBidder start(Cluster cluster, Node neighbour) throws IOException, InterruptedException {
        Path file = Files.writeString(
                cluster.dir().resolve("fleet-https.yaml"),
                Files.readString(cluster.dir().resolve("fleet.yaml"))
                        + "\nbid_https: {cert_file: secrets/node.pem, key_file: secrets/node.key}\n");
        String name = neighbour.region() + "-bidder-https";
        // Ports below the range that the system gives to outgoing connections, so that none takes them meanwhile.
        int statusPort = freePortFrom(9000 + (int) (ProcessHandle.current().pid() % 900));
        int bidPort = freePortFrom(statusPort + 1);
        Process process = cluster.launch(
                List.of(
                        "bin/tamberlane",
                        "bidder",
                        "--config=" + file,
                        "--name=" + name,
                        "--listen=127.0.0.1",
                        "--http-port=" + statusPort,
                        "--bid-port=" + bidPort),
                Map.of());
        URI plain = neighbour.bidUrl("default");
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("name", name)
                .put("pid", process.pid())
                .put("url", "http://127.0.0.1:" + statusPort);
        json.putObject("bid_urls")
                .put("default", "https://127.0.0.1:" + bidPort + plain.getRawPath() + "?" + plain.getRawQuery());
        var node = new Node(json);
        Cluster.awaitReady(node, History.now() + 90 * History.SECOND);
        return new HttpsBidder(node, process, trusting(cluster.dir().resolve("secrets/ca.pem")));
    }

    @Override
    public void close() {
        process.destroy();
        process.onExit().join();
    }

    private static int freePortFrom(int port) {
        try (var _ = new ServerSocket(port)) {
            return port;
        } catch (IOException taken) {
            return freePortFrom(port + 1);
        }
    }

    private static SSLSocketFactory trusting(Path authority) throws IOException {
        try (InputStream pem = Files.newInputStream(authority)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            store.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException failure) {
            throw new IOException(failure);
        }
    }
}
