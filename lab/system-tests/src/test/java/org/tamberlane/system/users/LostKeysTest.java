package org.tamberlane.system.users;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.StoreConfig;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.feed.Progress;
import org.tamberlane.profiles.store.Owner;
import org.tamberlane.profiles.store.Seal;
import org.tamberlane.profiles.store.Store;
import org.tamberlane.profiles.store.ValkeyStore;
import org.tamberlane.system.TestCluster;

/** A real server loses profiles, and keeps the keys that vouch for them. */
class LostKeysTest {
    private static final Progress FED = new Progress(1, List.of(5L), 3, 0, 0);
    private static final String FIRST_PROFILE = "redis.call('DEL', 'tl:' .. string.rep(string.char(0), 8))";

    @TempDir
    Path dir;

    private ValkeyServer server;

    @BeforeEach
    void feed() throws Exception {
        server = new ValkeyServer(dir).start();
        try (var store = open()) {
            store.write(
                    LongStream.range(0, 2_000).toArray(),
                    Collections.nCopies(2_000, new byte[16]).toArray(byte[][]::new),
                    sealed(FED));
        }
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void aDeletionKeyByKeyEndsTheSealAndStartsARebuild() throws Exception {
        try (var store = open()) {
            delete(
                    "for i, key in ipairs(redis.call('KEYS', 'tl:????????*')) do if i % 5 == 0 then redis.call('DEL', key) end end");

            assertThatThrownBy(store::someUsers).hasMessageContaining("lost keys");
            assertThat(server.cli("exists", "tl:seal")).startsWith("0");
        }
        assertThat(progress()).isEqualTo(Progress.NONE);
    }

    /** The server does not say which keys it evicted, so here it is made to spare the canaries. */
    @Test
    void anEvictionWhileNobodyWatchedStartsARebuild() throws Exception {
        server.cli("del", "tl:feeder");
        server.cli("config", "set", "maxmemory-policy", "volatile-random", "maxmemory", "1");
        server.cli("set", "other", "1");
        server.cli("config", "set", "maxmemory-policy", "noeviction", "maxmemory", "0");
        assertThat(server.cli("info", "stats")).contains("evicted_keys:1");

        assertThat(progress()).isEqualTo(Progress.NONE);
    }

    @Test
    void aPolicyThatMayEvictProfilesIsRefusedWithOrWithoutALimit() throws Exception {
        server.cli("config", "set", "maxmemory-policy", "allkeys-lru");
        assertThatThrownBy(this::progress).hasMessageContaining("may evict");
        server.cli("config", "set", "maxmemory", "1gb");
        assertThatThrownBy(this::progress).hasMessageContaining("may evict");

        server.cli("config", "set", "maxmemory-policy", "noeviction");
        assertThat(progress()).isEqualTo(FED);
    }

    @Test
    void aStoreFromADumpIsFedFromWhereItStood() throws Exception {
        server.cli("save");
        server.kill();
        server.restart();
        assertThat(progress()).isEqualTo(FED);
    }

    @Test
    void aFullStoreRefusesAdditionsAndCanStillBeOpenedAndSwept() throws Exception {
        server.cli("save");
        server.kill();
        server.restart().cli("config", "set", "maxmemory", "1");
        try (var store = open()) {
            assertThatThrownBy(() -> store.write(new long[] {-1}, new byte[1][16], sealed(Progress.NONE)))
                    .isInstanceOf(Store.FullException.class);
            assertThat(store.progress()).isEqualTo(FED);
            assertThat(store.someUsers()).isNotEmpty();
            store.tidy(new long[] {1}, new byte[1][0], sealed(FED));
            assertThat(store.read(new long[] {-1, 1})).isDeepEqualTo(new byte[2][0]);

            server.cli("config", "set", "maxmemory", "0");
            store.write(new long[] {-1}, new byte[1][16], sealed(FED));
            assertThat(store.read(new long[] {-1})).isDeepEqualTo(new byte[1][16]);
        }
    }

    @Test
    void aSecondFeederIsRefusedUntilTheFirstHasGone() throws Exception {
        try (var store = open()) {
            assertThat(server.cli("persist", "tl:feeder")).startsWith("1");
            assertThatThrownBy(() -> openAs("two").close()).hasMessageContaining("is fed by one");
            store.write(new long[0], new byte[0][], sealed(FED));

            server.cli("pexpire", "tl:feeder", "0");
            openAs("two").close();
            server.cli("persist", "tl:feeder");
            assertThatThrownBy(() -> store.write(new long[0], new byte[0][], sealed(FED)))
                    .hasMessageContaining("is fed by two");
        }
    }

    @Test
    void aStoreThatNobodyCountedIsRebuilt() throws Exception {
        server.cli("del", "tl:count");
        assertThat(progress()).isEqualTo(Progress.NONE);
    }

    /** The others could have wins that only the lost one's links led to. */
    @Test
    void theDeletionOfOneProfileStartsARebuildFromNothing() throws Exception {
        delete(FIRST_PROFILE);
        try (var store = open()) {
            assertThat(store.progress()).isEqualTo(Progress.NONE);
            assertThat(store.read(LongStream.range(0, 2_000).toArray())).isDeepEqualTo(new byte[2_000][0]);
        }
    }

    @Test
    void aDeletedProfileIsMissedThoughItIsWrittenAgainAndOneRebuildIsEnough() throws Exception {
        try (var store = open()) {
            delete(FIRST_PROFILE);
            store.write(new long[] {0}, new byte[1][16], sealed(FED));
            assertThatThrownBy(store::someUsers).hasMessageContaining("lost keys");
            assertThat(server.cli("exists", "tl:seal")).startsWith("0");
        }
        try (var store = open()) {
            store.write(new long[] {1, -1, -2}, new byte[][] {{}, {}, new byte[16]}, sealed(FED));
        }
        assertThat(progress()).isEqualTo(FED);
    }

    @Test
    void anotherProgramsKeyStopsTheFeedUntilItHasGone() throws Exception {
        try (var store = open()) {
            server.cli("set", "basket", "1");
            assertThatThrownBy(store::someUsers).hasMessageContaining("did not write");
            assertThat(server.cli("exists", "tl:seal")).startsWith("0");
        }
        assertThatThrownBy(this::progress).hasMessageContaining("did not write");
        server.cli("del", "basket");
        assertThat(progress()).isEqualTo(FED);
    }

    @Test
    void aKeyThatComesAsAProfileGoesIsFoundByTheSweep() throws Exception {
        delete("redis.call('SET', 'basket', '1') " + FIRST_PROFILE);
        try (var store = open()) {
            assertThatThrownBy(() -> {
                        for (int page = 0; page < 10; page++) {
                            var _ = store.someUsers();
                        }
                    })
                    .hasMessageContaining("lost keys");
        }
        assertThatThrownBy(this::progress).hasMessageContaining("did not write");
        assertThat(server.cli("get", "basket")).startsWith("1");
        server.cli("del", "basket");
        assertThat(progress()).isEqualTo(Progress.NONE);
    }

    @Test
    void aClusterIsRebuiltIfOneBucketGoesBackToBeforeAPruningAndMindsOnlyItsOwnSlots() throws Exception {
        server.close();
        server = new ValkeyServer(dir);
        server.start("--cluster-enabled", "yes", "--cluster-port", "" + server.secondPort);
        server.cli("cluster", "addslotsrange", "0", "16383");
        TestCluster.await(
                "the cluster",
                Shop.PATIENCE,
                () -> server.cli("cluster", "info").contains("state:ok"));
        server.cli("set", "basket", "1");
        try (var store = open()) {
            store.write(new long[] {1, 2}, new byte[2][32], sealed(FED));
            store.prune(new long[] {2}, new byte[1][16]);
            for (int page = 0; page < 50; page++) {
                var _ = store.someUsers();
            }
        }
        assertThat(progress()).isEqualTo(FED);

        server.cli("del", "tl{02}pruned");
        try (var store = open()) {
            assertThat(store.progress()).isEqualTo(Progress.NONE);
            assertThat(store.read(new long[] {1, 2})).isDeepEqualTo(new byte[2][0]);
            server.cli("set", "basket{07}", "1");
            assertThatThrownBy(store::someUsers).hasMessageContaining("did not write");
        }
    }

    @Test
    void aStoreStaysItsFleetsThroughASilenceAndThroughChangesOfItsNodes() throws Exception {
        for (List<String> marks : List.of(List.of("ledger", "next"), List.of("next"))) {
            server.cli("del", "tl:feeder");
            assertThatThrownBy(() -> openAs("two", List.of("foreign")).close())
                    .isInstanceOf(Store.ForeignException.class);
            try (var store = openAs("replaced", marks)) {
                assertThat(store.progress()).isEqualTo(FED);
            }
        }
    }

    @Test
    void theSweepGoesOnFromWhereTheLastFeederLeftIt() throws Exception {
        Set<Long> swept = new HashSet<>();
        for (int feeder = 0; feeder < 8; feeder++) {
            try (var store = open()) {
                LongStream.of(store.someUsers()).forEach(swept::add);
                store.tidy(new long[0], new byte[0][], sealed(FED));
            }
        }
        assertThat(swept).hasSize(2_000);
    }

    @Test
    void itKnowsItsMemoryAndKeepsWhatItDropped() throws Exception {
        Progress lacking = FED.withDropped(Map.of(-4L, 7L));
        try (var store = open()) {
            assertThat(store.memory()).isEqualTo(Store.Memory.UNLIMITED);
            server.cli("config", "set", "maxmemory", "100000000");
            assertThat(store.memory().bytesBelow(0.5)).isBetween(30_000_000L, 49_900_000L);
            store.tidy(new long[0], new byte[0][], sealed(lacking));
        }
        assertThat(progress()).isEqualTo(lacking);
    }

    @Test
    void aPassOverAllUsersMissesNoneWhoseSlotMovesBehindIt() throws Exception {
        server.close();
        server = new ValkeyServer(dir);
        try (var second = new ValkeyServer(dir)) {
            for (ValkeyServer each : List.of(server, second)) {
                each.start("--cluster-enabled", "yes", "--cluster-port", "" + each.secondPort);
                each.cli("cluster", "set-config-epoch", each.equals(second) ? "1" : "2");
            }
            // The first two buckets, which have users 0 and 1, lie on different servers.
            int slot = Integer.parseInt(server.cli("cluster", "keyslot", "{01}").strip());
            server.cli("cluster", "addslotsrange", "0", "" + (slot - 1), "" + (slot + 1), "16383");
            second.cli("cluster", "addslots", "" + slot);
            server.cli("cluster", "meet", "127.0.0.1", "" + second.port, "" + second.secondPort);
            for (ValkeyServer each : List.of(server, second)) {
                TestCluster.await(
                        "the cluster",
                        Shop.PATIENCE,
                        () -> each.cli("cluster", "info").contains("state:ok"));
            }
            var hasMoved = new AtomicBoolean();
            Set<Long> visited = new HashSet<>();
            try (var store = open()) {
                store.write(new long[] {0, 1}, new byte[2][16], sealed(FED));
                store.visitUsers(users -> {
                    LongStream.of(users).forEach(visited::add);
                    if (hasMoved.compareAndSet(false, true)) {
                        moveEverything(second, slot);
                    }
                });
            }
            assertThat(visited).containsExactlyInAnyOrder(0L, 1L);
        }
    }

    private void moveEverything(ValkeyServer from, int slot) throws IOException {
        assertThat(from.cli(
                        "--cluster",
                        "reshard",
                        from.address(),
                        "--cluster-yes",
                        "--cluster-slots",
                        "1",
                        "--cluster-from",
                        from.cli("cluster", "myid").strip(),
                        "--cluster-to",
                        server.cli("cluster", "myid").strip()))
                .contains("Moving slot " + slot);
    }

    private void delete(String script) throws Exception {
        assertThat(server.cli("eval", script, "0")).isBlank();
    }

    private Progress progress() throws Exception {
        try (var store = open()) {
            return store.progress();
        }
    }

    private ValkeyStore open() throws Exception {
        return openAs("one");
    }

    private static Store.State sealed(Progress progress) {
        return new Store.State(
                progress,
                Catalog.EMPTY,
                new Seal(1, 1, 1, false),
                System.nanoTime() + Duration.ofHours(1).toNanos());
    }

    private ValkeyStore openAs(String feeder) throws Exception {
        return openAs(feeder, List.of("ledger"));
    }

    private ValkeyStore openAs(String feeder, List<String> marks) throws Exception {
        return new ValkeyStore(
                new StoreConfig(List.of(new Address("127.0.0.1", server.port)), "default", null, false, null),
                feeder,
                new Owner(marks));
    }
}
