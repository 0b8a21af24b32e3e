package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.node.config.Role;
import org.tamberlane.status.Matches;
import org.tamberlane.status.NodeReport;
import org.tamberlane.status.StatusFrame;
import org.tamberlane.status.Traffic;

/** The fleet's state and the funnel say what is so now, and say when they don't know. */
class FleetTruthTest {
    private TestRegions fleet;
    private TestApi api;

    @BeforeEach
    void start(@TempDir Path dir) throws IOException {
        fleet = new TestRegions(dir);
        api = fleet.api;
        api.put(campaign("a"));
        fleet.match("a", 50, 0);
        assertThat(regions()).containsExactly("healthy", "healthy");
        assertThat(verdict()).isEqualTo("bidding: It is bidding.");
    }

    @AfterEach
    void stop() {
        api.close();
    }

    @Test
    void aRegionWithoutABidderIsNeverHealthy() {
        fleet.silent.add("west-bidder");
        for (int seconds : List.of(10, 700)) {
            fleet.pass(seconds);
            assertThat(regions()).containsExactly("healthy", "not_bidding");
            assertThat(api.get("/v1/traffic").text("regions/west/requests")).isEqualTo("0");
            assertThat(verdict()).contains("no bidder is ready in west");
        }
    }

    @Test
    void aRegionThatStillBidsWithANodeDownIsDegraded() {
        api.reachable = List.of("far");
        assertThat(regions()).containsExactly("healthy", "degraded");
    }

    @ParameterizedTest
    @CsvSource({"bids: draining, left, healthy", "bids: warming up, silent, degraded"})
    void aBidderThatWasToldToStopIsNotMissed(String lastWords, String state, String region) {
        var last = new NodeReport("west-spare", Role.BIDDER, "west", List.of(lastWords), Traffic.NONE);
        api.api.hear(new StatusFrame(List.of(last), List.of()));
        fleet.pass(10);

        assertThat(regions()).containsExactly("healthy", region);
        assertThat(api.get("/v1/nodes").json().path("nodes").valueStream())
                .filteredOn(node -> node.path("name").asText().equals("west-spare"))
                .map(node -> node.path("state").asText())
                .containsExactly(state);
    }

    @Test
    void aDrainIsNoFaultAndHidesNone() {
        fleet.bidderProblems = List.of("bids: its region is drained");
        fleet.traffic = Traffic.NONE;
        fleet.pass(2);
        assertThat(regions()).containsExactly("drained", "drained");

        fleet.bidderProblems = List.of("bids: its region is drained", "notices: the spool is not taking wins");
        fleet.pass(2);
        assertThat(regions()).containsExactly("not_bidding", "not_bidding");
    }

    @Test
    void everyKindOfStopShows() {
        fleet.stop("region", "west");
        assertThat(regions()).containsExactly("healthy", "stopped");
        fleet.stop("exchange", "one");
        assertThat(regions()).containsExactly("healthy", "stopped");
        fleet.pass(6);
        assertThat(verdict()).startsWith("not_bidding").contains("stopped bidding in west and for the exchange one");
        fleet.stop("exchange", "two");
        assertThat(regions()).containsExactly("stopped", "stopped");
    }

    @Test
    void aRareMatchIsStillTheReasonAfterMinutesWithoutASample() {
        fleet.match("a", 0, 64);
        fleet.pass(200);
        assertThat(verdict())
                .isEqualTo(
                        "not_bidding: It is not bidding: its last sampled match, 200 s ago, went to one of our campaigns that bids more.");

        api.put(campaign("b"));
        assertThat(api.get("/v1/campaigns/b/funnel").text("summary")).startsWith("No sampled request has matched");
        api.match("b", 0, 0, 64);
        fleet.pass(30);
        assertThat(api.get("/v1/campaigns/b/funnel").text("summary")).endsWith("was held back by pacing.");
    }

    @Test
    void aTotalBudgetThatBindsIsNamedInPlaceOfPacing() {
        api.put(campaign("b").put("daily_budget", "1000").put("total_budget", "30"));
        api.match("b", 0, 0, 64);
        fleet.pass(1);
        assertThat(api.get("/v1/campaigns/b/funnel").text("summary"))
                .endsWith("its total budget holds most of its matches back.");
        fleet.pass(30);
        assertThat(api.get("/v1/campaigns/b/funnel").text("summary")).endsWith("was held back by its total budget.");
    }

    @Test
    void aCampaignStopsSayingThatItBidsWithinSeconds() {
        fleet.pass(6);
        assertThat(verdict()).startsWith("not_bidding: It last bid 6 s ago.");
        fleet.match("a", 0, 1);
        assertThat(verdict()).startsWith("not_bidding").contains("campaigns that bid more");
        fleet.traffic = Traffic.NONE;
        fleet.pass(6);
        assertThat(verdict()).contains("no requests are reaching the bidders");
        fleet.traffic = new Traffic(100, 0, 0, Map.of("currency", 100L), new TreeMap<>());
        fleet.pass(1);
        assertThat(verdict()).contains("turn most requests away, with the reason currency");
    }

    @Test
    void biddersWithoutPermitsAreNotBiddingWhateverTheyDidASecondAgo() {
        fleet.bidderProblems = List.of("no permit from the ledger");
        fleet.pass(1);
        assertThat(regions()).containsExactly("not_bidding", "not_bidding");
        assertThat(verdict()).startsWith("not_bidding");
    }

    @Test
    void aBusyFleetsSlowerReportsAreNotTakenForAStop() {
        for (int campaign = 1; campaign <= 20_000; campaign++) {
            api.api.hear(new StatusFrame(List.of(), List.of(new Matches(0, campaign, 1, 0, 0))));
        }
        fleet.pass(15);
        assertThat(verdict()).isEqualTo("bidding: It was bidding 15 s ago.");
    }

    @Test
    void aCutOffNodeSaysThatItDoesNotKnow() {
        fleet.cutOffTheEast();
        var nodes = api.get("/v1/nodes");
        assertThat(nodes.text("cut_off")).isEqualTo("true");
        assertThat(nodes.json().get("nodes").findValuesAsText("state")).containsOnly("ready", "unknown");
        assertThat(regions()).containsExactly("healthy", "unknown");
        JsonNode traffic = api.get("/v1/traffic").json();
        assertThat(traffic.at("/regions/west/requests").isNull()).isTrue();
        assertThat(traffic.at("/regions/west/history/requests").toString())
                .startsWith("[1200,")
                .endsWith(",null]");
        assertThat(traffic.get("unknown_regions")).hasToString("[\"west\"]");
        assertThat(traffic.at("/fleet/requests").asInt()).isEqualTo(1_200);

        api.reachable = List.of("far", "farther");
        fleet.silent.clear();
        fleet.pass(1);
        assertThat(api.get("/v1/traffic").json().at("/fleet/history/requests").toString())
                .startsWith("[2400,")
                .endsWith(",null,2400]")
                .doesNotContain("1200");
    }

    @Test
    void aFunnelThatMissedARegionSaysSoAfterwardsToo() {
        assertThat(api.get("/v1/campaigns/a/funnel").text("complete")).isEqualTo("true");
        fleet.silent.addAll(List.of("west-broker", "west-bidder"));
        fleet.pass(20);
        assertThat(verdict()).startsWith("unknown: This node can't tell whether it is bidding in west.");
        fleet.silent.clear();
        fleet.match("a", 1, 0);
        assertThat(verdict()).startsWith("bidding");
        assertThat(api.get("/v1/campaigns/a/funnel").text("complete")).isEqualTo("false");
    }

    /** East, then west. */
    private List<String> regions() {
        var nodes = api.get("/v1/nodes").expect(200);
        return List.of(nodes.text("regions/east/state"), nodes.text("regions/west/state"));
    }

    private String verdict() {
        var funnel = api.get("/v1/campaigns/a/funnel").expect(200);
        return funnel.text("state") + ": " + funnel.text("summary");
    }
}
