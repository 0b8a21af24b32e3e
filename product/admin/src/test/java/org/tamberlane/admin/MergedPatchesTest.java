package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.campaign.json.Json;

/** Edits that race, and edits that are sent twice. */
class MergedPatchesTest {
    private TestApi api;
    private MemoryShard shard;

    @BeforeEach
    void create(@TempDir Path dir) throws IOException {
        api = new TestApi(dir);
        api.put(campaign("a")).expect(201);
        shard = api.shardOf("a");
        shard.catchUp();
        shard.submitted.clear();
    }

    @AfterEach
    void close() {
        api.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"daily_budget\": \"40.00\"}",
                "{\"total_budget\": \"40.00\"}",
                "{\"status\": \"paused\"}",
                "{\"status\": \"archived\", \"end_time\": \"2030-01-01T00:00:00Z\"}"
            })
    void aPatchIsSubmittedOnceThoughThePriceChangesUnderIt(String patch) {
        beforeNextSubmit(() -> api.patch("a", "{\"bid_cpm\": 7}").expect(200));
        var answer = api.patch("a", patch).expect(200);

        assertThat(shard.submitted).hasSize(2);
        assertThat(answer.json()).isEqualTo(api.get("/v1/campaigns/a").json());
        assertThat(List.of(answer.text("version"), answer.text("bid_cpm"))).containsExactly("3", "7.00");
        assertThat(answer.json().properties())
                .containsAll(Json.parseObject(patch).properties());
    }

    @Test
    void aCutKeepsTargetingThatChangedUnderIt() {
        beforeNextSubmit(() -> api.patch("a", "{\"targeting\": {\"countries\": [\"DEU\"]}}"));
        var answer = api.patch("a", "{\"daily_budget\": 1}").expect(200);
        assertThat(List.of(
                        answer.text("targeting/countries/0"),
                        answer.text("daily_budget"),
                        answer.text("creatives/0/id")))
                .containsExactly("DEU", "1.00", "c");
    }

    @Test
    void patchesThatAreValidOnlyApartAreNotMerged() {
        beforeNextSubmit(() -> api.patch("a", "{\"start_time\": \"2031-01-01T00:00:00Z\"}"));
        api.patch("a", "{\"end_time\": \"2030-01-01T00:00:00Z\"}").expect(400);
    }

    @Test
    void aNamedVersionStillMindsAnyOtherEdit() {
        beforeNextSubmit(() -> api.patch("a", "{\"bid_cpm\": 7}"));
        api.patch("a", "{\"daily_budget\": 1}", "If-Match", "\"1\"").expect(412);
    }

    @Test
    void anEditThatThisReplicaCannotJudgeIsHeldBeforeTheLeaderIsAsked() {
        api.patch("a", "{\"daily_budget\": 900}").expect(200);
        shard.beforeSubmit = _ -> assertThat(shard.held).containsExactly("a");
        assertThat(api.patch("a", "{\"daily_budget\": 100}").text("version")).isEqualTo("3");
        assertThat(shard.held).isEmpty();
    }

    @Test
    void aCommandThatIsLoggedAgainDoesNotUndoALaterOne() {
        api.patch("a", "{\"daily_budget\": 500}").expect(200);
        api.put(campaign("a").put("daily_budget", 600)).expect(200);
        api.bulk("PATCH", "", "id,daily_budget\na,700").expect(200);
        api.call("PUT", "/v1/bidding", "{\"enabled\": true}").expect(200);
        var earlier = List.copyOf(shard.submitted);
        api.patch("a", "{\"daily_budget\": 1}").expect(200);
        api.call("PUT", "/v1/bidding", "{\"enabled\": false}").expect(200);

        earlier.forEach(shard::commit);

        assertThat(api.get("/v1/campaigns/a").text("daily_budget")).isEqualTo("1.00");
        assertThat(api.get("/v1/bidding").text("enabled")).isEqualTo("false");
    }

    @Test
    void aCallRepeatedUnderItsKeyDoesNotUndoALaterOne() {
        api.patch("a", "{\"daily_budget\": 500}", "Idempotency-Key", "k").expect(200);
        api.patch("a", "{\"daily_budget\": 1}").expect(200);
        var repeat = api.patch("a", "{\"daily_budget\": 500}", "Idempotency-Key", "k");
        assertThat(repeat.expect(200).json())
                .isEqualTo(api.get("/v1/campaigns/a").json());
        assertThat(repeat.text("daily_budget")).isEqualTo("1.00");
        assertThat(api.patch("a", "{\"daily_budget\": 2}", "Idempotency-Key", "k")
                        .text("daily_budget"))
                .isEqualTo("2.00");
    }

    @Test
    void aKeyedCallThatChangedNothingDoesNotUndoALaterPause() {
        api.patch("a", "{\"status\": \"active\"}", "Idempotency-Key", "k").expect(200);
        api.patch("a", "{\"status\": \"paused\"}").expect(200);

        var repeat = api.patch("a", "{\"status\": \"active\"}", "Idempotency-Key", "k");

        assertThat(repeat.expect(200).text("status")).isEqualTo("paused");
        assertThat(api.get("/v1/campaigns/a").text("status")).isEqualTo("paused");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFlightNeverLosesItsTotalBudgetToARace(boolean flightFirst) {
        api.patch("a", "{\"total_budget\": 500, \"end_time\": \"2030-01-01T00:00:00Z\"}")
                .expect(200);
        shard.catchUp();
        var patches = List.of("{\"pacing\": \"flight\"}", "{\"total_budget\": null}");
        var inOrder = flightFirst ? patches : patches.reversed();
        beforeNextSubmit(() -> api.patch("a", inOrder.getFirst()).expect(200));

        assertThat(api.patch("a", inOrder.getLast()).expect(400).text("field")).isEqualTo("total_budget");
    }

    private void beforeNextSubmit(Runnable otherWrite) {
        shard.beforeSubmit = _ -> {
            shard.beforeSubmit = _ -> {};
            otherWrite.run();
        };
    }
}
