package org.tamberlane.system.users;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tamberlane.cluster.LocalCluster;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

/** Caps, audiences and erasures as their users meet them, with each profiles node as its own store. */
class OwnStoreTest {
    @Test
    void capsAndAudiencesHoldInEveryRegionThroughFaults() throws Exception {
        try (var cluster = TestCluster.up(
                "own-store", TestCluster.spec().regions(2).shards(2).profiles(List.of()))) {
            var shop = new Shop(cluster);
            shop.putPlain();
            shop.putCapped("brief", 1, "10s");
            shop.win("brief", 1, "ann");
            capACampaign(shop);
            capGroups(shop);
            joinAnOrder(shop);
            targetAndBlock(shop);
            loseTheStore(shop);
            shop.awaitBid("brief", 1, "brief", "ann");
        }
    }

    private static void capACampaign(Shop shop) throws Exception {
        shop.putCapped("twice", 2, "24h");
        JsonNode bid = shop.awaitBid("twice", 0, "twice", "ann");
        Http.win(bid, "1");
        Http.win(bid, "1");
        Thread.sleep(Shop.PROMISE);
        shop.win("twice", 1, "ANN");
        Thread.sleep(Shop.PROMISE);
        shop.assertTellsApart("twice", 0, "bob", "ann");
        shop.assertTellsApart("twice", 1, "bob", "ann");
        shop.awaitStage("twice", "ann", "capped");

        shop.assertRefused(0, "twice", "00000000-0000-0000-0000-000000000000");
        shop.awaitStage("twice", "", "unknown_user");
        shop.succeed("PATCH", "/v1/campaigns/twice", "{'unknown_users': 'bid'}");
        shop.assertTellsApart("twice", 0, "", "ann");
    }

    private static void capGroups(Shop shop) throws Exception {
        shop.succeed("PUT", "/v1/advertisers/of-brand", "{'frequency_caps': [{'impressions': 2, 'per': '7d'}]}");
        shop.succeed(
                "PUT",
                "/v1/orders/spring",
                "{'advertiser': 'of-brand', 'frequency_caps': [{'impressions': 1, 'per': '1h'}]}");
        for (String id : List.of("brand-a", "brand-b", "brand-c")) {
            shop.put(
                    id,
                    5,
                    (id.equals("brand-c") ? "" : "'order': 'spring', ") + "'targeting': {'properties': ['" + id
                            + ".example']}");
        }
        shop.win("brand-a", 0, "ann");
        Thread.sleep(Shop.PROMISE);
        shop.assertTellsApart("brand-b", 1, "bob", "ann");
        shop.win("brand-c", 1, "ann");
        Thread.sleep(Shop.PROMISE);
        shop.assertTellsApart("brand-c", 0, "bob", "ann");
    }

    /** The user is capped before the edit and after it, so no moment between may let a bid through. */
    private static void joinAnOrder(Shop shop) throws Exception {
        shop.succeed(
                "PUT",
                "/v1/orders/fall",
                "{'advertiser': 'of-late', 'frequency_caps': [{'impressions': 1, 'per': '7d'}]}");
        shop.put("late-sibling", 5, "'order': 'fall', 'targeting': {'properties': ['late-sibling.example']}");
        shop.putCapped("late", 1, "24h");
        shop.win("late", 0, "ann");
        Thread.sleep(Shop.PROMISE);
        shop.succeed("PATCH", "/v1/campaigns/late", "{'order': 'fall', 'frequency_caps': []}");
        for (long end = System.nanoTime() + Shop.PROMISE.toNanos(); end - System.nanoTime() > 0; ) {
            shop.assertRefused(0, "late", "ann");
        }
        shop.assertTellsApart("late", 0, "bob", "ann");
        shop.assertTellsApart("late-sibling", 1, "bob", "ann");
    }

    private static void targetAndBlock(Shop shop) throws Exception {
        shop.put("for", 5, "'targeting': {'properties': ['for.example'], 'audiences': ['buyers']}");
        shop.put("against", 5, "'targeting': {'properties': ['against.example'], 'blocked_audiences': ['buyers']}");
        assertThat(shop.succeed("GET", "/v1/campaigns/against/funnel", "").toString())
                .contains("unknown_audience");
        Path file = Files.writeString(shop.cluster().nodes().dir().resolve("buyers.csv"), "ifa\r\nann\r\n");
        assertThat(shop.cluster().succeed("audiences", "import", "buyers", file.toString(), "--ttl", "30d"))
                .contains("has 1 member");
        shop.awaitReady("buyers");
        shop.assertTellsApart("for", 1, "ann", "bob");
        shop.assertTellsApart("against", 1, "bob", "ann");

        assertThat(shop.call("PUT", "/v1/audiences/buyers/members", "bob\ncat,dog\n")
                        .body())
                .contains("line 2");
        shop.assertTellsApart("for", 0, "ann", "bob");
        shop.upload(
                "buyers",
                IntStream.range(0, 50_000).mapToObj(n -> "user-" + n + "\n").collect(Collectors.joining()) + "bob");
        shop.assertTellsApart("for", 1, "bob", "ann");
        shop.assertTellsApart("against", 0, "ann", "user-49999");
    }

    private static void loseTheStore(Shop shop) throws Exception {
        LocalCluster nodes = shop.cluster().nodes();
        nodes.cut("us-west-profiles-1", "ledger", false);
        shop.win("twice", 0, "cat");
        shop.win("twice", 0, "cat");
        Thread.sleep(Shop.PROMISE);
        shop.assertRefused(1, "twice", "cat");
        nodes.heal();
        shop.assertTellsApart("twice", 1, "bob", "cat");

        nodes.cut("us-west-bidder-1", "profiles", false);
        shop.assertRefused(1, "twice", "bob");
        nodes.heal();
        shop.assertTellsApart("twice", 1, "bob", "cat");

        nodes.pause("us-east-profiles-1");
        shop.assertRefused(0, "twice", "bob");
        shop.awaitStage("for", "bob", "no_profile");
        nodes.kill("us-east-profiles-1");
        TestCluster.delete(nodes.dir().resolve("data/us-east-profiles-1"));
        nodes.start("us-east-profiles-1");
        shop.assertTellsApart("against", 0, "ann", "bob");
        shop.assertTellsApart("twice", 0, "bob", "ann");
    }

    @Test
    void anErasureOutlivesARebuildAndTheRestoreOfAnOlderBackup() throws Exception {
        try (var cluster = TestCluster.up(
                "erasure",
                TestCluster.spec()
                        .regions(1)
                        .ledgers(1)
                        .winWindow(Duration.ofSeconds(2))
                        .profiles(List.of()))) {
            var shop = new Shop(cluster);
            LocalCluster nodes = cluster.nodes();
            String erased = "3f2b8c1e-aaaa-4bbb-8ccc-123456789abc";
            shop.putPlain();
            shop.putCapped("once", 1, "30d");
            shop.put("for", 5, "'targeting': {'properties': ['for.example'], 'audiences': ['buyers']}");
            shop.upload("buyers", erased + "\nbob\n");
            shop.win("once", 0, erased);
            shop.win("once", 0, "bob");
            Thread.sleep(Shop.PROMISE);
            shop.assertTellsApart("once", 0, "cat", erased);
            Path key = nodes.dir().resolve("secrets/user-key");
            // Nodes take up another key only in a fleet that has not pinned its own.
            Path pins = nodes.dir().resolve("signing.fingerprints");
            Files.writeString(pins, Files.readString(pins).replaceAll("(?m)^user_key=.*", ""));
            String rightKey = Files.readString(key);
            Files.writeString(key, "a-wrong-key-that-is-put-right-a-moment-later");
            TestCluster.await(
                    "the other key",
                    Shop.PATIENCE,
                    () -> shop.succeed("GET", "/v1/audiences/buyers", "").has("warning"));
            Thread.sleep(Shop.PROMISE);
            Files.writeString(key, rightKey);
            shop.assertTellsApart("for", 0, "bob", "cat");

            String backup = nodes.dir().resolve("backup.zip").toString();
            cluster.succeed("ledger", "backup", backup);

            shop.succeed("DELETE", "/v1/users/" + erased.toUpperCase(Locale.ROOT), "");
            assertErased(shop, erased);
            nodes.kill("us-east-profiles-1");
            nodes.start("us-east-profiles-1");
            assertErased(shop, erased);

            nodes.killAll();
            TestCluster.delete(nodes.dir().resolve("data/us-east-ledger-1"));
            assertThat(TestCluster.run(
                                    "ledger",
                                    "restore",
                                    "--config",
                                    nodes.fleetFile().toString(),
                                    "--name",
                                    "us-east-ledger-1",
                                    backup)
                            .exitCode())
                    .isZero();
            cluster.succeed("cluster", "up");
            cluster.succeed("bidding", "start");
            assertErased(shop, erased);

            nodes.killAll();
            try (Stream<Path> files = Files.walk(nodes.dir())) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    assertThat(Files.readString(file, StandardCharsets.ISO_8859_1)
                                    .toLowerCase(Locale.ROOT)
                                    .contains(erased))
                            .as("%s has a raw id", file)
                            .isFalse();
                }
            }
        }
    }

    private static void assertErased(Shop shop, String user) throws Exception {
        shop.assertTellsApart("once", 0, user, "bob");
        shop.assertTellsApart("for", 0, "bob", user);
        assertThat(shop.succeed("GET", "/v1/audiences/buyers", "")
                        .get("members")
                        .asInt())
                .isOne();
    }
}
