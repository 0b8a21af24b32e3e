package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.tamberlane.admin.TestApi.START;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.Terms;

class FinanceTest extends ApiTest {
    private static final int CAMPAIGNS = 6;
    private static final int WINS = 300;

    private TestWins testWins;

    /** These wins have no lease, so they are charged from free money until it runs out, and then written off. */
    @BeforeEach
    void win() {
        testWins = new TestWins(api);
        for (int i = 0; i < CAMPAIGNS; i++) {
            api.put(campaign("c" + i)
                    .put("advertiser", i % 2 == 0 ? "acme" : "=brand()")
                    .put("daily_budget", "0.05"));
        }
        var random = new Random(1);
        for (int i = 0; i < WINS; i++) {
            testWins.add(
                    "c" + random.nextInt(CAMPAIGNS), random.nextBoolean() ? "one" : "two", random.nextLong(3_000_000));
        }
    }

    /** Or it would stay where it began in a later shard, and get 410 once that place has expired. */
    @Test
    void theLastCursorHasPassedAllThatTheFilterLeftOut() {
        String ofFirstShard = IntStream.range(0, CAMPAIGNS)
                .mapToObj(i -> "c" + i)
                .filter(id -> Terms.shardOf(id, 2) == 0)
                .findFirst()
                .orElseThrow();
        testWins.add(ofFirstShard, "three", 1);
        String cursor = api.get("/v1/wins?exchange=three")
                .lines()
                .getLast()
                .get("cursor")
                .asText();

        assertThat(api.get("/v1/wins?after=" + cursor).lines()).isEmpty();
    }

    @Test
    void aGroupIsFinalByTheLedgersTimeAndNotByThisNodesClock() {
        api.setWallTime(START.plus(Duration.ofHours(14)));
        passLedgerSeconds(0, 3_700);

        assertThat(api.get("/v1/spend?from=2020-01-04&to=2020-01-04").lines())
                .isNotEmpty()
                .allMatch(line -> line.get("final").asBoolean());
        assertThat(api.get("/v1/spend?from=2020-01-04&to=2020-01-04&group_by=advertiser")
                        .lines())
                .isNotEmpty()
                .noneMatch(line -> line.get("final").asBoolean());
    }

    @Test
    void anAdvertisersOwnSpendIsNotFinalWhileTheDateLastsAnywhere() {
        api.put(campaign("only").put("advertiser", "lone"));
        api.setWallTime(START.plus(Duration.ofHours(14)));
        passLedgerSeconds(0, 3_700);
        String path = "/v1/advertisers/lone/spend?day=2020-01-04";

        assertThat(api.get(path).text("final")).isEqualTo("false");
        api.setWallTime(START.plus(Duration.ofHours(25)));
        assertThat(api.get(path).text("final")).isEqualTo("true");
    }

    @Test
    void aJoiningChangesNoFinalLine() {
        api.call("PUT", "/v1/orders/o", "{\"advertiser\": \"acme\"}").expect(201);
        api.put(campaign("inside").put("order", "o")).expect(201);
        api.put(campaign("outside")).expect(201);
        testWins.add("inside", "one", 1_000_000);
        testWins.add("outside", "one", 2_000_000);
        api.setWallTime(START.plus(Duration.ofDays(2)));
        passLedgerSeconds(0, 3_700);
        String byOrder = "/v1/spend?from=2020-01-04&to=2020-01-04&group_by=order";
        List<String> paths = List.of(byOrder, byOrder + ",month", byOrder + "&time_zone=UTC");
        List<String> before =
                paths.stream().map(path -> api.get(path).expect(200).body()).toList();
        assertThat(before.getFirst()).contains("true").doesNotContain("false");

        api.patch("outside", "{\"order\": \"o\"}").expect(200);
        api.shards.forEach(MemoryShard::restart);

        assertThat(paths).map(path -> api.get(path).body()).isEqualTo(before);
        TestApi.Answer own = api.get("/v1/orders/o/spend?day=2020-01-04");
        assertThat(List.of(own.text("charged"), own.text("total_charged"))).containsExactly("0.001", "0.003");
    }

    @Test
    void anAdvertiserIsFoundByTheNameThatItWasTypedWith() {
        api.put(campaign("typed").put("advertiser", "Mu\u0308ller\u00a0AG"));

        assertThat(api.get("/v1/spend?advertiser=Mu%CC%88ller%C2%A0AG").lines()).hasSize(1);
        assertThat(api.get("/v1/campaigns?format=jsonl&advertiser=Mu%CC%88ller%C2%A0AG")
                        .lines())
                .hasSize(1);
    }

    @Test
    void boundsInTheWrongOrderAreRefusedAndNotTakenForNoWins() {
        for (String time : List.of("", "T00:00:00Z")) {
            assertThat(api.get("/v1/wins?from=2027-01-05" + time + "&to=2027-01-04" + time)
                            .expect(400)
                            .text("detail"))
                    .contains("before from");
        }
    }

    @Test
    void everyReportSumsExactlyToTheWinLog() {
        List<JsonNode> wins = api.get("/v1/wins").expect(200).lines();
        assertThat(wins)
                .hasSize(WINS)
                .allSatisfy(win -> assertThat(amount(win, "cost"))
                        .isEqualByComparingTo(amount(win, "charged").add(amount(win, "written_off"))));
        List<JsonNode> byCampaign = api.get("/v1/spend").lines();
        for (String column : List.of("charged", "written_off")) {
            assertThat(sums(wins, "day", column).get("2020-01-04")).isPositive();
            assertThat(sums(byCampaign, "campaign", column)).isEqualTo(sums(wins, "campaign", column));
            for (String group : List.of("exchange", "day")) {
                assertThat(sums(api.get("/v1/spend?group_by=" + group).lines(), group, column))
                        .isEqualTo(sums(wins, group, column));
            }
            assertThat(sums(api.get("/v1/spend?group_by=advertiser").lines(), "advertiser", column))
                    .isEqualTo(sums(byCampaign, "advertiser", column));
        }
        assertThat(api.get("/v1/campaigns/c0/spend").json()).isEqualTo(byCampaign.getFirst());
    }

    @Test
    void budgetsThatOverflowALongSumExactly() {
        IntStream.range(0, 12)
                .forEach(i ->
                        api.put(campaign("big" + i).put("advertiser", "big").put("daily_budget", "1e9")));
        assertThat(api.get("/v1/spend?group_by=day&advertiser=big").text("budget"))
                .isEqualTo("12000000000.00");
    }

    @Test
    void aDayIsFinalOnlyPastTheHorizonAndLaterNoticesAreCounted() {
        api.setWallTime(START.plus(Duration.ofDays(1)));
        passLedgerSeconds(0, 10);
        String yesterday = "/v1/spend?from=2020-01-04&to=2020-01-04&group_by=exchange";
        assertThat(api.get(yesterday).lines())
                .hasSize(2)
                .noneMatch(line -> line.get("final").asBoolean());
        assertThat(api.get("/v1/campaigns/c0/spend").text("day")).isEqualTo("2020-01-05");

        passLedgerSeconds(10, 3_700);
        List<JsonNode> closed = api.get(yesterday).lines();
        assertThat(closed).hasSize(2).allMatch(line -> line.get("final").asBoolean());
        testWins.add("c0", "two", 1);
        assertThat(api.get(yesterday).lines()).isEqualTo(closed);
        assertThat(api.get("/v1/refused-notices?format=csv").body())
                .isEqualTo("exchange,day,notices\ntwo,2020-01-05,1\n");
        assertThat(api.get("/v1/refused-notices?to=2020-01-04").lines()).isEmpty();
        assertThat(api.get("/v1/campaigns/c0/spend?day=2019-01-01").expect(404).text("field"))
                .isEqualTo("day");
    }

    @Test
    void whatRefusedWinsTakeFromABudgetIsReported() {
        api.put(campaign("late").put("advertiser", "slow").put("daily_budget", "0.003"));
        api.setWallTime(START.plus(Duration.ofDays(1)));
        passLedgerSeconds(0, 3_700);
        testWins.add("late", "one", 2_000_000);
        testWins.add("late", "one", 1_500_000);

        for (String path : List.of(
                "/v1/campaigns/late/spend",
                "/v1/campaigns/late/money",
                "/v1/spend?advertiser=slow",
                "/v1/spend?group_by=day")) {
            JsonNode line = api.get(path).expect(200).json();
            assertThat(amount(line, "refused_earlier")).as(path).isEqualByComparingTo("0.002");
            assertThat(amount(line, "refused")).as(path).isEqualByComparingTo("0.0015");
        }
    }

    @Test
    void aDownloadThatBreaksOffIsDetectedAndResumes() {
        List<JsonNode> all = api.get("/v1/wins").lines();
        api.shards.getLast().failingWinRow = 20;
        assertThatExceptionOfType(UncheckedIOException.class).isThrownBy(() -> api.get("/v1/wins"));
        api.shards.getLast().failingWinRow = -1;

        for (int received = 1; received <= WINS; received += 23) {
            assertThat(after(all.get(received - 1))).isEqualTo(all.subList(received, WINS));
        }
        IntStream.range(0, CAMPAIGNS).forEach(i -> testWins.add("c" + i, "one", 1));
        assertThat(after(all.getLast())).hasSize(CAMPAIGNS);
        api.get("/v1/wins?after=w1_5").expect(400);
    }

    @Test
    void aLongDownloadKeepsTheLogsOrderUnderOneHeader() {
        IntStream.range(0, 7_500).forEach(_ -> testWins.add("c0", "long", 1));
        List<String> lines =
                api.get("/v1/wins?exchange=long&format=csv").body().lines().toList();
        assertThat(lines.getFirst()).startsWith("bid_id,");
        assertThat(lines.stream().filter(line -> line.contains(",long,")).map(line -> line.split("[-,]")[3]))
                .containsExactlyElementsOf(IntStream.range(WINS, WINS + 7_500)
                        .mapToObj(i -> Long.toString(i, 36))
                        .toList());
    }

    @Test
    void winsAreFilteredByCampaignExchangeDayAndTime() {
        List<String> expected = api.get("/v1/wins").lines().stream()
                .filter(win -> win.get("campaign").asText().equals("c1")
                        && win.get("exchange").asText().equals("two"))
                .map(win -> win.get("bid_id").asText())
                .toList();
        assertThat(api.get("/v1/wins?campaign=c1&exchange=two&day=2020-01-04").lines())
                .extracting(win -> win.get("bid_id").asText())
                .isNotEmpty()
                .isEqualTo(expected);
        assertThat(api.get("/v1/wins?from=2020-01-04&to=2020-01-04").lines()).hasSize(WINS);
        assertThat(api.get("/v1/wins?day=2020-01-05").lines()).isEmpty();
        assertThat(api.get("/v1/wins?from=2020-01-04T13:00:10+01:00&to=2020-01-04T12:00:20Z")
                        .lines())
                .hasSize(10);
        assertThat(api.get("/v1/wins?from=2020-01-05&to=2020-01-04").expect(400).text("field"))
                .isEqualTo("to");
        assertThat(api.get("/v1/wins?from=monday").expect(400).text("field")).isEqualTo("from");
    }

    @Test
    void textFromUsersAndExchangesRunsNoFormula() {
        assertThat(api.call("GET", "/v1/spend", "", "Accept", "text/csv").body())
                .contains("c1,'=brand(),");
        assertThat(api.get("/v1/wins?format=csv").body()).contains(",\"'=cmd(\"\"a\"\",1)\",\"'\r1\",");
        assertThat(api.get("/v1/wins").lines().getFirst().get("request_id").asText())
                .isEqualTo("=cmd(\"a\",1)");
    }

    @Test
    void theHistoryShowsWhoChangedEachBudget() {
        api.setWallTime(START.plusSeconds(60));
        api.patch("c0", "{\"bid_cpm\": 1}");
        api.patch(
                "c0",
                "{\"daily_budget\": 40, \"total_budget\": 90}",
                "Authorization",
                "Bearer " + TestApi.token("write"));
        assertThat(api.get("/v1/budget-changes?campaign=c0&format=csv").body()).isEqualTo("""
                campaign,version,time,actor,day,daily_budget,previous_daily_budget,total_budget,previous_total_budget
                c0,1,2020-01-04T12:00:00Z,on-call,2020-01-04,0.05,,,
                c0,3,2020-01-04T12:01:00Z,manager,2020-01-04,40.00,0.05,90.00,
                """);
        assertThat(api.get("/v1/budget-changes").lines()).hasSize(CAMPAIGNS + 1);
    }

    private List<JsonNode> after(JsonNode win) {
        return api.get("/v1/wins?after=" + win.get("cursor").asText())
                .expect(200)
                .lines();
    }

    private void passLedgerSeconds(int from, int to) {
        for (long second = from; second < to; second++) {
            for (MemoryShard shard : api.shards) {
                shard.commit(new TimeCommand.Step(second * 1000, 1000));
            }
        }
    }

    private static Map<String, BigDecimal> sums(List<JsonNode> lines, String key, String column) {
        Map<String, BigDecimal> sums = new TreeMap<>();
        lines.forEach(
                line -> sums.merge(line.get(key).asText(), amount(line, column).setScale(9), BigDecimal::add));
        return sums;
    }

    private static BigDecimal amount(JsonNode line, String column) {
        return new BigDecimal(line.get(column).asText());
    }

    @Test
    void aLineThatNamesADateHasAllOfItAndNoMore() {
        api.put(campaign("west").put("advertiser", "both")).expect(201);
        api.put(campaign("east").put("advertiser", "both").put("time_zone", "Asia/Tokyo"))
                .expect(201);
        testWins.add("west", "one", 1_000_000);
        testWins.add("east", "one", 2_000_000);
        api.setWallTime(START.plus(Duration.ofHours(4)));

        for (String by : List.of("advertiser", "order", "exchange", "day")) {
            assertThat(api.get("/v1/spend?group_by=" + by).body())
                    .isEqualTo(api.get("/v1/spend?from=2020-01-04&to=2020-01-05&group_by=" + by)
                            .body());
        }
        assertThat(api.get("/v1/advertisers/both/spend").body())
                .isEqualTo(api.get("/v1/advertisers/both/spend?day=2020-01-05").body());
    }

    /** The member has $100 a day from January 4, its order $10 from the 5th, and its advertiser $20 from the 6th. */
    @Test
    void aGroupsMonthSumsTheBudgetsOfItsDaysHoweverOld() {
        api.call("PUT", "/v1/orders/o", "{\"advertiser\": \"own\"}").expect(201);
        api.put(campaign("member").put("advertiser", "own").put("order", "o")).expect(201);
        api.setWallTime(START.plus(Duration.ofDays(1)));
        api.call("PATCH", "/v1/orders/o", "{\"daily_budget\": 10}").expect(200);
        api.setWallTime(START.plus(Duration.ofDays(2)));
        api.call("PUT", "/v1/advertisers/own", "{\"daily_budget\": 20}").expect(201);

        assertThat(monthBudgets("2020-01-06")).containsExactly("120.00", "120.00", "220.00", "220.00");
        for (int month = 0; month < 6; month++) {
            api.setWallTime(START.plus(Duration.ofDays(30 + 30L * month)));
            passLedgerSeconds(3_700 * month, 3_700 * (month + 1));
            api.shards.forEach(MemoryShard::restart);
            api.call("PATCH", "/v1/orders/o", "{\"daily_budget\": 7}").expect(200);
            assertThat(monthBudgets("2020-01-31")).containsExactly("370.00", "370.00", "720.00", "720.00");
        }
    }

    @Test
    void anOldMonthsLimitIsNullWhereItsDaysAreNeededToTellIt() {
        api.call("PUT", "/v1/orders/o", "{\"advertiser\": \"own\"}").expect(201);
        api.put(campaign("member").put("advertiser", "own").put("order", "o")).expect(201);
        testWins.add("member", "one", 2_000_000);
        api.call("PATCH", "/v1/orders/o", "{\"daily_budget\": 0.001}").expect(200);
        String path = "/v1/spend?advertiser=own&from=2020-01-01&to=2020-01-31&group_by=month,order";

        List<String> limits = new ArrayList<>();
        for (int month = 0; month < 6; month++) {
            api.setWallTime(START.plus(Duration.ofDays(30 + 30L * month)));
            passLedgerSeconds(3_700 * month, 3_700 * (month + 1));
            api.patch("member", "{\"name\": \"" + month + "\"}").expect(200);
            JsonNode line = api.get(path).json();
            assertThat(line.get("budget").asText()).isEqualTo("0.028");
            limits.add(line.get("limit").textValue());
        }

        assertThat(limits)
                .startsWith("0.029")
                .containsOnly("0.029", null)
                .last()
                .isNull();
    }

    private List<String> monthBudgets(String to) {
        return Stream.of("order", "advertiser")
                .map(by -> api.get("/v1/spend?advertiser=own&from=2020-01-01&to=" + to + "&group_by=month," + by))
                .flatMap(line -> Stream.of(line.text("budget"), line.text("limit")))
                .toList();
    }
}
