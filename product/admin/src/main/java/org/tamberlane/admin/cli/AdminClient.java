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
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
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

    private record Attempt(URI url, boolean hasLargeBody, CompletableFuture<HttpResponse<InputStream>> answer) {}

    private Duration longestWait = ChronoUnit.FOREVER.getDuration();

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
            if ("".equals(value)) {
                // As from a shell variable that was not set. The API would take it for no filter.
                throw new UserError(namesAndValues[i] + " must not be empty");
            }
            if (value != null) {
                query.add(namesAndValues[i] + "=" + URLEncoder.encode(value.toString(), UTF_8));
            }
        }
        return path + query;
    }

    /** From now on an answer breaks off after so long without a byte, even if its node is awake. */
    public void giveUpAfter(Duration stall) {
        longestWait = stall;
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
        Map<URI, String> failures = new LinkedHashMap<>();
        while (true) {
            if (urlsBut(failures.keySet()).size() > 1) {
                // The first node that answers becomes the first of the URLs.
                try {
                    race("/v1/nodes", _ -> {}, failures).close();
                } catch (IOException e) {
                    throw brokeOff(e);
                }
            }
            URI url = urlsBut(failures.keySet()).stream().findFirst().orElseThrow(() -> noNode(failures));
            Attempt attempt = ask(url, path, UUID.randomUUID().toString(), complete);
            // Hanging up keeps the node from carrying the call out when it wakes. The only node is waited for.
            Thread vigil = vigil(url).keep(() -> urls.size() > 1 && attempt.answer.cancel(true));
            try {
                InputStream body = bodyOf(attempt, failures);
                if (body != null) {
                    return body;
                }
            } finally {
                vigil.interrupt();
            }
        }
    }

    /** As {@link #send}, for a call that counts once however many nodes get it. It asks another while one is silent. */
    InputStream sendToAny(String path, Consumer<HttpRequest.Builder> complete) throws InterruptedException {
        return race(path, complete, new LinkedHashMap<>());
    }

    /** While any node's first answer is awaited, those that have failed are asked again in turn. */
    private InputStream race(String path, Consumer<HttpRequest.Builder> complete, Map<URI, String> failures)
            throws InterruptedException {
        String key = UUID.randomUUID().toString();
        BlockingQueue<Attempt> ended = new LinkedBlockingQueue<>();
        Set<URI> asked = new HashSet<>(failures.keySet());
        Queue<URI> again = new ArrayDeque<>();
        boolean hasWaited = false;
        while (!urlsBut(failures.keySet()).isEmpty()) {
            URI url = urlsBut(asked).stream().findFirst().orElse(null);
            if (url == null && hasWaited) {
                url = again.poll();
            }
            if (url != null) {
                asked.add(url);
                Attempt attempt = ask(url, path, key, complete);
                var _ = attempt.answer.whenComplete((_, _) -> ended.add(attempt));
            }
            Attempt attempt = ended.poll(NEXT_NODE_MILLIS, TimeUnit.MILLISECONDS);
            hasWaited = attempt == null;
            if (attempt != null) {
                InputStream body = bodyOf(attempt, failures);
                if (body != null) {
                    return body;
                }
                again.add(attempt.url);
            }
        }
        throw noNode(failures);
    }

    private Attempt ask(URI url, String path, String key, Consumer<HttpRequest.Builder> complete) {
        var request = HttpRequest.newBuilder(at(url, path))
                .header(EditKeys.HEADER, key)
                .header("Authorization", "Bearer " + token);
        complete.accept(request);
        HttpRequest built = request.build();
        boolean hasLargeBody = built.bodyPublisher().stream().anyMatch(body -> body.contentLength() > Lane.SMALL_BYTES);
        return new Attempt(
                url, hasLargeBody, vigil(url).ask(built, built.timeout().orElse(ANSWER_LIMIT)));
    }

    private List<URI> urlsBut(Set<URI> others) {
        return urls.stream().filter(url -> !others.contains(url)).toList();
    }

    private Vigil vigil(URI url) {
        return new Vigil(http, at(url, "/console/icon.svg"));
    }

    private static URI at(URI url, String path) {
        return URI.create(url.toString().replaceAll("/+$", "") + path);
    }

    private static UserError noNode(Map<URI, String> failures) {
        var text = new StringJoiner("\n  ").add("no ledger node could serve the call:");
        failures.forEach((url, reason) -> text.add(url + ": " + reason));
        return new UserError(text.toString());
    }

    /** Null, with one more failure, if another node may do better. */
    private @Nullable InputStream bodyOf(Attempt attempt, Map<URI, String> failures) throws InterruptedException {
        try {
            HttpResponse<InputStream> response = attempt.answer.get();
            if (response.statusCode() / 100 == 2) {
                Collections.rotate(urls, -urls.indexOf(attempt.url));
                failures.remove(attempt.url);
                return vigil(attempt.url).guard(response.body(), longestWait);
            }
            String reason = reason(response);
            if (response.statusCode() != 503) {
                throw response.statusCode() == 409 ? new Conflict(reason) : new UserError(reason);
            }
            failures.put(attempt.url, reason);
            learnNodes(attempt.url, response);
        } catch (ExecutionException | CancellationException e) {
            boolean isFrozen = e instanceof CancellationException || e.getCause() instanceof CancellationException;
            String cause = isFrozen ? Vigil.FROZEN : String.valueOf(e.getCause());
            if (attempt.hasLargeBody && !isFailureToConnect(e.getCause())) {
                throw new UserError(
                        attempt.url + " took the file and gave no answer: " + cause
                                + "\nIt was sent to no other node, in case it is the cause. See that node's log; it is safe to run the command again.",
                        e);
            }
            failures.put(
                    attempt.url,
                    e.getCause() instanceof SSLHandshakeException refusal
                            ? refusal.getMessage()
                                    + "\n  If a private authority signed its certificate, pass --ca-file."
                            : cause);
        } catch (IOException e) {
            failures.put(attempt.url, e.toString());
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
        URI asked = at(url, "");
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
