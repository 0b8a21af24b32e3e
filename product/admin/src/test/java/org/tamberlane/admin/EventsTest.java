package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.START;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.admin.http.Admission;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.wire.Format;

/** Clicks and conversions in the reports, and spend by creative and by hour. */
class EventsTest extends ApiTest {
    private static final long MILL = 1_000_000;

    @BeforeEach
    void winClickAndConvert() {
        api.call("PUT", "/v1/orders/o", "{\"advertiser\": \"acme\"}").expect(201);
        api.put(withCreative(campaign("a").put("advertiser", "acme").put("order", "o"), "old"));
        api.put(withCreative(campaign("a").put("advertiser", "acme").put("order", "o"), "c"));
        api.put(withCreative(campaign("b").put("advertiser", "brand"), "c"));
        var wins = new TestWins(api);
        wins.add("a", "one", MILL, START.minusSeconds(1));
        wins.addEvents("a", "one", "c");
        wins.addEvents("a", "two", "old");
        wins.add("b", "two", 2 * MILL, START);
        wins.addEvents("b", "two", "c");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "campaign",
                "advertiser",
                "order",
                "exchange",
                "day",
                "month",
                "order,month",
                "creative",
                "hour",
                "creative,hour",
                "campaign,hour",
                "exchange,creative,month",
                "advertiser,hour,day",
                "order,creative,hour"
            })
    void everyGroupingHasTheSameSums(String groups) {
        for (String more : List.of("", "&time_zone=Asia/Kolkata", "&from=2020-01-01&to=2020-01-04")) {
            List<JsonNode> lines =
                    api.get("/v1/spend?group_by=" + groups + more).expect(200).lines();
            assertThat(Stream.of("charged", "wins", "clicks", "conversions", "conversion_value")
                            .map(name -> lines.stream()
                                    .map(line -> new BigDecimal(line.get(name).asText()))
                                    .reduce(BigDecimal.ZERO, BigDecimal::add)
                                    .stripTrailingZeros()
                                    .toString()))
                    .as(more)
                    .containsExactly("0.003", "2", "3", "3", "7.5");
        }
    }

    @Test
    void aCreativeIsItsCampaignsAndKeepsItsEventsOnceItIsReplaced() {
        assertThat(lines("spend?group_by=creative", "campaign", "creative", "wins", "clicks"))
                .containsExactly("a c 1 1", "a old 0 1", "b c 1 1");
        assertThat(api.get("/v1/orders/o/spend").text("conversion_value")).isEqualTo("5.00");
        assertThat(api.get("/v1/campaigns/b/spend").json().get("clicks").intValue())
                .isOne();
    }

    @Test
    void anHourIsInUtcOrInTheZoneThatIsAskedFor() {
        assertThat(lines("spend?group_by=hour", "hour", "wins", "clicks"))
                .containsExactly("2020-01-04T11:00:00Z 1 0", "2020-01-04T12:00:00Z 1 3");
        assertThat(lines("spend?group_by=hour&time_zone=Asia/Kolkata", "hour", "wins"))
                .containsExactly("2020-01-04T17:00:00+05:30 2");
        api.setWallTime(START.plus(Duration.ofDays(1)));
        assertThat(lines("spend?group_by=hour", "hour"))
                .as("the default is the current day")
                .isEmpty();
    }

    @Test
    void eventsAreListedApartFromWinsAndResumeAtACursor() {
        assertThat(lines("wins", "campaign")).containsExactlyInAnyOrder("a", "b");
        assertThat(lines("events?campaign=a", "event", "creative", "exchange", "time", "value"))
                .containsExactly(
                        "click c one 2020-01-04T12:00:00Z 0.00", "conversion c one 2020-01-04T12:00:00Z 2.50",
                        "click old two 2020-01-04T12:00:00Z 0.00", "conversion old two 2020-01-04T12:00:00Z 2.50");
        List<String> all = lines("events", "event", "bid_id");
        List<String> cursors = lines("events", "cursor");
        for (int seen = 1; seen <= all.size(); seen++) {
            assertThat(lines("events?after=" + cursors.get(seen - 1), "event", "bid_id"))
                    .isEqualTo(all.subList(seen, all.size()));
        }
        assertThat(api.get("/v1/events?format=csv").body())
                .startsWith("event,bid_id,campaign,creative,exchange,time,value,")
                .hasLineCount(7);
    }

    @Test
    void aLimitedTokenSeesOnlyItsOwn() {
        String[] agency = {"Authorization", "Bearer " + TestApi.token("agency")};
        for (String report : List.of("events", "spend?group_by=creative")) {
            assertThat(api.call("GET", "/v1/" + report, "", agency).expect(200).lines())
                    .map(line -> line.get("campaign").asText())
                    .containsOnly("a");
        }
        assertThat(api.call("GET", "/v1/spend?group_by=hour", "", agency)
                        .lines()
                        .getLast()
                        .get("clicks")
                        .intValue())
                .isEqualTo(2);
        assertThat(api.call("GET", "/v1/events?campaign=b", "", agency).status())
                .isIn(403, 404);
    }

    @Test
    void aTotalThatExpiredRowsWouldLeaveShortIsRefused() {
        api.commit(new TimeCommand.Configure(
                new BooksSettings(Duration.ofMinutes(5), Duration.ofHours(1), api.shards.size(), Duration.ofDays(35))));
        api.shardOf("a").catchUp();
        api.shardOf("a").expireWinsBefore(1);
        assertThat(api.get("/v1/spend?group_by=creative&from=2019-01-01")
                        .expect(410)
                        .text("detail"))
                .contains("win_retention");
    }

    @Test
    void aNewerMacroWaitsForTheUpgrade() throws IOException {
        api.close();
        api = new TestApi(dir, new Admission(), TestApi.FLEET, 8);
        ObjectNode tagged = campaign("a");
        ((ObjectNode) tagged.at("/creatives/0")).put("markup", "${TAMBERLANE_BID_ID}");
        for (TestApi.Answer answer : List.of(api.put(tagged), api.bulk("POST", "", tagged + "\n"))) {
            assertThat(answer.expect(400).body()).contains("creatives", "ledger upgrade");
        }
        api.commit(new EpochCommand.Upgrade(Format.EVENTS));
        api.shards.forEach(MemoryShard::catchUp);
        api.put(tagged).expect(201);
    }

    private static ObjectNode withCreative(ObjectNode campaign, String id) {
        ((ObjectNode) campaign.at("/creatives/0")).put("id", id);
        return campaign;
    }

    private List<String> lines(String report, String... names) {
        return api.get("/v1/" + report).expect(200).lines().stream()
                .map(line -> String.join(
                        " ",
                        Stream.of(names).map(name -> line.get(name).asText()).toList()))
                .toList();
    }
}
