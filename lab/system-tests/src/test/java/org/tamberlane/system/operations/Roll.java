package org.tamberlane.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.tamberlane.audit.Audit;
import org.tamberlane.audit.check.Finding.Verdict;
import org.tamberlane.audit.check.Report;
import org.tamberlane.audit.check.Rule;
import org.tamberlane.cluster.LocalCluster;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.exchange.campaigns.AdminClient;
import org.tamberlane.exchange.campaigns.Campaigns;
import org.tamberlane.exchange.play.Exchange;
import org.tamberlane.exchange.play.Phase;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.play.Target;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Recording;
import org.tamberlane.exchange.workload.Workload;
import org.tamberlane.exchange.workload.WorkloadSpec;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

/** Rolls a fleet under load, in no particular order: from a {@link Release}, or to a {@link NextVersion}. */
final class Roll {
    private static final long ORDER_SEED = 12;
    private static final int REQUESTS_PER_SECOND = 400;
    private static final Duration WARM_UP = Duration.ofSeconds(10);
    private static final Duration STEADY = Duration.ofSeconds(8);
    private static final Duration CUT_LIMIT = Duration.ofSeconds(2);

    /** Longer than the test, so that money left with a lease that expired would still be held at its end. */
    private static final Duration WIN_WINDOW = Duration.ofMinutes(15);

    /** Matches no request, so all that it has on hold is leased out and none of it awaits an outcome. */
    private static final String IDLE_CAMPAIGN = """
            {"id": "idle", "advertiser": "acme", "daily_budget": "5000", "pacing": "asap", "bid_cpm": "2", \
            "targeting": {"properties": ["nowhere.invalid"]}, "creatives": [{"id": "c", "type": "banner", \
            "sizes": ["300x250"], "markup": "<b>ad</b>", "domain": "acme.example"}]}
            """;

    private static final String NEW_KIND_OF_CAMPAIGN =
            IDLE_CAMPAIGN.replace("idle", NextVersion.CAMPAIGN_PREFIX + "idle");

    /** Outbids the workload on a site of its own, and is paused and resumed while the versions are mixed. */
    private static final String PROBE_CAMPAIGN =
            IDLE_CAMPAIGN.replace("idle", "probe").replace("nowhere", "probe").replace("\"2\"", "\"500\"");

    private static final String PROBE_REQUEST = """
            {"id": "1", "tmax": 500, "imp": [{"id": "1", "bidfloor": 400, "banner": {"w": 300, "h": 250}}], \
            "site": {"domain": "probe.invalid"}, "device": {"geo": {"country": "USA"}}}""";

    /** A build, as the environment that selects it, and its newest format. */
    private record Version(Map<String, String> environment, int format) {
        static final Version THIS = new Version(Map.of(), Format.NEWEST);
    }

    private Roll() {}

    static void from(String commit, int format) throws Exception {
        var released = new Version(Release.of(commit).environment(), format);
        String[] options = {"--states-gdpr", "--bidder-threads=1", "--win-window=" + WIN_WINDOW.toSeconds() + "s"};
        try (TestCluster cluster = TestCluster.up("rolling-from-" + commit, released.environment, options)) {
            assertLosesNoWinStrandsNoMoneyAndKeepsNineBidsInTen(cluster, released, Version.THIS, () -> {});
            assertOnlyTheOldVersionStops(cluster, released, Version.THIS);
            cluster.nodes().down();
            assertReplicasStoredTheSame(cluster.nodes(), "");
        }
    }

    static void toTheNextVersion() throws Exception {
        try (TestCluster cluster =
                TestCluster.up("rolling-restart", TestCluster.spec().winWindow(WIN_WINDOW))) {
            LocalCluster nodes = cluster.nodes();
            var next = new Version(NextVersion.build(nodes.dir().resolve("next")), NextVersion.FORMAT);
            AdminClient admin = AdminClient.of(nodes.file());
            assertLosesNoWinStrandsNoMoneyAndKeepsNineBidsInTen(cluster, Version.THIS, next, () -> {
                assertThatThrownBy(() -> admin.write("POST", "/v1/campaigns", NEW_KIND_OF_CAMPAIGN))
                        .hasMessageContaining("needs `ledger upgrade`");
                for (ClusterFile.Node ledger : nodes.file().withRole("ledger")) {
                    assertThat(stored(ledger, "wins-0")).isNotEmpty().doesNotContain(NextVersion.FIELD);
                }
            });
            admin.write("POST", "/v1/campaigns", NEW_KIND_OF_CAMPAIGN);
            assertOnlyTheOldVersionStops(cluster, Version.THIS, next);
            nodes.down();
            assertReplicasStoredTheSame(nodes, NextVersion.FIELD);
        }
    }

    private static void assertLosesNoWinStrandsNoMoneyAndKeepsNineBidsInTen(
            TestCluster cluster, Version from, Version to, ThrowingCallable beforeUpgrade) throws Exception {
        WorkloadSpec workload = WorkloadSpec.standard(1)
                .with("campaigns", 2000)
                .with("win_share", 0.2)
                .with("max_notice_delay_seconds", 5);
        LocalCluster nodes = cluster.nodes();
        Path record = nodes.dir().resolve("record");
        AdminClient admin = AdminClient.of(nodes.file());
        admin.write("POST", "/v1/campaigns", IDLE_CAMPAIGN + PROBE_CAMPAIGN);
        new Campaigns(admin).load(new Workload(workload).campaigns(), workload);
        new Campaigns(admin).saveTo(record);
        Phase load = Phase.of(REQUESTS_PER_SECOND, WIN_WINDOW);
        long steadyFrom;
        long rollingFrom;
        long rollingUntil;
        try (Exchange exchange = Exchange.start(new Plan(workload, Target.of(nodes.file()), record, List.of(load)))) {
            exchange.sleepUntil(WARM_UP);
            steadyFrom = nowMicros();
            Thread.sleep(STEADY);
            assertThat(heldForIdleCampaign(admin)).isPositive();

            rollingFrom = nowMicros();
            roll(cluster, from, to, beforeUpgrade);
            rollingUntil = nowMicros();
            Thread.sleep(STEADY);
            exchange.stop();
            exchange.await();
        }

        Report report = Audit.run(nodes.file(), record);
        assertThat(report.violated()).as("%s", report).isFalse();
        assertThat(List.of(Rule.NO_LATE_BID, Rule.WITHIN_BUDGET, Rule.WINS_CHARGED_ONCE, Rule.BIDS_MATCH))
                .as("%s", report)
                .allMatch(rule -> report.finding(rule).verdict() == Verdict.HELD);

        admin.write("PATCH", "/v1/campaigns", "{\"id\": \"idle\", \"status\": \"paused\"}\n");
        TestCluster.await(
                "all leased money to return",
                Duration.ofSeconds(30),
                () -> heldForIdleCampaign(admin).signum() == 0);

        LongPredicate rolling = due -> due >= rollingFrom && due < rollingUntil;
        double usual = bidsPerRequest(record, rolling.negate().and(due -> due >= steadyFrom));
        double kept = bidsPerRequest(record, rolling) / usual;
        System.out.printf(
                "A rolling restart of %d s kept %.1f%% of the bids.%n",
                (rollingUntil - rollingFrom) / 1_000_000, 100 * kept);
        assertThat(usual).isGreaterThan(0.1);
        assertThat(kept).isGreaterThanOrEqualTo(0.9);
    }

    private static void roll(TestCluster cluster, Version from, Version next, ThrowingCallable beforeUpgrade)
            throws Exception {
        LocalCluster nodes = cluster.nodes();
        List<String> old = new ArrayList<>(
                nodes.file().nodes().stream().map(ClusterFile.Node::name).toList());
        Collections.shuffle(old, new Random(ORDER_SEED));
        String firstLedger =
                old.stream().filter(name -> name.contains("ledger")).findFirst().orElseThrow();
        restart(cluster, old.removeFirst(), next);
        assertUpgradeWaitsFor(cluster, old);
        while (!old.isEmpty()) {
            restart(cluster, old.removeFirst(), next);
        }

        // By now it has snapshots that the next version wrote.
        restart(cluster, firstLedger, from);
        assertUpgradeWaitsFor(cluster, List.of(firstLedger));
        restart(cluster, firstLedger, next);

        assertThatCode(beforeUpgrade).doesNotThrowAnyException();
        assertThat(cluster.succeed("ledger", "members")).contains("format " + from.format + ";");
        assertThat(cluster.succeed("ledger", "upgrade")).contains("format " + next.format);
        assertThat(cluster.succeed("ledger", "members")).contains("format " + next.format + ";");
        assertAPauseHolds(nodes, firstLedger);
    }

    private static void assertUpgradeWaitsFor(TestCluster cluster, List<String> names) throws Exception {
        TestCluster.Output refusal = cluster.tamberlane("ledger", "upgrade");
        assertThat(refusal.exitCode()).isOne();
        assertThat(refusal.text()).contains("upgrade them first: " + String.join(", ", new TreeSet<>(names)) + "\n");
    }

    private static void assertOnlyTheOldVersionStops(TestCluster cluster, Version old, Version next) throws Exception {
        LocalCluster nodes = cluster.nodes();
        for (String role : List.of("bidder", "broker", "ledger")) {
            String name = nodes.file().withRole(role).getLast().name();
            // A build from before revisions were named takes the whole header of the ledger's terms for a format.
            int refused = role.equals("ledger") || old.format >= Format.REVISED
                    ? next.format
                    : Format.header(next.format, Format.REVISION);
            nodes.stop(name);
            nodes.start(name, old.environment);
            TestCluster.await(
                    name + " to give up",
                    Duration.ofSeconds(60),
                    () -> Files.readString(nodes.logOf(name)).contains("format " + refused + " is unknown")
                            && nodes.process(name).isEmpty());
            start(cluster, name, next);
        }
    }

    private static void assertReplicasStoredTheSame(LocalCluster nodes, String addedField) throws IOException {
        List<ClusterFile.Node> ledgers = nodes.file().withRole("ledger");
        for (String folder : List.of("wins-0", "history-0")) {
            String first = stored(ledgers.getFirst(), folder);
            assertThat(!first.isEmpty() && first.contains(addedField))
                    .as("%s has the added field", folder)
                    .isTrue();
            for (ClusterFile.Node ledger : ledgers) {
                assertThat(stored(ledger, folder).equals(first))
                        .as("%s of %s is like the first's", folder, ledger)
                        .isTrue();
            }
        }
    }

    private static String stored(ClusterFile.Node ledger, String folder) throws IOException {
        var bytes = new StringBuilder();
        try (Stream<Path> files = Files.list(Path.of(ledger.dataDir(), folder))) {
            for (Path file : files.sorted().toList()) {
                bytes.append(Files.readString(file, StandardCharsets.ISO_8859_1));
            }
        }
        return bytes.toString();
    }

    private static void start(TestCluster cluster, String name, Version version) throws Exception {
        cluster.nodes().start(name, version.environment);
        cluster.nodes().awaitReady(name);
    }

    private static void restart(TestCluster cluster, String name, Version version) throws Exception {
        LocalCluster nodes = cluster.nodes();
        int logged = Files.readString(nodes.logOf(name)).length();
        nodes.stop(name);
        assertThat(Files.readString(nodes.logOf(name)).substring(logged))
                .as("%s drained", name)
                .contains("Node - Stopped");
        start(cluster, name, version);
        List<ClusterFile.Node> ledgers = nodes.file().withRole("ledger");
        assertAPauseHolds(
                nodes,
                ledgers.get(Math.floorMod(name.hashCode(), ledgers.size())).name());
    }

    private static void assertAPauseHolds(LocalCluster nodes, String ledger) throws Exception {
        List<String> bidUrls = nodes.file().withRole("bidder").stream()
                .map(bidder -> bidder.bidUrls().get("default"))
                .toList();
        for (String url : bidUrls) {
            Http.awaitBid(url, PROBE_REQUEST);
        }
        setProbeStatus(nodes, ledger, "paused");
        Thread.sleep(CUT_LIMIT);
        for (String url : bidUrls) {
            assertThat(Http.bid(url, PROBE_REQUEST))
                    .as("%s after a pause at %s", url, ledger)
                    .isEmpty();
        }
        setProbeStatus(nodes, ledger, "active");
    }

    private static void setProbeStatus(LocalCluster nodes, String ledger, String status) throws Exception {
        HttpResponse<String> answer = Http.send(
                HttpRequest.newBuilder(URI.create(nodes.file().node(ledger).adminUrl() + "/v1/campaigns/probe"))
                        .header("Authorization", "Bearer " + nodes.file().adminToken())
                        .header("Content-Type", "application/json")
                        .method("PATCH", HttpRequest.BodyPublishers.ofString("{\"status\": \"" + status + "\"}")));
        assertThat(answer.statusCode()).as("%s: %s", ledger, answer.body()).isEqualTo(200);
    }

    private static BigDecimal heldForIdleCampaign(AdminClient admin) throws IOException {
        try (InputStream spend = admin.get("/v1/campaigns/idle/spend")) {
            return new BigDecimal(
                    new ObjectMapper().readTree(spend).path("held").asText());
        }
    }

    /** Over every request that was due, whether or not a bidder was there to take it. */
    private static double bidsPerRequest(Path record, LongPredicate dueMicros) throws IOException {
        LongSummaryStatistics bids = new LongSummaryStatistics();
        Recording.open(record).replay((_, event) -> {
            if (event instanceof Answer answer && dueMicros.test(answer.dueMicros())) {
                bids.accept(answer.bids().size());
            }
        });
        return bids.getAverage();
    }

    private static long nowMicros() {
        return Instant.now().toEpochMilli() * 1000;
    }
}
