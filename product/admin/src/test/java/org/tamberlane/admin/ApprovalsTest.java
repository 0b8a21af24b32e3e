package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.junit.jupiter.api.Test;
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
        assertThat(api.put(read).json().at("/creatives/0/exchanges"))
                .isEqualTo(approved("").at("/creatives/0/exchanges"));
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
}
