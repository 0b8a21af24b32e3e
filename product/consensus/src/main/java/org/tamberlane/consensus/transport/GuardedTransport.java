package org.tamberlane.consensus.transport;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.ReadIndexRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.NettyUtils;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.node.job.Job;

/**
 * Ratis's gRPC protocol with mutual TLS on one Raft thread, and a {@link ShardGuard} on the way in and out. Peers are dialled at the
 * addresses in this replica's settings, not those in the log. Ratis's own client and admin calls are refused.
 */
public final class GuardedTransport implements ServerFactory, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GuardedTransport.class);

    private final ReplicaSettings settings;
    private final Map<RaftGroupId, ShardGuard> guardsByGroup = new ConcurrentHashMap<>();
    private final Parameters parameters = new Parameters();
    private final Map<RaftPeerId, Peer> peersById = new ConcurrentHashMap<>();
    private final EventLoopGroup loop = NettyUtils.newEventLoopGroup("raft", 1, true);
    private final Strain strain = new Strain(System.nanoTime());
    private final GrpcTlsConfig tls;
    private final SslContext clientTls;
    private final OriginHeaders origins;

    public GuardedTransport(ReplicaSettings settings, int shards, OriginHeaders origins) {
        this.origins = origins;
        this.settings = settings;
        this.tls = new GrpcTlsConfig(settings.tls().keys(), settings.tls().peers(), true);
        this.clientTls = GrpcUtil.buildSslContextForClient(tls);
        settings.members().forEach((name, address) -> addPeer(RaftPeerId.valueOf(name), address));
        var _ = new Job(
                        "strain",
                        loop,
                        Strain.INTERVAL,
                        () -> strain.tick(shards - shardsWithALeader(), System.nanoTime()))
                .startLater();
    }

    public Strain strain() {
        return strain;
    }

    /** Lets in messages for a shard, once Ratis has read its disk. */
    public void admit(ShardGuard guard) {
        guardsByGroup.put(guard.folder().groupId(), guard);
    }

    /** Selects this transport, and returns the parameters to build the server with. */
    public Parameters install(RaftProperties properties) {
        RaftConfigKeys.Rpc.setType(properties, getRpcType());
        GrpcConfigKeys.TLS.setConf(parameters, tls);
        GrpcConfigKeys.Server.setServicesCustomizer(parameters, new RaftPort(loop, origins));
        parameters.put(getRpcType().name(), this, GuardedTransport.class);
        return parameters;
    }

    /** Starts asking one peer for its testimony. */
    public Prober probe(String peer, String address) {
        addPeer(RaftPeerId.valueOf(peer), address);
        return new Prober(settings.name(), peer, guardsByGroup.values(), peer(RaftPeerId.valueOf(peer)));
    }

    /** For a node that is no member of any shard. */
    public void forget(String peer) {
        Optional.ofNullable(peersById.remove(RaftPeerId.valueOf(peer))).ifPresent(Peer::close);
    }

    @Override
    public RpcType getRpcType() {
        return new GuardedRpcType();
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
        Leadership leadership = Objects.requireNonNull(
                        guardsByGroup.get(server.getMemberId().getGroupId()))
                .leadership();
        return new Appender(server, leader, follower, leadership, peer(follower.getId()), loop.next(), strain);
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        RaftServer inbound = intercept(RaftServer.class, (method, arguments) -> receive(server, method, arguments));
        RaftServerRpc listener = new GrpcFactory(parameters).newRaftServerRpc(inbound);
        return intercept(RaftServerRpc.class, (method, arguments) -> send(listener, method, arguments));
    }

    /** After the server. */
    @Override
    public void close() {
        peersById.values().forEach(Peer::close);
        loop.shutdownGracefully(50, 1_000, TimeUnit.MILLISECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }

    private @Nullable Object receive(RaftServer server, Method method, Object[] arguments) throws Exception {
        return switch (arguments.length == 1 ? arguments[0] : method) {
            case AppendEntriesRequestProto request ->
                guard(request.getServerRequest())
                        .onAppend(request, server)
                        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(withoutTrace(failure)));
            case RequestVoteRequestProto request ->
                guard(request.getServerRequest()).onVoteRequest(request, server);
            case InstallSnapshotRequestProto request ->
                guard(request.getServerRequest()).onSnapshot(request, server);
            case StartLeaderElectionRequestProto request ->
                guard(request.getServerRequest()).onHandOver(request, server);
            case ReadIndexRequestProto request ->
                guard(request.getServerRequest()).onReadIndex(request, server);
            case RaftClientRequest _ -> throw new IOException("This port takes only messages between replicas");
            default -> method.invoke(server, arguments);
        };
    }

    private @Nullable Object send(RaftServerRpc listener, Method method, Object[] arguments) throws Exception {
        return switch (arguments.length == 1 ? arguments[0] : method.getName()) {
            case RequestVoteRequestProto request ->
                guard(request.getServerRequest()).askForVote(request, addressee(request.getServerRequest()));
            case StartLeaderElectionRequestProto request ->
                addressee(request.getServerRequest()).handOver(request);
            case ReadIndexRequestProto request ->
                addressee(request.getServerRequest()).readIndex(request);
            case String name
            when name.equals("async") ->
                intercept(RaftServerAsynchronousProtocol.class, (called, given) -> send(listener, called, given));
            case Collection<?> peers -> {
                peers.stream().map(RaftPeer.class::cast).forEach(peer -> addPeer(peer.getId(), peer.getAddress()));
                yield null;
            }
            default -> method.invoke(listener, arguments);
        };
    }

    /** Ratis sends a failure whole in a header. With the Raft thread's stack it is too long, which ends the connection. */
    private static IOException withoutTrace(Throwable failure) {
        LOG.debug("Refused an append", failure);
        var brief = new IOException(JavaUtils.unwrapCompletionException(failure).toString());
        brief.setStackTrace(new StackTraceElement[0]);
        return brief;
    }

    private int shardsWithALeader() {
        int count = 0;
        for (ShardGuard guard : guardsByGroup.values()) {
            count += guard.lacksLeader() ? 0 : 1;
        }
        return count;
    }

    private void addPeer(RaftPeerId id, String address) {
        peersById.computeIfAbsent(id, _ -> new Peer(address, clientTls, loop, origins.towards(id.toString()), strain));
    }

    private Peer addressee(RaftRpcRequestProto request) {
        return peer(RaftPeerId.valueOf(request.getReplyId()));
    }

    private Peer peer(RaftPeerId id) {
        return Objects.requireNonNull(peersById.get(id), id::toString);
    }

    private ShardGuard guard(RaftRpcRequestProto request) throws IOException {
        ShardGuard guard = guardsByGroup.get(ProtoUtils.toRaftGroupId(request.getRaftGroupId()));
        if (guard == null) {
            throw new IOException("No such shard here: this node is starting, or has fewer shards");
        }
        return guard;
    }

    private static <T> T intercept(Class<T> type, Interceptor interceptor) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, given) -> {
            try {
                return interceptor.call(method, given == null ? new Object[0] : given);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        }));
    }

    private interface Interceptor {
        @Nullable
        Object call(Method method, Object[] arguments) throws Exception;
    }
}
