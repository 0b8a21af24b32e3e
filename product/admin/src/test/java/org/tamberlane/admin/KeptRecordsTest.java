package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.START;
import static org.tamberlane.admin.TestApi.campaign;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.TimeCommand;

/** What stays on record once a campaign is deleted, or its days have expired. */
class KeptRecordsTest extends ApiTest {
    private static final String ARCHIVE = "{\"status\": \"archived\"}";
    private static final String JANUARY = "/v1/spend?from=2020-01-01&to=2020-01-31";

    private long ledgerSeconds;

    @BeforeEach
    void create() {
        api.call("PUT", "/v1/orders/spring", "{\"advertiser\": \"acme\"}").expect(201);
        api.put(campaign("a").put("order", "spring")).expect(201);
        api.put(campaign("b").put("advertiser", "rival")).expect(201);
        api.put(campaign("idle")).expect(201);
        var wins = new TestWins(api);
        wins.add("a", "one", 1_000_000);
        wins.add("a", "two", 9_000_000);
        wins.add("b", "one", 2_000_000);
    }

    @Test
    void aCampaignIsDeletedOnlyWhenArchivedAndEveryDayOfItsBidsIsFinal() {
        assertThat(delete("a").expect(409).text("detail")).contains("archived");
        api.patch("a", ARCHIVE).expect(200);
        assertThat(delete("a").expect(409).text("detail")).contains("2020-01-04");
        passTo(1);
        List<String> records = List.of("/v1/wins", "/v1/spend?to=2020-01-04", "/v1/campaigns/a/spend?day=2020-01-04");
        List<String> before = bodies(records);

        delete("a").expect(204);

        api.shards.forEach(MemoryShard::restart);
        assertThat(bodies(records)).isEqualTo(before);
        assertThat(api.get("/v1/orders/spring/spend").text("total_charged")).isEqualTo("0.0035");
        List.of("", "/funnel", "/money")
                .forEach(page -> api.get("/v1/campaigns/a" + page).expect(404));
        passTo(2);
        assertThat(bodies(List.of(
                        "/v1/campaigns",
                        "/v1/campaign-search",
                        "/v1/creatives",
                        "/v1/spend",
                        "/v1/spend?from=2020-01-05")))
                .allSatisfy(body -> assertThat(body).contains("\"b\"").doesNotContain("\"a\""));
        assertThat(api.get("/v1/changes?campaign=a&from=2020-01-05").body()).contains("creatives");
        delete("a").expect(404);
    }

    @Test
    void itFreesItsRoomButNotItsId() {
        api.patch("idle", ARCHIVE).expect(200);
        api.call("DELETE", "/v1/campaigns/idle", "", "If-Match", "1").expect(412);
        for (int time = 0; time < 2; time++) {
            api.call("DELETE", "/v1/campaigns/idle", "", "Idempotency-Key", "once", "If-Match", "2")
                    .expect(204);
            api.put(campaign("idle")).expect(409);
        }

        api.patch("idle", "{\"status\": \"active\"}").expect(404);
        assertThat(api.bulk("POST", "", campaign("idle").toString()).expect(400).body())
                .contains("deleted");
        api.shards.forEach(MemoryShard::restart);
        assertThat(api.shards.stream()
                        .mapToLong(shard ->
                                shard.read(books -> books.reports().usage().campaigns()))
                        .sum())
                .isEqualTo(2);
    }

    @Test
    void aMonthsTotalsStayAsTheyWereFor25MonthsThoughItsDaysExpire() {
        List<String> reports = Stream.of(
                        "month", "exchange,month", "advertiser,month", "order,month", "exchange,month&advertiser=rival")
                .map(grouping -> JANUARY + "&group_by=" + grouping)
                .toList();
        passTo(30);
        List<String> closed = bodies(reports);
        assertThat(closed).allSatisfy(body -> assertThat(body).contains("\"final\":true"));

        for (int month = 2; month <= 26; month++) {
            passTo(30 * month);
            api.shards.forEach(MemoryShard::restart);
            assertThat(bodies(reports)).isEqualTo(closed);
        }

        api.get(JANUARY).expect(410);
        assertThat(api.get("/v1/spend?from=2020-01-01&group_by=month").lines()).hasSize(26);
        for (int month = 27; month <= 32; month++) {
            passTo(30 * month);
        }
        assertThat(bodies(reports)).containsOnly("");
    }

    @Test
    void aReportThatWouldLackExpiredDaysIsRefused() {
        String part = "/v1/spend?from=2020-01-02&to=2020-01-30";
        List<String> reports = List.of(
                part,
                part + "&group_by=day",
                part + "&group_by=advertiser,month",
                JANUARY,
                "/v1/spend?to=2020-01-30&group_by=advertiser,month");
        passTo(30);
        assertThat(bodies(reports)).noneMatch(String::isEmpty);
        api.get("/v1/spend?from=2000-01-01").expect(200);

        passTo(95);
        reports.forEach(
                path -> assertThat(api.get(path).expect(410).text("detail")).contains("2020-01-07 or later"));
        api.get("/v1/spend?from=2020-01-07").expect(200);
        api.get(part + "&advertiser=nobody").expect(200);
        api.get(JANUARY + "&group_by=month").expect(200);
    }

    @Test
    void aDayThatIsPastTheHistoryBeforeItIsFinalCountsInItsMonth() {
        api.setWallTime(START.plus(Duration.ofDays(200)));

        assertThat(api.get(JANUARY + "&group_by=month").body()).contains("\"wins\":3", "\"final\":false");
    }

    private TestApi.Answer delete(String id) {
        return api.call("DELETE", "/v1/campaigns/" + id, "");
    }

    private List<String> bodies(List<String> paths) {
        return paths.stream().map(path -> api.get(path).expect(200).body()).toList();
    }

    /** So many days from the start, and then past the horizon. */
    private void passTo(int days) {
        api.setWallTime(START.plus(Duration.ofDays(days)));
        for (int second = 0; second < 3_700; second++) {
            var step = new TimeCommand.Step(ledgerSeconds++ * 1000, 1000);
            api.shards.forEach(shard -> shard.commit(step));
        }
    }
}
