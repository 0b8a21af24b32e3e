package org.tamberlane.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.tamberlane.admin.http.Admission;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.wire.Format;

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
    void oneThatIsReadOnlyAfterItsSenderLeftUndoesNoCut(Request request) throws IOException {
        api.patch("a", CUT).expect(200);
        shard.catchUp();
        assertThat(sendHalfClosed(request)).isEqualTo(503);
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
        assertThat(giveUpAtTheFirstWrite(resume, () -> {
                    passSeconds(2);
                    api.patch("a", CUT).expect(200);
                }))
                .isEqualTo(503);
        assertThat(stored()).isEqualTo("5.00 paused");
    }

    @ParameterizedTest
    @MethodSource("edits")
    void oneWhoseSenderWaitsIsMadeThoughItIsLateAndOvertaken(Request request) throws IOException {
        shard.beforeSubmit = _ -> {
            shard.beforeSubmit = _ -> {};
            api.patch("a", CUT).expect(200);
            passSeconds(5);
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
    void aStartThatIsReadOnlyAfterItsSenderLeftUndoesNoStop() throws IOException {
        api.call("PUT", "/v1/bidding", "{\"enabled\": false}").expect(200);
        var awake = new CompletableFuture<Boolean>();
        api.awake = awake;
        try (Socket socket = send(new Request("PUT /v1/bidding", "application/json", "{\"enabled\": true}"))) {
            socket.shutdownOutput();
            awake.complete(true);
            assertThat(status(socket)).isEqualTo(503);
        }
        assertThat(api.get("/v1/bidding").text("enabled")).isEqualTo("false");
    }

    @Test
    void beforeFormat6AStartThatWaitedForALeaderUndoesNoStop() throws IOException {
        api.close();
        api = new TestApi(dir, new Admission(), TestApi.FLEET, Format.ORDERED_EDITS - 1);
        shard = api.shards.getFirst();
        shard.sendsLate = true;
        api.call("PUT", "/v1/bidding", "{\"enabled\": false}").expect(200);

        int status = giveUpAtTheFirstWrite(
                new Request("PUT /v1/bidding", "application/json", "{\"enabled\": true}"),
                () -> api.call("PUT", "/v1/bidding", "{\"enabled\": false}").expect(200));

        shard.catchUp();
        assertThat(shard.<Boolean>read(books -> books.reports().stops().everything()))
                .isTrue();
        assertThat(status).isEqualTo(503);
    }

    @ParameterizedTest
    @MethodSource("edits")
    void oneThatUndoesNothingIsMadeThoughItsSenderHasShutItsHalf(Request request) throws IOException {
        if (request.body().contains("advertiser")) {
            passSeconds(121);
            shard.catchUp();
        }
        assertThat(sendHalfClosed(request)).isEqualTo(200);
        assertThat(api.get("/v1/campaigns/a").text("version")).isEqualTo("2");
    }

    @ParameterizedTest
    @CsvSource({
        "PUT /v1/campaigns/a, application/json",
        "POST /v1/campaigns, application/x-ndjson",
        "PATCH /v1/campaigns, application/x-ndjson"
    })
    void aCreationThatIsReadOnlyAfterItsSenderLeftUndoesNoLaterOne(String line, String type) throws IOException {
        String firstTry = campaign("a").put("daily_budget", 900).toString();

        assertThat(sendHalfClosed(new Request(line, type, firstTry))).isEqualTo(503);
        assertThat(stored()).isEqualTo("100.00 active");
    }

    @Test
    void aWholeCampaignThatRequiresAVersionIsNoCreation() throws IOException {
        String body = campaign("a").put("daily_budget", 900).toString();

        assertThat(sendHalfClosed(new Request("PUT /v1/campaigns/a", "application/json\r\nIf-Match: \"1\"", body)))
                .isEqualTo(200);
        assertThat(stored()).isEqualTo("900.00 active");
    }

    @Test
    void soIsOneOfAnotherSettingOrOfOneThatWasSetLongAgo() throws IOException {
        api.patch("a", CUT).expect(200);
        assertThat(sendHalfClosed(patch("{\"bid_cpm\": 9}"))).isEqualTo(200);
        assertThat(sendHalfClosed(patch("{\"pacing\": \"asap\", \"time_zone\": \"Asia/Tokyo\"}")))
                .isEqualTo(200);
        assertThat(sendHalfClosed(patch("{\"time_zone\": \"Europe/Paris\"}"))).isEqualTo(503);

        passSeconds(119);
        assertThat(sendHalfClosed(patch("{\"daily_budget\": 900}"))).isEqualTo(503);
        passSeconds(2);
        shard.catchUp();
        assertThat(sendHalfClosed(patch("{\"daily_budget\": 900}"))).isEqualTo(200);
    }

    @Test
    void soIsOneAtANodeThatHasYetToHearOfItsCampaign() throws IOException {
        api.put(campaign("b")).expect(201);
        assertThat(sendHalfClosed(new Request("PATCH /v1/campaigns/b", "application/json", "{\"bid_cpm\": 9}")))
                .isEqualTo(200);
    }

    @Test
    void aResumeThatIsReadOnlyAfterItsSenderLeftUndoesNoPauseThatChangedNothing() throws IOException {
        api.patch("a", CUT).expect(200);
        passSeconds(200);
        api.patch("a", CUT).expect(200);

        assertThat(sendHalfClosed(patch("{\"status\": \"active\"}"))).isEqualTo(503);
    }

    @Test
    void aResumeThatWaitedForALeaderUndoesNoPauseThatChangedNothing() throws IOException {
        api.patch("a", CUT).expect(200);
        shard.catchUp();
        shard.sendsLate = true;

        assertThat(giveUpAtTheFirstWrite(
                        patch("{\"status\": \"active\"}"),
                        () -> api.patch("a", CUT).expect(200)))
                .isEqualTo(503);
        assertThat(stored()).isEqualTo("5.00 paused");
    }

    @Test
    void aCutThatWaitedForALeaderIsMadeThoughItsSenderLeftLongAgo() throws IOException {
        shard.sendsLate = true;

        assertThat(giveUpAtTheFirstWrite(patch(CUT), () -> api.nanos.addAndGet(3_000_000_000L)))
                .isEqualTo(200);
    }

    @Test
    void knownIssueAHalfClosedResumeOfARecentPauseIsRefused() throws IOException {
        api.patch("a", CUT).expect(200);
        int status = sendHalfClosed(patch("{\"status\": \"active\"}"));

        expectToFail(() -> assertThat(status).isEqualTo(200));
    }

    @Test
    void knownIssueAResumeOnItsWayUndoesAPauseThatChangedNothing() throws IOException {
        api.patch("a", CUT).expect(200);
        shard.catchUp();
        giveUpAtTheFirstWrite(
                patch("{\"status\": \"active\"}"), () -> api.patch("a", CUT).expect(200));
        String stored = stored();

        expectToFail(() -> assertThat(stored).isEqualTo("5.00 paused"));
    }

    @Test
    void knownIssueACutDelaysARaiseByOneCommit() {
        api.patch("a", CUT).expect(200);
        shard.submitted.clear();
        api.patch("a", "{\"daily_budget\": 900}").expect(200);

        expectToFail(() -> assertThat(shard.submitted).hasSize(1));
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
            meanwhile.run();
            awake.complete(true);
            return status(socket);
        } finally {
            awake.complete(true);
        }
    }

    private void passSeconds(int seconds) {
        shard.catchUp();
        long fromMillis = shard.read(books -> books.state().timeline().ledgerMillis());
        for (int i = 0; i < seconds; i++) {
            shard.commit(new TimeCommand.Step(fromMillis + i * 1_000L, 1_000));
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
