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
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.EditKeys;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.http.OtherNodes;
import org.tamberlane.admin.http.Router;
import org.tamberlane.admin.shard.Position;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.command.AdminOptions;
import org.tamberlane.command.UserError;

/**
 * Calls the admin API, at other nodes too while one is down, frozen or unavailable. Any thread may use it. Every call is safe to
 * repeat, but a large file may be what brought a node down, so it goes on only from one that answered or never got it.
 */
public final class AdminClient implements AutoCloseable {
    private static final Duration CONNECT_LIMIT = Duration.ofSeconds(5);
    public static final Duration ANSWER_LIMIT = Duration.ofSeconds(60);

    /** A file gets a further second for each so many bytes. It must be sent, read and committed before the answer. */
    private static final long SLOWEST_BYTES_PER_SECOND = 100_000;

    /** An urgent call goes to all nodes after this long, which leaves a cut most of its 2 s wherever the majority is. */
    private static final Duration HEAD_START = Duration.ofMillis(150);

    /** Any other goes to all once its node has left a probe unanswered for this long. */
    private static final Duration PROBE_LIMIT = Duration.ofMillis(350);

    private static final Duration RETRY_GAP = Duration.ofMillis(250);

    /** Nodes that answer 503, as in an election, are asked again for this long, and while any other has yet to answer. */
    private static final Duration RETRY_LIMIT = Duration.ofSeconds(3);

    private static final long POLL_MILLIS = 25;
    private static final int MAX_LISTED_ROWS = 50;

    /** The last that served comes first. */
    private volatile List<URI> urls;

    private final String token;
    private final HttpClient http;
    private boolean isLimited;

    private record Attempt(URI url, boolean hasLargeBody, CompletableFuture<HttpResponse<InputStream>> answer) {
        /** Whether the node refused the token or its role. A new fleet file may have reached only the others. */
        boolean isDenied() {
            if (answer.state() != Future.State.SUCCESS) {
                return false;
            }
            HttpResponse<InputStream> response = answer.resultNow();
            return response.statusCode() == 401
                    || (response.statusCode() == 403
                            && response.headers().firstValue(Router.ROLE_HEADER).isEmpty());
        }
    }

    /** A successful one. */
    record Answer(HttpHeaders headers, InputStream body) {}

    /** A node whose disk hangs still answers probes. A sound one may be quiet for a pass over all campaigns. */
    private Duration longestWait = Duration.ofMinutes(10);

    /** A refusal of some rows that the caller can overrule. */
    static final class Conflict extends UserError {
        Conflict(String message) {
            super(message);
        }
    }

    AdminClient(AdminOptions options) {
        urls = List.copyOf(options.urls());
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
        return sendToAny(path, _ -> {}, false).body();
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

    /** The ledger's position as of now, for a write to send as its fence. Empty until the ledger's format has fences. */
    Optional<String> position() throws InterruptedException {
        Answer answer = sendToAny("/v1/bidding", _ -> {}, true);
        close(answer.body);
        learnNodes(urls.getFirst(), answer.headers);
        return answer.headers.firstValue(Position.HEADER);
    }

    /** As {@link #position}, but it waits for no election. It may lag by a commit, which can only make a fence stricter. */
    Optional<String> recentPosition() throws InterruptedException {
        Answer answer = sendToAny("/v1/nodes", _ -> {}, true);
        learnNodes(urls.getFirst(), answer.headers);
        Optional<String> recent = answer.headers.firstValue(Position.HEADER);
        try (InputStream body = answer.body) {
            return Json.MAPPER.readTree(body).path("cut_off").asBoolean() || recent.isEmpty() ? position() : recent;
        } catch (IOException e) {
            throw brokeOff(e);
        }
    }

    /**
     * For a call that only one node at a time may have. Returns the body of a successful answer, from a node that has just
     * been seen to be awake. A refusal becomes a {@link UserError}.
     */
    public InputStream send(String path, Consumer<HttpRequest.Builder> complete) throws InterruptedException {
        Map<URI, String> failures = new LinkedHashMap<>();
        while (true) {
            if (urlsBut(failures.keySet()).size() > 1) {
                // The first node that answers becomes the first of the URLs.
                close(new Race("/v1/nodes", _ -> {}, true, failures).run().body);
            }
            URI url = urlsBut(failures.keySet()).stream().findFirst().orElseThrow(() -> noNode(failures));
            Attempt attempt = ask(url, path, complete);
            // Hanging up keeps the node from carrying the call out when it wakes. The only node is waited for.
            Thread watch = watch(url).keep(() -> urls.size() > 1 && attempt.answer.cancel(true));
            try {
                Answer answer = answerOf(attempt, failures);
                if (answer != null) {
                    return answer.body;
                }
            } finally {
                watch.interrupt();
            }
        }
    }

    /** Replaces a whole object with a file, once, and unless it is set by another between now and then. */
    InputStream put(String path, String type, HttpRequest.BodyPublisher file) throws InterruptedException {
        Optional<String> fence = position();
        String key = UUID.randomUUID().toString();
        return send(path, request -> {
            request.header("Content-Type", type).header(EditKeys.HEADER, key).PUT(file);
            fence.ifPresent(position -> request.header(Position.FENCE_HEADER, position));
        });
    }

    /** Sends a file that counts once. */
    InputStream post(String path, String type, HttpRequest.BodyPublisher file) throws InterruptedException {
        String key = UUID.randomUUID().toString();
        return send(
                path,
                request -> request.header("Content-Type", type)
                        .header(EditKeys.HEADER, key)
                        .POST(file));
    }

    /**
     * As {@link #send}, for a read, or a write that counts once under its key however many nodes get it.
     *
     * @param urgent it is cheap, and must not wait even for a node that is awake
     */
    Answer sendToAny(String path, Consumer<HttpRequest.Builder> complete, boolean urgent) throws InterruptedException {
        return new Race(path, complete, urgent, new LinkedHashMap<>()).run();
    }

    /** One call under one key: at the first node, and at all the others as soon as that one fails or lags. */
    private final class Race {
        private final String key = UUID.randomUUID().toString();
        private final long startNanos = System.nanoTime();
        private final String path;
        private final Consumer<HttpRequest.Builder> complete;
        private final boolean urgent;
        private final Map<URI, String> failures;
        private final Set<URI> asked;
        private final Map<URI, Attempt> pending = new HashMap<>();
        private final Map<URI, Long> retryNanos = new HashMap<>();
        private final Set<Attempt> watched = new HashSet<>();
        private final BlockingQueue<Attempt> ended = new LinkedBlockingQueue<>();
        private CompletableFuture<?> probe = CompletableFuture.completedFuture(true);
        private long probedNanos = startNanos;
        private boolean asksAll;
        private boolean wasDenied;

        /** The nodes that have failed already are left out. */
        Race(String path, Consumer<HttpRequest.Builder> complete, boolean urgent, Map<URI, String> failures) {
            this.path = path;
            this.complete = complete;
            this.urgent = urgent;
            this.failures = failures;
            asked = new HashSet<>(failures.keySet());
        }

        Answer run() throws InterruptedException {
            URI first = urlsBut(asked).getFirst();
            start(first);
            try {
                do {
                    Answer answer = takeNext();
                    if (answer != null) {
                        return answer;
                    }
                    watchFirst(first);
                    if (asksAll) {
                        askOthers();
                    }
                    if (wasDenied) {
                        pending.values().forEach(this::hangUpIfFrozen);
                    }
                } while (!pending.isEmpty() || (!retryNanos.isEmpty() && !hasPassed(RETRY_LIMIT, startNanos)));
                throw noNode(failures);
            } finally {
                for (Attempt loser : pending.values()) {
                    loser.answer.cancel(true);
                    var _ = loser.answer.thenAccept(response -> close(response.body()));
                }
            }
        }

        private @Nullable Answer takeNext() throws InterruptedException {
            Attempt attempt = ended.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
            if (attempt == null) {
                return null;
            }
            pending.remove(attempt.url);
            asksAll = true;
            Answer answer = answerOf(attempt, failures);
            if (attempt.isDenied()) {
                wasDenied = true;
            } else if (!attempt.answer.isCompletedExceptionally() || !pending.isEmpty()) {
                // One that is down is worth asking again only while another is waited for anyway.
                retryNanos.put(attempt.url, System.nanoTime());
            }
            return answer;
        }

        /** A probe's answer also names the other nodes. */
        private void watchFirst(URI first) {
            asksAll |= probe.isCompletedExceptionally() || (urgent && hasPassed(HEAD_START, startNanos));
            if (pending.containsKey(first) && probe.isDone() && hasPassed(HEAD_START, probedNanos)) {
                probedNanos = System.nanoTime();
                probe = watch(first).probe(PROBE_LIMIT).thenAccept(response -> learnNodes(first, response.headers()));
            }
        }

        private void askOthers() {
            urlsBut(asked).forEach(this::start);
            // Past the limit, only for a node that is silent. Two that refuse in turn would keep each other going.
            if (!hasPassed(RETRY_LIMIT, startNanos)
                    || pending.keySet().stream().anyMatch(url -> !failures.containsKey(url))) {
                List.copyOf(retryNanos.entrySet()).stream()
                        .filter(failed -> hasPassed(RETRY_GAP, failed.getValue()))
                        .forEach(failed -> start(failed.getKey()));
            }
        }

        /** The token is most likely wrong, and a frozen node must not keep that from its user. */
        private void hangUpIfFrozen(Attempt attempt) {
            if (watched.add(attempt)) {
                Thread watch = watch(attempt.url).keep(() -> attempt.answer.cancel(true));
                var _ = attempt.answer.whenComplete((_, _) -> watch.interrupt());
            }
        }

        private void start(URI url) {
            Attempt attempt = ask(url, path, complete.andThen(request -> request.header(EditKeys.HEADER, key)));
            asked.add(url);
            retryNanos.remove(url);
            pending.put(url, attempt);
            var _ = attempt.answer.whenComplete((_, _) -> ended.add(attempt));
        }
    }

    private static boolean hasPassed(Duration time, long sinceNanos) {
        return System.nanoTime() - sinceNanos >= time.toNanos();
    }

    private static void close(InputStream body) {
        try {
            body.close();
        } catch (IOException e) {
            throw brokeOff(e);
        }
    }

    private Attempt ask(URI url, String path, Consumer<HttpRequest.Builder> complete) {
        var request = HttpRequest.newBuilder(at(url, path)).header("Authorization", "Bearer " + token);
        complete.accept(request);
        HttpRequest built = request.build();
        long bytes = built.bodyPublisher()
                .map(HttpRequest.BodyPublisher::contentLength)
                .orElse(0L);
        Duration limit = built.timeout().orElse(ANSWER_LIMIT.plusSeconds(bytes / SLOWEST_BYTES_PER_SECOND));
        return new Attempt(url, bytes > Lane.SMALL_BYTES, watch(url).ask(built, limit));
    }

    private List<URI> urlsBut(Set<URI> others) {
        return urls.stream().filter(url -> !others.contains(url)).toList();
    }

    private NodeWatch watch(URI url) {
        return new NodeWatch(http, at(url, "/console/icon.svg"));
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
    private @Nullable Answer answerOf(Attempt attempt, Map<URI, String> failures) throws InterruptedException {
        try {
            HttpResponse<InputStream> response = attempt.answer.get();
            isLimited |= response.headers().firstValue(Router.SCOPE_HEADER).isPresent();
            // Such a token may not see the nodes, but the refusal too shows that this one is awake, and its position.
            if (response.statusCode() / 100 == 2
                    || (isLimited
                            && response.statusCode() == 403
                            && response.uri().getPath().endsWith("/v1/nodes"))) {
                prefer(attempt.url);
                failures.remove(attempt.url);
                return new Answer(response.headers(), watch(attempt.url).guard(response.body(), longestWait));
            }
            JsonNode problem = problemOf(response);
            String reason = describe(problem);
            // A proxy answers so for a node that is dead or silent.
            boolean isNodeLost = response.statusCode() == 502 || response.statusCode() == 504;
            if (isNodeLost && attempt.hasLargeBody) {
                throw new UserError(tookTheFile(attempt, reason));
            }
            boolean mayGoOn =
                    response.statusCode() == 503 || isNodeLost || (attempt.isDenied() && !attempt.hasLargeBody);
            if (!mayGoOn) {
                throw response.statusCode() == 409 && problem.has("errors")
                        ? new Conflict(reason)
                        : new UserError(reason);
            }
            failures.put(attempt.url, reason);
            learnNodes(attempt.url, response.headers());
        } catch (ExecutionException | CancellationException e) {
            boolean isFrozen = e instanceof CancellationException || e.getCause() instanceof CancellationException;
            String cause = isFrozen ? NodeWatch.FROZEN : String.valueOf(e.getCause());
            if (attempt.hasLargeBody && !isFailureToConnect(e.getCause())) {
                throw new UserError(tookTheFile(attempt, cause), e);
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

    private static String tookTheFile(Attempt attempt, String cause) {
        return attempt.url + " took the file and gave no answer: " + cause
                + "\nIt was sent to no other node, in case it is the cause. See that node's log; it is safe to run the command again.";
    }

    /** Whether an answer has said that the token is limited to some advertisers. */
    boolean isLimited() {
        return isLimited;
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

    private synchronized void prefer(URI url) {
        urls = Stream.concat(Stream.of(url), urls.stream()).distinct().toList();
    }

    /** The token goes on only to nodes that are as safe to reach: over HTTPS, or directly as this one was. */
    private synchronized void learnNodes(URI url, HttpHeaders headers) {
        List<URI> nodes = headers.firstValue(OtherNodes.HEADER).stream()
                .flatMap(list -> Stream.of(list.split(" ")))
                .map(URI::create)
                .toList();
        URI asked = at(url, "");
        Set<URI> known = urls.stream().map(each -> at(each, "")).collect(Collectors.toSet());
        Stream<URI> more = nodes.stream()
                .filter(node -> nodes.contains(asked) || "https".equals(node.getScheme()))
                .filter(node -> !known.contains(node));
        urls = Stream.concat(urls.stream(), more).toList();
    }

    private static JsonNode problemOf(HttpResponse<InputStream> response) throws IOException {
        try (InputStream body = response.body()) {
            return response.headers().firstValue("Content-Type").orElse("").equals("application/problem+json")
                    ? Json.MAPPER.readTree(body)
                    : Json.MAPPER
                            .createObjectNode()
                            .put(
                                    "detail",
                                    response.uri().getAuthority() + " answered " + response.statusCode()
                                            + "; is it an admin URL?");
        }
    }
}
