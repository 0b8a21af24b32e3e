package org.tamberlane.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.node.config.AdminToken;

/** Every route that writes, under each condition. A route that has no row here fails the first test. */
@Timeout(60)
class WriteConditionsTest {
    private static final String JSON = "application/json";

    @TempDir
    Path dir;

    private TestApi api;

    record Request(String method, String path, String type, String body) {
        TestApi.Answer send(TestApi api, String... headers) {
            return api.call(
                    method,
                    path,
                    body,
                    Stream.concat(Stream.of("Content-Type", type), Stream.of(headers))
                            .toArray(String[]::new));
        }

        void succeed(TestApi api) {
            TestApi.Answer answer = send(api);
            assertThat(answer.status()).as(answer.body()).isLessThan(300);
        }
    }

    /**
     * @param set brings about what {@code shownAt} must go on showing
     * @param undo the route's call, which would loosen or destroy that
     */
    record Row(String route, String shownAt, Consumer<TestApi> set, Request undo) {
        @Override
        public String toString() {
            return undo.method + " " + route;
        }
    }

    static Stream<Row> rows() {
        String one = "/v1/campaigns/a";
        String active = campaign("a").put("status", "active").toString();
        Consumer<TestApi> pause =
                json("PUT", one, campaign("a").put("status", "paused").toString())::succeed;
        Consumer<TestApi> archive =
                json("PUT", one, campaign("a").put("status", "archived").toString())::succeed;
        String model = "/v1/models/m";
        Consumer<TestApi> halve = new Request("PUT", model, "text/csv", "country,factor\nUSA,0.5")::succeed;
        String audience = "/v1/audiences/buyers";
        Consumer<TestApi> list = new Request("PUT", audience + "/members", "text/plain", "ann\nbob")::succeed;
        Consumer<TestApi> live = api -> {
            api.commit(new TimeCommand.Step(0, 1, true, false, Format.REVISION));
            json("PUT", audience, "{'advertiser': 'acme', 'member_ttl': '1d'}").succeed(api);
        };
        return Stream.of(
                new Row("/v1/campaigns/{id}", one, pause, json("PUT", one, active)),
                new Row("/v1/campaigns/{id}", one, pause, json("PATCH", one, "{'status': 'active'}")),
                new Row("/v1/campaigns/{id}", one, archive, json("DELETE", one, "")),
                new Row(
                        "/v1/campaigns",
                        one,
                        pause,
                        new Request("POST", "/v1/campaigns", "application/x-ndjson", active)),
                new Row(
                        "/v1/campaigns",
                        one,
                        pause,
                        new Request("PATCH", "/v1/campaigns", "text/csv", "id,status\na,active")),
                group("PUT", "advertisers", ""),
                group("PATCH", "advertisers", ""),
                group("PUT", "orders", "'advertiser': 'acme', "),
                group("PATCH", "orders", "'advertiser': 'acme', "),
                new Row(
                        "/v1/rates",
                        "/v1/rates",
                        json("PUT", "/v1/rates", "{'rates': {'EUR': 1.08}}")::succeed,
                        json("PUT", "/v1/rates", "{'rates': {'EUR': 1}}")),
                new Row(
                        "/v1/models/{id}",
                        model,
                        halve,
                        new Request("PUT", model, "text/csv", "country,factor\nUSA,1")),
                new Row("/v1/models/{id}", model, halve, json("DELETE", model, "")),
                new Row(
                        "/v1/audiences/{id}/members",
                        audience,
                        list,
                        new Request("PUT", audience + "/members", "text/plain", "ann")),
                new Row("/v1/audiences/{id}", audience, list, json("DELETE", audience, "")),
                new Row(
                        "/v1/audiences/{id}",
                        audience,
                        live,
                        json("PUT", audience, "{'advertiser': 'acme', 'member_ttl': '9d'}")),
                new Row(
                        "/v1/audiences/{id}/members",
                        audience,
                        live,
                        new Request("POST", audience + "/members", "text/plain", "ann")),
                new Row("/v1/users/{id}", audience, list, json("DELETE", "/v1/users/bob", "")),
                new Row(
                        "/v1/bidding",
                        "/v1/bidding",
                        json("PUT", "/v1/bidding", "{'enabled': false}")::succeed,
                        json("PUT", "/v1/bidding", "{'enabled': true}")));
    }

    @BeforeEach
    void start() throws IOException {
        api = TestUsers.api(dir);
    }

    @AfterEach
    void stop() {
        api.close();
    }

    @Test
    void everyRouteThatWritesHasARow() {
        assertThat(api.api.routes())
                .filteredOn(route -> !route.method().equals("GET"))
                .map(route -> route.method() + " " + route.path())
                .containsExactlyInAnyOrderElementsOf(rows().map(Row::toString).toList());
    }

    @ParameterizedTest
    @MethodSource("rows")
    void aConditionThatFailsChangesNothing(Row row) {
        row.set.accept(api);
        String position = position();
        row.set.accept(api);
        String before = shown(row);

        assertThat(row.undo.send(api, "If-Match", "\"999999\"").status()).isIn(400, 412);
        assertThat(row.undo.send(api, "If-None-Match", "*").status()).isIn(400, 412);
        row.undo.send(api, "Tamberlane-Fence", position).expect(412);
        row.undo.send(api, "Tamberlane-Fence", "junk").expect(400);
        assertThat(shown(row)).isEqualTo(before);

        assertThat(row.undo.send(api, "Tamberlane-Fence", position()).status()).isLessThan(300);
        assertThat(shown(row)).isNotEqualTo(before);
    }

    @ParameterizedTest
    @MethodSource("rows")
    void aKeyedRepeatSucceedsAndUndoesNothing(Row row) {
        row.set.accept(api);
        String[] headers = {"Idempotency-Key", "nightly"};
        assertThat(row.undo.send(api, headers).status()).isLessThan(300);
        // Nothing brings a deleted campaign back.
        if (!row.toString().equals("DELETE /v1/campaigns/{id}")) {
            row.set.accept(api);
        }
        String before = shown(row);

        assertThat(row.undo.send(api, headers).status()).isLessThan(300);
        assertThat(shown(row)).isEqualTo(before);
    }

    @ParameterizedTest
    @MethodSource("rows")
    void aKeyedRepeatGetsTheFirstAnswer(Row row) {
        row.set.accept(api);
        int status = row.undo.send(api, "Idempotency-Key", "nightly").status();

        assertThat(status).isLessThan(300);
        row.undo.send(api, "Idempotency-Key", "nightly").expect(status);
    }

    @ParameterizedTest
    @MethodSource("rows")
    void oneWhoseSenderLeftAFrozenNodeUndoesNothing(Row row) throws IOException {
        row.set.accept(api);
        api.shards.forEach(Shard::catchUp);
        api.api.stalls.tick();
        Request undo = row.undo;

        var awake = new CompletableFuture<Boolean>();
        api.awake = awake;
        try (Socket socket = api.ask("%s %s HTTP/1.1\r\nContent-Type: %s\r\nContent-Length: %d"
                .formatted(undo.method, undo.path, undo.type, undo.body.length()))) {
            socket.getOutputStream().write(undo.body.getBytes(UTF_8));
            socket.shutdownOutput();
            api.awaitSendersClose();
            api.nanos.addAndGet(Duration.ofSeconds(2).toNanos());
            api.awake = CompletableFuture.completedFuture(true);
            row.set.accept(api);
            String before = shown(row);
            awake.complete(true);

            assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
                    .endsWith("503");
            assertThat(shown(row)).isEqualTo(before);
        }
    }

    @ParameterizedTest
    @MethodSource("rows")
    void withoutAMajorityItIsRefusedBeforeItWaitsForALeader(Row row) {
        row.set.accept(api);
        api.shards.forEach(Shard::catchUp);
        loseMajority();

        row.undo.send(api).expect(503);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            /v1/campaigns/a      | {'status': 'paused', 'bid_model': 'new'}
            /v1/campaigns/a      | {'frequency_caps': [{'impressions': 1, 'per': '3d'}]}
            /v1/advertisers/acme | {'frequency_caps': [{'impressions': 1, 'per': '3d'}]}
            """)
    void soIsOneThatThisReplicaIsTooFarBehindToJudge(String path, String patch) {
        api.put(campaign("a")).expect(201);
        json("PUT", "/v1/advertisers/acme", "{}").succeed(api);
        api.commit(new TimeCommand.Configure(
                new BooksSettings(Duration.ofMinutes(5), Duration.ofHours(1), api.shards.size(), Duration.ofDays(2))));
        api.shards.forEach(Shard::catchUp);
        loseMajority();

        json("PATCH", path, patch).send(api).expect(503);
    }

    @Test
    void soIsOneThatLosesItsMajorityAsTheBooksRefuseIt() {
        api.put(campaign("a").put("status", "archived")).expect(201);
        json("DELETE", "/v1/campaigns/a", "").succeed(api);
        api.shardOf("a").beforeSubmit = _ -> loseMajority();

        api.put(campaign("a")).expect(503);
    }

    private void loseMajority() {
        for (MemoryShard shard : api.shards) {
            shard.hasMajority = false;
            shard.beforeSubmit = _ -> shard.catchUpOrRefuse();
            shard.beforeCatchUp = () -> {
                throw new IllegalStateException("this would wait for 10 s");
            };
        }
    }

    @Test
    void aStopAppliesWhateverVersionItNames() {
        assertThat(json("PUT", "/v1/bidding", "{'enabled': false}")
                        .send(api, "If-Match", "*")
                        .expect(200)
                        .text("enabled"))
                .isEqualTo("false");
    }

    /** As the ledger's own routes are. */
    @Test
    void aRouteThatDeclaresNoConditionsRefusesThemAll() {
        var route = new Route("POST", "/v1/ledger/add", AdminToken.Role.OPERATE, List.of(), _ -> {
            throw new Problem(Problem.Status.CONFLICT, "the handler ran");
        });
        api.serve("/v1/ledger/", api.api.serve(List.of(route)));

        for (String header : List.of("If-Match", "If-None-Match", "Tamberlane-Fence")) {
            assertThat(api.call("POST", route.path(), "", header, position())
                            .expect(400)
                            .text("field"))
                    .isEqualTo(header);
        }
        api.call("POST", route.path(), "", "Idempotency-Key", "k").expect(409);
    }

    private String position() {
        api.shards.forEach(Shard::catchUp);
        return api.get("/v1/bidding")
                .response()
                .headers()
                .firstValue("Tamberlane-Position")
                .orElseThrow();
    }

    private String shown(Row row) {
        return api.get(row.shownAt).body();
    }

    private static Row group(String method, String kind, String fields) {
        String path = "/v1/" + kind + "/acme";
        return new Row(
                "/v1/" + kind + "/{id}",
                path,
                json("PUT", path, "{" + fields + "'status': 'paused'}")::succeed,
                json(method, path, "{" + fields + "'status': 'active'}"));
    }

    private static Request json(String method, String path, String body) {
        return new Request(method, path, JSON, body.replace('\'', '"'));
    }
}
