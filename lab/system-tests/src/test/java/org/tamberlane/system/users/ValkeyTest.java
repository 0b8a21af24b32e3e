package org.tamberlane.system.users;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

/** Caps and audiences on real servers, which are frozen, emptied, set back and failed over. */
class ValkeyTest {
    @TempDir
    Path dir;

    @Test
    void noFaultOfOneServerLiftsACap() throws Exception {
        try (var store = new ValkeyServer(dir).start();
                var moved = new ValkeyServer(dir);
                var guarded = new ValkeyServer(dir);
                var cluster = up("valkey", store)) {
            Shop shop = open(cluster);

            store.cli("save");
            shop.win("once", 0, "late");
            Thread.sleep(Shop.PROMISE);
            store.kill();
            shop.assertRefused(0, "once", "new");
            store.restart();
            shop.assertTellsApart("once", 0, "new", "late");

            JsonNode bid = shop.awaitBid("once", 0, "once", "frozen");
            store.signal("STOP");
            Http.win(bid, "1");
            shop.assertRefused(0, "once", "new");
            Thread.sleep(Shop.PROMISE);
            store.signal("CONT");
            shop.assertTellsApart("once", 0, "new", "frozen");

            store.cli("flushall");
            assertWhole(shop);

            // Open connections stay with the old server, as they do after a change of DNS.
            moved.start();
            store.cli("config", "set", "port", "" + store.secondPort);
            moved.cli("config", "set", "port", "" + store.port);
            TestCluster.await(
                    "the new server's seal",
                    Shop.PATIENCE,
                    () -> store.cli("exists", "tl:seal").startsWith("1"));
            Thread.sleep(Shop.PROMISE);
            assertWhole(shop);

            store.cli("config", "set", "maxmemory", "1gb", "maxmemory-policy", "allkeys-lru");
            awaitLog(cluster, "may evict");

            Path secrets = cluster.nodes().dir().resolve("secrets");
            guarded.start(
                    "--requirepass",
                    "sesame",
                    "--tls-port",
                    "" + guarded.secondPort,
                    "--tls-auth-clients",
                    "no",
                    "--tls-cert-file",
                    secrets + "/node.pem",
                    "--tls-key-file",
                    secrets + "/node.key");
            Files.writeString(secrets.resolve("wrong"), "barley");
            Files.writeString(secrets.resolve("right"), "sesame\n");
            Path fleet = cluster.nodes().fleetFile();
            Files.writeString(
                    fleet,
                    Files.readString(fleet)
                            .replaceFirst(
                                    "profile_store:.*",
                                    "profile_store: {address: 'localhost:%d', password_file: secrets/wrong, ca_file: secrets/ca.pem}"
                                            .formatted(guarded.secondPort)));
            awaitLog(cluster, "WRONGPASS");
            moved.kill();
            Files.writeString(fleet, Files.readString(fleet).replace("secrets/wrong", "secrets/right"));
            assertWhole(shop);
        }
    }

    @Test
    void aClusterThatLosesAPrimaryOrItsDataLiftsNoCap() throws Exception {
        try (var first = new ValkeyServer(dir);
                var second = new ValkeyServer(dir);
                var third = new ValkeyServer(dir);
                var replica = new ValkeyServer(dir)) {
            for (ValkeyServer each : List.of(first, second, third, replica)) {
                each.start(
                        "--cluster-enabled",
                        "yes",
                        "--cluster-port",
                        "" + each.secondPort,
                        "--cluster-node-timeout",
                        "2000",
                        "--repl-diskless-sync-delay",
                        "0");
            }
            first.cli("cluster", "addslotsrange", "0", "5000");
            second.cli("cluster", "addslotsrange", "5001", "11000");
            third.cli("cluster", "addslotsrange", "11001", "16383");
            for (ValkeyServer each : List.of(second, third, replica)) {
                first.cli("cluster", "meet", "127.0.0.1", "" + each.port, "" + each.secondPort);
            }
            String primary = second.cli("cluster", "myid").strip();
            TestCluster.await(
                    "a replica",
                    Shop.PATIENCE,
                    () -> replica.cli("cluster", "replicate", primary).startsWith("OK"));
            try (var cluster = up("valkey-cluster", first)) {
                Shop shop = open(cluster);
                third.cli("flushall");
                assertWhole(shop);
                second.kill();
                assertWhole(shop);
                assertThat(replica.cli("role")).startsWith("master");
            }
        }
    }

    private static TestCluster up(String name, ValkeyServer store) throws Exception {
        return TestCluster.up(name, TestCluster.spec().regions(1).ledgers(1).profiles(List.of(store.address())));
    }

    private static Shop open(TestCluster cluster) throws Exception {
        var shop = new Shop(cluster);
        shop.putPlain();
        shop.putCapped("once", 1, "24h");
        shop.put("against", 5, "'targeting': {'properties': ['against.example'], 'blocked_audiences': ['buyers']}");
        shop.upload("buyers", String.join("\n", users()));
        for (String user : users()) {
            shop.win("once", 0, user);
        }
        Thread.sleep(Shop.PROMISE);
        assertWhole(shop);
        return shop;
    }

    private static void assertWhole(Shop shop) throws Exception {
        for (String user : users()) {
            shop.assertTellsApart("once", 0, "not-" + user, user);
            shop.assertTellsApart("against", 0, "not-" + user, user);
        }
    }

    /** Enough for each server to have some. */
    private static List<String> users() {
        return IntStream.range(0, 24).mapToObj(n -> "user-" + n).toList();
    }

    private static void awaitLog(TestCluster cluster, String text) throws Exception {
        TestCluster.await(
                text,
                Shop.PATIENCE,
                () -> Files.readString(cluster.nodes().logOf("us-east-profiles-1"))
                        .contains(text));
    }
}
