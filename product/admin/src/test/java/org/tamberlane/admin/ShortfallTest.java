package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.START;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.TimeCommand;

/** It is noon on a Saturday, and the campaign has $100 a day. */
class ShortfallTest extends ApiTest {
    @BeforeEach
    void start() {
        api.put(campaign("a"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"even", "asap"})
    void aCampaignThatWinsNothingSaysSoOnceItHasHadTime(String pacing) {
        api.patch("a", "{\"pacing\": \"%s\"}".formatted(pacing)).expect(200);
        api.setWallTime(START.plus(Duration.ofMinutes(4)));
        assertThat(shortfall()).isEmpty();
        api.setWallTime(START.plus(Duration.ofMinutes(6)));
        assertThat(shortfall().get("cause").asText()).isEqualTo("few_wins");
        assertThat(shortfall().get("detail").asText()).contains("heading for $0.00 of $100.00 today");
        api.patch("a", "{\"status\": \"paused\"}").expect(200);
        assertThat(shortfall()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            250.00 | "end_time": "2020-01-09T00:00:00Z"
            300.00 | "end_time": "2020-01-09T12:00:00Z"
            250.00 | "start_time": "2020-02-01T00:00:00Z", "end_time": "2020-02-06T00:00:00Z"
            150.00 | "end_time": "2020-01-25T00:00:00Z", "targeting": {"hours_of_week": [9, 10]}
            """)
    void aFlightThatItsDailyBudgetCapsSaysSoAtOnce(String headingFor, String schedule) {
        api.patch("a", "{\"pacing\": \"flight\", \"daily_budget\": 50, \"total_budget\": 3000, " + schedule + "}")
                .expect(200);
        assertThat(shortfall().get("heading_for").asText()).isEqualTo(headingFor);
        assertThat(shortfall().get("budget").asText()).isEqualTo("3000.00");
        assertThat(shortfall().get("cause").asText()).isEqualTo("daily_budget");
        api.setWallTime(START.plus(Duration.ofHours(1)));
        assertThat(shortfall().get("detail").asText())
                .endsWith("Its daily budget is too low for the days that are left.");
    }

    @ParameterizedTest
    @ValueSource(strings = {"even", "asap"})
    void soDoesACampaignWithAnotherPacing(String pacing) {
        api.patch("a", """
                {"pacing": "%s", "daily_budget": 50, "total_budget": 3000, "end_time": "2020-01-09T00:00:00Z"}""".formatted(pacing)).expect(200);
        assertThat(shortfall().get("heading_for").asText()).isEqualTo("250.00");
        assertThat(shortfall().get("period").asText()).isEqualTo("flight");
        assertThat(shortfall().get("cause").asText()).isEqualTo("daily_budget");
        api.patch("a", "{\"total_budget\": 250}").expect(200);
        assertThat(shortfall()).isEmpty();
    }

    /** A ten-minute flight of $5 has spent $2.05 in its first four minutes, and has made no bid in the last one. */
    @Test
    void theForecastFollowsAStopAndIsSoonBackAfterAnEdit() {
        api.patch("a", "{\"daily_budget\": 5, \"end_time\": \"%s\"}".formatted(START.plusSeconds(600)))
                .expect(200);
        var wins = new TestWins(api);
        for (int i = 0; i < 820; i++) {
            wins.add("a", "one", 2_500_000);
        }
        MemoryShard shard = api.shardOf("a");
        for (int second = 0; second < 61; second++) {
            shard.catchUp();
            shard.commit(new TimeCommand.Step(
                    shard.read(books -> books.state().timeline().ledgerMillis()), 1_000, false));
        }
        api.setWallTime(START.plusSeconds(300));
        assertThat(shortfall().get("heading_for").asText()).isEqualTo("2.05");

        api.patch("a", "{\"daily_budget\": \"5.10\"}").expect(200);
        api.setWallTime(START.plusSeconds(312));
        assertThat(shortfall().get("heading_for").asText()).isEqualTo("2.05");
    }

    @Test
    void aFlightWithRoomInItsDaysSaysNothing() {
        api.patch("a", "{\"pacing\": \"flight\", \"total_budget\": 500, \"end_time\": \"2020-01-09T00:00:00Z\"}")
                .expect(200);
        assertThat(shortfall()).isEmpty();
    }

    /** Noon to 18:00 has 7.38 of the 14.15 parts of typical traffic that the day has left. */
    @ParameterizedTest
    @CsvSource({"80, 0.38", "208,"})
    void itsPaceSoFarIsCarriedOnAlongTypicalTraffic(int count, String headingFor) {
        api.patch("a", "{\"daily_budget\": 1}").expect(200);
        var wins = new TestWins(api);
        for (int i = 0; i < count; i++) {
            wins.add("a", "one", 2_500_000);
        }
        api.setWallTime(START.plus(Duration.ofHours(6)));
        assertThat(shortfall().path("heading_for").asText(null)).isEqualTo(headingFor);
    }

    private JsonNode shortfall() {
        JsonNode inMoney = api.get("/v1/campaigns/a/money").expect(200).json().path("shortfall");
        assertThat((Object) api.get("/v1/campaigns/a/funnel").expect(200).json().path("shortfall"))
                .isEqualTo(inMoney);
        return inMoney;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            orders/o         | 200.00 | order      | "end_time": "2020-01-06T00:00:00Z"
            orders/o         | 100.00 | order      | "start_time": "2020-01-08T00:00:00Z"
            orders/o         | 0.00   | order      | "start_time": "2020-02-01T00:00:00Z"
            orders/o         |        |            | "end_time": "2020-01-04T11:00:00Z"
            orders/o         | 50.00  | order      | "daily_budget": 10
            orders/o         | 70.00  | order      | "total_budget": 70
            advertisers/acme | 70.00  | advertiser | "total_budget": 70
            orders/o         |        |            | "total_budget": 500, "daily_budget": 100
            """)
    void aGroupBoundsTheForecast(String group, String headingFor, String cause, String limit) {
        joinOrder();
        api.call("PATCH", "/v1/" + group, "{" + limit + "}").expect(200);
        api.patch("a", "{\"pacing\": \"flight\", \"total_budget\": 500, \"end_time\": \"2020-01-09T00:00:00Z\"}")
                .expect(200);

        assertThat(shortfall().path("heading_for").asText(null)).isEqualTo(headingFor);
        assertThat(shortfall().path("cause").asText(null)).isEqualTo(cause);
        assertThat(api.get("/v1/campaign-search?underspending=true").text("found"))
                .isEqualTo(cause == null ? "0" : "1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            order | "total_budget": 0
            order | "daily_budget": "0.001"
                  | "start_time": "2020-01-08T00:00:00Z"
                  | "status": "paused"
            """)
    void nobodyIsToldToBidHigherWhileAnOrderIsInTheWay(String cause, String limit) {
        joinOrder();
        api.call("PATCH", "/v1/orders/o", "{" + limit + "}").expect(200);
        api.setWallTime(START.plus(Duration.ofMinutes(6)));

        assertThat(shortfall().path("cause").asText(null)).isEqualTo(cause);
    }

    private void joinOrder() {
        api.call("PUT", "/v1/advertisers/acme", "{}").expect(201);
        api.call("PUT", "/v1/orders/o", "{\"advertiser\": \"acme\"}").expect(201);
        api.patch("a", "{\"order\": \"o\"}").expect(200);
    }
}
