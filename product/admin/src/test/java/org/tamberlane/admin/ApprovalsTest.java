package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.campaign.json.Json;

class ApprovalsTest extends ApiTest {
    private static final String STATUS = "creatives/0/exchanges/one/status";

    private static ObjectNode approved(String markup) {
        ObjectNode campaign = TestApi.campaign("a");
        ObjectNode creative = campaign.withObject("/creatives/0").put("markup", markup);
        creative.withObject("/exchanges/one")
                .put("status", "approved")
                .put("adid", "7")
                .putObject("ext")
                .put("z", 1)
                .put("a", "é");
        return campaign;
    }

    @Test
    void aChangedAdIsPendingUntilAnotherWriteApprovesIt() {
        assertThat(api.put(approved("old")).expect(201).text(STATUS)).isEqualTo("approved");
        assertThat(api.put(approved("old").put("daily_budget", "90")).text(STATUS))
                .isEqualTo("approved");

        TestApi.Answer changed = api.put(approved("new")).expect(200);
        assertThat(changed.text(STATUS)).isEqualTo("pending");
        assertThat(api.put(approved("new")).json()).isEqualTo(changed.json());
        api.patch("a", "{\"targeting\": {\"countries\": [\"DEU\"]}}").expect(200);
        assertThat(api.put(approved("new").put("daily_budget", "80")).text(STATUS))
                .isEqualTo("pending");

        var read = (ObjectNode) api.get("/v1/campaigns/a").json();
        read.remove("version");
        read.withObject("/creatives/0/exchanges/one").put("status", "approved");
        ObjectNode expected = approved("").withObject("/creatives/0/exchanges");
        expected.withObject("/one").set("reset_by", read.findValue("reset_by"));
        assertThat(api.put(read).json().at("/creatives/0/exchanges")).isEqualTo(expected);
    }

    @Test
    void aRepeatThatNamesTheOldVersionSucceedsAndOneThatNamesTheNewApproves() {
        api.put(approved("old"));
        for (int i = 0; i < 2; i++) {
            assertThat(api.put(approved("new"), "If-Match", "1").expect(200).text(STATUS))
                    .isEqualTo("pending");
        }
        assertThat(api.put(approved("new"), "If-Match", "*").text(STATUS)).isEqualTo("pending");
        assertThat(api.put(approved("new"), "If-Match", "2").text(STATUS)).isEqualTo("approved");
    }

    @Test
    void aSpreadsheetKeepsEveryFieldAndItsRepeatApprovesNothing() {
        ObjectNode campaign = approved("first-ad");
        campaign.putObject("seats").put("one", "007").put("two", "agency");
        campaign.withArray("creatives").add(Json.parseObject("""
                {"id": "v", "type": "video", "domain": "acme.example", "vast_url": "https://ads.example/v?a=1&b=2", "mimes": ["video/mp4"],
                 "duration": 15, "protocol": 3, "weight": 4, "categories": ["IAB1"], "preview_url": "https://ads.example/v.png",
                 "dsa": {"behalf": "Acme", "paid": "Agency", "renders": true}}"""));
        JsonNode stored = api.put(campaign).expect(201).json();
        assertThat(stored.get("creatives")).isEqualTo(campaign.get("creatives"));
        assertThat(stored.path("warnings").toString()).doesNotContain("creatives[1]");

        String csv = api.get("/v1/campaigns?format=csv").body();
        api.call("POST", "/v1/campaigns", csv, "Content-Type", "text/csv").expect(200);
        assertThat(api.get("/v1/campaigns/a").json()).isEqualTo(stored);
        for (int i = 0; i < 2; i++) {
            api.call("PATCH", "/v1/campaigns", csv.replace("first-ad", "next-ad"), "Content-Type", "text/csv")
                    .expect(200);
            assertThat(api.get("/v1/campaigns/a").text(STATUS)).isEqualTo("pending");
        }
        assertThat(api.patch("a", "{\"seats\": {\"two\": null}}").json().get("seats"))
                .hasToString("{\"one\":\"007\"}");
    }

    @Test
    void creativesAreListedWithTheirCrids() {
        api.put(approved("ad"));
        api.put(TestApi.campaign("b"));
        List<JsonNode> lines = api.get("/v1/creatives").expect(200).lines();
        assertThat(lines).map(line -> line.get("campaign").asText()).containsExactly("a", "b");
        assertThat(lines)
                .map(line -> line.get("crid").asText())
                .doesNotHaveDuplicates()
                .allMatch(crid -> crid.matches("c-[0-9a-f]{16}"));
        assertThat(lines.getFirst().at("/exchanges/one/adid").asText()).isEqualTo("7");
        assertThat(api.get("/v1/creatives?after=a").lines()).containsExactly(lines.getLast());
        assertThat(api.get("/v1/creatives?campaign=b&format=csv").body().lines())
                .containsExactly(
                        "campaign,creative,crid,exchanges",
                        "b,c," + lines.getLast().get("crid").asText() + ",{}");
        api.get("/v1/creatives?campaign=none").expect(404);
    }

    @ParameterizedTest
    @ValueSource(strings = {"budget", "weight", "renamed", "unlisted", "withdrawn", "mark", "capitals"})
    void noVariantOfTheChangingWriteApproves(String variant) {
        api.put(approved("old"));
        ObjectNode unlisted = approved("new");
        unlisted.withObject("/creatives/0").remove("exchanges");
        api.put(variant.equals("unlisted") ? unlisted : approved("new")).expect(200);
        ObjectNode again = approved("new");
        ObjectNode creative = again.withObject("/creatives/0");
        switch (variant) {
            case "budget" -> again.put("total_budget", "5000");
            case "weight" -> creative.put("weight", 2);
            case "renamed" -> creative.put("id", "c2");
            case "unlisted" -> api.put(unlisted).expect(200);
            case "withdrawn" -> api.put(judged("new", "pending")).expect(200);
            case "mark" -> creative.withObject("/exchanges/one").put("reset_by", "of an earlier ad");
            default ->
                creative.withObject("/exchanges")
                        .set("ONE", creative.withObject("/exchanges").remove("one"));
        }
        for (int i = 0; i < 2; i++) {
            assertThat(api.put(again).expect(200).json().get("creatives").findValuesAsText("status"))
                    .containsExactly("pending");
        }
    }

    @Test
    void theOldApprovalLiftsNoRejectionOfTheNewAd() {
        api.put(approved("old"));
        api.put(approved("new"));
        assertThat(api.put(judged("new", "rejected")).text(STATUS)).isEqualTo("rejected");
        assertThat(api.put(approved("new")).text(STATUS)).isEqualTo("rejected");
        assertThat(api.put(approved("new").put("version", 3)).text(STATUS)).isEqualTo("approved");
    }

    @ParameterizedTest
    @ValueSource(strings = {"pending", "rejected"})
    void aFileThatCarriedNoApprovalAlongCanStateOne(String carried) {
        api.put(approved("old"));
        for (int i = 0; i < 2; i++) {
            assertThat(api.put(judged("new", carried), "Idempotency-Key", "k")
                            .expect(200)
                            .text(STATUS))
                    .isEqualTo("pending");
        }
        assertThat(api.put(approved("new")).text(STATUS)).isEqualTo("approved");
    }

    @Test
    void aRejectionThatMayBeTheChangingWritesRepeatIsRefusedAndNotDropped() {
        api.put(judged("old", "rejected"));
        assertThat(api.put(judged("new", "rejected")).text(STATUS)).isEqualTo("pending");

        assertThat(api.put(judged("new", "rejected")).expect(409).text("detail"))
                .contains("'c'", "one", "reset_by");
        assertThat(api.bulk("POST", "", judged("new", "rejected").toString())
                        .expect(400)
                        .body())
                .contains("reset_by");
        assertThat(api.put(judged("new", "rejected"), "If-Match", "1")
                        .expect(200)
                        .text(STATUS))
                .isEqualTo("pending");
        assertThat(api.put(judged("new", "rejected"), "If-Match", "2")
                        .expect(200)
                        .text(STATUS))
                .isEqualTo("rejected");
    }

    @Test
    void oneThatComesWithAnotherChangeIsNoRepeat() {
        api.put(judged("old", "rejected").put("status", "active"));
        api.put(judged("new", "rejected").put("status", "active"));

        assertThat(api.put(judged("new", "rejected").put("status", "paused"))
                        .expect(200)
                        .text(STATUS))
                .isEqualTo("rejected");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"\"mimes\": [\"video/webm\"]", "\"bitrate\": 900", "\"linear\": false", "\"secure\": false"})
    void anEditOfHowAnAdIsDeliveredMakesANewAd(String field) throws Exception {
        api.put(video("\"weight\": 1")).expect(201);
        String first = crid();
        for (int i = 0; i < 2; i++) {
            assertThat(api.put(video(field)).expect(200).text(STATUS)).isEqualTo("pending");
            assertThat(crid()).isNotEqualTo(first);
        }
        String second = crid();
        var exported = (ObjectNode) api.get("/v1/campaigns/a").json();
        assertThat(exported.get("version").asInt()).isEqualTo(2);

        api.close();
        api = new TestApi(dir);
        api.put(exported).expect(201);
        assertThat(crid()).isEqualTo(second);
    }

    @Test
    void theRejectionOfAMendedAdIsStored() {
        api.put(judged("old", "rejected"));
        assertThat(api.put(judged("new", "rejected").put("version", 1)).text(STATUS))
                .isEqualTo("pending");
        assertThat(api.put(judged("new", "rejected")).text(STATUS)).isEqualTo("rejected");
    }

    /** Such a mark doesn't say whether the write that changed the ad carried the old approval along. */
    @Test
    void aMarkFromBeforeFormat8TakesAnApprovalOnlyFromOneWhoHasReadIt() {
        ObjectNode marked = judged("new", "pending");
        marked.withObject("/creatives/0/exchanges/one").put("reset_by", "0123456789abcdef");
        assertThat(api.put(marked).expect(201).body()).contains("0123456789abcdef");

        assertThat(api.put(approved("new").put("daily_budget", "80"))
                        .expect(409)
                        .text("field"))
                .isEqualTo("creatives");
        assertThat(api.get("/v1/campaigns/a").text(STATUS)).isEqualTo("pending");

        marked.withObject("/creatives/0/exchanges/one").put("status", "approved");
        assertThat(api.put(marked).expect(200).text(STATUS)).isEqualTo("approved");
        assertThat(api.put(approved("new").put("daily_budget", "80"))
                        .expect(200)
                        .text(STATUS))
                .isEqualTo("approved");
    }

    @ParameterizedTest
    @ValueSource(strings = {"pending", "approved", "rejected", "left out"})
    void theChangingFileUndoesNoLaterVerdict(String carried) {
        ObjectNode file = judged("new", carried);
        if (carried.equals("left out")) {
            file.withObject("/creatives/0").remove("exchanges");
        }
        api.put(approved("old"));
        api.put(file);
        for (String verdict : List.of("rejected", "approved", "rejected")) {
            var read = (ObjectNode) api.get("/v1/campaigns/a").json();
            read.withObject("/creatives/0/exchanges/one").put("status", verdict);
            api.put(read).expect(200);

            // A rejection of an approved ad may be news, though it looks like the repeat.
            assertThat(api.put(file).text(STATUS)).isEqualTo(carried.equals("rejected") ? carried : verdict);
        }
    }

    @Test
    void aRejectionIsDroppedOnlyByOneWhoHasReadIt() {
        ObjectNode unlisted = approved("ad");
        unlisted.withObject("/creatives/0").remove("exchanges");
        api.put(judged("ad", "rejected")).expect(201);

        assertThat(api.put(unlisted).text(STATUS)).isEqualTo("rejected");
        assertThat(api.put(judged("ad", "pending")).text(STATUS)).isEqualTo("rejected");
        assertThat(api.put(unlisted.put("version", 1)).expect(200).body()).doesNotContain("rejected");
    }

    @Test
    void theCaseOfAMimeTypeMakesNoNewAd() {
        api.put(video("\"mimes\": [\"video/MP4\"]")).expect(201);
        assertThat(api.put(video("\"mimes\": [\"video/mp4\"]")).text(STATUS)).isEqualTo("approved");
    }

    private String crid() {
        return api.get("/v1/creatives").text("crid");
    }

    private static ObjectNode judged(String markup, String status) {
        ObjectNode campaign = approved(markup);
        campaign.withObject("/creatives/0/exchanges/one").put("status", status);
        return campaign;
    }

    private static ObjectNode video(String field) {
        ObjectNode campaign = TestApi.campaign("a");
        campaign.putArray("creatives").add(Json.parseObject("""
                {"id": "v", "type": "video", "domain": "acme.example", "vast_url": "https://ads.example/v", "mimes": ["video/mp4"],
                 "duration": 15, "protocol": 3, "exchanges": {"one": {"status": "approved"}}}"""));
        campaign.withObject("/creatives/0").setAll(Json.parseObject("{" + field + "}"));
        return campaign;
    }
}
