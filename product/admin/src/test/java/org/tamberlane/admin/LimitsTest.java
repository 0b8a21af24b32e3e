package org.tamberlane.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.admin.http.Admission;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.command.Members;
import org.tamberlane.books.command.UserCommand;

/** Many, large or stalled calls are slowed or refused, and keep no other kind of call waiting. */
@Timeout(120)
@Tag("slow")
class LimitsTest {
    private static final Duration SHORT = Duration.ofMillis(300);
    private static final Duration NEVER = Duration.ofHours(1);

    @TempDir
    Path dir;

    private TestApi api;
    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        api.close();
    }

    @Test
    void stalledDownloadsFillOnlyTheirOwnLane() throws IOException {
        start(SHORT, NEVER);
        assertThat(statuses(40, "GET /v1/campaigns?format=jsonl HTTP/1.1"))
                .containsOnly(200, 503)
                .filteredOn(status -> status == 200)
                .hasSize(16);
        for (String path : List.of("wins", "spend", "spend?group_by=day", "budget-changes", "refused-notices")) {
            assertThat(api.get("/v1/" + path).expect(503).text("detail")).contains("busy with other downloads");
        }
        assertOthersAreServed();
        api.get("/v1/campaigns?limit=1").expect(200);
    }

    @Test
    void aStalledDownloadMakesWayForOneThatWaitsAndEndsWithoutItsLastChunk() throws IOException {
        start(NEVER, SHORT);
        assertThat(statuses(17, "GET /v1/campaigns?format=jsonl HTTP/1.1\r\nConnection: close"))
                .containsOnly(200);
        assertThat(api.get("/v1/campaigns?format=jsonl").expect(200).body().lines())
                .hasSize(13);
        List<Boolean> whole = new ArrayList<>();
        for (Socket socket : sockets) {
            whole.add(new String(socket.getInputStream().readAllBytes(), UTF_8).endsWith("\r\n0\r\n\r\n"));
        }
        assertThat(whole).contains(false);
    }

    @Test
    void stalledUploadsKeepNoCutWaiting() throws IOException {
        start(SHORT, NEVER);
        for (int i = 0; i < 600; i++) {
            sockets.add(api.ask("PATCH /v1/campaigns/small HTTP/1.1\r\nContent-Length: 100"));
        }
        var refused = new Semaphore(0);
        for (int i = 0; i < 6; i++) {
            Socket socket =
                    api.ask("POST /v1/campaigns HTTP/1.1\r\nContent-Type: text/csv\r\nContent-Length: 100000000");
            sockets.add(socket);
            var _ = CompletableFuture.runAsync(
                    () -> refused.release(status(socket) == 503 ? 1 : 0), Thread::startVirtualThread);
        }
        refused.acquireUninterruptibly(5);
        assertOthersAreServed();
        api.bulk("PATCH", "", "id,daily_budget\nsmall,3\n").expect(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PATCH /v1/campaigns/small", "GET /v1/campaigns/small", "GET /v1/campaigns?format=jsonl"})
    void aReadTokenCannotFillThePort(String call) throws IOException {
        start(SHORT, NEVER);
        api.mostConnections = 12;
        for (int i = 0; i < 24; i++) {
            sockets.add(api.ask(call + " HTTP/1.1\r\nContent-Length: 20", "read"));
            status(sockets.getLast());
        }

        for (String head : List.of("GET /v1/nodes", "DELETE /v1/nothing")) {
            sockets.add(api.ask(head + " HTTP/1.1"));
            assertThat(status(sockets.getLast())).isEqualTo(head.startsWith("GET") ? 200 : 404);
        }
        sockets.add(api.ask("PATCH /v1/campaigns/small HTTP/1.1\r\nContent-Length: 19"));
        sockets.getLast().getOutputStream().write("{\"daily_budget\": 2}".getBytes(UTF_8));
        assertThat(status(sockets.getLast())).isEqualTo(200);
    }

    @Test
    void aStalledUploadMakesWayForOneThatWaits() throws IOException {
        start(NEVER, SHORT);
        String head = "POST /v1/campaigns HTTP/1.1\r\nContent-Type: text/csv\r\nContent-Length: 100000000";
        var dropped = new Semaphore(0);
        for (int i = 0; i < 2; i++) {
            Socket socket = api.ask(head);
            sockets.add(socket);
            var _ = CompletableFuture.runAsync(
                    () -> dropped.release(status(socket) == 0 ? 1 : 0), Thread::startVirtualThread);
        }
        dropped.acquireUninterruptibly();
        assertOthersAreServed();
    }

    @Test
    void onlyAFewReadersUnpackALargeCampaignAtOnce() throws IOException {
        start(SHORT, NEVER);
        ObjectNode huge = campaign("huge");
        for (String list : List.of("properties", "blocked_properties")) {
            ArrayNode entries = huge.withObject("/targeting").putArray(list);
            IntStream.range(0, 60_000)
                    .forEach(i -> entries.add(
                            "a-rather-long-name-" + i + "." + list.length() + ".of-a-site-somewhere.example"));
        }
        api.put(huge).expect(201);
        assertThat(statuses(12, "GET /v1/campaigns/huge HTTP/1.1")).contains(200, 503);
        assertThat(api.get("/v1/campaigns/huge/funnel").expect(503).text("detail"))
                .contains("reads of large campaigns");
        api.get("/v1/campaigns/huge/money").expect(200);
        api.patch("huge", "{\"daily_budget\": 1}").expect(200);
        assertOthersAreServed();
    }

    @Test
    void jsonThatWouldMakeAHugeTreeIsRefusedAsItIsRead() throws IOException {
        start(SHORT, NEVER);
        String row = "{\"id\": \"small\", \"creatives\": [" + "{},".repeat(1_100_000) + "{}]}";
        assertThat(api.patch("small", row).expect(400).text("detail")).contains("more than 2000000");
        assertThat(api.bulk("PATCH", "", row).expect(400).text("errors/0/detail"))
                .contains("more than 2000000");
    }

    @Test
    void noReadDecodesACampaignWhileItHoldsTheBooks() throws IOException {
        start(SHORT, NEVER);
        api.call("PUT", "/v1/models/large0", "country,factor\nUSA,1\n", "Content-Type", "text/csv");
        api.call("PUT", "/v1/advertisers/large0", "{}").expect(201);
        api.shards.getFirst().submit(new UserCommand.AddMembers(new Members(1, 1, 0, new long[] {1})));
        api.shards.getFirst().submit(new UserCommand.SetAudience("large0", 1, 1, 0, 0));
        api.call("PUT", "/v1/orders/large0", "{\"advertiser\": \"acme\"}").expect(201);
        List<String> paths = api.api.routes().stream()
                .filter(route -> route.role() != null && route.method().equals("GET"))
                .map(route -> route.path().replace("{id}", "large0"))
                .toList();
        assertThat(paths).contains("/v1/campaigns/large0/money", "/v1/campaigns");
        for (String path : paths) {
            // The first call loads classes.
            for (boolean measuring : List.of(false, true)) {
                api.shards.forEach(shard -> shard.measuring = measuring);
                api.get(path).expect(200);
            }
            assertThat(api.shardOf("large0").mostBytesAllocatedInARead).as(path).hasValueLessThan(100_000);
        }
    }

    @Test
    void aSlowQueryLetsGoOfTheBooksAfterEachCampaign() throws IOException {
        start(SHORT, NEVER);
        var reads = new AtomicInteger();
        api.shards.forEach(shard -> shard.beforeRead = reads::incrementAndGet);
        List<String> ids = IntStream.range(0, 12).mapToObj(i -> "large" + i).toList();
        var answers = new Shards(List.copyOf(api.shards)).lookUp(ids, (_, id) -> {
            for (long start = System.nanoTime(); System.nanoTime() - start < 1_000_000; ) {
                Thread.onSpinWait();
            }
            return id;
        });
        assertThat(answers).hasSize(12);
        assertThat(reads).hasValue(12);
    }

    /** The campaigns' export is far larger than the sockets' buffers. */
    private void start(Duration maxWait, Duration maxStall) throws IOException {
        api = new TestApi(dir, new Admission(maxWait, maxStall), TestApi.FLEET);
        api.put(campaign("small"));
        for (int i = 0; i < 12; i++) {
            ObjectNode large = campaign("large" + i);
            ArrayNode sites = large.putObject("targeting").putArray("properties");
            IntStream.range(0, 20_000).forEach(site -> sites.add("a-rather-long-name-of-a-site-" + site + ".example"));
            api.put(large).expect(201);
        }
    }

    private void assertOthersAreServed() {
        api.patch("small", "{\"daily_budget\": 2}").expect(200);
        api.patch("large0", "{\"daily_budget\": 2}").expect(200);
        api.call("PUT", "/v1/bidding", "{\"enabled\": false}").expect(200);
        for (String path : List.of("campaigns/small", "campaigns/small/spend", "campaigns/small/funnel", "nodes")) {
            api.get("/v1/" + path).expect(200);
        }
    }

    /** Asks so many times at once, and reads no further than each status. */
    private List<Integer> statuses(int count, String head) throws IOException {
        for (int i = 0; i < count; i++) {
            sockets.add(api.ask(head));
        }
        return sockets.stream().map(LimitsTest::status).toList();
    }

    /** Zero if the connection ended first. */
    private static int status(Socket socket) {
        try {
            String line = new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
            return line.isEmpty() ? 0 : Integer.parseInt(line.substring("HTTP/1.1 ".length()));
        } catch (IOException e) {
            return 0;
        }
    }
}
