package org.tamberlane.system.users;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.StoreConfig;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.feed.Progress;
import org.tamberlane.profiles.store.Owner;
import org.tamberlane.profiles.store.Seal;
import org.tamberlane.profiles.store.Store;
import org.tamberlane.profiles.store.ValkeyStore;

/** A real server loses profiles, and keeps the keys that vouch for them. */
class LostKeysTest {
    private static final Progress FED = new Progress(1, List.of(5L), 3, 0, 0);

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
    void aStoreOfTheLastReleaseOrFromADumpIsFedFromWhereItStood() throws Exception {
        delete("redis.call('DEL', 'tl:evicted', 'tl:count', 'tl:owner', unpack(redis.call('KEYS', 'tl:canaries:*')))");
        assertThat(progress()).isEqualTo(FED);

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
    void aStoreThatTheLastReleaseFedIsGivenEveryErasureAgain() throws Exception {
        delete("redis.call('SET', 'tl:fed', redis.call('GET', 'tl:fed'):sub(1, -3))");
        assertThat(progress()).isEqualTo(new Progress(1, FED.winRows(), 0, 0, 0));
    }

    @Test
    void theDeletionOfOneProfileStartsARebuild() throws Exception {
        delete("redis.call('DEL', 'tl:' .. string.rep(string.char(0), 8))");
        assertThat(progress()).isEqualTo(Progress.NONE);
    }

    @Test
    void aDeletedProfileIsMissedThoughItIsWrittenAgainAndOneRebuildIsEnough() throws Exception {
        server.cli("del", "tl:count");
        try (var store = open()) {
            delete("redis.call('DEL', 'tl:' .. string.rep(string.char(0), 8))");
            store.write(new long[] {0}, new byte[1][16], sealed(FED));
            assertThatThrownBy(store::someUsers).hasMessageContaining("lost keys");
            assertThat(server.cli("exists", "tl:seal")).startsWith("0");
        }
        server.cli("set", "other", "1");
        try (var store = open()) {
            store.write(new long[] {1, -1, -2}, new byte[][] {{}, {}, new byte[16]}, sealed(FED));
        }
        server.cli("del", "other");
        assertThat(progress()).isEqualTo(FED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void profilesAreCountedAgainAfterAnOlderReleaseHasFedTheStore(int itsFlags) throws Exception {
        var bare = new WireWriter();
        Progress.write(bare, FED);
        String feeds = "redis.call('SET', 'tl:fed', redis.call('GET', 'tl:fed'):sub(1, %d))"
                .formatted(bare.toBytes().length + itsFlags);
        server.cli("eval", feeds, "0");
        server.cli("set", "tl:newcomer", "its own profile.");
        try (var store = open()) {
            assertThat(store.progress().winRows()).isEqualTo(FED.winRows());
            store.write(new long[0], new byte[0][], sealed(FED));
        }
        server.cli("del", "tl:newcomer");
        assertThat(progress()).isEqualTo(Progress.NONE);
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
