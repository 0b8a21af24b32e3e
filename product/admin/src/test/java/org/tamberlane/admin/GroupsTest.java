package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.escrow.Terms;

/** Advertisers and orders through the admin API, on two shards whose replicas lag. */
class GroupsTest {
    private static final String ORDER = "/v1/orders/spring";
    private static final String ACME = "/v1/advertisers/acme";

    private TestApi api;

    @BeforeEach
    void start(@TempDir Path dir) throws IOException {
        api = new TestApi(dir);
        api.call("PUT", ORDER, """
                {"advertiser": "acme", "daily_budget": 50, "name": "Spring", "labels": ["q2"]}""").expect(201);
    }

    @AfterEach
    void stop() {
        api.close();
    }

    @Test
    void whatIsReadCanBeWrittenBackAndEveryShardHasIt() {
        String read = api.get(ORDER).expect(200).body();

        assertThat(read.strip()).isEqualTo("""
                {"id":"spring","version":1,"advertiser":"acme","name":"Spring","labels":["q2"],\
                "status":"active","daily_budget":"50.00","time_zone":"UTC"}""");
        assertThat(api.call("PUT", ORDER, read).expect(200).text("version")).isEqualTo("1");
        assertThat(patch("{}").expect(200).text("version")).isEqualTo("1");
        patch("{'daily_budget': null, 'total_budget': '7'}").expect(200);
        for (MemoryShard shard : api.shards) {
            assertThat(stored(shard).totalBudget()).isEqualTo(Money.parse("7"));
            assertThat(stored(shard).dailyBudget()).isNull();
            assertThat(shard.held).isEmpty();
        }
    }

    @Test
    void everyShardIsEmbargoedBeforeTheFirstCommits() {
        api.get(ORDER).expect(200);
        List<String> embargoed = new CopyOnWriteArrayList<>();
        api.shards.getFirst().beforeSubmit = _ -> api.shards.forEach(shard -> embargoed.addAll(shard.held));

        patch("{'status': 'paused'}").expect(200);

        assertThat(embargoed).containsExactly("order 'spring'", "order 'spring'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'daily_budget': -1}                                                       | daily_budget
            {'advertiser': 'other'}                                                    | advertiser
            {'id': 'other'}                                                            | id
            {'bid_cpm': 1}                                                             | bid_cpm
            {'time_zone': 'Mars'}                                                      | time_zone
            {'labels': ['']}                                                           | labels[0]
            {'start_time': '2027-01-02T00:00:00Z', 'end_time': '2027-01-01T00:00:00Z'} | end_time
            """)
    void aBadWriteNamesItsFieldAndChangesNothing(String body, String field) {
        assertThat(patch(body).expect(400).text("field")).isEqualTo(field);
        assertThat(api.get(ORDER).text("version")).isEqualTo("1");
    }

    @Test
    void anAdvertiserHasNoFlightAndNeedsNoRecord() {
        api.put(TestApi.campaign("a")).expect(201);

        api.get(ACME).expect(404);
        api.call("PATCH", ACME, "{\"status\": \"paused\"}").expect(404);
        assertThat(api.get(ACME + "/spend").expect(200).text("budget")).isEqualTo("100.00");
        api.get("/v1/advertisers/nobody/spend").expect(404);
        assertThat(api.call("PUT", ACME, "{\"end_time\": \"2027-01-01T00:00:00Z\"}")
                        .expect(400)
                        .text("field"))
                .isEqualTo("end_time");
        assertThat(api.call("PUT", "/v1/advertisers/M%C3%BCller%20&%20Co", "{}")
                        .expect(201)
                        .text("id"))
                .isEqualTo("Müller & Co");
    }

    @Test
    void neitherAStaleVersionNorALateWriteNorARepeatUndoesACut() {
        String position = api.get(ORDER)
                .response()
                .headers()
                .firstValue("Tamberlane-Position")
                .orElseThrow();
        patch("{'daily_budget': 60}", "Idempotency-Key", "raise").expect(200);
        patch("{'daily_budget': 10}").expect(200);

        assertThat(patch("{'daily_budget': 50, 'version': 1}").expect(412).text("current_version"))
                .isEqualTo("3");
        patch("{'daily_budget': 50}", "If-Match", "\"2\"").expect(412);
        api.call("PUT", ORDER, "{\"advertiser\": \"acme\"}", "If-None-Match", "*")
                .expect(412);
        patch("{'daily_budget': 50}", "Tamberlane-Fence", position).expect(412);
        patch("{'daily_budget': null}", "Tamberlane-Fence", position).expect(412);
        assertThat(patch("{'daily_budget': 60}", "Idempotency-Key", "raise")
                        .expect(200)
                        .text("daily_budget"))
                .isEqualTo("10.00");
        assertThat(patch("{'daily_budget': 5}", "Tamberlane-Fence", position)
                        .expect(200)
                        .text("daily_budget"))
                .isEqualTo("5.00");
    }

    @Test
    void aPatchKeepsWhatItsReplicaHadNotHeardOf() {
        api.get(ORDER).expect(200);
        patch("{'status': 'paused', 'name': 'Late'}").expect(200);

        assertThat(patch("{'daily_budget': 9}").text("status")).isEqualTo("paused");
        assertThat(patch("{'labels': []}").text("name")).isEqualTo("Late");
    }

    @Test
    void aReadFinishesAWriteThatReachedOnlyTheFirstShard() {
        MemoryShard second = api.shards.getLast();
        second.beforeSubmit = _ -> {
            throw new UnavailableException("no leader");
        };
        patch("{'status': 'paused'}").expect(503);
        api.get(ORDER).expect(503);
        api.get("/v1/orders").expect(503);

        second.beforeSubmit = _ -> {};
        assertThat(api.get(ORDER).text("status")).isEqualTo("paused");
        assertThat(stored(second).status()).isEqualTo(Campaign.Status.PAUSED);
    }

    @Test
    void budgetsAreSharedOutAfterTheBooksWereBusy() {
        api.startWithBusyBooks();

        api.call("PUT", ACME, "{\"total_budget\": 5}").expect(201);

        Awaitility.await().until(() -> {
            api.shards.forEach(MemoryShard::catchUp);
            return api.shards
                    .getLast()
                    .read(books -> books.state()
                                    .groups()
                                    .get(GroupId.advertiser("acme"))
                                    .rounds()
                                    .divided()
                            > 0);
        });
    }

    @Test
    void aNameThatGrowsWhenItIsStoredBlocksNoWrite() {
        patch("{'name': '" + "\u095b".repeat(255) + "'}").expect(200);

        patch("{'status': 'paused'}").expect(200);
        patch("{'end_time': '2020-01-04T12:00:00Z'}").expect(200);
        api.call("PUT", ORDER, api.get(ORDER).body()).expect(200);
    }

    @Test
    void aJoiningEmbargoesItsOrderInEveryShardBeforeItCommits() {
        api.api.start();
        api.put(TestApi.campaign("a")).expect(201);
        api.get("/v1/campaigns").expect(200);
        List<String> embargoed = new CopyOnWriteArrayList<>();
        api.shards.get(Terms.shardOf("a", 2)).beforeSubmit = command -> {
            if (!(command instanceof GroupCommand)) {
                api.shards.forEach(shard -> embargoed.addAll(shard.held));
            }
        };

        api.patch("a", "{\"order\": \"spring\"}").expect(200);

        assertThat(embargoed).containsExactlyInAnyOrder("a", "order 'spring'", "order 'spring'");
        assertThat(api.shards).flatMap(shard -> shard.held).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, Idempotency-Key", "true, Idempotency-Key", "true, No-Key"})
    void theRepeatOfAJoiningWaitsForTheOtherShardsToo(boolean inBulk, String header) {
        api.put(TestApi.campaign("a")).expect(201);
        new TestWins(api).add("a", "one", 1_000_000);
        Supplier<TestApi.Answer> join = () -> inBulk
                ? api.call("PATCH", "/v1/campaigns", "id,order\na,spring", "Content-Type", "text/csv", header, "join")
                : api.call("PATCH", "/v1/campaigns/a", "{\"order\": \"spring\"}", header, "join");
        MemoryShard own = api.shards.get(Terms.shardOf("a", 2));
        MemoryShard other = api.shards.get(1 - Terms.shardOf("a", 2));
        own.beforeSubmit = _ -> other.hearsLeader = false;

        for (int call = 0; call < 2; call++) {
            join.get().expect(503);
            other.hearsLeader = true;
            assertThat(api.get("/v1/campaigns/a").text("order")).isEqualTo("spring");
        }
        own.beforeSubmit = _ -> {};
        api.api.start();
        join.get().expect(200);
    }

    @Test
    void aJoiningWaitsForNoLostLeaderWhileItsOrderIsEmbargoed() {
        api.put(TestApi.campaign("a")).expect(201);
        api.get("/v1/campaigns").expect(200);
        MemoryShard own = api.shardOf("a");
        List<String> heldInAWait = new CopyOnWriteArrayList<>();
        own.beforeSubmit = _ -> {
            own.hearsLeader = false;
            own.beforeCatchUp = () -> heldInAWait.addAll(own.held);
        };

        api.patch("a", "{\"order\": \"spring\"}").expect(503);

        assertThat(heldInAWait).isEmpty();
        assertThat(api.shards).flatMap(shard -> shard.held).isEmpty();
    }

    @Test
    void aMembersPutWaitsForNoEditOfItsOrder() {
        api.put(TestApi.campaign("a").put("order", "spring")).expect(201);
        patch("{'daily_budget': 60}").expect(200);
        api.get("/v1/campaigns").expect(200);

        api.put(TestApi.campaign("a").put("order", "spring").put("status", "paused"))
                .expect(200);
    }

    @Test
    void aJoiningEmbargoesNoOrderThatHasNoBudget() {
        patch("{'daily_budget': null}").expect(200);
        api.put(TestApi.campaign("a")).expect(201);
        api.get("/v1/campaigns").expect(200);
        List<String> embargoed = new CopyOnWriteArrayList<>();
        api.shardOf("a").beforeSubmit = _ -> api.shards.forEach(shard -> embargoed.addAll(shard.held));

        api.patch("a", "{\"order\": \"spring\"}").expect(200);

        assertThat(embargoed).containsOnly("a");
    }

    @Test
    void aCampaignJoinsOneOrderOfItsAdvertiserOnce() {
        api.api.start();
        api.call("PUT", "/v1/orders/theirs", "{\"advertiser\": \"other\"}").expect(201);
        api.put(TestApi.campaign("a")).expect(201);

        for (String order : List.of("theirs", "missing")) {
            assertThat(api.patch("a", "{\"order\": \"" + order + "\"}")
                            .expect(400)
                            .text("field"))
                    .isEqualTo("order");
            api.patch("a?dry_run=true", "{\"order\": \"" + order + "\"}").expect(400);
            assertThat(api.bulk("PATCH", "", "id,order\na," + order).expect(400).text("errors/0/field"))
                    .isEqualTo("order");
        }
        assertThat(api.patch("a", "{\"order\": \"spring\"}").expect(200).text("order"))
                .isEqualTo("spring");
        assertThat(api.patch("a", "{\"order\": null}").expect(400).text("field"))
                .isEqualTo("order");
        assertThat(api.put(TestApi.campaign("a")).expect(400).text("field")).isEqualTo("order");
        assertThat(api.get("/v1/changes?field=order").body()).contains("spring");
        api.api.stop();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void noWritePutsACampaignUnderADailyBudgetOfAnotherZone(int shard) {
        String id = Stream.of("a", "b", "c", "d")
                .filter(each -> Terms.shardOf(each, 2) == shard)
                .findFirst()
                .orElseThrow();
        ObjectNode tokyo = TestApi.campaign(id).put("time_zone", "Asia/Tokyo");
        api.put(tokyo).expect(201);

        assertThat(api.patch(id, "{\"order\": \"spring\"}").expect(400).text("field"))
                .isEqualTo("time_zone");
        assertThat(api.call("PUT", ACME, "{\"daily_budget\": 5}").expect(400).text("field"))
                .isEqualTo("time_zone");
        api.call("PUT", ACME, "{\"total_budget\": 5}").expect(201);
        api.call("PATCH", ACME, "{\"daily_budget\": 5}").expect(400);
        api.call("PATCH", ACME, "{\"daily_budget\": 5, \"time_zone\": \"Asia/Tokyo\"}")
                .expect(200);
        api.call("PATCH", ACME, "{\"time_zone\": \"UTC\"}").expect(400);
        api.patch(id, "{\"time_zone\": \"UTC\"}").expect(400);
        api.put(TestApi.campaign("new")).expect(400);
    }

    @Test
    void aDeletedCampaignsZoneKeepsNoDailyBudgetOut() {
        api.put(TestApi.campaign("a").put("time_zone", "Asia/Tokyo").put("status", "archived"))
                .expect(201);
        assertThat(api.call("DELETE", "/v1/campaigns/a", "").status()).isLessThan(300);

        api.call("PUT", ACME, "{\"daily_budget\": 5}").expect(201);
    }

    @Test
    void theListOfChangesSaysWhoCutAnOrder() {
        patch("{'daily_budget': 10}").expect(200);

        for (String query : List.of("", "&campaign=orders/spring")) {
            assertThat(api.get("/v1/changes?field=daily_budget" + query)
                            .expect(200)
                            .lines())
                    .map(line -> Stream.of("campaign", "actor", "previous", "value")
                            .map(name -> line.get(name).asText())
                            .collect(Collectors.joining(" ")))
                    .containsExactly("orders/spring on-call null 50.00", "orders/spring on-call 50.00 10.00");
        }
        api.get("/v1/changes?campaign=orders/none").expect(404);
        assertThat(api.get("/v1/budget-changes?campaign=orders/none")
                        .expect(400)
                        .body())
                .contains("/v1/changes");
    }

    @Test
    void aStreamOfWritesOfTheSameBudgetKeepsARaiseOut() {
        MemoryShard first = api.shards.getFirst();
        var same = new GroupCommand.Write(stored(first), Merge.Part.ALL, CampaignWrite.ANY_VERSION, true);
        first.beforeSubmit = _ -> first.commit(same);

        assertThat(patch("{'daily_budget': 60}").expect(409).text("field")).isEqualTo("daily_budget");
    }

    @Test
    void listsHavePagesAndFilters() {
        api.call("PUT", "/v1/orders/autumn", "{\"advertiser\": \"other\"}").expect(201);
        api.call("PUT", ACME, "{}").expect(201);

        assertThat(api.get("/v1/orders?limit=1").text("next")).isEqualTo("autumn");
        for (String query : List.of("after=autumn", "advertiser=acme", "label=q2")) {
            assertThat(api.get("/v1/orders?" + query).json().findValuesAsText("id"))
                    .containsExactly("spring");
        }
        assertThat(api.get("/v1/advertisers").json().findValuesAsText("id")).containsExactly("acme");
    }

    @Test
    void spendShowsTheGroupsOwnBudget() {
        Stream.of("a", "b")
                .forEach(id ->
                        api.put(TestApi.campaign(id).put("order", "spring")).expect(201));
        api.put(TestApi.campaign("c")).expect(201);

        assertThat(api.get(ORDER + "/spend").expect(200).text("budget")).isEqualTo("50.00");
        api.get(ORDER + "/spend?day=2019-01-01").expect(404);
        assertThat(api.get("/v1/spend?group_by=order").lines())
                .map(line ->
                        line.get("order").asText() + " " + line.get("budget").asText())
                .containsExactly("null 100.00", "spring 50.00");
    }

    @Test
    void ordersNamesAndLabelsSurviveASpreadsheet() {
        api.call("PUT", "/v1/orders/007", "{\"advertiser\": \"acme\"}").expect(201);
        ObjectNode campaign = TestApi.campaign("a").put("order", "007").put("name", "1-2");
        campaign.putArray("labels").add("a, b").add("c");
        api.put(campaign).expect(201);
        String csv = api.get("/v1/campaigns?format=csv").body();

        assertThat(csv).contains("'007", "'1-2");
        assertThat(api.bulk("POST", "", csv).expect(200).text("unchanged")).isEqualTo("1");
        api.bulk("PATCH", "", "id,labels,name\na,x|y,").expect(200);
        assertThat(api.get("/v1/campaigns/a").body())
                .contains("\"labels\":[\"x\",\"y\"]")
                .contains("\"name\":\"1-2\"");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            orders/spring    | {'status': 'paused'}                   | order_paused                  | order daily_budget
            orders/spring    | {'start_time': '2020-01-05T00:00:00Z'} | order_not_started             | order daily_budget
            orders/spring    | {'end_time': '2020-01-04T12:00:00Z'}   | order_ended                   | order daily_budget
            orders/spring    | {'daily_budget': 0}                    | order_daily_budget_spent      | order daily_budget
            advertisers/acme | {'total_budget': 0}                    | advertiser_total_budget_spent | advertiser total_budget
            orders/spring    | {'daily_budget': 101}                  | no_bidders                    | campaign daily_budget
            """)
    void theFunnelNamesTheGroupThatIsInTheWay(String group, String patch, String code, String binding) {
        api.call("PUT", ACME, "{}").expect(201);
        api.put(TestApi.campaign("a").put("order", "spring")).expect(201);
        api.call("PATCH", "/v1/" + group, patch.replace('\'', '"')).expect(200);

        TestApi.Answer funnel = api.get("/v1/campaigns/a/funnel").expect(200);

        assertThat(funnel.json().findValuesAsText("code")).containsOnly(code, "no_bidders");
        assertThat(funnel.text("binding_budget/of") + " " + funnel.text("binding_budget/field"))
                .isEqualTo(binding);
    }

    private TestApi.Answer patch(String body, String... headers) {
        return api.call("PATCH", ORDER, body.replace('\'', '"'), headers);
    }

    private static Group stored(MemoryShard shard) {
        shard.catchUp();
        return shard.read(books -> books.reports().group(GroupId.order("spring")))
                .orElseThrow();
    }

    @Test
    void anAdvertisersNameMayHaveSlashes() {
        api.put(TestApi.campaign("a").put("advertiser", "Nordic A/S")).expect(201);
        api.call("PUT", "/v1/advertisers/Nordic%20A%2FS", "{\"daily_budget\": 7}")
                .expect(201);

        assertThat(api.get("/v1/advertisers/Nordic%20A%2fS/spend").text("budget"))
                .isEqualTo("7.00");
        assertThat(api.call("PUT", ACME + "%2Fspend", "{}").expect(201).text("id"))
                .isEqualTo("acme/spend");
        assertThat(api.call("PUT", ACME + "+%252F", "{}").expect(201).text("id"))
                .isEqualTo("acme+%2F");
    }

    @Test
    void combiningMarksDoNotCountTowardsTheLengthOfAName() {
        api.call("PUT", ORDER, "{\"advertiser\": \"acme\", \"name\": \"" + "किं".repeat(100) + "\"}")
                .expect(200);
    }
}
