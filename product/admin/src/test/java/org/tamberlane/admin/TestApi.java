package org.tamberlane.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.tamberlane.admin.fleet.Replicas;
import org.tamberlane.admin.http.Admission;
import org.tamberlane.admin.http.Stalls;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.port.ConnectionLimit;
import org.tamberlane.node.web.WebRequest;
import org.tamberlane.node.web.WebServer;
import org.tamberlane.status.Matches;
import org.tamberlane.status.NodeReport;
import org.tamberlane.status.StatusFrame;
import org.tamberlane.status.Traffic;

/** The admin API on a loopback port, over two shards in memory. */
final class TestApi implements AutoCloseable {
    static final Instant START = Instant.parse("2020-01-04T12:00:00Z");

    static final String FLEET = """
            version: 1
            tls: {ca_file: ca, cert_file: cert, key_file: key}
            regions: [{name: east, notice_url: "http://127.0.0.1:1"}]
            ledgers: [{name: ledger, region: east, host: 127.0.0.1}]
            brokers: [{name: broker, region: east, host: 127.0.0.1}]
            exchanges: [{name: one, key_files: [one]}, {name: two, key_files: [two]}]
            signing: {sign_with: 1, keys: [{id: 1, file: signing}]}
            admin_tokens:
              - {name: finance, role: read, file: read}
              - {name: manager, role: write, file: write}
              - {name: on-call, role: operate, file: operate}
              - {name: agency, role: operate, file: agency, advertisers: [acme, zenith]}
            """;

    final List<MemoryShard> shards;
    final AdminApi api;

    /** The node's own clock, which only a test moves. */
    final AtomicLong nanos = new AtomicLong();

    volatile List<String> reachable = List.of();

    /** While it is not complete, the node hangs. */
    volatile CompletableFuture<Boolean> awake = CompletableFuture.completedFuture(true);

    volatile int mostConnections = 4096;

    private volatile CompletableFuture<Boolean> webThreadFree = CompletableFuture.completedFuture(true);
    private volatile CompletableFuture<Boolean> answered = new CompletableFuture<>();
    private volatile FleetConfig fleet;
    private volatile WebRequest held;
    private final WebServer server = new WebServer(null, new ConnectionLimit(() -> {
        webThreadFree.join();
        return mostConnections;
    }));
    private final int port;
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    /** An answer that has passed the {@link Contract}. */
    record Answer(HttpResponse<String> response) {
        int status() {
            return response.statusCode();
        }

        String body() {
            return response.body();
        }

        Answer expect(int status) {
            assertThat(status()).as(body()).isEqualTo(status);
            return this;
        }

        JsonNode json() {
            return Json.parse(body(), "");
        }

        String text(String pointer) {
            return json().at("/" + pointer).asText();
        }

        List<JsonNode> lines() {
            return body().lines().map(line -> Json.parse(line, "")).toList();
        }
    }

    TestApi(Path dir) throws IOException {
        this(dir, new Admission(), FLEET);
    }

    TestApi(Path dir, Admission admission, String fleetFile) throws IOException {
        this(dir, admission, fleetFile, Format.NEWEST);
    }

    TestApi(Path dir, Admission admission, String fleetFile, int format) throws IOException {
        shards = List.of(new MemoryShard(format), new MemoryShard(format));
        for (String role : List.of("read", "write", "operate", "agency")) {
            Files.writeString(dir.resolve(role), token(role));
        }
        readFleet(dir, fleetFile);
        var self = new NodeReport("ledger", Role.LEDGER, "east", List.of(), Traffic.NONE);
        api = new AdminApi(
                shards,
                () -> fleet,
                new Replicas(() -> self, () -> reachable, () -> List.of("ledger", "")),
                admission,
                nanos::get);
        setWallTime(START);
        shards.forEach(Shard::catchUp);
        server.mount("/", request -> {
            held = awake.isDone() ? null : request;
            awake.join();
            CompletableFuture<Boolean> done = answered;
            try {
                api.handle(request);
            } finally {
                done.complete(true);
            }
        });
        port = server.listen(new Address("127.0.0.1", 0));
    }

    /** No new connection is read meanwhile, though the node's other threads run. */
    void occupyWebThreadUntil(CompletableFuture<Boolean> free) {
        webThreadFree = free;
    }

    /** Returns once the hanging node has a request whose sender it knows to have closed. */
    void awaitSendersClose() {
        while (held == null || !held.hasClientLeft()) {
            LockSupport.parkNanos(1_000_000);
        }
    }

    /** For a call whose answer nobody reads. */
    void awaitAnswerAfter(Runnable wake) {
        answered = new CompletableFuture<>();
        wake.run();
        answered.join();
    }

    void readFleet(Path dir, String fleetFile) throws IOException {
        fleet = FleetConfig.read(Files.writeString(dir.resolve("fleet.yaml"), fleetFile));
    }

    static String token(String role) {
        return "a-token-that-may-" + role;
    }

    static ObjectNode campaign(String id) {
        return Json.parseObject("""
                {"advertiser": "acme", "daily_budget": "100", "bid_cpm": "2.50", "creatives":
                 [{"id": "c", "type": "banner", "sizes": ["300x250"], "markup": "<b>ad</b>", "domain": "acme.example"}]}""").put("id", id);
    }

    static String lines(Stream<?> rows) {
        return rows.map(row -> row + "\n").collect(Collectors.joining());
    }

    URI uri(String path) {
        return URI.create("http://127.0.0.1:" + port + path);
    }

    void serve(String path, WebServer.Handler handler) {
        server.mount(path, handler);
    }

    /** Sends the head of a request, with a token, from a client that takes in little until it is read from. */
    Socket ask(String head) throws IOException {
        return ask(head, "operate");
    }

    Socket ask(String head, String role) throws IOException {
        var socket = new Socket();
        socket.setReceiveBufferSize(16 << 10);
        socket.connect(new InetSocketAddress("127.0.0.1", port));
        socket.getOutputStream()
                .write((head + "\r\nAuthorization: Bearer " + token(role) + "\r\n\r\n").getBytes(UTF_8));
        return socket;
    }

    /** Time in which the node is awake. */
    void pass(Duration time) {
        for (long left = time.toMillis(); left > 0; left -= Stalls.TICK_MILLIS) {
            nanos.addAndGet(Duration.ofMillis(Stalls.TICK_MILLIS).toNanos());
            api.stalls.tick();
        }
    }

    MemoryShard shardOf(String id) {
        return shards.get(Terms.shardOf(id, shards.size()));
    }

    /** Reports matches of a campaign, for the next tick. */
    void match(String id, long bid, long outbid, long unfunded) {
        MemoryShard shard = shardOf(id);
        shard.catchUp();
        int number =
                shard.read(books -> books.reports().standing(id).orElseThrow().number());
        api.hear(
                new StatusFrame(List.of(), List.of(new Matches(shards.indexOf(shard), number, bid, outbid, unfunded))));
    }

    void commit(Command command) {
        shards.forEach(shard -> shard.commit(command));
    }

    /** As an earlier release may have stored it. */
    void storeUnchecked(ObjectNode campaign) {
        var write = new CampaignWrite(CampaignJson.read(campaign), CampaignWrite.ABSENT);
        shardOf(write.campaign().id()).commit(new EditCommand.Edit("earlier", List.of(write)));
    }

    void setWallTime(Instant time) {
        shards.forEach(
                shard -> shard.commit(new TimeCommand.WallTime("ledger", time.toEpochMilli(), List.of("ledger"))));
    }

    Answer get(String path) {
        return call("GET", path, "");
    }

    Answer put(ObjectNode campaign, String... headers) {
        return call("PUT", "/v1/campaigns/" + campaign.get("id").asText(), campaign.toString(), headers);
    }

    Answer patch(String id, String patch, String... headers) {
        return call("PATCH", "/v1/campaigns/" + id, patch, headers);
    }

    Answer bulk(String method, String query, String body) {
        String type = body.startsWith("{") ? "application/x-ndjson" : "text/csv";
        return call(method, "/v1/campaigns" + query, body, "Content-Type", type);
    }

    Answer call(String method, String path, String body, String... headers) {
        var request = HttpRequest.newBuilder(uri(path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .header("Authorization", "Bearer " + token("operate"));
        for (int i = 0; i < headers.length; i += 2) {
            request.setHeader(headers[i], headers[i + 1]);
        }
        try {
            HttpResponse<String> response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
            Contract.check(response);
            return new Answer(response);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Starts the periodic jobs, and refuses their first reads. */
    void startWithBusyBooks() {
        var refusals = new AtomicInteger();
        shards.getFirst().beforeRead = () -> {
            refusals.incrementAndGet();
            throw new UnavailableException("the books are busy");
        };
        api.start();
        // Ten take several runs of each job.
        Awaitility.await().until(() -> refusals.get() > 10);
        shards.getFirst().beforeRead = () -> {};
    }

    @Override
    public void close() {
        api.stop();
        awake.complete(true);
        client.shutdownNow();
        server.close();
    }
}
