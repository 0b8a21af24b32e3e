package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.START;
import static org.tamberlane.admin.TestApi.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.admin.users.StoreBoard;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.node.config.Role;
import org.tamberlane.status.NodeReport;
import org.tamberlane.status.StatusFrame;
import org.tamberlane.status.Traffic;

/** Pages show the state that things are in, and all that the user is asked to confirm. */
@Tag("slow")
class ConsoleStatesTest extends BrowserTest {
    private static final String ORDER = "/v1/orders/spring";
    private static final String ENDED = "{\"end_time\": \"2020-01-01T00:00:00Z\"}";

    @Test
    void anUnconfirmedPauseFollowsTheUserToTheList() {
        open("write", "campaigns/sale");
        var majority = new CompletableFuture<Boolean>();
        api.shardOf("sale").beforeSubmit = _ -> majority.join();
        try {
            click("#pause");
            awaitText("#outcome", "Not confirmed yet");
            click("#nav-campaigns");
            awaitText("main h1", "Campaigns");
            assertThat(text("#notices")).contains("sale: Not confirmed yet");
        } finally {
            majority.complete(true);
        }
        awaitText("#notices", "sale: Paused.");
    }

    @Test
    void anEndedCampaignIsNotListedAsActive() {
        api.patch("sale", ENDED).expect(200);
        open("read", "campaigns");
        awaitText("tbody", "sale");
        assertThat(text("tbody .pill")).isEqualTo("ended");
    }

    @Test
    void aPausedCampaignIsNotSaidToBeBiddingNow() {
        api.patch("sale", "{\"status\": \"paused\"}");
        open("read", "campaigns/sale");
        awaitText(".verdict", "It is paused.");
        assertThat(text("main")).doesNotContain("Bidding now");
    }

    @Test
    void aMoveToAnotherZoneIsSaidToWait() {
        api.patch("sale", "{\"time_zone\": \"Asia/Tokyo\"}").expect(200);
        open("read", "campaigns/sale");
        awaitText(".money", "Free");
        assertThat(text("main")).contains("It moves to Asia/Tokyo when its current day ends", "in UTC");
    }

    @Test
    void whatAnOrderDoesNotAllowIsNotCalledWrittenOff() {
        api.call("PUT", ORDER, "{\"advertiser\": \"acme\", \"total_budget\": 100}")
                .expect(201);
        api.put(campaign("shoes").put("order", "spring").put("daily_budget", 500))
                .expect(201);
        open("read", "campaigns/shoes");
        awaitText(".money", "Free");
        assertThat(text(".money"))
                .contains("Beyond what its order's budget leaves it")
                .doesNotContain("Written off");
    }

    @Test
    void anOrderSaysThatItIsSpentOrEnded() {
        api.call("PUT", ORDER, "{\"advertiser\": \"acme\"}").expect(201);
        api.put(campaign("shoes").put("order", "spring")).expect(201);
        new TestWins(api).add("shoes", "one", 2_000_000);
        api.call("PATCH", ORDER, "{\"total_budget\": 0.001}").expect(200);
        open("read", "orders/spring");
        awaitText("main", "Charged on all days\n$0.002");
        assertThat(text("main .pill")).isEqualTo("spent");
        assertThat(text("main").replace(text(".members"), "")).doesNotContain("$100.00", "Share of budget");

        click("#nav-orders");
        awaitText("tbody .pill", "spent");

        api.call("PATCH", ORDER, ENDED).expect(200);
        awaitText("tbody .pill", "ended");
        press("spring");
        awaitText("main", "Charged on all days");
        assertThat(text("main .pill")).isEqualTo("ended");
    }

    @Test
    void aRegionWhoseProfilesNodeIsSilentIsDegraded(@TempDir Path dir) throws IOException {
        keepUsers(dir);
        open("read", "");
        awaitText(".region", "bidder");
        assertThat(text(".region")).contains("Degraded", "profiles · silent", "caps or audiences");

        wait.until(_ -> {
            api.api.stores().hear("east", 1, 1, 0, StoreBoard.Shortage.NONE);
            return text(".region").contains("Healthy");
        });
    }

    @Test
    void anExpiredAudienceIsNamed(@TempDir Path dir) throws IOException {
        keepUsers(dir);
        api.call("PUT", "/v1/audiences/buyers/members?ttl=1s", "ann").expect(200);
        api.put(campaign("shoes")).expect(201);
        api.patch("shoes", "{\"targeting\": {\"audiences\": [\"buyers\"]}}").expect(200);
        MemoryShard home = api.shards.getFirst();
        wait.until(_ -> {
            home.catchUp();
            home.commit(new TimeCommand.Step(
                    home.read(books -> books.state().timeline().ledgerMillis()), 500, false));
            return api.get("/v1/audiences/buyers").text("members").equals("0");
        });
        open("read", "campaigns/shoes");
        awaitText(".money", "Free");
        assertThat(text(".verdict")).contains("expired", "buyers");
    }

    @Test
    void anImportsPreviewShowsANewCampaignsAmounts(@TempDir Path dir) throws IOException {
        choose(
                dir.resolve("new.jsonl"),
                campaign("big").put("daily_budget", 5_000_000).toString());
        assertThat(text("tbody")).contains("A new campaign", "daily_budget 5000000.00", "bid_cpm 2.50", "acme");
    }

    @Test
    void everyChangeOfALongImportCanBeRead(@TempDir Path dir) throws IOException {
        api.bulk("POST", "", TestApi.lines(IntStream.range(0, 260).mapToObj(i -> campaign("c" + i))))
                .expect(200);
        String cuts = TestApi.lines(IntStream.range(0, 260).mapToObj(i -> "c" + i + ",50,2,"));
        choose(dir.resolve("long.csv"), "id,daily_budget,bid_cpm,status\n" + cuts + "sale,,,archived\n");
        assertThat(text("section.card p.muted")).contains("260 of daily_budget", "1 of status");

        press("Next");
        awaitText("tbody tr:last-child", "sale status active archived");
    }

    @Test
    void anImportThatIsOvertakenNamesTheRowAndCanBeCheckedAgain(@TempDir Path dir) throws IOException {
        choose(dir.resolve("raise.csv"), "id,daily_budget\nsale,200\n");
        api.patch("sale", "{\"daily_budget\": 50}");
        press("Import");
        awaitText("#outcome", "1 row is stale");
        assertThat(text("main")).contains("2 sale", "sale daily_budget 100.00 200.00");

        press("Check it again");
        awaitText("main", "sale daily_budget 50.00 200.00");
        assertThat(api.get("/v1/campaigns/sale").text("daily_budget")).isEqualTo("50.00");
    }

    @Test
    void theFleetsPageSaysWhoStoppedAndStartedAnExchangeAndWhen() {
        fleet.stop("exchange", "one");
        api.setWallTime(START.plusSeconds(120));
        api.call("PUT", "/v1/bidding", "{\"enabled\": true, \"exchange\": \"one\"}")
                .expect(200);
        open("read", "");
        awaitText("main", """
                2020-01-04 12:02 on-call Started for the exchange one
                2020-01-04 12:00 on-call Stopped for the exchange one""");
    }

    private void choose(Path file, String content) throws IOException {
        open("write", "import");
        control("#file").sendKeys(Files.writeString(file, content).toString());
        awaitText("main h2", "would leave");
    }

    /** Changes to a fleet of one region, which has a profiles node. */
    private void keepUsers(Path dir) throws IOException {
        api.close();
        api = TestUsers.api(dir);
        api.api.hear(new StatusFrame(
                List.of(
                        new NodeReport("broker", Role.BROKER, "east", List.of(), Traffic.NONE),
                        new NodeReport("bidder", Role.BIDDER, "east", List.of(), Traffic.NONE)),
                List.of()));
        api.api.tick();
    }
}
