package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.admin.http.Admission;
import org.tamberlane.admin.shard.Position;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.escrow.wire.Format;

/** A stream of other writes, of which one lands just before each attempt of a write. Its # is the attempt's number. */
@Timeout(60)
class OvertakenWritesTest extends ApiTest {
    private static final String FLIGHT = "\"end_time\": \"2080-01-01T00:00:00Z\"";

    private final AtomicInteger attempts = new AtomicInteger();

    @BeforeEach
    void create() {
        api.put(campaign("a").put("end_time", "2080-01-01T00:00:00Z")).expect(201);
        api.call("PUT", "/v1/orders/a", "{\"advertiser\": \"acme\", \"daily_budget\": 100, " + FLIGHT + "}")
                .expect(201);
        api.shards.forEach(MemoryShard::catchUp);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            campaigns/a | {"end_time": "2090-01-01T00:00:00Z"} | {"end_time": "2020-01-01T00:00:00Z"} | 412
            orders/a    | {"end_time": "2090-01-01T00:00:00Z"} | {"end_time": "2020-01-01T00:00:00Z"} | 412
            campaigns/a | {"status": "paused"}                 | {"status": "archived"}               | 412
            orders/a    | {"status": "paused"}                 | {"status": "archived"}               | 412
            campaigns/a | {"daily_budget": 10#}                | {"end_time": "2020-01-01T00:00:00Z"} | 200
            orders/a    | {"daily_budget": 10#}                | {"end_time": "2020-01-01T00:00:00Z"} | 200
            campaigns/a | {"name": "Spring #"}                 | {"status": "archived"}               | 200
            orders/a    | {"name": "Spring #"}                 | {"status": "archived"}               | 200
            """)
    void oneThatRefusesToBeOvertakenMindsOnlyWhatItNames(String target, String stream, String write, int status) {
        String path = "/v1/" + target;
        String fence =
                api.get(path).response().headers().firstValue(Position.HEADER).orElseThrow();
        beforeEachAttempt(path, stream);

        api.call("PATCH", path + "?refuse_overtaken=true", write, Position.FENCE_HEADER, fence)
                .expect(status);

        var sent = Json.parseObject(write);
        String field = sent.fieldNames().next();
        assertThat(api.get(path).json().get(field).equals(sent.get(field))).isEqualTo(status == 200);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            campaigns/a | {"name": "Spring"}                     | {"end_time": "2020-01-01T00:00:00Z"}
            campaigns/a | {"name": "Spring #"}                   | {"end_time": "2020-01-01T00:00:00Z"}
            campaigns/a | {"name": "Spring #"}                   | {"end_time": "2090-01-01T00:00:00Z"}
            campaigns/a | {"name": "Spring #"}                   | {"labels": ["red"]}
            campaigns/a | {"name": "Spring #"}                   | {"time_zone": "Europe/Paris"}
            campaigns/a | {"labels": ["red #"]}                  | {"name": "Over"}
            campaigns/a | {"end_time": "2090-01-01T00:00:00Z"}   | {"end_time": "2020-01-01T00:00:00Z"}
            campaigns/a | {"end_time": "2090-01-01T00:00:00Z"}   | {"time_zone": "Europe/Paris"}
            campaigns/a | {"targeting": {"segments": ["s#"]}}    | {"end_time": "2020-01-01T00:00:00Z"}
            campaigns/a | {"targeting": {"segments": ["s#"]}}    | {"status": "paused", "pacing": "even"}
            campaigns/a | {"targeting": {"segments": ["s#"]}}    | {"daily_budget": "5.00", "pacing": "even"}
            campaigns/a | {"targeting": {"segments": ["s#"]}}    | {"end_time": "2020-01-01T00:00:00Z", "pacing": "even"}
            campaigns/a | {"name": "Spring", "status": "active"} | {"name": "Over", "status": "paused"}
            campaigns/a | {"labels": ["red"]}                    | {"targeting": {"countries": ["FRA"]}}
            campaigns/a | {"daily_budget": 10#}                  | {"daily_budget": "5.00"}
            orders/a    | {"name": "Spring"}                     | {"name": "Over", "status": "paused"}
            orders/a    | {"name": "Spring #"}                   | {"name": "Over", "status": "paused"}
            orders/a    | {"name": "Spring #"}                   | {"end_time": "2020-01-01T00:00:00Z"}
            orders/a    | {"name": "Spring #"}                   | {"time_zone": "Europe/Paris"}
            orders/a    | {"labels": ["red #"]}                  | {"name": "Over"}
            orders/a    | {"end_time": "2090-01-01T00:00:00Z"}   | {"end_time": "2020-01-01T00:00:00Z"}
            orders/a    | {"end_time": "2090-01-01T00:00:00Z"}   | {"time_zone": "Europe/Paris"}
            orders/a    | {"start_time": "201#-01-01T00:00:00Z"} | {"status": "paused", "time_zone": "UTC"}
            orders/a    | {"start_time": "201#-01-01T00:00:00Z"} | {"daily_budget": "5.00", "time_zone": "UTC"}
            orders/a    | {"start_time": "201#-01-01T00:00:00Z", "status": "paused"} | {"status": "paused", "time_zone": "UTC"}
            orders/a?if_daily_budget=100 | {"name": "Spring #"}  | {"daily_budget": "5.00"}
            """)
    void aWriteThatLoosensNothingOfTheirsGetsThrough(String target, String stream, String write) {
        String path = "/v1/" + target.replaceFirst("\\?.*", "");
        beforeEachAttempt(path, stream);

        api.call("PATCH", "/v1/" + target, write).expect(200);

        assertThat(attempts).hasValueBetween(1, 5);
        var expected = Json.parseObject(stream.replace("#", attempts.toString()));
        expected.setAll(Json.parseObject(write));
        JsonNode stored = api.get(path).json();
        expected.forEachEntry(
                (field, value) -> assertThat(stored.get(field)).as(field).isEqualTo(value));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            campaigns | {"daily_budget": 5}                  | {"daily_budget": 900}                       | daily_budget
            campaigns | {"bid_cpm": 1}                       | {"daily_budget": 900, "bid_cpm": 2}         | bid_cpm
            campaigns | {"bid_cpm": 1}                       | {"bid_cpm": 2, "status": "paused"}          | bid_cpm
            campaigns | {"status": "paused"}                 | {"status": "active"}                        | status
            campaigns | {"end_time": "2020-01-01T00:00:00Z"} | {"end_time": null}                          | end_time
            campaigns | {"targeting": {"countries": []}}     | {"targeting": {"countries": ["FRA"]}}       | targeting
            campaigns | {"targeting": {"segments": ["s#"]}}  | {"time_zone": "Europe/Paris", "bid_cpm": 1} | time_zone
            orders    | {"total_budget": 5}                  | {"total_budget": 9, "status": "paused"}     | total_budget
            orders    | {"daily_budget": 5}                  | {"daily_budget": 60}                        | daily_budget
            orders    | {"end_time": "2020-01-01T00:00:00Z"} | {"end_time": "2090-01-01T00:00:00Z"}        | end_time
            """)
    void oneThatLoosensIsRefusedWithItsField(String kind, String stream, String write, String field) {
        String path = "/v1/" + kind + "/a";
        beforeEachAttempt(path, stream);

        assertThat(api.call("PATCH", path, write).expect(409).text("field")).startsWith(field);

        assertThat(api.get("/v1/changes").expect(200).lines())
                .isNotEmpty()
                .noneMatch(change -> change.get("value").toString().matches("\"(900|9|60).00\"|.*(Paris|FRA|2090).*"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/campaigns/a", "/v1/orders/a"})
    void aCutSetsAllThatItNamesThoughTheValueWasThereJustBefore(String path) {
        beforeEachAttempt(path.contains("orders") ? api.shards.getFirst() : api.shardOf("a"), () -> {
            if (attempts.get() <= 7) {
                String zone = attempts.get() % 2 == 0 ? "UTC" : "Europe/Paris";
                api.call("PATCH", path, "{\"time_zone\": \"" + zone + "\"}").expect(200);
            }
        });

        api.call("PATCH", path, "{\"daily_budget\": 5, \"time_zone\": \"UTC\"}").expect(200);

        assertThat(api.get(path).text("daily_budget")).isEqualTo("5.00");
        assertThat(api.get(path).text("time_zone")).isEqualTo("UTC");
    }

    @Test
    void aPauseThatNamesOneListGetsThroughChangesOfAnother() {
        api.patch("a", "{\"targeting\": {\"countries\": [\"FRA\"]}}").expect(200);
        beforeEachAttempt("/v1/campaigns/a", "{\"targeting\": {\"segments\": [\"s#\"]}}");

        // The second changes nothing.
        for (int i = 0; i < 2; i++) {
            attempts.set(0);
            api.patch("a", "{\"status\": \"paused\", \"targeting\": {\"countries\": [\"FRA\"]}}")
                    .expect(200);
            assertThat(attempts).hasValueBetween(1, 5);
        }

        assertThat(api.get("/v1/campaigns/a").text("status")).isEqualTo("paused");
    }

    @Test
    void aLimitedTokensPutThatPausesGetsThroughChangesOfTheFees() {
        api.commit(new TimeCommand.Step(0, 1, false, true, Format.REVISION));
        api.shards.forEach(MemoryShard::catchUp);
        beforeEachAttempt("/v1/campaigns/a", "{\"fee_percent\": #}");

        api.put(
                        campaign("a").put("end_time", "2080-01-01T00:00:00Z").put("status", "paused"),
                        "Authorization",
                        "Bearer " + TestApi.token("agency"))
                .expect(200);

        assertThat(api.get("/v1/campaigns/a").text("status")).isEqualTo("paused");
        assertThat(api.get("/v1/campaigns/a").text("fee_percent")).isEqualTo(attempts + ".00");
    }

    @Test
    void aPreviewedEarlierEndGetsThroughChangesOfOtherParts() {
        String fence = positionOf("/v1/campaigns/a");
        beforeEachAttempt("/v1/campaigns/a", "{\"daily_budget\": 10#}");

        importPreviewed("id,end_time\na,2060-01-01T00:00:00Z", fence).expect(200);

        assertThat(attempts).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {Format.PLANNED_VERSIONS - 1, Format.PLANNED_VERSIONS})
    void noFormatLetsAStalePlanUndoAConfirmedWrite(int format) throws IOException {
        startAt(format);
        String campaign = "/v1/campaigns/a";

        api.patch("a", "{\"end_time\": \"2070-01-01T00:00:00Z\"}").expect(200);
        api.patch("a", "{" + FLIGHT + "}", "If-Match", "\"1\"").expect(412);
        api.call("PATCH", "/v1/orders/a", "{\"name\": \"Spring\"}").expect(200);
        api.call("PATCH", "/v1/orders/a?if_total_budget=1", "{\"name\": null}").expect(412);

        String fence = positionOf(campaign);
        beforeEachAttempt(campaign, "{\"name\": \"Spring\"}");
        importPreviewed("id,name\na,Over", fence).expect(412);
        assertThat(api.get(campaign).text("name")).isEqualTo("Spring");
    }

    @ParameterizedTest
    @ValueSource(ints = {Format.PLANNED_VERSIONS - 1, Format.PLANNED_VERSIONS})
    void aSheetsLocalTimeIsReadInTheZoneThatTheCampaignHasAtItsCommit(int format) throws IOException {
        startAt(format);
        beforeEachAttempt("/v1/campaigns/a", "{\"time_zone\": \"Asia/Tokyo\"}");

        api.bulk("PATCH", "", "id,end_time\na,2060-01-01 09:00").expect(200);

        assertThat(api.get("/v1/campaigns/a").text("end_time")).isEqualTo("2060-01-01T00:00:00Z");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/campaigns/a", "/v1/orders/a"})
    void oneThatIsNoCutSetsAllThatItNamesThoughTheValueWasThereJustBefore(String path) {
        beforeEachAttempt(path.contains("orders") ? api.shards.getFirst() : api.shardOf("a"), () -> {
            if (attempts.get() <= 7) {
                String zone = attempts.get() % 2 == 0 ? "UTC" : "Europe/Paris";
                api.call("PATCH", path, "{\"time_zone\": \"" + zone + "\"}").expect(200);
            }
        });

        api.call("PATCH", path, "{\"name\": \"Over\", \"time_zone\": \"UTC\"}").expect(200);

        assertThat(api.get(path).text("name")).isEqualTo("Over");
        assertThat(api.get(path).text("time_zone")).isEqualTo("UTC");
    }

    @Test
    void soIsARowThatLoosensButNotTheCutsBesideIt() {
        api.put(campaign("b")).expect(201);
        beforeEachAttempt("/v1/campaigns/a", "{\"daily_budget\": 5}");

        var refusal = api.bulk("PATCH", "", "id,daily_budget\nb,7\na,900").expect(409);

        assertThat(refusal.text("field")).isEqualTo("daily_budget");
        assertThat(refusal.text("row")).isEqualTo("3");
        assertThat(refusal.text("rows_done")).isEqualTo("1");
        assertThat(api.get("/v1/campaigns/a").text("daily_budget")).isEqualTo("5.00");
        assertThat(api.get("/v1/campaigns/b").text("daily_budget")).isEqualTo("7.00");
    }

    @Test
    void aRowThatPausesGetsThroughThoughItNamesTheRest() {
        beforeEachAttempt("/v1/campaigns/a", "{\"targeting\": {\"segments\": [\"s#\"]}}");

        api.bulk("PATCH", "", "id,status,pacing\na,paused,even").expect(200);

        assertThat(api.get("/v1/campaigns/a").text("status")).isEqualTo("paused");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/campaigns/a", "/v1/orders/a"})
    void soDoesAPauseThatOnlyAsksThatItsObjectExists(String path) {
        beforeEachAttempt(path, "{\"daily_budget\": 10#}");

        api.call("PATCH", path, "{\"status\": \"paused\"}", "If-Match", "*").expect(200);

        assertThat(attempts).hasValue(1);
    }

    @Test
    void aStreamOfStopsKeepsAStartOut() {
        api.call("PUT", "/v1/bidding", "{\"enabled\": false}").expect(200);
        beforeEachAttempt(api.shards.getFirst(), () -> api.call("PUT", "/v1/bidding", "{\"enabled\": false}"));

        assertThat(api.call("PUT", "/v1/bidding", "{\"enabled\": true}")
                        .expect(409)
                        .text("field"))
                .isEqualTo("enabled");

        api.shards.getFirst().beforeSubmit = _ -> {};
        assertThat(api.get("/v1/bidding").text("enabled")).isEqualTo("false");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            campaigns | {"start_time": "2070-01-01T00:00:00Z"}   | {"end_time": "2060-01-01T00:00:00Z"}
            campaigns | {"end_time": "2060-01-01T00:00:00Z"}     | {"start_time": "2070-01-01T00:00:00Z"}
            campaigns | {"pacing": "flight", "total_budget": 50} | {"end_time": null}
            orders    | {"start_time": "2070-01-01T00:00:00Z"}   | {"end_time": "2060-01-01T00:00:00Z"}
            orders    | {"end_time": "2060-01-01T00:00:00Z"}     | {"start_time": "2070-01-01T00:00:00Z"}
            """)
    void twoValidWritesAreNotMergedIntoAnInvalidFlight(String kind, String other, String write) {
        beforeEachAttempt("/v1/" + kind + "/a", other);

        assertThat(api.call("PATCH", "/v1/" + kind + "/a", write).expect(400).text("field"))
                .isEqualTo("end_time");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/campaigns/a", "/v1/orders/a"})
    void aFenceGuardsTheEndByItselfAndNoName(String path) {
        String fence = positionOf(path);
        api.call("PATCH", path, "{\"end_time\": \"2070-01-01T00:00:00Z\", \"name\": \"Spring\"}")
                .expect(200);
        api.shards.forEach(MemoryShard::restart);

        api.call("PATCH", path, "{" + FLIGHT + "}", Position.FENCE_HEADER, fence)
                .expect(412);
        for (String patch : new String[] {
            "{\"name\": \"Over\"}", "{\"end_time\": \"2060-01-01T00:00:00Z\"}", "{\"time_zone\": \"Europe/Paris\"}"
        }) {
            api.call("PATCH", path, patch, Position.FENCE_HEADER, fence).expect(200);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/campaigns/a", "/v1/orders/a"})
    void beforeTheUpgradeNamesAndTheEndAreStillPartOfTheRest(String path) throws IOException {
        startAt(Format.SPLIT_REST - 1);
        String fence = positionOf(path);

        api.call("PATCH", path, "{\"name\": \"Spring\"}").expect(200);
        api.call("PATCH", path, "{\"end_time\": \"2070-01-01T00:00:00Z\"}").expect(200);

        api.call("PATCH", path, "{\"name\": \"Over\"}", Position.FENCE_HEADER, fence)
                .expect(412);
        assertThat(api.get(path).text("name")).isEqualTo("Spring");
        assertThat(api.get(path).text("end_time")).isEqualTo("2070-01-01T00:00:00Z");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"name": "Spring #"}                | {"name": "Over", "status": "paused"} | name
            {"targeting": {"segments": ["s#"]}} | {"end_time": "2020-01-01T00:00:00Z"} | end_time
            """)
    void soBeforeTheUpgradeTheirRefusalNamesThemAndABarePauseGetsThrough(String stream, String write, String field)
            throws IOException {
        startAt(Format.SPLIT_REST - 1);
        beforeEachAttempt("/v1/campaigns/a", stream);

        assertThat(api.patch("a", write).expect(409).text("field")).isEqualTo(field);
        api.patch("a", "{\"status\": \"paused\"}").expect(200);
    }

    private void startAt(int format) throws IOException {
        api.close();
        api = new TestApi(dir, new Admission(), TestApi.FLEET, format);
        create();
    }

    private String positionOf(String path) {
        return api.get(path).response().headers().firstValue(Position.HEADER).orElseThrow();
    }

    private TestApi.Answer importPreviewed(String csv, String fence) {
        return api.call(
                "PATCH",
                "/v1/campaigns?refuse_overtaken=true",
                csv,
                "Content-Type",
                "text/csv",
                Position.FENCE_HEADER,
                fence);
    }

    private void beforeEachAttempt(String path, String stream) {
        beforeEachAttempt(
                path.contains("orders") ? api.shards.getFirst() : api.shardOf("a"),
                () -> api.call("PATCH", path, stream.replace("#", attempts.toString()))
                        .expect(200));
    }

    private void beforeEachAttempt(MemoryShard shard, Runnable other) {
        var isOther = new AtomicBoolean();
        shard.beforeSubmit = _ -> {
            if (isOther.compareAndSet(false, true)) {
                attempts.incrementAndGet();
                other.run();
                isOther.set(false);
            }
        };
    }
}
