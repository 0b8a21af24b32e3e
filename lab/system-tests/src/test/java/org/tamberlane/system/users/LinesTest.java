package org.tamberlane.system.users;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.config.Secret;
import org.tamberlane.node.config.StoreConfig;
import org.tamberlane.node.link.Links;
import org.tamberlane.node.setup.Credentials;
import org.tamberlane.node.tls.NodeCertificate;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.feed.Progress;
import org.tamberlane.profiles.store.Line;
import org.tamberlane.profiles.store.OwnStore;
import org.tamberlane.profiles.store.OwnStoreReader;
import org.tamberlane.profiles.store.Seal;
import org.tamberlane.profiles.store.Store;
import org.tamberlane.profiles.store.StoreReader;
import org.tamberlane.profiles.store.Valkey;
import org.tamberlane.system.TestCluster;

/** A request thread's own lines, to real stores. */
class LinesTest {
    private static final int USERS = 8;
    private static final long NOBODY = 99;
    private static final Seal SEAL = new Seal(1, 2, 3, false, 4);

    @TempDir
    Path dir;

    private FleetConfig fleet;

    @BeforeEach
    void makeCredentials() throws IOException {
        Path file = Files.writeString(
                dir.resolve("fleet.yaml"),
                Files.readString(Path.of("../../deploy/fleet.example.yaml"))
                        + "\nuser_key_file: secrets/user-key\nprofiles: [{name: p, host: localhost, region: us-east}]\n");
        fleet = FleetConfig.read(file);
        Credentials.createMissing(fleet);
    }

    @Test
    void toAProfilesNode() throws Exception {
        var store = new OwnStore(1 << 30);
        long[] users = LongStream.range(0, USERS).toArray();
        store.write(
                users,
                LongStream.of(users).mapToObj(LinesTest::profileOf).toArray(byte[][]::new),
                new Store.State(
                        Progress.NONE,
                        Catalog.EMPTY,
                        SEAL,
                        System.nanoTime() + Duration.ofHours(1).toNanos()));
        var node = new Links(certificate(Role.PROFILES));
        var address = new Address("127.0.0.1", node.listen(new Address("127.0.0.1", 0), "p", store));
        try (node;
                var reader = new OwnStoreReader(certificate(Role.BIDDER), address, "p");
                var ofOther = new OwnStoreReader(certificate(Role.BIDDER), address, "other")) {
            assertThatIOException().isThrownBy(ofOther::openLine);
            try (Line line = open(reader)) {
                assertAnswers(line);
                assertFailsAt(line, new long[] {7, 7, 7, 7, 7, 7, 7, 7});
            }
            try (Line line = open(reader)) {
                node.close();
                assertFailsAt(line, new long[] {1});
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void toValkey(boolean isGuarded) throws Exception {
        Credentials.createForLoopback(fleet, dir.resolve("store.pem"), dir.resolve("store.key"));
        try (var server = new ValkeyServer(dir)) {
            server.start(
                    "--tls-port",
                    "" + server.secondPort,
                    "--tls-auth-clients",
                    "no",
                    "--tls-cert-file",
                    dir + "/store.pem",
                    "--tls-key-file",
                    dir + "/store.key");
            byte[] seal = ByteBuffer.allocate(34)
                    .putLong(1)
                    .putLong(2)
                    .putLong(3)
                    .put((byte) 0)
                    .putLong(4)
                    .array();
            server.cli("eval", "redis.call('set', 'tl:seal', '" + escaped(seal) + "')", "0");
            for (long user = 0; user < USERS; user++) {
                String key = "tl:"
                        + escaped(ByteBuffer.allocate(Long.BYTES).putLong(user).array());
                server.cli(
                        "eval",
                        "redis.call('set', '%s', string.rep('\\r\\n$%d', %d))"
                                .formatted(key, user, profileOf(user).length / 4),
                        "0");
            }
            server.cli("acl", "setuser", "reader", "on", ">sesame", "+@all", "~*");
            var config = isGuarded
                    ? new StoreConfig(
                            List.of(new Address("localhost", server.secondPort)),
                            "reader",
                            Secret.of("sesame"),
                            true,
                            fleet.tls().caFile())
                    : new StoreConfig(List.of(new Address("127.0.0.1", server.port)), "default", null, false, null);
            try (var reader = new Valkey(config)) {
                try (Line line = open(reader)) {
                    assertAnswers(line);
                    assertFailsAt(line, new long[] {7, 7, 7, 7, 7, 7, 7, 7});
                }
                try (Line line = open(reader)) {
                    server.cli("acl", "setuser", config.user(), "-mget");
                    assertFailsAt(line, new long[] {1});
                }
            }
        }
    }

    @Test
    void noLineLeadsToAnotherFleetsStoreAtTheSameAddress() throws Exception {
        try (var server = new ValkeyServer(dir).start();
                var other = new ValkeyServer(dir).start();
                var reader = new Valkey(new StoreConfig(
                        List.of(new Address("127.0.0.1", server.port)), "default", null, false, null))) {
            other.cli("set", "tl:owner", "another");
            server.cli("config", "set", "port", "" + server.secondPort);
            other.cli("config", "set", "port", "" + server.port);
            assertThatIOException().isThrownBy(reader::openLine);
        }
    }

    /** Several questions are under way, and many answers take several reads. */
    private static void assertAnswers(Line line) throws IOException {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 100; round++) {
            var questions = new long[1 + random.nextInt(3)][];
            for (int i = 0; i < questions.length; i++) {
                questions[i] = round % 10 == 0
                        ? random.longs(Line.MOST_USERS, 0, 4).toArray()
                        : random.longs(1 + random.nextInt(3), 0, USERS + 1)
                                .map(user -> user == USERS ? NOBODY : user)
                                .toArray();
                line.ask(questions[i], questions[i].length);
            }
            for (long[] users : questions) {
                assertThat(await(line))
                        .isEqualTo(LongStream.of(users)
                                .mapToObj(user -> describe(profileOf(user), SEAL))
                                .toList());
            }
        }
    }

    private static void assertFailsAt(Line line, long[] users) {
        assertThatIOException().isThrownBy(() -> {
            line.ask(users, users.length);
            await(line);
        });
    }

    private static List<String> await(Line line) throws IOException {
        List<String> found = new ArrayList<>();
        long endNanos = System.nanoTime() + Shop.PATIENCE.toNanos();
        while (!line.takeAnswer((place, profile, seal) -> found.add(place, describe(profile, seal)))) {
            assertThat(endNanos - System.nanoTime())
                    .as("the time left for an answer")
                    .isPositive();
            LockSupport.parkNanos(100_000);
        }
        return found;
    }

    /** A dial gives up after a second, which a busy machine may need. */
    private static Line open(StoreReader reader) throws Exception {
        List<Line> opened = new ArrayList<>();
        TestCluster.await("a line", Shop.PATIENCE, () -> {
            try {
                return opened.add(reader.openLine());
            } catch (IOException _) {
                return false;
            }
        });
        return opened.getFirst();
    }

    /** From 4 bytes to 64 KiB, full of what a reply's heads are made of. */
    private static byte[] profileOf(long user) {
        return user == NOBODY
                ? new byte[0]
                : ("\r\n$" + user).repeat(1 << (2 * user)).getBytes(US_ASCII);
    }

    private static String describe(byte[] profile, @Nullable Seal seal) {
        return HexFormat.of().formatHex(profile) + " " + seal;
    }

    /** For a string in Lua. */
    private static String escaped(byte[] bytes) {
        var text = new StringBuilder();
        for (byte each : bytes) {
            text.append("\\%03d".formatted(Byte.toUnsignedInt(each)));
        }
        return text.toString();
    }

    private NodeCertificate certificate(Role role) {
        return new NodeCertificate(fleet.tls(), role, List.of());
    }
}
