package org.tamberlane.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import java.io.IOException;
import java.net.Socket;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.admin.http.Admission;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.shard.Position;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.wire.Format;

/** A repeat under an edit's key is told whether the edit was made, whatever has happened since. */
class KeyedRepeatsTest extends ApiTest {
    private static final String KEY = "Idempotency-Key";

    @Test
    void anEmptyKeyMakesNoPauseARepeat() {
        api.put(campaign("b")).expect(201);
        for (String status : new String[] {"paused", "active", "paused"}) {
            var answer = api.patch("b", "{\"status\": \"" + status + "\"}", KEY, "");
            assertThat(answer.expect(200).text("status")).isEqualTo(status);
        }
    }

    @BeforeEach
    void create() {
        api.put(campaign("a"), "If-None-Match", "*", KEY, "create").expect(201);
    }

    @Test
    void anEditThatWasMadeIsNotCalledStale() {
        api.patch("a", "{\"daily_budget\": 200}", "If-Match", "1", KEY, "k").expect(200);
        api.patch("a", "{\"daily_budget\": 300, \"version\": 2}", KEY, "k").expect(200);
        api.patch("a", "{\"daily_budget\": 5}").expect(200);

        var now = api.get("/v1/campaigns/a").json();
        assertThat(api.patch("a", "{\"daily_budget\": 200}", "If-Match", "1", KEY, "k")
                        .expect(200)
                        .json())
                .isEqualTo(now);
        api.patch("a", "{\"daily_budget\": 300, \"version\": 2}", KEY, "k").expect(200);
        api.put(campaign("a"), "If-None-Match", "*", KEY, "create").expect(201);
        assertThat(api.get("/v1/campaigns/a").json()).isEqualTo(now);
    }

    @Test
    void anEditThatWasMadeIsNotCalledInvalid() {
        String end = "{\"end_time\": \"2030-01-01T00:00:00Z\"}";
        api.patch("a", end, KEY, "k").expect(200);
        api.patch("a", "{\"start_time\": \"2031-01-01T00:00:00Z\", \"end_time\": null}")
                .expect(200);

        api.patch("a", end, KEY, "k").expect(200);
        api.patch("a", end, KEY, "another").expect(400);
    }

    @Test
    void anEditThatWasRefusedIsRefusedAgainAndMayStillBeMade() {
        for (int i = 0; i < 2; i++) {
            api.patch("a", "{\"daily_budget\": 200}", "If-Match", "2", KEY, "k").expect(412);
            api.patch("b", "{\"daily_budget\": 200}", KEY, "k").expect(404);
        }
        api.patch("a", "{\"daily_budget\": 5}").expect(200);

        assertThat(api.patch("a", "{\"daily_budget\": 200}", "If-Match", "2", KEY, "k")
                        .text("daily_budget"))
                .isEqualTo("200.00");
    }

    @Test
    void theOrderOfFieldsDoesNotMakeANewEdit() {
        api.patch("a", "{\"status\": \"active\", \"daily_budget\": 200}", KEY, "k")
                .expect(200);
        api.patch("a", "{\"daily_budget\": 5}").expect(200);

        assertThat(api.patch("a", "{\"daily_budget\": 200, \"status\": \"active\"}", KEY, "k")
                        .text("daily_budget"))
                .isEqualTo("5.00");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatWasMadeIsNotCalledStale(boolean hasVersions) {
        String file = hasVersions ? "id,version,daily_budget\na,1,200\n" : "id,daily_budget\na,200\n";
        String fence = position();
        String first = send(file, fence, "k").expect(200).body();
        api.patch("a", "{\"daily_budget\": 5}").expect(200);

        assertThat(send(file, fence, "k").expect(200).body()).isEqualTo(first);
        send(file, fence, "another").expect(412);
        assertThat(api.get("/v1/campaigns/a").text("daily_budget")).isEqualTo("5.00");
    }

    @Test
    void aFileThatWasMadeIsNotCalledSteep() {
        send("id,daily_budget\na,200\n", position(), "k").expect(200);
        api.patch("a", "{\"daily_budget\": 5}").expect(200);

        send("id,daily_budget\na,200\n", position(), "k").expect(200);
        assertThat(api.get("/v1/campaigns/a").text("daily_budget")).isEqualTo("5.00");
    }

    @Test
    void theRepeatOfAFileThatOneShardTookMakesTheRest() {
        String other = Stream.of("b", "c", "d", "e")
                .filter(id -> !api.shardOf(id).equals(api.shardOf("a")))
                .findFirst()
                .orElseThrow();
        api.put(campaign(other)).expect(201);
        String file = "id,version,daily_budget\na,1,200\n" + other + ",1,7\n";
        api.shardOf(other).beforeSubmit = _ -> {
            throw new UnavailableException("there is no leader");
        };
        send(file, position(), "k").expect(503);
        api.shardOf(other).beforeSubmit = _ -> {};
        api.patch("a", "{\"daily_budget\": 5}").expect(200);

        assertThat(send(file, position(), "k").expect(200).text("updated")).isEqualTo("2");
        assertThat(api.get("/v1/campaigns/a").text("daily_budget")).isEqualTo("5.00");
        assertThat(api.get("/v1/campaigns/" + other).text("daily_budget")).isEqualTo("7.00");
    }

    @Test
    void aRowThatAnotherWriteOvertookCountsOnceToo() {
        String other = Stream.of("b", "c", "d", "e", "f")
                .filter(id -> api.shardOf(id).equals(api.shardOf("a")))
                .findFirst()
                .orElseThrow();
        api.put(campaign(other)).expect(201);
        String file = "id,time_zone\na,Europe/Paris\n" + other + ",Europe/Paris\n";
        api.shardOf("a").beforeSubmit = _ -> {
            api.shardOf("a").beforeSubmit = _ -> {};
            api.patch("a", "{\"time_zone\": \"Asia/Tokyo\"}").expect(200);
        };
        api.call("PATCH", "/v1/campaigns", file, "Content-Type", "text/csv", KEY, "k")
                .expect(200);
        assertThat(api.get("/v1/campaigns/a").text("time_zone")).isEqualTo("Europe/Paris");
        api.patch("a", "{\"time_zone\": \"UTC\"}").expect(200);

        assertThat(api.call("PATCH", "/v1/campaigns", file, "Content-Type", "text/csv", KEY, "k")
                        .expect(200)
                        .text("updated"))
                .isEqualTo("2");
        assertThat(api.get("/v1/campaigns/a").text("time_zone")).isEqualTo("UTC");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLargeFileCountsOnceWhetherOrNotItsRowsChangedAnything(boolean wereThere) {
        String file = largeFile();
        if (wereThere) {
            api.bulk("POST", "", file).expect(200);
        }
        String first = post(file, KEY, "k").expect(200).body();
        api.patch("c0", "{\"status\": \"paused\"}").expect(200);
        api.patch("c1", "{\"daily_budget\": 900}").expect(200);
        api.shards.forEach(MemoryShard::restart);

        assertThat(post(file, KEY, "k").expect(200).body()).isEqualTo(first);
        assertThat(api.get("/v1/campaigns/c0").text("status")).isEqualTo("paused");
        assertThat(api.get("/v1/campaigns/c1").text("daily_budget")).isEqualTo("900.00");
        assertThat(post(file, KEY, "another").expect(200).text("updated")).isEqualTo("2");
    }

    @Test
    void theRepeatOfALargeFileThatBrokeOffMakesOnlyTheRest() {
        MemoryShard broken = api.shards.stream()
                .filter(shard -> !shard.equals(api.shardOf("c0")))
                .findFirst()
                .orElseThrow();
        broken.beforeSubmit = _ -> {
            throw new UnavailableException("there is no leader");
        };
        post(largeFile(), KEY, "k").expect(503);
        broken.beforeSubmit = _ -> {};
        api.patch("c0", "{\"status\": \"paused\"}").expect(200);

        assertThat(post(largeFile(), KEY, "k").expect(200).text("created")).isEqualTo("400");
        assertThat(api.get("/v1/campaigns/c0").text("status")).isEqualTo("paused");
        assertThat(api.get("/v1/campaigns?limit=1000").json().get("campaigns")).hasSize(401);
    }

    @Test
    void aCopyOfALargeFileThatIsOvertakenByAnotherUndoesNothing() {
        api.bulk("POST", "", largeFile().replace("\"100", "\"200")).expect(200);
        MemoryShard shard = api.shardOf("c0");
        shard.beforeSubmit = _ -> {
            shard.beforeSubmit = _ -> {};
            post(largeFile(), KEY, "k").expect(200);
            api.patch("c0", "{\"daily_budget\": 900}").expect(200);
        };

        assertThat(post(largeFile(), KEY, "k").expect(200).text("updated")).isEqualTo("400");
        assertThat(api.get("/v1/campaigns/c0").text("daily_budget")).isEqualTo("900.00");
    }

    @Test
    void aLargeFilesKeyEndsAfterTenMinutes() {
        post(largeFile(), KEY, "k").expect(200);
        for (int second = 0; second < 630; second++) {
            api.commit(new TimeCommand.Step(second * 1000L, 1000));
        }

        assertThat(post(largeFile(), KEY, "k").expect(200).text("unchanged")).isEqualTo("400");
    }

    @Test
    void beforeTheUpgradeALargeFileTakesAKeyOnlyWithAFence() throws IOException {
        api.close();
        api = new TestApi(dir, new Admission(), TestApi.FLEET, Format.KEYED_ROWS - 1);

        assertThat(post(largeFile(), KEY, "k").expect(400).text("field")).isEqualTo(KEY);
        assertThat(post(largeFile(), KEY, "k", Position.FENCE_HEADER, position())
                        .expect(200)
                        .text("created"))
                .isEqualTo("400");
        String small = "id,daily_budget\nc0,200\n";
        send(small, position(), "k").expect(200);
        api.patch("c0", "{\"daily_budget\": 5}").expect(200);
        send(small, position(), "k").expect(200);
        assertThat(api.get("/v1/campaigns/c0").text("daily_budget")).isEqualTo("5.00");
    }

    private static String largeFile() {
        String file = IntStream.range(0, 400)
                .mapToObj(number ->
                        campaign("c" + number).put("daily_budget", "100").put("status", "active") + "\n")
                .collect(Collectors.joining());
        assertThat(file.length()).isGreaterThan(Lane.SMALL_BYTES);
        return file;
    }

    private TestApi.Answer post(String file, String... headers) {
        return api.call(
                "POST",
                "/v1/campaigns",
                file,
                Stream.concat(Stream.of("Content-Type", "application/x-ndjson"), Stream.of(headers))
                        .toArray(String[]::new));
    }

    private String position() {
        return api.get("/v1/campaigns")
                .response()
                .headers()
                .firstValue(Position.HEADER)
                .orElseThrow();
    }

    private TestApi.Answer send(String file, String fence, String key) {
        return api.call(
                "PATCH",
                "/v1/campaigns?refuse_steep_raises=true",
                file,
                "Content-Type",
                "text/csv",
                Position.FENCE_HEADER,
                fence,
                KEY,
                key);
    }

    @Test
    void aChunkedFileKeepsItsKey() throws IOException {
        String file = "id,status,daily_budget\na,active,500\n";
        for (String budget : new String[] {"500.00", "10.00"}) {
            try (Socket call = api.ask("PATCH /v1/campaigns HTTP/1.1\r\nHost: ledger\r\nContent-Type: text/csv\r\n"
                    + "Transfer-Encoding: chunked\r\nIdempotency-Key: k")) {
                call.getOutputStream()
                        .write("%x\r\n%s\r\n0\r\n\r\n"
                                .formatted(file.length(), file)
                                .getBytes(UTF_8));
                assertThat(call.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
            }
            assertThat(api.get("/v1/campaigns/a").text("daily_budget")).isEqualTo(budget);
            api.patch("a", "{\"status\": \"paused\", \"daily_budget\": 10}").expect(200);
        }
    }

    @Test
    void aKeyEndsOnTimeThoughNoOtherEditComes() {
        String rates = "{\"rates\": {\"EUR\": 1.08}}";
        String first = api.call("PUT", "/v1/rates", rates, KEY, "k").expect(200).text("set_time");
        for (int second = 0; second < 630; second++) {
            api.commit(new TimeCommand.Step(second * 1000L, 1000));
        }
        api.setWallTime(TestApi.START.plusSeconds(630));

        assertThat(api.call("PUT", "/v1/rates", rates, KEY, "k").expect(200).text("set_time"))
                .isNotEqualTo(first);
    }
}
