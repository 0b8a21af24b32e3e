package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tamberlane.admin.http.HeavyWork;

class ChangesTest extends ApiTest {
    private static final String[] MANAGER = {"Authorization", "Bearer " + TestApi.token("write")};

    @BeforeEach
    void editOneCampaign() {
        api.put(TestApi.campaign("sale")).expect(201);
        api.put(TestApi.campaign("other")).expect(201);
        api.patch("sale", "{\"bid_cpm\": \"3\"}", MANAGER).expect(200);
        api.patch("sale", "{\"bid_cpm\": \"3\"}").expect(200);
        api.patch("sale", "{\"status\": \"paused\", \"daily_budget\": 40, \"targeting\": {\"countries\": [\"DEU\"]}}")
                .expect(200);
        api.bulk("PATCH", "", "id,pacing,end_time\nsale,asap,2020-02-01T00:00:00Z\n")
                .expect(200);
    }

    @Test
    void eachFieldThatAnyEditChangedIsOnRecordWithBothValues() {
        assertThat(lines("?campaign=sale"))
                .containsExactly(
                        "1 on-call id: null -> sale",
                        "1 on-call daily_budget: null -> 100.00",
                        "1 on-call advertiser: null -> acme",
                        "1 on-call status: null -> active",
                        "1 on-call bid_cpm: null -> 2.50",
                        "1 on-call pacing: null -> even",
                        "1 on-call time_zone: null -> UTC",
                        "1 on-call creatives: null -> "
                                + api.get("/v1/campaigns/sale").json().get("creatives"),
                        "2 manager bid_cpm: 2.50 -> 3.00",
                        "3 on-call daily_budget: 100.00 -> 40.00",
                        "3 on-call status: active -> paused",
                        "3 on-call targeting.countries: null -> [\"DEU\"]",
                        "4 on-call pacing: even -> asap",
                        "4 on-call end_time: null -> 2020-02-01T00:00:00Z");
    }

    @Test
    @Timeout(60)
    void changesOfHugeCampaignsAreComparedOneAtATime() throws Exception {
        ObjectNode huge = TestApi.campaign("huge");
        ArrayNode sites = huge.putObject("targeting").putArray("properties");
        IntStream.range(0, 30_000).forEach(site -> sites.add("a-rather-long-name-of-a-site-" + site + ".example"));
        api.put(huge).expect(201);
        api.patch("huge", "{\"targeting\": {\"countries\": [\"DEU\"]}}").expect(200);

        CompletableFuture<List<String>> waiting = HeavyWork.toCompare(Long.MAX_VALUE)
                .get(() -> {
                    var read = CompletableFuture.supplyAsync(() -> lines("?campaign=huge"), Thread::startVirtualThread);
                    assertThat(lines("?campaign=sale")).hasSize(14);
                    assertThat(read.copy()).failsWithin(Duration.ofSeconds(2));
                    return read;
                });

        assertThat(waiting.get()).contains("2 on-call targeting.countries: null -> [\"DEU\"]");
    }

    @Test
    void aReplacedCreativeCanBeRecovered() {
        String before = api.get("/v1/campaigns/other").json().get("creatives").toString();
        api.patch("other", "{\"creatives\": " + before.replace("<b>ad</b>", "<i>ad</i>") + "}")
                .expect(200);

        JsonNode line = api.get("/v1/changes?campaign=other&field=creatives")
                .expect(200)
                .lines()
                .getLast();
        assertThat(line.get("previous").asText()).isEqualTo(before);
        assertThat(line.get("value").asText()).contains("<i>ad</i>");
    }

    @Test
    void aCreationKeepsItsSettingsThroughLaterEditsAndADeletion() {
        ObjectNode campaign = TestApi.campaign("new").put("end_time", "2020-03-01T00:00:00Z");
        campaign.putObject("targeting").putArray("countries").add("FRA");
        campaign.putObject("seats").put("one", "7");
        api.put(campaign).expect(201);
        List<String> created = lines("?campaign=new");
        assertThat(created).contains("1 on-call targeting.countries: null -> [\"FRA\"]");

        api.patch("new", "{\"end_time\": null, \"seats\": null, \"targeting\": {\"countries\": null}}")
                .expect(200);
        api.patch("new", "{\"name\": \"New\", \"seats\": {\"two\": \"8\"}, \"bid_cpm\": 1}")
                .expect(200);
        api.patch("new", "{\"status\": \"archived\"}").expect(200);
        api.call("DELETE", "/v1/campaigns/new", "").expect(204);

        assertThat(lines("?campaign=new").stream().filter(line -> line.startsWith("1 ")))
                .containsExactlyInAnyOrderElementsOf(created);
    }

    @Test
    void changesCanBeNarrowed() {
        assertThat(lines("?actor=manager")).containsExactly("2 manager bid_cpm: 2.50 -> 3.00");
        assertThat(lines("?field=targeting")).hasSize(1);
        assertThat(lines("?from=2020-01-05")).isEmpty();
        assertThat(lines("?to=2020-01-04")).hasSize(22);
        api.get("/v1/changes?campaign=absent").expect(404);
    }

    private List<String> lines(String query) {
        return api.get("/v1/changes" + query).expect(200).lines().stream()
                .map(line -> "%s %s %s: %s -> %s"
                        .formatted(
                                line.get("version"),
                                line.get("actor").asText(),
                                line.get("field").asText(),
                                line.path("previous").asText("null"),
                                line.path("value").asText("null")))
                .toList();
    }
}
