package org.tamberlane.exchange.campaigns;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.tamberlane.command.AdminOptions;
import org.tamberlane.command.ClusterFile;

/** Calls the admin API as any client would, in JSON Lines. After a failure it turns to the next address. */
public final class AdminClient {
    private static final String JSON_LINES = "application/x-ndjson";
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final HttpClient http;
    private final List<URI> addresses;
    private final String token;
    private volatile int current;

    public AdminClient(List<URI> addresses, String token) {
        this(addresses, token, HttpClient.newBuilder());
    }

    private AdminClient(List<URI> addresses, String token, HttpClient.Builder client) {
        this.http = client.version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(Duration.ofSeconds(5))
                .build();
        this.addresses = List.copyOf(addresses);
        this.token = token;
    }

    public static AdminClient of(AdminOptions options) {
        return new AdminClient(
                options.urls(), options.token(), HttpClient.newBuilder().sslContext(options.sslContext()));
    }

    public static AdminClient of(ClusterFile cluster) {
        return new AdminClient(
                cluster.nodes().stream()
                        .map(ClusterFile.Node::adminUrl)
                        .filter(Objects::nonNull)
                        .map(URI::create)
                        .toList(),
                cluster.adminToken());
    }

    public InputStream get(String path) throws IOException {
        return sendAnywhere(
                HttpRequest.newBuilder().header("Accept", JSON_LINES).timeout(PATIENCE), path);
    }

    /** Bulk writes are safe to repeat. */
    public void write(String method, String path, String lines) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder()
                .header("Content-Type", JSON_LINES)
                .timeout(PATIENCE)
                .method(method, HttpRequest.BodyPublishers.ofString(lines));
        sendAnywhere(request, path).close();
    }

    /** Tries each address once. */
    public InputStream sendAnywhere(HttpRequest.Builder request, String path) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return send(request, path);
            } catch (InterruptedIOException interrupted) {
                throw interrupted;
            } catch (IOException failure) {
                if (attempt == addresses.size()) {
                    throw failure;
                }
            }
        }
    }

    /** Tries one address, and returns the body of a successful answer. */
    public InputStream send(HttpRequest.Builder request, String path) throws IOException {
        int tried = current;
        URI uri = addresses.get(tried).resolve(path);
        try {
            HttpResponse<InputStream> response = http.send(
                    request.uri(uri)
                            .setHeader("Authorization", "Bearer " + token)
                            .build(),
                    HttpResponse.BodyHandlers.ofInputStream());
            if (response.statusCode() / 100 == 2) {
                return response.body();
            }
            try (InputStream body = response.body()) {
                throw new IOException(
                        response.statusCode() + " " + new String(body.readNBytes(2000), StandardCharsets.UTF_8));
            }
        } catch (IOException failure) {
            current = (tried + 1) % addresses.size();
            throw new IOException(uri + " failed: " + failure, failure);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while calling " + uri);
        }
    }

    /** A client that starts where this one is, and then moves from node to node on its own. */
    public AdminClient fork() {
        return new AdminClient(this, addresses, current);
    }

    /** A client for each address, which stays there. The first is where this one is. */
    public List<AdminClient> each() {
        int first = current;
        return IntStream.range(0, addresses.size())
                .mapToObj(i -> new AdminClient(this, List.of(addresses.get((first + i) % addresses.size())), 0))
                .toList();
    }

    private AdminClient(AdminClient other, List<URI> addresses, int current) {
        http = other.http;
        token = other.token;
        this.addresses = addresses;
        this.current = current;
    }
}
