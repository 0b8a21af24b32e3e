package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;
import static org.tamberlane.admin.TestApi.lines;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.EditCommand;

class CampaignsTest extends ApiTest {
    @Test
    void aMisspeltFieldIsAnsweredWithTheSameFieldsInAPatchAsInAPut() {
        api.put(campaign("a")).expect(201);
        String whole =
                api.put(campaign("a").put("frequency_cap", 3)).expect(400).text("detail");
        String patched = api.patch("a", "{\"frequency_cap\": 3}").expect(400).text("detail");

        assertThat(patched.split("[:,] ")).containsExactlyInAnyOrder(whole.split("[:,] "));
    }

    @Test
    void aStaleWriteIsRefusedUnlessItChangesNothing() {
        assertThat(api.put(campaign("a")).expect(201).response().headers().firstValue("ETag"))
                .contains("\"1\"");
        assertThat(api.patch("a", "{\"daily_budget\": 40}", "If-Match", "\"1\"")
                        .expect(200)
                        .text("version"))
                .isEqualTo("2");

        api.put(campaign("a"), "If-Match", "\"1\"").expect(412);
        api.put(campaign("a"), "If-None-Match", "*").expect(412);
        api.put(campaign("b"), "If-Match", "*").expect(412);
        assertThat(api.put(campaign("a").put("version", 1)).expect(412).text("current_version"))
                .isEqualTo("2");

        var same =
                api.patch("a", "{\"daily_budget\": \"40.00\", \"version\": 1}").expect(200);
        assertThat(same.text("version")).isEqualTo("2");
        assertThat(api.get("/v1/campaigns/a").json()).isEqualTo(same.json());
    }

    @Test
    void aWriteThatOnlyALaggingReplicaTakesForNoChangeIsStillMade() {
        api.put(campaign("a"));
        api.get("/v1/campaigns/a");
        api.patch("a", "{\"daily_budget\": 900}").expect(200);
        api.patch("a", "{\"daily_budget\": 100}").expect(200);
        assertThat(api.get("/v1/campaigns/a").text("daily_budget")).isEqualTo("100.00");
    }

    @Test
    void aPatchKeepsAWriteThatCameBetween() {
        api.put(campaign("a"));
        onceBeforeSubmit("a", () -> api.patch("a", "{\"status\": \"paused\"}"));
        var answer = api.patch("a", "{\"daily_budget\": 40}").expect(200);
        assertThat(List.of(answer.text("status"), answer.text("daily_budget"), answer.text("version")))
                .containsExactly("paused", "40.00", "3");
    }

    @Test
    void invalidWritesNameTheFieldAndChangeNothing() {
        JsonNode before = api.put(campaign("a")).json();
        assertThat(api.patch("a", "{\"advertiser\": \"other\"}").expect(400).text("field"))
                .isEqualTo("advertiser");
        assertThat(api.patch("a", "{\"id\": \"b\"}").expect(400).text("field")).isEqualTo("id");
        assertThat(api.patch("a", "{\"pacing\": \"fast\"}").expect(400).text("field"))
                .isEqualTo("pacing");
        api.patch("a", "{").expect(400);
        api.patch("b", "{}").expect(404);
        assertThat(api.patch("a?dry_run=true", "{\"bid_cpm\": 3}").expect(200).text("updated"))
                .isEqualTo("1");
        assertThat(api.get("/v1/campaigns/a").json()).isEqualTo(before);
    }

    @Test
    void pagesListEveryCampaignOnceAcrossShards() {
        List<String> ids = create(1_203);
        List<String> listed = new ArrayList<>();
        String after = "";
        while (after != null) {
            JsonNode page = api.get("/v1/campaigns?limit=401&after=" + after)
                    .expect(200)
                    .json();
            assertThat(page.get("campaigns")).hasSize(401);
            page.get("campaigns")
                    .forEach(campaign -> listed.add(campaign.get("id").asText()));
            after = page.get("next").textValue();
        }
        assertThat(listed).isEqualTo(ids.stream().sorted().toList());
    }

    @Test
    void anInvalidRowIsNamedAndNothingChanges() {
        create(3);
        var answer = api.bulk("PATCH", "", "id,Daily Budget\nc0,5\nc1,lots\n\nc0,6\nnew,7\n")
                .expect(400);
        assertThat(answer.json().get("errors"))
                .extracting(
                        error -> error.get("row") + " " + error.path("column").asText() + " "
                                + error.get("field").asText())
                .containsExactly("3 Daily Budget daily_budget", "5 id id", "6  bid_cpm");
        assertThat(api.get("/v1/campaigns/c0").text("daily_budget")).isEqualTo("100.00");
    }

    @Test
    void mondaysSpreadsheetCannotUndoTuesdaysCut() {
        create(3);
        String monday = api.get("/v1/campaigns?format=csv").body();
        assertThat(api.bulk("PATCH", "", monday).expect(200).text("unchanged")).isEqualTo("3");
        api.patch("c1", "{\"daily_budget\": 40}");

        var answer = api.bulk("PATCH", "", monday.replace("2.50", "3")).expect(412);
        assertThat(answer.json().get("errors"))
                .extracting(error -> error.get("id").asText())
                .containsExactly("c1");
        assertThat(api.get("/v1/campaigns?format=jsonl").lines())
                .extracting(line -> line.get("daily_budget").asText() + " "
                        + line.get("bid_cpm").asText())
                .containsExactly("100.00 2.50", "40.00 2.50", "100.00 2.50");
    }

    @Test
    void aDryRunShowsEachChangeAndMakesNone() {
        create(2);
        String file = lines(Stream.of(
                "{\"id\": \"c0\", \"daily_budget\": 40, \"targeting\": {\"countries\": [\"USA\"]}}",
                "{\"id\": \"c1\", \"daily_budget\": 100}",
                campaign("new")));
        String before = api.get("/v1/campaigns").body();
        assertThat(api.bulk("PATCH", "?dry_run=true", file).expect(200).body()).isEqualToIgnoringWhitespace("""
                {"dry_run": true, "created": 1, "updated": 1, "unchanged": 1, "changes": [
                  {"id": "c0", "action": "update", "fields": {"daily_budget": {"from": "100.00", "to": "40.00"},
                                                              "targeting.countries": {"from": null, "to": ["USA"]}}},
                  {"id": "new", "action": "create", "terms": {"advertiser": "acme", "status": "active",
                    "daily_budget": "100.00", "bid_cpm": "2.50", "pacing": "even", "time_zone": "UTC"}}]}""");
        assertThat(api.get("/v1/campaigns").body()).isEqualTo(before);
    }

    @Test
    void replacingResetsAnAbsentFieldAndMergingKeepsIt() {
        api.put(campaign("a").put("total_budget", 5));
        api.bulk("PATCH", "", campaign("a").toString()).expect(200);
        assertThat(api.get("/v1/campaigns/a").text("total_budget")).isEqualTo("5.00");
        api.bulk("POST", "", campaign("a").toString()).expect(200);
        assertThat(api.get("/v1/campaigns/a").json().has("total_budget")).isFalse();
    }

    @Test
    void recallsAreCommittedFirstAndBatchesAreBounded() {
        List<String> ids = create(2_500);
        api.shards.forEach(shard -> shard.submitted.clear());
        String file = "id,daily_budget\n" + lines(ids.stream().map(id -> id + (id.equals("c2499") ? ",1" : ",200")));
        assertThat(api.bulk("PATCH", "", file).expect(200).text("updated")).isEqualTo("2500");

        List<EditCommand.Edit> edits = api.shardOf("c2499").submitted.stream()
                .map(EditCommand.Edit.class::cast)
                .toList();
        assertThat(edits.getFirst().writes())
                .extracting(write -> write.campaign().id())
                .containsExactly("c2499");
        assertThat(edits).hasSizeGreaterThan(2).allMatch(edit -> edit.writes().size() <= 1_000);
    }

    @Test
    void aBulkEditThatFailsMidwayCanBeRepeated() {
        List<String> ids = create(2_500);
        String file =
                "id,version,daily_budget\n" + lines(ids.stream().map(id -> id + ",1," + (id.equals("c7") ? 1 : 200)));
        var calls = new AtomicInteger();
        api.shardOf("c7").beforeSubmit = _ -> {
            if (calls.incrementAndGet() == 2) {
                throw new UnavailableException("no leader");
            }
        };
        JsonNode last =
                api.bulk("PATCH", "?progress=true", file).expect(200).lines().getLast();
        assertThat(last.get("status").asInt()).isEqualTo(503);
        assertThat(last.get("rows_done").asInt()).isBetween(1, 2_499);

        api.bulk("PATCH", "", file).expect(200);
        assertThat(api.get("/v1/campaigns?format=jsonl").lines())
                .hasSize(2_500)
                .allMatch(line -> line.get("version").asInt() == 2);
    }

    @Test
    void aBatchThatCommitsTwiceIsCountedAsTheChangesItMade() {
        List<String> ids = create(3);
        for (String id : ids) {
            MemoryShard shard = api.shardOf(id);
            shard.beforeSubmit = shard::commit;
        }
        String file = "id,version,daily_budget\n" + lines(ids.stream().map(id -> id + ",1,777"));
        JsonNode summary = api.bulk("PATCH", "", file).expect(200).json();
        assertThat(summary.get("updated").asInt()).isEqualTo(3);
        assertThat(summary.get("unchanged").asInt()).isZero();
    }

    @Test
    void aCutThatComesBetweenCheckAndCommitStands() {
        create(1);
        onceBeforeSubmit("c0", () -> api.patch("c0", "{\"daily_budget\": 40}"));
        api.bulk("PATCH", "", "id,version,daily_budget\nc0,1,500").expect(412);
        onceBeforeSubmit("c0", () -> api.patch("c0", "{\"daily_budget\": 30}"));
        api.bulk("PATCH", "", "id,bid_cpm\nc0,9").expect(200);
        var campaign = api.get("/v1/campaigns/c0");
        assertThat(List.of(campaign.text("daily_budget"), campaign.text("bid_cpm")))
                .containsExactly("30.00", "9.00");
    }

    private List<String> create(int count) {
        List<String> ids = IntStream.range(0, count).mapToObj(i -> "c" + i).toList();
        var answer =
                api.bulk("POST", "", lines(ids.stream().map(TestApi::campaign))).expect(200);
        assertThat(answer.json().get("created").asInt()).isEqualTo(count);
        return ids;
    }

    private void onceBeforeSubmit(String id, Runnable otherWrite) {
        var done = new AtomicBoolean();
        api.shardOf(id).beforeSubmit = _ -> {
            if (!done.getAndSet(true)) {
                otherWrite.run();
            }
        };
    }

    @Test
    void aMoreThanTenfoldRaiseIsRefusedIfTheCallerAsks() {
        create(3);
        String guard = "?refuse_steep_raises=true";
        String file = "id,daily_budget,bid_cpm\nc0,1000,25\nc1,1000.01,1\nc2,1,1234";
        assertThat(api.bulk("PATCH", guard, file)
                        .expect(409)
                        .json()
                        .get("errors")
                        .findValuesAsText("detail"))
                .containsExactly("daily_budget rises from 100.00 to 1000.01", "bid_cpm rises from 2.50 to 1234.00");
        assertThat(api.get("/v1/campaigns/c0").text("daily_budget")).isEqualTo("100.00");
        assertThat(api.bulk("PATCH", "", file).expect(200).text("updated")).isEqualTo("3");
    }

    @Test
    void removingATotalBudgetCountsAsSuchARaise() {
        api.put(campaign("capped").put("total_budget", "300"));
        api.put(campaign("open"));
        String guard = "?refuse_steep_raises=true";
        String file = "id,total_budget\ncapped,\nopen,";
        String replacement = TestApi.lines(Stream.of(campaign("capped")));
        for (var answer : List.of(api.bulk("PATCH", guard, file), api.bulk("POST", guard, replacement))) {
            assertThat(answer.expect(409).json().get("errors").findValuesAsText("detail"))
                    .containsExactly("total_budget rises from 300.00 to no limit");
        }
        assertThat(api.get("/v1/campaigns/capped").text("total_budget")).isEqualTo("300.00");
        assertThat(api.bulk("PATCH", "", file).expect(200).text("updated")).isEqualTo("1");
    }

    @Test
    void csvForSpreadsheetsSaysThatItIsUtf8() {
        api.put(campaign("a").put("advertiser", "München"));
        assertThat(api.get("/v1/spend?format=csv").body()).startsWith("\uFEFFcampaign,");
        String export = api.get("/v1/campaigns?format=csv").body();
        assertThat(export).startsWith("\uFEFFid,");
        assertThat(api.bulk("PATCH", "", export).expect(200).text("unchanged")).isEqualTo("1");
    }
}
