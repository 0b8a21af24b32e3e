package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.START;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.PacerCommand;
import org.tamberlane.books.command.PlanMark;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.command.Build;
import org.tamberlane.node.config.Role;
import org.tamberlane.status.NodeReport;
import org.tamberlane.status.StatusFrame;
import org.tamberlane.status.Traffic;

class DeliveryTest extends ApiTest {
    private static final Traffic TRAFFIC =
            new Traffic(100, 30, 2, Map.of("no_money", 70L), new TreeMap<>(Map.of(1_000L, 50L, 3_000L, 50L)));

    @BeforeEach
    void start() {
        api.put(campaign("a"));
        hear("bidder-1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            paused             | {"status": "paused"}
            not_started        | {"start_time": "2020-01-05T00:00:00Z"}
            ended              | {"end_time": "2020-01-04T12:00:00Z"}
            outside_hours      | {"targeting": {"hours_of_week": [131, 133]}}
            budget_too_small   | {"daily_budget": "0.002"}
            total_budget_spent | {"total_budget": 0}
            all_blocked        | {"targeting": {"properties": ["A.example"], "blocked_properties": ["a.example"]}}
            unknown_exchanges  | {"targeting": {"exchanges": ["three"]}}
            """)
    void aSetUpProblemIsNamedFirst(String code, String patch) {
        api.patch("a", "{\"targeting\": {\"hours_of_week\": [132]}}");
        assertThat(funnel().get("problems")).isEmpty();
        api.patch("a", patch).expect(200);
        assertThat(funnel().findValuesAsText("code")).containsExactly(code);
        assertThat(funnel().get("summary")).isEqualTo(funnel().at("/problems/0/detail"));
    }

    @Test
    void aBudgetUnderOneBidIsNotCalledSpent() {
        api.call("PUT", "/v1/orders/o", "{\"advertiser\": \"acme\", \"total_budget\": \"0.002\"}")
                .expect(201);
        api.patch("a", "{\"order\": \"o\", \"total_budget\": \"0.002\"}").expect(200);
        assertThat(funnel().get("problems").findValuesAsText("detail"))
                .hasSize(2)
                .allMatch(detail -> detail.endsWith(" is less than the cost of one bid."));
    }

    @ParameterizedTest
    @CsvSource({"150, 100.00", "60, 60.00"})
    void whatIsFreeCountsAnOrdersMoneyInAllShards(String ofOrder, String free) {
        api.call("PUT", "/v1/orders/o", "{\"advertiser\": \"acme\", \"daily_budget\": " + ofOrder + "}")
                .expect(201);
        api.patch("a", "{\"order\": \"o\"}").expect(200);
        assertThat(api.get("/v1/campaigns/a/money").text("free")).isEqualTo(free);
    }

    @Test
    void anOrdersCapNeedsAProfilesNodeToo() {
        api.call("PUT", "/v1/orders/o", """
                {"advertiser": "acme", "frequency_caps": [{"impressions": 3, "per": "24h"}]}""").expect(201);
        api.patch("a", "{\"order\": \"o\"}").expect(200);
        assertThat(funnel().findValuesAsText("code")).containsExactly("no_profiles");
    }

    @Test
    void approvalsAndRatesAreNamedWhenTheyLeaveNoExchange() throws Exception {
        api.readFleet(
                dir,
                TestApi.FLEET
                        .replace("[one]", "[one], requires_approval: true")
                        .replace("[two]", "[two], currency: EUR"));
        assertThat(funnel().findValuesAsText("code")).containsExactly("not_approved", "no_rate");
        api.call("PUT", "/v1/rates", "{\"rates\": {\"EUR\": 1.1}}").expect(200);
        assertThat(funnel().get("problems")).isEmpty();
        api.setWallTime(START.plus(Duration.ofDays(5)));
        assertThat(funnel().findValuesAsText("code")).containsExactly("not_approved", "no_rate");
        ObjectNode approved = campaign("a");
        approved.withObject("/creatives/0/exchanges/ONE").put("status", "approved");
        api.put(approved).expect(200);
        assertThat(funnel().get("problems")).isEmpty();
    }

    @Test
    void aModelThatAnEarlierReleaseDeletedIsNamed() {
        api.call("PUT", "/v1/models/m", "country,factor\nDEU,1").expect(201);
        api.patch("a", "{\"bid_model\": \"m\"}").expect(200);
        api.shards.getFirst().commit(new EditCommand.PutModel("m", null, CampaignWrite.ANY_VERSION, 7, null));
        assertThat(funnel().findValuesAsText("code")).containsExactly("unknown_model");
    }

    @Test
    void theWaitAfterARestoreIsNamed() {
        api.commit(new EpochCommand.Restore(START.toEpochMilli() + 1_000, 0));
        api.put(campaign("new"));
        assertThat(funnel().findValuesAsText("code")).contains("restored");
        assertThat(api.get("/v1/campaigns/new/funnel").json().findValuesAsText("code"))
                .doesNotContain("restored");
    }

    @Test
    void soIsTheWaitForAMoveThatARestoreLostInAnotherShard() {
        String moved = Stream.of("b", "c", "d", "e", "f")
                .filter(id -> !api.shardOf(id).equals(api.shardOf("a")))
                .findFirst()
                .orElseThrow();
        api.call("PUT", "/v1/orders/o", "{\"advertiser\": \"acme\"}").expect(201);
        api.put(campaign(moved).put("order", "o")).expect(201);
        api.patch("a", "{\"order\": \"o\"}").expect(200);
        long lostEpoch = api.shardOf(moved)
                .read(books -> books.state().timeline().terms().epoch());
        Instant restored = START.plusSeconds(1);
        api.commit(new EpochCommand.Restore(restored.toEpochMilli(), 0, 7));
        api.setWallTime(restored);
        new TestWins(api).add(moved, "one", 1_000, START, LocalDate.parse("2020-01-05"), lostEpoch);
        // Set only now, or the win would wait for a round that nothing here runs.
        api.call("PATCH", "/v1/orders/o", "{\"daily_budget\": 10}").expect(200);
        api.shards.forEach(MemoryShard::catchUp);
        assertThat(funnel().findValuesAsText("code")).contains("restored", "wrong_date");

        for (int second = 0; second < 400; second++) {
            api.commit(new TimeCommand.Step(second * 1_000L, 1_000));
        }
        api.shards.forEach(MemoryShard::catchUp);
        assertThat(funnel().findValuesAsText("code")).contains("wrong_date").doesNotContain("restored");
    }

    @Test
    void idsThatDifferInCaseAreNotTakenForOne() {
        api.put(campaign("case-a"));
        api.put(campaign("Case-A"));
        assertThat(api.get("/v1/campaign-search?q=case-a").text("found")).isEqualTo("1");

        api.patch("a", "{\"targeting\": {\"segments\": [\"A\"], \"blocked_segments\": [\"a\"]}}")
                .expect(200);
        assertThat(funnel().findValuesAsText("code")).doesNotContain("all_blocked");
    }

    @Test
    void trafficThatWouldBeShownPastTheEndIsNamedAndEndsThePlan() {
        api.patch("a", "{\"end_time\": \"%s\"}".formatted(START.plusSeconds(900)));
        int day = (int) (START.getEpochSecond() / 86_400);
        api.commit(new PacerCommand.MarkPlan(0, day, new PlanMark(START.toEpochMilli(), 0, 0, 0, 0, 300)));
        api.setWallTime(START.plusSeconds(599));
        assertThat(funnel().get("problems")).isEmpty();
        api.setWallTime(START.plusSeconds(601));
        match(0, 0, 50);
        assertThat(funnel().findValuesAsText("code")).containsExactly("shown_too_late");
        assertThat(funnel().get("summary").asText()).contains("300 s").doesNotContain("pacing");
        assertThat(api.get("/v1/campaigns/a/money").text("planned")).isEqualTo("100.00");
    }

    @Test
    void theStopSwitchIsAProblemOnlyIfItLeavesNowhereToBid() {
        api.call("PUT", "/v1/bidding", "{\"enabled\": false, \"exchange\": \"one\"}");
        assertThat(funnel().get("problems")).isEmpty();
        api.patch("a", "{\"targeting\": {\"exchanges\": [\"one\"]}}");
        assertThat(funnel().findValuesAsText("code")).containsExactly("stopped");
    }

    @Test
    void aMatchWithNoMoneyIsPutDownToWhatTheBooksSaidAtTheTime() {
        match(5, 40, 7);
        assertThat(funnel().get("summary").asText()).contains("go to our campaigns that bid more");
        api.patch("a", "{\"daily_budget\": 0}");
        match(0, 0, 11);
        api.patch("a", "{\"daily_budget\": 100, \"status\": \"paused\"}");
        match(0, 0, 13);
        assertThat(stages()).containsExactly(76, 13, 40, 7, 11, 5);

        api.setWallTime(START.plus(Duration.ofDays(1)));
        assertThat(stages()).containsOnly(0);
    }

    @Test
    void thePlanRunsFromWhenTheCampaignBeganToItsBudget() {
        api.setWallTime(START.plus(Duration.ofHours(6)));
        var money = api.get("/v1/campaigns/a/money").expect(200);
        List<BigDecimal> plan = money.json().get("plan").findValuesAsText("planned").stream()
                .map(BigDecimal::new)
                .toList();
        assertThat(money.text("plan/0/time")).isEqualTo(START.toString());
        assertThat(plan).isSorted().startsWith(new BigDecimal("0.00")).endsWith(new BigDecimal("100.00"));
        assertThat(new BigDecimal(money.text("planned"))).isEqualTo(plan.get(plan.size() / 2));
        assertThat(money.text("free")).isEqualTo("100.00");
    }

    /** It is noon, and the rest of a day has 14.15 of the 23.77 parts of its typical traffic. */
    @Test
    void aFlightPlansTodaysShareOfItsTotal() {
        assertThat(api.patch("a", "{\"pacing\": \"flight\"}").expect(400).text("field"))
                .isEqualTo("total_budget");
        api.bulk(
                        "PATCH",
                        "",
                        "id,pacing,total_budget,end_time\na,flight,300,%s\n".formatted(START.plus(Duration.ofDays(10))))
                .expect(200);
        var money = api.get("/v1/campaigns/a/money").expect(200);
        assertThat(new BigDecimal(money.text("plan/48/planned")))
                .isBetween(new BigDecimal("17.85"), new BigDecimal("17.86"));
    }

    @Test
    void thePlanSpendsOnlyInTheHoursThatItTargets() {
        api.patch("a", "{\"targeting\": {\"countries\": [\"USA\"], \"deals\": [\"d\"], \"hours_of_week\": [140]}}")
                .expect(200);
        api.setWallTime(START.plus(Duration.ofHours(7)));
        assertThat(api.get("/v1/campaigns/a/money").text("planned")).isEqualTo("0.00");
        api.setWallTime(START.plus(Duration.ofHours(10)));
        assertThat(api.get("/v1/campaigns/a/money").text("planned")).isEqualTo("100.00");
    }

    @Test
    void trafficIsSummedByRegionAndASilentBidderDropsOut() {
        hear("bidder-2");
        api.api.tick();
        var traffic = api.get("/v1/traffic").expect(200);
        assertThat(Stream.of("requests", "no_bids/no_money", "p50_ms", "p99_ms")
                        .map(name -> traffic.text("regions/east/" + name)))
                .containsExactly("200", "140", "1", "2.96");

        for (int second = 0; second < 8; second++) {
            hear("bidder-2");
            api.api.tick();
        }
        assertThat(api.get("/v1/traffic").text("fleet/requests")).isEqualTo("100");
        assertThat(api.get("/v1/nodes").expect(200).json().get("nodes"))
                .extracting(node ->
                        node.get("name").asText() + " " + node.get("state").asText() + node.path("leads_shards"))
                .containsExactly("ledger ready[0]", "broker silent", "bidder-1 silent", "bidder-2 ready");
        assertThat(api.get("/v1/nodes").json().findValuesAsText("version"))
                .containsExactly(Build.VERSION, Build.VERSION);
    }

    @Test
    void searchFindsPartOfAnIdOrAdvertiserInAnyCase() {
        api.bulk(
                "POST",
                "",
                TestApi.lines(IntStream.range(0, 11_000)
                        .mapToObj(i -> campaign("c" + i)
                                .put("daily_budget", i)
                                .put("advertiser", i % 1000 == 7 ? "Brand" : "other"))));
        assertThat(api.get("/v1/campaign-search").text("found")).isEqualTo("11001");
        var page =
                api.get("/v1/campaign-search?q=RAN&sort=budget&limit=2&page=2").expect(200);
        assertThat(page.json().findValuesAsText("id")).containsExactly("c8007", "c7007");
        assertThat(List.of(page.text("found"), page.text("budget"))).containsExactly("11", "55077.00");
        assertThat(api.get("/v1/campaign-search?q=C10999").text("found")).isEqualTo("1");
        assertThat(api.get("/v1/campaign-search?status=paused").text("found")).isEqualTo("0");
    }

    @Test
    void aWholeNameFindsOnlyItsOwnCampaigns() {
        api.put(campaign("x").put("advertiser", "brand13").put("daily_budget", 1));
        api.put(campaign("x1")
                .put("advertiser", "brand131")
                .put("daily_budget", 20)
                .put("status", "paused"));
        api.put(campaign("brand13").put("advertiser", "other").put("daily_budget", 300));
        api.storeUnchecked(campaign("y").put("advertiser", "Brand13").put("daily_budget", 4_000));
        assertThat(Stream.of("brand13", "BRAND13", "brand13&match=part", "brand13&status=paused", "brand1", "X")
                        .map(query -> api.get("/v1/campaign-search?q=" + query).expect(200))
                        .map(found -> found.text("matched") + " " + found.text("budget") + " " + found.text("others")))
                .containsExactly(
                        "advertiser 1.00 3",
                        "advertiser 4001.00 2",
                        "part 4321.00 0",
                        "advertiser 0.00 1",
                        "part 4321.00 0",
                        "id 1.00 1");
    }

    private JsonNode funnel() {
        return api.get("/v1/campaigns/a/funnel").expect(200).json();
    }

    private List<Integer> stages() {
        return Stream.of("matched", "inactive", "outbid", "paced", "out_of_money", "bid")
                .map(funnel()::get)
                .map(JsonNode::asInt)
                .toList();
    }

    private void hear(String bidder) {
        api.api.hear(
                new StatusFrame(List.of(new NodeReport(bidder, Role.BIDDER, "east", List.of(), TRAFFIC)), List.of()));
    }

    private void match(long bid, long outbid, long unfunded) {
        api.match("a", bid, outbid, unfunded);
        api.api.tick();
    }
}
