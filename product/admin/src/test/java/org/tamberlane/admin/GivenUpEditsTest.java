package org.tamberlane.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.Json;

/** A request that nobody waits for any more, and what was confirmed since it was sent. */
@Timeout(60)
class GivenUpEditsTest extends ApiTest {
    private static final String CUT = "{\"daily_budget\": 5, \"status\": \"paused\"}";

    private MemoryShard shard;

    record Request(String line, String type, String body) {
        String head() {
            return "%s HTTP/1.1\r\nContent-Type: %s\r\nContent-Length: %d".formatted(line, type, body.length());
        }
    }

    static Stream<Request> edits() {
        return Stream.of(
                new Request("PATCH /v1/campaigns/a", "application/json", "{\"daily_budget\": 900}"),
                new Request("PATCH /v1/campaigns/a", "application/json", "{\"daily_budget\": 50}"),
                new Request(
                        "PUT /v1/campaigns/a",
                        "application/json",
                        campaign("a").put("bid_cpm", 3).toString()),
                new Request("PATCH /v1/campaigns", "text/csv", "id,daily_budget\na,900"),
                new Request("PATCH /v1/campaigns", "text/csv", "id,daily_budget\na,50"),
                new Request(
                        "POST /v1/campaigns",
                        "application/x-ndjson",
                        campaign("a").put("bid_cpm", 3).toString()));
    }

    @BeforeEach
    void create() {
        api.put(campaign("a")).expect(201);
        shard = api.shardOf("a");
        shard.catchUp();
    }

    @ParameterizedTest
    @MethodSource("edits")
    void oneWhoseSenderLeftAFrozenNodeUndoesNoCut(Request request) throws IOException {
        assertThat(giveUpAtAFrozenNode(request, 200, () -> elsewhere(CUT))).isEqualTo(503);
        assertThat(stored()).isEqualTo("5.00 paused");
    }

    @ParameterizedTest
    @MethodSource("edits")
    void oneThatIsOvertakenOnItsWayToTheLogUndoesNoCut(Request request) throws IOException {
        assertThat(giveUpAtTheFirstWrite(request, () -> api.patch("a", CUT).expect(200)))
                .isEqualTo(503);
        assertThat(stored()).isEqualTo("5.00 paused");
    }

    @Test
    void aCutThatRepeatsThePriceUndoesNoLaterPrice() throws IOException {
        api.patch("a", "{\"bid_cpm\": 20}").expect(200);
        shard.catchUp();
        var form = new Request("PATCH /v1/campaigns/a", "application/json", "{\"daily_budget\": 90, \"bid_cpm\": 20}");

        giveUpAtTheFirstWrite(form, () -> api.patch("a", "{\"bid_cpm\": 0.5}").expect(200));

        assertThat(api.get("/v1/campaigns/a").text("bid_cpm")).isEqualTo("0.50");
    }

    @Test
    void aLateResumeDoesNotUndoAPauseThatFollowedAnotherResume() throws IOException {
        api.patch("a", CUT).expect(200);
        shard.catchUp();
        var resume = new Request("PATCH /v1/campaigns/a", "application/json", "{\"status\": \"active\"}");

        giveUpAtTheFirstWrite(resume, () -> {
            api.patch("a", resume.body()).expect(200);
            api.patch("a", CUT).expect(200);
        });

        assertThat(stored()).isEqualTo("5.00 paused");
    }

    @Test
    void aPauseWithALowerPriceIsMadeThoughItsSenderDoesNotWait() throws IOException {
        var awake = new CompletableFuture<Boolean>();
        api.awake = awake;
        try (Socket socket = send(new Request(
                "PATCH /v1/campaigns/a", "application/json", "{\"status\": \"paused\", \"bid_cpm\": 0.5}"))) {
            socket.shutdownOutput();
            awake.complete(true);
            assertThat(status(socket)).isEqualTo(200);
        }
        assertThat(stored()).isEqualTo("100.00 paused");
    }

    @Test
    void aLateResumeDoesNotUndoAPauseThatChangedNothing() throws IOException {
        api.patch("a", CUT).expect(200);
        shard.catchUp();
        var resume = new Request("PATCH /v1/campaigns/a", "application/json", "{\"status\": \"active\"}");
        assertThat(giveUpAtTheFirstWrite(resume, () -> api.patch("a", CUT).expect(200)))
                .isEqualTo(503);
        assertThat(stored()).isEqualTo("5.00 paused");
    }

    @ParameterizedTest
    @MethodSource("edits")
    void oneWhoseSenderWaitsIsMadeThoughItIsLateAndOvertaken(Request request) throws IOException {
        shard.beforeSubmit = _ -> {
            shard.beforeSubmit = _ -> {};
            api.patch("a", CUT).expect(200);
            api.pass(Duration.ofSeconds(5));
        };
        try (Socket socket = send(request)) {
            assertThat(status(socket)).isEqualTo(200);
        }
        assertThat(api.get("/v1/campaigns/a").text("version")).isEqualTo("3");
    }

    @Test
    void aCutIsMadeThoughItsSenderDoesNotWait() throws IOException {
        try (Socket socket = send(new Request("PATCH /v1/campaigns/a", "application/json", CUT))) {
            socket.shutdownOutput();
            assertThat(status(socket)).isEqualTo(200);
        }
        assertThat(stored()).isEqualTo("5.00 paused");
    }

    @Test
    void aStartWhoseSenderLeftAFrozenNodeUndoesNoStop() throws IOException {
        var start = new Request("PUT /v1/bidding", "application/json", "{\"enabled\": true}");
        api.call("PUT", "/v1/bidding", "{\"enabled\": false}").expect(200);

        assertThat(giveUpAtAFrozenNode(
                        start,
                        200,
                        () -> api.commit(new EditCommand.Switch(EditCommand.Switch.Scope.EVERYTHING, "", true))))
                .isEqualTo(503);
        assertThat(api.get("/v1/bidding").text("enabled")).isEqualTo("false");
    }

    @ParameterizedTest
    @MethodSource("edits")
    void oneThatFollowsACutIsMadeThoughItsSenderHasShutItsHalf(Request request) throws IOException {
        api.patch("a", CUT).expect(200);

        assertThat(sendHalfClosed(request)).isEqualTo(200);
        assertThat(api.get("/v1/campaigns/a").text("version")).isEqualTo("3");
    }

    @ParameterizedTest
    @MethodSource("edits")
    void soIsOneThatAWokenNodeReadsIfNothingCameBetween(Request request) throws IOException {
        assertThat(giveUpAtAFrozenNode(request, 200, () -> {})).isEqualTo(200);
    }

    @Test
    void soIsOneAtANodeThatHasYetToHearOfTheCut() throws IOException {
        shard.commit(edit(CUT));

        assertThat(sendHalfClosed(patch("{\"daily_budget\": 900}"))).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({
        "PUT /v1/campaigns/b, application/json",
        "POST /v1/campaigns, application/x-ndjson",
        "PATCH /v1/campaigns, application/x-ndjson"
    })
    void aCreationWhoseSenderLeftAFrozenNodeUndoesNoLaterOne(String line, String type) throws IOException {
        var firstTry =
                new Request(line, type, campaign("b").put("daily_budget", 900).toString());
        var secondTry = new CampaignWrite(CampaignJson.read(campaign("b"), null), CampaignWrite.ABSENT);

        assertThat(giveUpAtAFrozenNode(
                        firstTry, 200, () -> api.shardOf("b").commit(new EditCommand.Edit("dana", List.of(secondTry)))))
                .isEqualTo(503);
        assertThat(api.get("/v1/campaigns/b").text("daily_budget")).isEqualTo("100.00");
    }

    @Test
    void aResumeOnItsWayUndoesNoUnchangedRowOfAnImport() throws IOException {
        api.patch("a", CUT).expect(200);
        shard.catchUp();

        assertThat(giveUpAtTheFirstWrite(
                        patch("{\"status\": \"active\"}"),
                        () -> api.bulk("PATCH", "", "id,status\na,paused").expect(200)))
                .isEqualTo(503);
        assertThat(stored()).isEqualTo("5.00 paused");
    }

    @Test
    void aCutIsMadeThoughItsSenderLeftLongAgo() throws IOException {
        assertThat(giveUpAtTheFirstWrite(
                        patch(CUT),
                        () -> api.patch("a", "{\"daily_budget\": 900}").expect(200)))
                .isEqualTo(200);
        assertThat(stored()).isEqualTo("5.00 paused");
    }

    @Test
    void aCutDelaysNoRaise() {
        api.patch("a", CUT).expect(200);
        shard.submitted.clear();
        api.patch("a", "{\"daily_budget\": 900}").expect(200);

        assertThat(shard.submitted).hasSize(1);
    }

    @ParameterizedTest
    @MethodSource("edits")
    void oneWhoseSenderClosedAtOnceAtABusyNodeUndoesNoCut(Request request) throws Exception {
        var awake = new CompletableFuture<Boolean>();
        api.awake = awake;
        send(request).close();
        elsewhere(CUT);
        shard.catchUp();

        api.awaitAnswerAfter(() -> awake.complete(true));

        assertThat(stored()).isEqualTo("5.00 paused");
    }

    @Test
    void oneWhoseProxyShutItsHalfWhileItLayUnreadUndoesNoCut() throws Exception {
        var busy = new CompletableFuture<Boolean>();
        api.occupyWebThreadUntil(busy);
        try (Socket socket = send(patch("{\"daily_budget\": 900}"))) {
            // The kernel times the gap between a request and its close.
            Thread.sleep(200);
            socket.shutdownOutput();
            elsewhere(CUT);
            shard.catchUp();
            busy.complete(true);
            assertThat(status(socket)).isEqualTo(503);
        } finally {
            busy.complete(true);
        }
        assertThat(stored()).isEqualTo("5.00 paused");
    }

    @Test
    void oneThatIsHeldUpAfterManyRefusalsUndoesNoCut() throws Exception {
        assertThat(leaveAtTheThirdTry(1)).isEqualTo(503);
        assertThat(stored()).isEqualTo("5.00 paused");
    }

    @Test
    void norDoesOneThatCommitsAtOnce() {
        assertThat(leaveAtTheThirdTry(0)).isEqualTo(503);
        assertThat(stored()).isEqualTo("5.00 paused");
    }

    private int leaveAtTheThirdTry(int heldUpSeconds) {
        var tries = new AtomicInteger();
        var sent = new CompletableFuture<Socket>();
        shard.beforeSubmit = _ -> {
            if (tries.incrementAndGet() == 3) {
                shutOutput(sent.join());
                passLedgerSeconds(heldUpSeconds);
            }
            elsewhere(CUT);
        };
        try (Socket socket = send(patch("{\"daily_budget\": 900}"))) {
            sent.complete(socket);
            return status(socket);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"campaigns", "orders"})
    void noStreamOfNewNamesKeepsOutAnEarlyEnd(String kind) {
        api.call("PUT", "/v1/orders/a", "{\"advertiser\": \"acme\"}").expect(201);
        String path = "/v1/" + kind + "/a";
        var renames = new AtomicInteger();
        var isRenaming = new AtomicBoolean();
        (kind.equals("orders") ? api.shards.getFirst() : shard).beforeSubmit = _ -> {
            if (isRenaming.compareAndSet(false, true)) {
                api.call("PATCH", path, "{\"name\": \"Spring %d\"}".formatted(renames.incrementAndGet()))
                        .expect(200);
                isRenaming.set(false);
            }
        };

        api.call("PATCH", path, "{\"end_time\": \"2020-01-01T00:00:00Z\"}").expect(200);

        assertThat(renames).hasValueLessThan(3);
    }

    private void passLedgerSeconds(int seconds) {
        for (int left = seconds; left > 0; left--) {
            shard.catchUp();
            long from = shard.read(books -> books.state().timeline().ledgerMillis());
            shard.commit(new TimeCommand.Step(from, 1_000, false));
        }
    }

    private static void shutOutput(Socket socket) {
        try {
            socket.shutdownOutput();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private EditCommand.Edit edit(String patch) {
        PackedCampaign stored =
                shard.read(books -> books.reports().packedCampaign("a").orElseThrow());
        return new EditCommand.Edit(
                "dana",
                List.of(new CampaignWrite(
                        CampaignJson.patch(stored, Json.parseObject(patch)), CampaignWrite.ANY_VERSION)));
    }

    /** Through another node. */
    private void elsewhere(String patch) {
        shard.commit(edit(patch));
    }

    /** The node's replicas catch up before it reads the request. */
    private int giveUpAtAFrozenNode(Request request, long frozenMillis, Runnable meanwhile) throws IOException {
        api.api.stalls.tick();
        var awake = new CompletableFuture<Boolean>();
        api.awake = awake;
        try (Socket socket = send(request)) {
            socket.shutdownOutput();
            api.nanos.addAndGet(frozenMillis * 1_000_000);
            meanwhile.run();
            api.shards.forEach(Shard::catchUp);
            awake.complete(true);
            return status(socket);
        }
    }

    private static Request patch(String body) {
        return new Request("PATCH /v1/campaigns/a", "application/json", body);
    }

    /** The node reads it only when its sender has shut its half of the connection. */
    private int sendHalfClosed(Request request) throws IOException {
        var awake = new CompletableFuture<Boolean>();
        api.awake = awake;
        try (Socket socket = send(request)) {
            socket.shutdownOutput();
            awake.complete(true);
            return status(socket);
        }
    }

    /** Returns the status that the request gets in the end. */
    private int giveUpAtTheFirstWrite(Request request, Runnable meanwhile) throws IOException {
        var writing = new CompletableFuture<Boolean>();
        var awake = new CompletableFuture<Boolean>();
        shard.beforeSubmit = _ -> {
            shard.beforeSubmit = _ -> {};
            writing.complete(true);
            awake.join();
        };
        try (Socket socket = send(request)) {
            writing.join();
            socket.shutdownOutput();
            api.pass(Duration.ofSeconds(1));
            meanwhile.run();
            awake.complete(true);
            return status(socket);
        } finally {
            awake.complete(true);
        }
    }

    private Socket send(Request request) throws IOException {
        Socket socket = api.ask(request.head());
        socket.getOutputStream().write(request.body().getBytes(UTF_8));
        return socket;
    }

    private static int status(Socket socket) throws IOException {
        String line = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
        return Integer.parseInt(line.substring(9, 12));
    }

    private String stored() {
        var stored = api.get("/v1/campaigns/a");
        return stored.text("daily_budget") + " " + stored.text("status");
    }
}
