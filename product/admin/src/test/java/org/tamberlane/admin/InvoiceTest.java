package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.START;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.admin.cli.SpendCommand;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.TimeCommand;
import picocli.CommandLine;

/** Spend in an invoice's own zone, and its comparison with an exchange's bill. */
class InvoiceTest extends ApiTest {
    private static final long MILL = 1_000_000;
    private static final String HEADER = "bid_id,difference,billed,logged";

    private record Run(int status, List<String> out, String err) {}

    /** New York's year ends at 05:00 UTC. */
    @BeforeEach
    void win() {
        api.put(campaign("a").put("advertiser", "acme"));
        api.put(campaign("b").put("advertiser", "brand"));
        var wins = new TestWins(api);
        wins.add("a", "one", MILL, Instant.parse("2019-12-31T23:59:59.999Z"));
        wins.add("a", "one", 2 * MILL, Instant.parse("2020-01-01T04:59:59.999Z"));
        wins.add("b", "one", 4 * MILL, Instant.parse("2020-01-01T05:00:00Z"));
        wins.add("b", "two", MILL, START);
    }

    @Test
    void winsFallInTheMonthOfTheirBidInTheZone() {
        String report = "group_by=exchange,month&from=2019-01-01&time_zone=";
        assertThat(lines(report + "UTC", "exchange", "month", "cost", "charged", "wins"))
                .containsExactly(
                        "one 2019-12 0.001 0.001 1", "one 2020-01 0.006 0.0045 2", "two 2020-01 0.001 0.001 1");
        assertThat(lines(report + "America/New_York", "exchange", "month", "cost"))
                .containsExactly("one 2019-12 0.003", "one 2020-01 0.004", "two 2020-01 0.001");
    }

    @Test
    void datesAreThoseOfTheZoneAndTheDefaultIsTheCurrentPeriod() {
        String zone = "time_zone=America/New_York&";
        assertThat(lines(zone + "from=2019-12-31&to=2019-12-31", "campaign", "advertiser", "day", "cost"))
                .containsExactly("a acme 2019-12-31 0.003");
        assertThat(lines(zone + "group_by=month", "month", "cost")).containsExactly("2020-01 0.005");
        assertThat(lines(zone + "group_by=day", "day", "cost")).containsExactly("2020-01-04 0.001");
        assertThat(lines(
                        zone + "group_by=month,advertiser&advertiser=acme&to=2020-02-01",
                        "advertiser",
                        "month",
                        "cost"))
                .containsExactly("acme 2019-12 0.003");
    }

    @Test
    void withoutAZoneAMonthSumsBudgetDaysAndIsFinalOnlyOnceAllItsDatesAre() {
        api.setWallTime(START.plus(Duration.ofDays(3)));
        for (int second = 0; second < 3_700; second++) {
            api.commit(new TimeCommand.Step(second * 1_000L, 1_000));
        }
        assertThat(lines("group_by=exchange,month", "exchange", "month", "charged", "final"))
                .containsExactly("one 2020-01 0.0055 false", "two 2020-01 0.001 false");
        assertThat(lines("group_by=month&to=2020-01-05", "month", "charged", "final"))
                .containsExactly("2020-01 0.0065 true");
    }

    @Test
    void aRangeOfWinsThatHasBegunToExpireIsRefused() throws IOException {
        expireALateWin();

        for (String range : List.of("from=2019-12-01", "from=2020-01-04T22:00:00Z", "day=2020-01-04")) {
            assertThat(api.get("/v1/wins?" + range).expect(410).text("detail")).contains("win_retention");
        }
        String cursor =
                api.get("/v1/wins").expect(200).lines().getLast().get("cursor").asText();
        api.get("/v1/wins?from=2019-12-01&after=" + cursor).expect(200);
    }

    @Test
    void aWholeRangeOfWinsIsServedThoughOthersHaveExpired() throws IOException {
        expireALateWin();

        for (String range : List.of(
                "from=2020-01-05",
                "day=2020-01-05",
                "from=2019-12-01&day=2020-01-05",
                "from=2020-01-04T23:00:01Z",
                "day=2020-01-03",
                "from=2020-01-01&to=2020-01-03",
                "day=2020-01-04&exchange=two",
                "day=2020-01-04&campaign=idle")) {
            api.get("/v1/wins?" + range).expect(200);
        }
    }

    @Test
    void aMoveWestHidesNoExpiredWin() throws IOException {
        api.close();
        api = new TestApi(dir);
        api.put(campaign("a").put("time_zone", "Asia/Tokyo"));
        new TestWins(api).add("a", "one", MILL, Instant.parse("2020-01-03T16:00:00Z"));
        api.patch("a", "{\"time_zone\": \"UTC\"}").expect(200);
        api.setWallTime(START.plus(Duration.ofDays(3)));
        api.shardOf("a").catchUp();
        api.shardOf("a").expireWinsBefore(1);

        api.get("/v1/wins?day=2020-01-04").expect(410);
    }

    /** It came at 23:00 UTC on January 4, when the next date had begun for a campaign that wins nothing. */
    private void expireALateWin() throws IOException {
        api.close();
        api = new TestApi(dir);
        api.put(campaign("a"));
        api.put(campaign("idle").put("time_zone", "Asia/Tokyo"));
        var wins = new TestWins(api);
        wins.add("a", "one", MILL, Instant.parse("2020-01-04T23:00:00Z"));
        wins.add("a", "one", MILL, Instant.parse("2020-01-04T23:30:00Z"));
        api.setWallTime(START.plus(Duration.ofDays(3)));
        api.get("/v1/wins?from=2019-12-01").expect(200);
        api.shardOf("a").expireWinsBefore(1);
    }

    @Test
    void aLongerRetentionBringsNoExpiredWinBack() {
        api.shardOf("a").expireWinsBefore(1);
        api.commit(new TimeCommand.Configure(
                new BooksSettings(Duration.ofMinutes(5), Duration.ofHours(1), api.shards.size(), Duration.ofDays(90))));

        api.get("/v1/spend?time_zone=UTC&from=2019-12-01").expect(410);
    }

    @Test
    void aTotalThatExpiredWinsWouldLeaveShortIsRefused() {
        api.commit(new TimeCommand.Configure(
                new BooksSettings(Duration.ofMinutes(5), Duration.ofHours(1), api.shards.size(), Duration.ofDays(35))));
        api.get("/v1/spend?time_zone=UTC&from=2019-01-01").expect(200);
        api.shardOf("a").expireWinsBefore(1);
        assertThat(api.get("/v1/spend?time_zone=UTC&from=2019-01-01")
                        .expect(410)
                        .text("detail"))
                .contains("win_retention");
        api.get("/v1/spend?time_zone=UTC&from=2020-01-01").expect(200);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "group_by=day,month",
                "group_by=exchange,advertiser",
                "group_by=day,",
                "group_by=week",
                "time_zone=Mars"
            })
    void nonsenseIsRefused(String query) {
        assertThat(api.get("/v1/spend?" + query).expect(400).text("detail")).contains(query.split("=")[0]);
    }

    @Test
    void theCommandShowsTheMonthsWithATotal() {
        Run run = spend("--time-zone", "UTC", "--group-by", "exchange,month", "--from", "2019-12-01");

        assertThat(run.out().getFirst().toLowerCase(Locale.ROOT)).contains("month", "cost");
        assertThat(run.out().getLast()).contains("TOTAL", "0.008");
    }

    @Test
    void aBillThatMatchesPassesInAnyUsualForm() throws IOException {
        List<String> ids = idsOfOne();
        Run run = reconcile(
                "\uFEFFCost,note,Bid_ID\r\n1e-3,\"a, b\",%s\r\n\r\n0.0020,, %s\r\n0.005,,%3$s\r\n-0.001,credit,%3$s\r\n"
                        .formatted(ids.toArray()));

        assertThat(run.out()).containsExactly(HEADER);
        assertThat(run.status()).isZero();
    }

    @Test
    void eachDifferenceAndEachWinThatOneSideLacksIsListed() throws IOException {
        List<String> ids = idsOfOne();
        Run run = reconcile(
                "bid_id,cost\n%1$s,0.001\n%1$s,0.001\n%2$s,0.002\n=unknown(),0\n".formatted(ids.get(0), ids.get(1)));

        assertThat(run.out())
                .map(line -> line.replace("\"", ""))
                .containsExactlyInAnyOrder(
                        HEADER,
                        ids.get(0) + ",cost,0.002,0.001",
                        ids.get(2) + ",not_billed,,0.004",
                        "'=unknown(),not_logged,0.00,");
        assertThat(run.status()).isOne();
    }

    @Test
    void datesInTheBillsZoneLeaveOtherWinsOut() throws IOException {
        String bill = "bid_id,cost\n" + idsOfOne().get(2) + ",0.004\n";

        assertThat(reconcile(bill, "--from", "2020-01-01", "--time-zone", "America/New_York")
                        .status())
                .isZero();
        assertThat(reconcile(bill, "--from", "2020-01-01", "--to", "2020-01-01").out())
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '' | is empty
            id,cost | row 1: the header
            bid_id,cost,cost | row 1: the header
            bid_id,cost/x,0,002 | row 2: it has 3 cells
            bid_id,cost/x,1/y, | row 3: cost must be
            bid_id,cost/,1 | row 2: bid_id is empty
            bid_id,cost/"x,1 | not valid CSV
            """)
    void aBillThatCanBeMisreadIsRefused(String rows, String complaint) throws IOException {
        Run run = reconcile(rows.replace('/', '\n'));

        assertThat(run.err()).contains(complaint);
        assertThat(run.out()).isEmpty();
    }

    private List<String> idsOfOne() {
        return api.get("/v1/wins?exchange=one").lines().stream()
                .sorted(Comparator.comparing(
                        win -> Instant.parse(win.get("bid_time").asText())))
                .map(win -> win.get("bid_id").asText())
                .toList();
    }

    private List<String> lines(String query, String... columns) {
        List<JsonNode> lines = api.get("/v1/spend?" + query).expect(200).lines();
        return lines.stream()
                .map(line ->
                        Stream.of(columns).map(name -> line.get(name).asText()).collect(Collectors.joining(" ")))
                .toList();
    }

    private Run reconcile(String bill, String... more) throws IOException {
        Path file = Files.writeString(dir.resolve("bill.csv"), bill);
        return spend(Stream.concat(Stream.of("reconcile", file.toString(), "--exchange", "one"), Stream.of(more))
                .toArray(String[]::new));
    }

    private Run spend(String... arguments) {
        var out = new StringWriter();
        var err = new StringWriter();
        int status = new CommandLine(new SpendCommand())
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(Stream.concat(
                                Stream.of(arguments),
                                Stream.of("--url", api.uri("/").toString(), "--token", TestApi.token("read")))
                        .toArray(String[]::new));
        return new Run(status, out.toString().lines().toList(), err.toString());
    }
}
