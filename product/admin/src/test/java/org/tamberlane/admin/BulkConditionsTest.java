package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a bulk edit was told to mind, also when another write comes between its check and its commit. */
class BulkConditionsTest extends ApiTest {
    private static final String FILE = TestApi.lines(Stream.of(campaign("a"), campaign("b")));

    @ParameterizedTest
    @ValueSource(strings = {"POST", "PATCH"})
    void createOnlyOverwritesNothing(String method) {
        api.put(campaign("a").put("status", "paused").put("daily_budget", 5));

        assertThat(send(method, "If-None-Match", "*").expect(412).text("errors/0/id"))
                .isEqualTo("a");

        assertThat(api.get("/v1/campaigns/a").text("daily_budget")).isEqualTo("5.00");
        api.get("/v1/campaigns/b").expect(404);
    }

    @Test
    void createOnlyIsSafeToRepeat() {
        assertThat(send("POST", "If-None-Match", "*").text("created")).isEqualTo("2");
        assertThat(send("POST", "If-None-Match", "*").text("unchanged")).isEqualTo("2");
    }

    @Test
    void createOnlyMindsACampaignThatIsCreatedMeanwhile() {
        meanwhile(() -> api.put(campaign("a").put("daily_budget", 5)).expect(201));

        send("POST", "If-None-Match", "*").expect(412);

        assertThat(api.get("/v1/campaigns/a").text("daily_budget")).isEqualTo("5.00");
    }

    @ParameterizedTest
    @CsvSource({"If-Match, 1", "If-Match, *", "If-None-Match, 1"})
    void anyOtherConditionIsRefused(String header, String value) {
        assertThat(send("POST", header, value).expect(400).text("field")).isEqualTo(header);
        api.get("/v1/campaigns/a").expect(404);
    }

    @Test
    void aRaiseThatACutHasMadeSteepIsRefused() {
        api.put(campaign("a"));
        meanwhile(() -> api.patch("a", "{\"daily_budget\": 5}").expect(200));

        api.bulk("PATCH", "?refuse_steep_raises=true", "id,daily_budget\na,200").expect(409);

        assertThat(api.get("/v1/campaigns/a").text("daily_budget")).isEqualTo("5.00");
    }

    @Test
    void theTallyCountsOnlyWhatThisEditChanged() {
        meanwhile(() -> api.put(campaign("a")).expect(201));

        assertThat(api.bulk("POST", "", FILE).json())
                .hasToString("{\"dry_run\":false,\"created\":1,\"updated\":0,\"unchanged\":1}");
    }

    private TestApi.Answer send(String method, String header, String value) {
        return api.call(method, "/v1/campaigns", FILE, "Content-Type", "application/x-ndjson", header, value);
    }

    private void meanwhile(Runnable otherWrite) {
        MemoryShard shard = api.shardOf("a");
        shard.beforeSubmit = _ -> {
            shard.beforeSubmit = _ -> {};
            otherWrite.run();
        };
    }
}
