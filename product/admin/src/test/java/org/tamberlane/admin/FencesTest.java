package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.admin.shard.Position;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.Json;

/** Writes that send back the position at which their sender read. */
class FencesTest extends ApiTest {
    private static final String FENCE = Position.FENCE_HEADER;
    private static final String PAUSE = "{\"status\": \"paused\"}";
    private static final String RESUME = "{\"status\": \"active\"}";
    private static final String STOP = "{\"enabled\": false}";
    private static final String START = "{\"enabled\": true}";

    @BeforeEach
    void create() {
        api.put(campaign("a").put("status", "paused").put("total_budget", 500)).expect(201);
    }

    @Test
    void everyAnswerHasAPosition() {
        assertThat(Stream.of(
                        api.get("/v1/nodes"),
                        api.get("/v1/wins"),
                        api.get("/v1/campaigns/none").expect(404),
                        api.patch("a", "{").expect(400),
                        api.call("GET", "/v1/bidding", "", "Authorization", "").expect(401)))
                .allMatch(answer -> !position(answer).isEmpty());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"status": "paused"}      | {"status": "active"}        | 412
            {"status": "archived"}    | {"status": "paused"}        | 412
            {"daily_budget": 100}     | {"daily_budget": 101}       | 412
            {"daily_budget": 200}     | {"daily_budget": 900}       | 412
            {"daily_budget": 5}       | {"daily_budget": 50}        | 412
            {"total_budget": 400}     | {"total_budget": null}      | 412
            {"bid_cpm": 1}            | {"bid_cpm": 2.5}            | 412
            {"time_zone": "UTC"}      | {"pacing": "asap"}          | 412
            {"status": "active"}      | {"status": "paused"}        | 200
            {"status": "active"}      | {"status": "active"}        | 200
            {"daily_budget": 900}     | {"daily_budget": 200}       | 200
            {"daily_budget": 5}       | {"status": "active"}        | 200
            {"pacing": "asap"}        | {"daily_budget": 900}       | 200
            {"daily_budget": 5, "version": 1} | {"status": "active"} | 200
            """)
    void aWriteIsRefusedOnlyIfItLoosensWhatWasSetSince(String since, String late, int status) {
        String read = position(api.get("/v1/campaigns/a"));
        String before = api.patch("a", since).expect(200).body();

        api.call("PATCH", "/v1/campaigns/a?dry_run=true", late, FENCE, read).expect(status);
        TestApi.Answer answer = api.patch("a", late, FENCE, read).expect(status);

        if (status == 412) {
            assertThat(answer.text("field")).isEqualTo(FENCE);
            assertThat(api.get("/v1/campaigns/a").body()).isEqualTo(before);
            api.patch("a", late, FENCE, position(api.get("/v1/campaigns/a"))).expect(200);
        }
    }

    @Test
    void aWritesAnswerFencesTheNextThoughTheReplicaLags() {
        String paused = position(api.patch("a", PAUSE));

        api.patch("a", RESUME, FENCE, paused).expect(200);
    }

    @Test
    void aRepeatUnderItsKeySucceedsAndUndoesNothing() {
        String[] headers = {FENCE, position(api.get("/v1/campaigns/a")), "Idempotency-Key", "k"};
        api.patch("a", RESUME, headers).expect(200);
        api.patch("a", PAUSE).expect(200);

        assertThat(api.patch("a", RESUME, headers).expect(200).text("status")).isEqualTo("paused");
    }

    @Test
    void aBulkEditNamesTheRowsThatItsFenceRefusesAndChangesNothing() {
        api.bulk("POST", "", TestApi.lines(IntStream.range(0, 9).mapToObj(i -> campaign("c" + i))));
        String read = position(api.get("/v1/campaigns"));
        assertThat(api.bulk("PATCH", "", budgets(100)).text("unchanged")).isEqualTo("9");
        api.patch("c3", "{\"daily_budget\": 900}").expect(200);

        TestApi.Answer answer = importUnder(read, budgets(200)).expect(412);

        assertThat(answer.json().get("errors").findValuesAsText("id"))
                .hasSize(8)
                .doesNotContain("c3");
        assertThat(api.get("/v1/campaigns/c3").text("daily_budget")).isEqualTo("900.00");
        assertThat(importUnder(read, budgets(50)).expect(200).text("updated")).isEqualTo("9");
    }

    @Test
    void aRowThatIsOvertakenOnItsWayIsRefusedToo() {
        String read = position(api.get("/v1/campaigns"));
        overtakeWith(PAUSE);

        importUnder(read, "id,status\na,active").expect(412);
        assertThat(api.get("/v1/campaigns/a").text("status")).isEqualTo("paused");
    }

    @Test
    void anUnchangedRowThatIsOvertakenIsWritten() {
        overtakeWith(RESUME);

        assertThat(api.bulk("PATCH", "", "id,status\na,paused").expect(200).text("updated"))
                .isEqualTo("1");
        assertThat(api.get("/v1/campaigns/a").text("status")).isEqualTo("paused");
    }

    @Test
    void aSmallFileUnderAKeyCountsOnce() {
        String[] headers = {"Content-Type", "text/csv", "Idempotency-Key", "k"};
        api.call("PATCH", "/v1/campaigns", "id,daily_budget\na,5", headers).expect(200);
        assertThat(api.call("PATCH", "/v1/campaigns", "id,daily_budget\na,5", headers)
                        .text("updated"))
                .isEqualTo("1");
        api.patch("a", "{\"daily_budget\": 900}").expect(200);

        api.call("PATCH", "/v1/campaigns", "id,daily_budget\na,5", headers).expect(200);

        assertThat(api.get("/v1/campaigns/a").text("daily_budget")).isEqualTo("900.00");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aStartEndsNoStopThatAnyShardHasHadSince(int shard) {
        String read = position(api.call("PUT", "/v1/bidding", STOP));
        api.shards.get(shard).commit(new EditCommand.Switch(EditCommand.Switch.Scope.EVERYTHING, "", true));

        api.call("PUT", "/v1/bidding", START, FENCE, read).expect(412);

        TestApi.Answer now = api.get("/v1/bidding");
        assertThat(now.text("enabled")).isEqualTo("false");
        assertThat(api.call("PUT", "/v1/bidding", START, FENCE, position(now)).text("enabled"))
                .isEqualTo("true");
    }

    @Test
    void aFenceMindsOnlyItsOwnSwitchAndNeverAStop() {
        String read = position(api.call("PUT", "/v1/bidding", STOP));
        api.call("PUT", "/v1/bidding", "{\"enabled\": false, \"exchange\": \"one\"}")
                .expect(200);

        assertThat(api.call("PUT", "/v1/bidding", START, FENCE, read).text("enabled"))
                .isEqualTo("true");
        assertThat(api.call("PUT", "/v1/bidding", STOP, FENCE, read).text("enabled"))
                .isEqualTo("false");
    }

    @Test
    void aFenceFromBeforeARestoreLoosensNothing() {
        String read = position(api.get("/v1/campaigns/a"));
        api.commit(new EpochCommand.Restore(TestApi.START.plusSeconds(60).toEpochMilli(), 0, 7));

        api.patch("a", RESUME, FENCE, read).expect(412);
        api.call("PUT", "/v1/bidding", START, FENCE, read).expect(412);
        api.patch("a", "{\"daily_budget\": 5}", FENCE, read).expect(200);
        api.patch("a", RESUME, FENCE, position(api.get("/v1/campaigns/a"))).expect(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"7", "AQEAAA", "Af____8H", "a b"})
    void whatIsNoPositionOfThisLedgerIsRefused(String fence) {
        assertThat(api.patch("a", RESUME, FENCE, fence).expect(400).text("field"))
                .isEqualTo(FENCE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "null"})
    void anUnsetVariableLoosensNothingAndKeepsNoCutOut(String fence) {
        api.patch("a", RESUME, FENCE, fence).expect(412);
        api.patch("a", "{\"daily_budget\": 5}", FENCE, fence).expect(200);
        api.call("PUT", "/v1/bidding", STOP, FENCE, fence).expect(200);
    }

    private void overtakeWith(String patch) {
        MemoryShard shard = api.shardOf("a");
        shard.beforeSubmit = _ -> {
            shard.beforeSubmit = _ -> {};
            api.patch("a", patch).expect(200);
        };
    }

    private TestApi.Answer importUnder(String fence, String csv) {
        return api.call("PATCH", "/v1/campaigns", csv, "Content-Type", "text/csv", FENCE, fence);
    }

    private static String budgets(int dollars) {
        return "id,daily_budget\n" + TestApi.lines(IntStream.range(0, 9).mapToObj(i -> "c" + i + "," + dollars));
    }

    private static String position(TestApi.Answer answer) {
        return answer.response().headers().firstValue(Position.HEADER).orElseThrow();
    }

    @Test
    void aReadsPositionIsNotBehindWhatItShows() {
        raiseElsewhereAtRead(1);
        TestApi.Answer read = api.get("/v1/campaigns/a");
        assertThat(read.text("daily_budget")).isEqualTo("900.00");

        api.patch("a", "{\"daily_budget\": 901}", FENCE, position(read)).expect(200);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aRowThatARaiseTurnsIntoACutDuringItsCheckIsMade(int read) {
        String at = position(api.get("/v1/campaigns/a"));
        raiseElsewhereAtRead(read);

        String row = "{\"id\": \"a\", \"daily_budget\": 200}";
        api.call("PATCH", "/v1/campaigns", row, FENCE, at, "Content-Type", "application/x-ndjson")
                .expect(200);
        assertThat(api.get("/v1/campaigns/a").text("version")).isEqualTo("3");
    }

    /** Just before this read of the books, counted from now. */
    private void raiseElsewhereAtRead(int number) {
        MemoryShard shard = api.shardOf("a");
        var reads = new AtomicInteger();
        shard.beforeRead = () -> {
            if (reads.incrementAndGet() == number) {
                PackedCampaign stored =
                        shard.read(books -> books.reports().packedCampaign("a").orElseThrow());
                PackedCampaign raised = CampaignJson.patch(stored, Json.parseObject("{\"daily_budget\": 900}"));
                shard.commit(new EditCommand.Edit(
                        "dana", List.of(Merge.write(Set.of(Merge.Part.DAILY_BUDGET), stored, raised))));
                shard.catchUp();
            }
        };
    }
}
