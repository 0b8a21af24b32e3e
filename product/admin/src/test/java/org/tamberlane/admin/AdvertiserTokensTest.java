package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.Stream;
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
import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.wire.Format;

/** A token that is limited to acme and zenith, beside a rival whose every name has "secret" in it. */
class AdvertiserTokensTest extends ApiTest {
    private static final String RIVAL = "secret-rival";
    private static final String PAUSE = "{\"status\": \"paused\"}";

    @BeforeEach
    void create() {
        var wins = new TestWins(api);
        api.commit(new TimeCommand.Step(0, 1, true, false, Format.REVISION));
        for (String name : List.of("acme", RIVAL)) {
            api.call("PUT", "/v1/advertisers/" + name, "{}").expect(201);
            api.call("PUT", "/v1/orders/" + name, "{\"advertiser\": \"" + name + "\"}")
                    .expect(201);
            api.put(campaign(name).put("advertiser", name).put("order", name)).expect(201);
            wins.add(name, "one", 1_000_000);
            api.shards
                    .getFirst()
                    .commit(new UserCommand.SetLiveAudience(
                            name, Profile.keyOf(name), name, 60_000, 1, Conditions.NONE));
        }
        api.shards.forEach(Shard::catchUp);
    }

    @Test
    void everyRouteIsRefusedOrShowsNothingOfAnothersAndChangesNothing() {
        api.shards.forEach(shard -> shard.submitted.clear());
        for (Route route :
                api.api.routes().stream().filter(each -> each.role() != null).toList()) {
            String body = route.method().equals("GET") ? "" : PAUSE;
            TestApi.Answer answer = call(route.method(), route.path().replace("{id}", RIVAL), body);
            if (!route.isScoped()) {
                answer.expect(403);
            } else if (route.path().contains("{id}")) {
                assertThat(answer.status()).as("%s", route).isIn(403, 404);
            } else if (body.isEmpty()) {
                assertThat(answer.expect(200).body()).as("%s", route).doesNotContain("secret");
            }
            if (route.isScoped() && body.isEmpty()) {
                call("GET", route.path().replace("{id}", "acme"), "").expect(200);
            }
            for (String filter : List.of("campaign", "advertiser")) {
                if (route.parameters().contains(filter)) {
                    assertThat(call("GET", route.path() + "?" + filter + "=" + RIVAL, "")
                                    .status())
                            .as("%s", route)
                            .isIn(403, 404);
                }
            }
        }
        assertThat(api.shards).allMatch(shard -> shard.submitted.isEmpty());
    }

    @Test
    void itKeepsACampaignsAudiencesButAddsNone() {
        String patch = "{\"targeting\": {\"blocked_audiences\": [\"buyers\"]}}";
        call("PATCH", "/v1/campaigns/acme", patch).expect(403);
        api.call("PATCH", "/v1/campaigns/acme", patch).expect(200);
        call("PATCH", "/v1/campaigns/acme", PAUSE).expect(200);
    }

    @ParameterizedTest
    @CsvSource({"audiences, blocked_audiences", "blocked_audiences, audiences"})
    void itMovesNoAudienceFromOneListToTheOther(String from, String to) {
        String patch = "{\"targeting\": {\"%s\": [\"buyers\"], \"%s\": null}}";
        api.call("PATCH", "/v1/campaigns/acme", patch.formatted(from, to)).expect(200);
        call("PATCH", "/v1/campaigns/acme", patch.formatted(to, from)).expect(403);
    }

    @Test
    void aLaggingReplicaLetsItPutNoAudienceBack() {
        ObjectNode targeted = TestApi.campaign("acme").put("order", "acme");
        targeted.putObject("targeting").putArray("audiences").add("buyers");
        api.put(targeted).expect(200);
        api.shardOf("acme").catchUp();
        api.put(TestApi.campaign("acme").put("order", "acme")).expect(200);

        call("PUT", "/v1/campaigns/acme", targeted.put("daily_budget", 7).toString())
                .expect(403);
    }

    @Test
    void whatConcernsTheFleetIsRefused() {
        call("PUT", "/v1/bidding", "{\"enabled\": false}").expect(403);
        Stream.of("nodes", "traffic", "refused-notices")
                .forEach(path -> call("GET", "/v1/" + path, "").expect(403));
    }

    @ParameterizedTest
    @ValueSource(strings = {"exchange", "month", "order", "exchange,month&time_zone=UTC"})
    void totalsLeaveOthersOut(String grouping) {
        assertThat(call("GET", "/v1/spend?group_by=" + grouping, "").lines())
                .extracting(line -> line.get("wins").asInt())
                .containsExactly(1);
    }

    @Test
    void aSearchCountsNoOthers() {
        assertThat(call("GET", "/v1/campaign-search?q=secret", "").text("found"))
                .isEqualTo("0");
        assertThat(call("GET", "/v1/campaign-search", "").text("budget")).isEqualTo("100.00");
    }

    @Test
    void itWritesOnlyForItsOwn() {
        call("PATCH", "/v1/campaigns/acme", PAUSE).expect(200);
        call("PATCH", "/v1/orders/acme", PAUSE).expect(200);
        call("PATCH", "/v1/advertisers/acme", PAUSE).expect(200);
        call("PUT", "/v1/campaigns/z", campaign("z").put("advertiser", "zenith").toString())
                .expect(201);

        call("PUT", "/v1/campaigns/n", campaign("n").put("advertiser", "new").toString())
                .expect(403);
        call("PUT", "/v1/orders/n", "{\"advertiser\": \"new\"}").expect(403);
        call("PATCH", "/v1/campaigns/" + RIVAL + "?dry_run=true", PAUSE).expect(403);
        call("DELETE", "/v1/campaigns/" + RIVAL, "").expect(403);
    }

    @Test
    void itCreatesNoAdvertisersRecord() {
        call("PUT", "/v1/advertisers/zenith", "{}").expect(403);

        api.get("/v1/advertisers/zenith").expect(404);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"total_budget": 50}                                  | {"total_budget": 40}                                  | 200
            {"total_budget": 50}                                  | {"total_budget": 60}                                  | 403
            {"total_budget": 50}                                  | {"total_budget": null}                                | 403
            {"total_budget": 50}                                  | {"daily_budget": 5, "name": "Acme"}                   | 200
            {"daily_budget": 50}                                  | {"daily_budget": 60}                                  | 403
            {"daily_budget": 50}                                  | {"time_zone": "Asia/Tokyo"}                           | 403
            {"status": "paused"}                                  | {"status": "active"}                                  | 403
            {"status": "paused"}                                  | {"status": "archived"}                                | 200
            {"status": "archived"}                                | {"status": "paused"}                                  | 403
            {"frequency_caps": [{"impressions": 3, "per": "2h"}]} | {"frequency_caps": [{"impressions": 2, "per": "3h"}]} | 200
            {"frequency_caps": [{"impressions": 3, "per": "2h"}]} | {"frequency_caps": [{"impressions": 4, "per": "3h"}]} | 403
            {"frequency_caps": [{"impressions": 3, "per": "2h"}]} | {"frequency_caps": [{"impressions": 2, "per": "1h"}]} | 403
            {"frequency_caps": [{"impressions": 3, "per": "2h"}]} | {"frequency_caps": []}                                | 403
            """)
    void itOnlyTightensItsAdvertiserThoughThePlatformsWriteComesJustBeforeItsCommit(
            String platforms, String own, int status) {
        MemoryShard first = api.shards.getFirst();
        first.beforeSubmit = _ -> {
            first.beforeSubmit = _ -> {};
            api.call("PATCH", "/v1/advertisers/acme", platforms).expect(200);
        };

        call("PATCH", "/v1/advertisers/acme", own).expect(status);

        assertThat(api.get("/v1/advertisers/acme").text("version")).isEqualTo(status == 200 ? "3" : "2");
    }

    @Test
    void oneRowOfAnothersRefusesTheWholeFile() {
        String rows = "id,daily_budget\nacme,5\n" + RIVAL + ",5";
        api.call("PATCH", "/v1/campaigns", rows, "Authorization", bearer(), "Content-Type", "text/csv")
                .expect(403);

        assertThat(api.get("/v1/campaigns?format=jsonl").lines())
                .allMatch(line -> line.get("version").asInt() == 1);
    }

    @Test
    void whatThisNodeHasYetToHearOfIsNotTakenOverOrShown() {
        api.put(campaign("fresh").put("advertiser", RIVAL)).expect(201);
        api.patch("fresh", PAUSE, "Idempotency-Key", "k").expect(200);
        api.call("PUT", "/v1/orders/fresh", "{\"advertiser\": \"" + RIVAL + "\"}")
                .expect(201);

        assertThat(List.of(
                        call("PUT", "/v1/campaigns/fresh", campaign("fresh").toString()),
                        api.patch("fresh", PAUSE, "Idempotency-Key", "k", "Authorization", bearer()),
                        call("PUT", "/v1/orders/fresh", "{\"advertiser\": \"acme\"}"),
                        call("PATCH", "/v1/orders/fresh", "{}")))
                .allSatisfy(answer -> assertThat(answer.expect(403).body()).doesNotContain("secret"));
        assertThat(api.get("/v1/orders/fresh").text("advertiser")).isEqualTo(RIVAL);
    }

    private TestApi.Answer call(String method, String path, String body) {
        return api.call(method, path, body, "Authorization", bearer());
    }

    private static String bearer() {
        return "Bearer " + TestApi.token("agency");
    }
}
