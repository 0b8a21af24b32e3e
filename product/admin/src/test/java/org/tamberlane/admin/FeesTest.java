package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.command.Conditions;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.campaign.Fees;
import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.wire.Format;

class FeesTest extends ApiTest {
    private static final String PATH = "/v1/campaigns/acme";

    /** The terms, the win's cost and fees, a bid's gross and its fees, and their names. */
    private static final String SECRETS =
            "(?s).*(fee|cost\\b|17\\.35|0\\.4321|\\.001001|\\.000605773|\\.00336585|\\.00086585).*";

    @BeforeEach
    void create() {
        assertThat(api.put(withFees()).expect(400).text("detail")).contains("fee_percent", "ledger upgrade");
        api.commit(new TimeCommand.Step(0, 1, false, true, Format.REVISION));
        api.shards.forEach(Shard::catchUp);
        api.call("PUT", "/v1/advertisers/acme", "{}").expect(201);
        api.call("PUT", "/v1/orders/acme", "{\"advertiser\": \"acme\"}").expect(201);
        api.put(plain()).expect(201);
        api.put(withFees()).expect(200);
        new TestWins(api).with(new Fees(1_735, 4_321)).add("acme", "one", 1_001_000);
        api.shards.forEach(Shard::catchUp);
    }

    @Test
    void aFeeThatRisesMoreThanTenfoldIsRefusedIfTheCallerAsks() {
        api.put(campaign("free")).expect(201);
        String guard = "?refuse_steep_raises=true";
        String file = "id,fee_percent,fee_cpm\nacme,173.51,43.21\nfree,0,75";
        assertThat(api.bulk("PATCH", guard, file)
                        .expect(409)
                        .json()
                        .get("errors")
                        .findValuesAsText("detail"))
                .containsExactlyInAnyOrder(
                        "fee_percent rises from 17.35 to 173.51",
                        "fee_cpm rises from 0.4321 to 43.21",
                        "fee_cpm rises from 0.00 to 75.00");
        assertThat(api.get(PATH).text("fee_cpm")).isEqualTo("0.4321");

        api.bulk("PATCH", guard, "id,fee_percent,fee_cpm\nacme,173.5,0.01").expect(200);
        api.bulk("PATCH", "", file).expect(200);
    }

    @Test
    void soIsAFileThatRemovesOne() {
        var refusal = api.bulk(
                "POST",
                "?refuse_steep_raises=true",
                campaign("acme").put("order", "acme").toString());

        assertThat(refusal.expect(409).json().get("errors").findValuesAsText("detail"))
                .containsExactly("fee_percent of 17.35 is removed", "fee_cpm of 0.4321 is removed");
        assertThat(api.get(PATH).text("fee_cpm")).isEqualTo("0.4321");
    }

    @Test
    void everyReportHasTheFeesAsAPartOfWhatIsCharged() {
        for (String path : List.of(
                "/v1/wins",
                PATH + "/spend",
                "/v1/orders/acme/spend",
                "/v1/advertisers/acme/spend",
                "/v1/spend",
                "/v1/spend?group_by=exchange",
                "/v1/spend?group_by=month",
                "/v1/spend?group_by=order,month",
                "/v1/spend?time_zone=UTC")) {
            JsonNode line = api.get(path).expect(200).lines().getFirst();
            assertThat(List.of(
                            line.get("charged").asText(),
                            line.get("fees").asText(),
                            line.path("cost").asText("0.001001")))
                    .as(path)
                    .containsExactly("0.001606773", "0.000605773", "0.001001");
        }
        assertThat(api.get("/v1/changes?field=fee_percent").lines())
                .extracting(line -> line.get("value").asText())
                .containsExactly("17.35");
        assertThat(api.get("/v1/campaign-search").text("campaigns/0/bid_cpm")).isEqualTo("2.50");
    }

    @ParameterizedTest
    @CsvSource({
        "fee_percent, -1",
        "fee_percent, 500.01",
        "fee_percent, 1.005",
        "fee_percent, true",
        "fee_percent, '\"ten\"'",
        "fee_cpm, -0.01",
        "fee_cpm, 1000.0001",
        "fee_cpm, 0.00001",
        "fee_cpm, []"
    })
    void aFeeOutOfRangeIsRefusedByItsField(String field, String value) {
        assertThat(api.patch("acme", "{\"%s\": %s}".formatted(field, value))
                        .expect(400)
                        .text("field"))
                .isEqualTo(field);
    }

    @Test
    void theyAreSetChangedAndRemovedInJsonAndCsv() {
        api.patch("acme", "{\"fee_percent\": 500, \"fee_cpm\": 1000}").expect(200);
        assertFees("500.00", "1000.00");
        api.bulk("PATCH", "", "id;Fee percent;fee_cpm\nacme;17,35 %;0,4321").expect(200);
        assertFees("17.35", "0.4321");
        assertThat(api.bulk("POST", "", api.get("/v1/campaigns?format=csv").body())
                        .text("unchanged"))
                .isEqualTo("1");
        api.patch("acme", "{\"fee_percent\": null}").expect(200);
        assertFees("", "0.4321");
        api.bulk("PATCH", "", "id,fee_cpm\nacme,").expect(200);
        assertFees("", "0.4321");
        api.bulk("PATCH", "", "id,fee_cpm\nacme,0").expect(200);
        assertFees("", "");
    }

    @Test
    void noRouteShowsALimitedTokenTheTermsTheFeesOrTheCost() {
        List<String> paths =
                new ArrayList<>(List.of("/v1/changes?field=fee_cpm", "/v1/campaigns?flagged=true&format=jsonl"));
        api.shards
                .getFirst()
                .commit(new UserCommand.SetLiveAudience(
                        "acme", Profile.keyOf("acme"), "acme", 60_000, 1, Conditions.NONE));
        for (Route route : api.api.routes()) {
            if (route.isScoped() && route.method().equals("GET")) {
                String path = route.path().replace("{id}", "acme");
                paths.add(path);
                if (route.parameters().contains("format")) {
                    paths.addAll(List.of(path + "?format=csv", path + "?format=jsonl"));
                }
            }
        }
        for (String grouping : List.of("exchange", "month", "order,month", "creative", "hour", "day&time_zone=UTC")) {
            paths.addAll(List.of("/v1/spend?group_by=" + grouping, "/v1/spend?format=csv&group_by=" + grouping));
        }

        assertThat(paths.stream().filter(path -> api.get(path).body().matches(SECRETS)))
                .hasSizeGreaterThan(20);
        paths.forEach(path ->
                assertThat(limited("GET", path, "").expect(200).body()).as(path).doesNotMatch(SECRETS));
        assertThat(limited("GET", "/v1/wins", "").text("charged")).isEqualTo("0.001606773");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"fee_percent\": \"17.35\"}",
                "{\"fee_percent\": 1}",
                "{\"fee_cpm\": null}",
                "{\"fee_cpm\": -1}"
            })
    void aLimitedTokenNamesNoFeeBeItRightOrWrong(String patch) {
        assertThat(limited("PATCH", PATH, patch).expect(403).text("field")).startsWith("fee_");
        limited("PATCH", PATH + "?dry_run=true", patch).expect(403);
        limited("PUT", "/v1/campaigns/new", campaign("new").put("fee_cpm", 0).toString())
                .expect(403);
        limited("PATCH", "/v1/campaigns", "id,fee_cpm\nacme,0", "Content-Type", "text/csv")
                .expect(403);
    }

    @Test
    void itsWritesKeepThemAndShowNothing() {
        String export = limited("GET", "/v1/campaigns?format=csv", "").body();
        assertThat(limited("POST", "/v1/campaigns", export, "Content-Type", "text/csv")
                        .text("unchanged"))
                .isEqualTo("1");
        String raised = plain().put("daily_budget", 200).put("pacing", "asap").toString();

        assertThat(List.of(
                        limited("PUT", PATH + "?dry_run=true", raised),
                        limited("PUT", PATH, raised),
                        limited("PATCH", PATH, "{\"targeting\": {\"countries\": [\"USA\"]}}"),
                        limited("PATCH", PATH, "{\"bid_model\": null}"),
                        limited("POST", "/v1/campaigns", plain().toString(), "Content-Type", "application/x-ndjson")))
                .allSatisfy(answer -> assertThat(answer.expect(200).body()).doesNotMatch(SECRETS));
        assertFees("17.35", "0.4321");
    }

    @Test
    void aLaggingReplicaLetsItUndoNoChangeOfThem() {
        api.put(plain()).expect(200);
        api.shardOf("acme").catchUp();
        api.put(withFees()).expect(200);

        limited("PUT", PATH, plain().put("daily_budget", 7).toString()).expect(200);

        assertFees("17.35", "0.4321");
    }

    private void assertFees(String percent, String cpm) {
        TestApi.Answer stored = api.get(PATH);
        assertThat(List.of(stored.text("fee_percent"), stored.text("fee_cpm"))).containsExactly(percent, cpm);
    }

    private static ObjectNode plain() {
        return campaign("acme").put("order", "acme");
    }

    private static ObjectNode withFees() {
        return plain().put("fee_percent", 17.35).put("fee_cpm", "0.4321");
    }

    private TestApi.Answer limited(String method, String path, String body, String... headers) {
        List<String> all = new ArrayList<>(List.of(headers));
        all.addAll(List.of("Authorization", "Bearer " + TestApi.token("agency")));
        return api.call(method, path, body, all.toArray(String[]::new));
    }
}
