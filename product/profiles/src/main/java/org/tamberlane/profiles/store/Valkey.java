package org.tamberlane.profiles.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lettuce.core.AbstractRedisClient;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SocketOptions;
import io.lettuce.core.SslOptions;
import io.lettuce.core.TimeoutOptions;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.async.RedisClusterAsyncCommands;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.DefaultEventLoopGroupProvider;
import io.lettuce.core.resource.Delay;
import io.lettuce.core.resource.Transports;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.Secret;
import org.tamberlane.node.config.StoreConfig;

/**
 * A connection to Valkey or Redis, and the keys in it. They fall in <em>buckets</em>, each of which lies on one server and has its
 * own {@link Seal}. So one command reads a profile and what vouches for it. A single server has one bucket.
 */
public final class Valkey implements StoreReader {
    /** Enough to spread evenly over a few dozen servers. */
    private static final int CLUSTER_BUCKETS = 256;

    /** A frozen server would otherwise fill the heap with commands that have timed out. */
    private static final int MOST_UNANSWERED = 10_000;

    static final byte[] NOTHING = {};

    // No name is as long as a user's eight bytes.
    static final String SEAL = "seal";
    static final String TOKEN = "token";
    static final String PROGRESS = "fed";
    static final String FEEDER = "feeder";
    static final String OWNER = "owner";
    static final String COUNT = "count";
    static final String CATALOG = "lists";
    static final String PRUNED = "pruned";

    /** It never exists. */
    static final String ABSENT = "absent";

    private final DefaultEventLoopGroupProvider loops = new DefaultEventLoopGroupProvider(1);
    private final ScheduledExecutorService thread =
            loops.allocate(Transports.eventLoopGroupClass()).next();
    private final ClientResources resources = ClientResources.builder()
            .eventLoopGroupProvider(loops)
            .computationThreadPoolSize(2)
            .reconnectDelay(Delay.constant(Duration.ofMillis(200)))
            .build();
    private final List<AbstractRedisClient> clients = new ArrayList<>();
    private final List<byte[]> prefixes;
    private final RedisURI firstUri;
    private final StoreConfig config;
    final RedisClusterAsyncCommands<byte[], byte[]> commands;

    /** Blocks until it has connected, and throws if it can't. */
    public Valkey(StoreConfig config) {
        this.config = config;
        try {
            List<RedisURI> uris = config.addresses().stream()
                    .map(address -> uri(address, config))
                    .toList();
            firstUri = uris.getFirst();
            ClientOptions options = options(config);
            RedisClusterAsyncCommands<byte[], byte[]> single =
                    uris.size() == 1 ? connectUnlessCluster(uris.getFirst(), options) : null;
            commands = single != null ? single : connectToCluster(uris, options);
            prefixes = single != null
                    ? List.of("tl:".getBytes(US_ASCII))
                    : IntStream.range(0, CLUSTER_BUCKETS)
                            .mapToObj(bucket -> "tl{%02x}".formatted(bucket).getBytes(US_ASCII))
                            .toList();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    @Override
    public ScheduledExecutorService thread() {
        return thread;
    }

    @Override
    public CompletableFuture<?> lookUp(long[] users, int count, Finds finds) {
        List<CompletableFuture<?>> reads = new ArrayList<>();
        placesByBucket(users, count).forEach((bucket, places) -> {
            var keys = new byte[1 + places.size()][];
            Arrays.setAll(keys, i -> i == 0 ? key(bucket, SEAL) : key(users[places.getInt(i - 1)]));
            reads.add(commands.mget(keys).toCompletableFuture().thenAccept(values -> {
                Seal seal = Seal.decode(values.getFirst().getValueOrElse(NOTHING));
                for (int i = 0; i < places.size(); i++) {
                    finds.found(places.getInt(i), values.get(1 + i).getValueOrElse(NOTHING), seal);
                }
            }));
        });
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public CompletableFuture<byte[]> catalog() {
        return get(0, CATALOG);
    }

    @Override
    public CompletableFuture<Owner> owner() {
        return get(0, OWNER).thenApply(Owner::decode);
    }

    /** A cluster's slots move, which only Lettuce follows. */
    @Override
    public boolean hasLines() {
        return buckets() == 1;
    }

    @Override
    public Line openLine() throws IOException {
        CompletableFuture<byte[]> owner = CompletableFuture.completedFuture(OWNER)
                .thenComposeAsync(name -> get(0, name), thread)
                .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        try {
            return new ValkeyLine(config, this, owner.join());
        } catch (CompletionException e) {
            throw new IOException("the store does not say whose it is", e);
        }
    }

    @Override
    public void close() {
        clients.forEach(Valkey::shutDown);
        var _ = resources.shutdown(0, 1, TimeUnit.SECONDS);
        var _ = loops.shutdown(0, 1, TimeUnit.SECONDS);
    }

    /** Lettuce may never finish closing a cluster that has a dead node. What it leaves open ends with the threads. */
    static void shutDown(AbstractRedisClient client) {
        client.shutdownAsync(0, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .handle((_, _) -> true)
                .completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    int buckets() {
        return prefixes.size();
    }

    Map<Integer, IntArrayList> placesByBucket(long[] users, int count) {
        Map<Integer, IntArrayList> places = new HashMap<>();
        for (int place = 0; place < count; place++) {
            places.computeIfAbsent(bucketOf(users[place]), _ -> new IntArrayList())
                    .add(place);
        }
        return places;
    }

    CompletableFuture<byte[]> get(int bucket, String name) {
        return commands.get(key(bucket, name))
                .toCompletableFuture()
                .thenApply(value -> Objects.requireNonNullElse(value, NOTHING));
    }

    /** As a new connection finds it, since an open one outlives a move of the address. A cluster tells of its own moves. */
    CompletableFuture<byte[]> getAnew(String name) {
        if (!(clients.getFirst() instanceof RedisClient single)) {
            return get(0, name);
        }
        return single.connectAsync(ByteArrayCodec.INSTANCE, firstUri)
                .toCompletableFuture()
                .thenCompose(connection -> connection.async().get(key(0, name)).whenComplete((_, _) -> {
                    var _ = connection.closeAsync();
                }))
                .thenApply(value -> Objects.requireNonNullElse(value, NOTHING));
    }

    byte[] key(long user) {
        byte[] prefix = prefixes.get(bucketOf(user));
        return ByteBuffer.allocate(prefix.length + Long.BYTES)
                .put(prefix)
                .putLong(user)
                .array();
    }

    byte[] key(int bucket, String name) {
        byte[] prefix = prefixes.get(bucket);
        return ByteBuffer.allocate(prefix.length + name.length())
                .put(prefix)
                .put(name.getBytes(US_ASCII))
                .array();
    }

    /** The user whose key this is, if it is one's. */
    LongStream userOf(byte[] key) {
        return key.length < Long.BYTES
                ? LongStream.empty()
                : LongStream.of(ByteBuffer.wrap(key).getLong(key.length - Long.BYTES))
                        .filter(user -> Arrays.equals(key, key(user)));
    }

    int bucketOf(long user) {
        return (int) user & (buckets() - 1);
    }

    private @Nullable RedisClusterAsyncCommands<byte[], byte[]> connectUnlessCluster(
            RedisURI uri, ClientOptions options) {
        RedisClient client = RedisClient.create(resources, uri);
        clients.add(client);
        client.setOptions(options);
        var connection = client.connect(ByteArrayCodec.INSTANCE);
        if (connection.sync().info("cluster").contains("cluster_enabled:1")) {
            shutDown(client);
            clients.remove(client);
            return null;
        }
        return connection.async();
    }

    private RedisClusterAsyncCommands<byte[], byte[]> connectToCluster(List<RedisURI> uris, ClientOptions options) {
        RedisClusterClient client = RedisClusterClient.create(resources, uris);
        clients.add(client);
        client.setOptions(ClusterClientOptions.builder(options)
                // A dead primary that has been replaced is no longer asked.
                .nodeFilter(node -> !node.is(RedisClusterNode.NodeFlag.FAIL))
                .topologyRefreshOptions(ClusterTopologyRefreshOptions.builder()
                        .adaptiveRefreshTriggersTimeout(PATIENCE)
                        .enablePeriodicRefresh(Duration.ofSeconds(10))
                        .build())
                .build());
        return client.connect(ByteArrayCodec.INSTANCE).async();
    }

    private static RedisURI uri(Address address, StoreConfig config) {
        RedisURI.Builder uri = RedisURI.Builder.redis(address.host(), address.port())
                .withSsl(config.tls())
                .withTimeout(PATIENCE.multipliedBy(3));
        Secret password = config.password();
        return (password == null ? uri : uri.withAuthentication(config.user(), password.text())).build();
    }

    private static ClientOptions options(StoreConfig config) {
        SslOptions.Builder tls = SslOptions.builder();
        Optional.ofNullable(config.caFile()).ifPresent(file -> tls.trustManager(file.toFile()));
        return ClientOptions.builder()
                .sslOptions(tls.build())
                .socketOptions(SocketOptions.builder().connectTimeout(PATIENCE).build())
                .timeoutOptions(TimeoutOptions.enabled(PATIENCE))
                .requestQueueSize(MOST_UNANSWERED)
                .build();
    }
}
