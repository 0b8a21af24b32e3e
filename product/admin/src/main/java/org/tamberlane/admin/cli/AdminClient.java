package org.tamberlane.admin.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.EditKeys;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.http.OtherNodes;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.command.AdminOptions;
import org.tamberlane.command.UserError;

/**
 * Calls the admin API, moving on to the next URL while a node is down or unavailable. Every call is safe to repeat,
 * but a large file may be what brought a node down, so it goes on only from one that answered or never got it.
 */
public final class AdminClient implements AutoCloseable {
    private static final Duration CONNECT_LIMIT = Duration.ofSeconds(5);
    public static final Duration ANSWER_LIMIT = Duration.ofSeconds(60);
    private static final long NEXT_NODE_MILLIS = 500;
    private static final int MAX_LISTED_ROWS = 50;

    private final List<URI> urls;
    private final String token;
    private final HttpClient http;
    private boolean foundAwakeNode;

    private record Attempt(URI url, boolean hasLargeBody, Future<HttpResponse<InputStream>> answer) {}

    /** A refusal that the caller can overrule. */
    static final class Conflict extends UserError {
        Conflict(String message) {
            super(message);
        }
    }

    AdminClient(AdminOptions options) {
        urls = new ArrayList<>(options.urls());
        token = options.token();
        if (!token.chars().allMatch(c -> c >= ' ' && c <= '~')) {
            throw new UserError("the admin token must be one line of plain ASCII");
        }
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(CONNECT_LIMIT)
                .sslContext(options.sslContext())
                .build();
    }

    /** A path with a query, from pairs of name and value. A null value is left out. */
    public static String path(String path, @Nullable Object... namesAndValues) {
        var query = new StringJoiner("&", "?", "").setEmptyValue("");
        for (int i = 0; i < namesAndValues.length; i += 2) {
            Object value = namesAndValues[i + 1];
            if (value != null) {
                query.add(namesAndValues[i] + "=" + URLEncoder.encode(value.toString(), UTF_8));
            }
        }
        return path + query;
    }

    public InputStream get(String path) throws InterruptedException {
        return send(path, _ -> {});
    }

    public List<JsonNode> getRows(String path) throws InterruptedException {
        try (InputStream body = get(path)) {
            return new String(body.readAllBytes(), UTF_8)
                    .lines()
                    .map(line -> Json.parse(line, ""))
                    .toList();
        } catch (IOException e) {
            throw brokeOff(e);
        }
    }

    /** Copies an answer to standard output. */
    public void print(String path) throws InterruptedException {
        try (InputStream body = get(path)) {
            body.transferTo(System.out);
        } catch (IOException e) {
            throw brokeOff(e);
        }
        if (System.out.checkError()) {
            throw new UserError("could not write all of the output");
        }
    }

    /** The body of a successful answer, from a node that has just been seen to be awake. A refusal becomes a {@link UserError}. */
    public InputStream send(String path, Consumer<HttpRequest.Builder> complete) throws InterruptedException {
        if (urls.size() > 1 && !foundAwakeNode) {
            // A frozen node would carry the call out when it wakes, so only a harmless one may find that out.
            try (InputStream _ = sendToAny("/v1/nodes", _ -> {})) {
                foundAwakeNode = true;
            } catch (IOException e) {
                throw brokeOff(e);
            }
        }
        return send(path, Long.MAX_VALUE, complete);
    }

    /** As {@link #send}, for a call that counts once however many nodes get it. It asks another while one is silent. */
    InputStream sendToAny(String path, Consumer<HttpRequest.Builder> complete) throws InterruptedException {
        return send(path, NEXT_NODE_MILLIS, complete);
    }

    private InputStream send(String path, long patienceMillis, Consumer<HttpRequest.Builder> complete)
            throws InterruptedException {
        List<String> failures = new ArrayList<>();
        String key = UUID.randomUUID().toString();
        BlockingQueue<Attempt> ended = new LinkedBlockingQueue<>();
        for (int asked = 0; failures.size() < urls.size(); ) {
            if (asked < urls.size()) {
                URI url = urls.get(asked++);
                var request = HttpRequest.newBuilder(URI.create(url.toString().replaceAll("/+$", "") + path))
                        .timeout(ANSWER_LIMIT)
                        .header(EditKeys.HEADER, key)
                        .header("Authorization", "Bearer " + token);
                complete.accept(request);
                HttpRequest built = request.build();
                boolean hasLargeBody =
                        built.bodyPublisher().stream().anyMatch(body -> body.contentLength() > Lane.SMALL_BYTES);
                var answer = http.sendAsync(built, HttpResponse.BodyHandlers.ofInputStream());
                var _ = answer.whenComplete((_, _) -> ended.add(new Attempt(url, hasLargeBody, answer)));
            }
            Attempt attempt = ended.poll(patienceMillis, TimeUnit.MILLISECONDS);
            InputStream body = attempt == null ? null : bodyOf(attempt, failures);
            if (body != null) {
                return body;
            }
        }
        throw new UserError("no ledger node could serve the call:\n  " + String.join("\n  ", failures));
    }

    /** Null, with one more failure, if another node may do better. */
    private @Nullable InputStream bodyOf(Attempt attempt, List<String> failures) throws InterruptedException {
        try {
            HttpResponse<InputStream> response = attempt.answer.get();
            if (response.statusCode() / 100 == 2) {
                Collections.rotate(urls, -urls.indexOf(attempt.url));
                return response.body();
            }
            String reason = reason(response);
            if (response.statusCode() != 503) {
                throw response.statusCode() == 409 ? new Conflict(reason) : new UserError(reason);
            }
            failures.add(attempt.url + ": " + reason);
            learnNodes(attempt.url, response);
        } catch (ExecutionException e) {
            if (attempt.hasLargeBody && !isFailureToConnect(e.getCause())) {
                throw new UserError(
                        attempt.url + " took the file and gave no answer: " + e.getCause()
                                + "\nIt was sent to no other node, in case it is the cause. See that node's log; it is safe to run the command again.",
                        e);
            }
            failures.add(attempt.url + ": "
                    + (e.getCause() instanceof SSLHandshakeException refusal
                            ? refusal.getMessage()
                                    + "\n  If a private authority signed its certificate, pass --ca-file."
                            : e.getCause()));
        } catch (IOException e) {
            failures.add(attempt.url + ": " + e);
        }
        return null;
    }

    private static boolean isFailureToConnect(@Nullable Throwable cause) {
        return cause instanceof ConnectException
                || cause instanceof HttpConnectTimeoutException
                || cause instanceof SSLHandshakeException;
    }

    /** Makes a call that has no body and no answer, waiting up to {@code limit} for it to end. */
    public void post(String path, Duration limit) throws IOException, InterruptedException {
        send(path, request -> request.POST(HttpRequest.BodyPublishers.noBody()).timeout(limit))
                .close();
    }

    /** Left open, the client's thread would delay the JVM's exit by 0.3 s. */
    @Override
    public void close() {
        http.shutdownNow();
    }

    public static UserError brokeOff(IOException cause) {
        return new UserError("the answer broke off, so the output is incomplete; run the command again", cause);
    }

    /** A problem document, for people. */
    static String describe(JsonNode problem) {
        var text = new StringJoiner("\n  ").add(problem.path("detail").asText());
        problem.path("errors").valueStream().limit(MAX_LISTED_ROWS).forEach(error -> {
            String column =
                    error.has("column") ? ", column " + error.get("column").asText() : "";
            String id = error.has("id") ? " (" + error.get("id").asText() + ")" : "";
            text.add("row " + error.path("row") + id + column + ": "
                    + error.path("detail").asText());
        });
        int unlisted = problem.path("error_count").asInt() - MAX_LISTED_ROWS;
        return (unlisted > 0 ? text.add("and " + unlisted + " more") : text).toString();
    }

    /** The token goes on only to nodes that are as safe to reach: over HTTPS, or directly as this one was. */
    private void learnNodes(URI url, HttpResponse<?> response) {
        List<URI> nodes = response.headers().firstValue(OtherNodes.HEADER).stream()
                .flatMap(list -> Stream.of(list.split(" ")))
                .map(URI::create)
                .toList();
        URI asked = URI.create(url.toString().replaceAll("/+$", ""));
        nodes.stream()
                .filter(node -> nodes.contains(asked) || "https".equals(node.getScheme()))
                .filter(node -> !node.equals(asked) && !urls.contains(node))
                .forEach(urls::add);
    }

    private static String reason(HttpResponse<InputStream> response) throws IOException {
        try (InputStream body = response.body()) {
            return response.headers().firstValue("Content-Type").orElse("").equals("application/problem+json")
                    ? describe(Json.MAPPER.readTree(body))
                    : response.uri().getAuthority() + " answered " + response.statusCode() + "; is it an admin URL?";
        }
    }
}
