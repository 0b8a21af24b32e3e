package org.tamberlane.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.MetadataUtils;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.IOUtils;
import org.tamberlane.command.Ports;
import org.tamberlane.consensus.storage.OriginFile;
import org.tamberlane.consensus.transport.OriginHeaders;
import org.tamberlane.consensus.transport.ReplicaSettings;

/** Five replicas, a to e, of one shard in this process, on real sockets and files. */
final class TestCluster implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(60);
    static final String[] ALL = {"a", "b", "c", "d", "e"};

    private static final Ports PORTS = new Ports();

    final Map<String, String> members = new TreeMap<>();
    long snapshotEveryBytes = Long.MAX_VALUE;

    private final Path folder;
    private final ReplicaSettings.Tls tls;
    private final Map<String, Replica<Integer>> replicas = new ConcurrentHashMap<>();
    private final Map<String, Numbers> states = new ConcurrentHashMap<>();
    final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final List<Integer> acknowledged = new ArrayList<>();

    TestCluster(Path folder) throws Exception {
        this.folder = folder;
        Path store = folder.resolve("keys.p12");
        List<String> keytool = new ArrayList<>(
                List.of(System.getProperty("java.home") + "/bin/keytool", "-keystore", store.toString()));
        keytool.addAll(
                List.of("-genkeypair -keyalg EC -dname CN=test -ext san=ip:127.0.0.1 -storepass testing".split(" ")));
        assertThat(new ProcessBuilder(keytool).start().waitFor()).isZero();
        KeyStore keyStore = KeyStore.getInstance(store.toFile(), "testing".toCharArray());
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(keyStore, "testing".toCharArray());
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(keyStore);
        tls = new ReplicaSettings.Tls(keys.getKeyManagers()[0], trust.getTrustManagers()[0]);
        Arrays.stream(ALL).forEach(this::addMember);
    }

    void addMember(String name) {
        members.put(name, "127.0.0.1:" + PORTS.take());
    }

    TestCluster found() throws IOException {
        for (String name : ALL) {
            Replica.prepare(disk(name), name, "nothing");
            Replica.found(disk(name), 1);
        }
        return this;
    }

    void start(String... names) throws IOException {
        for (String name : names) {
            int port = Integer.parseInt(members.get(name).split(":")[1]);
            ReplicaSettings settings = new ReplicaSettings(
                    name,
                    disk(name),
                    new InetSocketAddress("127.0.0.1", port),
                    Map.copyOf(members),
                    tls,
                    snapshotEveryBytes);
            states.put(name, new Numbers());
            replicas.put(name, new Replica<>(settings, List.of(states.get(name)), failures::add));
        }
    }

    void stop(String... names) {
        Stream.of(names).map(replicas::remove).toList().stream()
                .map(replica ->
                        CompletableFuture.runAsync(() -> IOUtils.cleanup(null, replica), Thread.ofPlatform()::start))
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** As one of the replica's own history. */
    ManagedChannel dial(String name) throws IOException {
        var origin = new Metadata();
        origin.put(OriginHeaders.KEY, new OriginFile(disk(name)).read().encode());
        return NettyChannelBuilder.forTarget(members.get(name))
                .intercept(MetadataUtils.newAttachHeadersInterceptor(origin))
                .proxyDetector(_ -> null)
                .sslContext(GrpcUtil.buildSslContextForClient(new GrpcTlsConfig(tls.keys(), tls.peers(), true)))
                .build();
    }

    Path disk(String name) {
        return folder.resolve(name).resolve("log");
    }

    void wipe(String name) throws IOException {
        FileUtils.deleteFully(disk(name));
    }

    /** Copies a disk, and returns what puts the copy back. */
    AutoCloseable copyDisk(String name) throws IOException {
        Path copy = folder.resolve(name + "-copy");
        try (Stream<Path> paths = Files.walk(disk(name))) {
            for (Path path : paths.toList()) {
                Files.copy(path, copy.resolve(disk(name).relativize(path)));
            }
        }
        return () -> {
            wipe(name);
            Files.move(copy, disk(name));
        };
    }

    ReplicatedLog<Integer> log(String name) {
        return replicas.get(name).log(0);
    }

    /** Has every running replica take up the present list of nodes. */
    void relist() {
        replicas.keySet().forEach(this::relist);
    }

    void relist(String name) {
        replicas.get(name).follow(Map.copyOf(members));
    }

    boolean isCutOff(String name) {
        return replicas.get(name).isCutOffFrom(List.of(ALL));
    }

    /** Has the leader probe a peer now. */
    void doubt(String peer) {
        replicas.get(leader()).doubt(peer);
    }

    Numbers state(String name) {
        return states.get(name);
    }

    String leaderIfAny() {
        return replicas.keySet().stream()
                .filter(name -> log(name).leadingTerm().isPresent())
                .findAny()
                .orElse(null);
    }

    String leader() {
        return await().atMost(PATIENCE).until(this::leaderIfAny, Objects::nonNull);
    }

    String[] followers() {
        String leader = leader();
        return replicas.keySet().stream()
                .filter(name -> !name.equals(leader))
                .sorted()
                .toArray(String[]::new);
    }

    /** Commits fresh numbers, repeating any that a change of leader leaves in doubt. */
    void commit(int count, int entryBytes) {
        int goal = acknowledged.size() + count;
        await().atMost(PATIENCE).pollInSameThread().ignoreExceptions().until(() -> {
            ReplicatedLog<Integer> log = log(leader());
            long term = log.leadingTerm().orElseThrow();
            List<CompletableFuture<Integer>> results = new ArrayList<>();
            for (int number = acknowledged.size(); number < Math.min(goal, acknowledged.size() + 1500); number++) {
                results.add(log.append(
                        term, ByteBuffer.allocate(entryBytes).putInt(number).array()));
            }
            for (CompletableFuture<Integer> result : results) {
                result.get(20, TimeUnit.SECONDS);
                acknowledged.add(acknowledged.size());
            }
            return acknowledged.size() == goal;
        });
    }

    /** Every running replica answers a read, with all that was acknowledged, in the same order. */
    void assertNothingLost() {
        await().atMost(PATIENCE).ignoreExceptions().untilAsserted(() -> {
            for (String name : replicas.keySet()) {
                log(name).awaitCurrent().get();
            }
        });
        for (String name : replicas.keySet()) {
            assertThat(state(name).all().stream().distinct().toList()).as(name).isEqualTo(acknowledged);
        }
        assertThat(failures).isEmpty();
    }

    @Override
    public void close() {
        stop(replicas.keySet().toArray(String[]::new));
    }
}
