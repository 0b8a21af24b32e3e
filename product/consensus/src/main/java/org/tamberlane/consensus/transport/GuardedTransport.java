package org.tamberlane.consensus.transport;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.tamberlane.consensus.ReplicaSettings;

/**
 * Ratis's gRPC transport with mutual TLS, and a {@link ShardGuard} on the way in and out. Peers are dialled at the
 * addresses in this replica's settings, not those in the log. Ratis's own client and admin calls are refused.
 */
public final class GuardedTransport implements ServerFactory, AutoCloseable {
    private final ReplicaSettings settings;
    private final Map<RaftGroupId, ShardGuard> guardsByGroup = new ConcurrentHashMap<>();
    private final Parameters parameters = new Parameters();
    private final RaftPort port = new RaftPort();
    private @Nullable GrpcServicesImpl grpc;

    public GuardedTransport(ReplicaSettings settings) {
        this.settings = settings;
    }

    /** Lets in messages for a shard, once Ratis has read its disk. */
    public void admit(ShardGuard guard) {
        guardsByGroup.put(guard.folder().groupId(), guard);
    }

    /** Selects this transport, and returns the parameters to build the server with. */
    public Parameters install(RaftProperties properties) {
        RaftConfigKeys.Rpc.setType(properties, getRpcType());
        ReplicaSettings.Tls tls = settings.tls();
        GrpcConfigKeys.TLS.setConf(parameters, new GrpcTlsConfig(tls.keys(), tls.peers(), true));
        GrpcConfigKeys.Server.setServicesCustomizer(parameters, port);
        parameters.put(getRpcType().name(), this, GuardedTransport.class);
        return parameters;
    }

    /** Starts asking one peer for its testimony. */
    public Prober probe(String peer) {
        return new Prober(settings.name(), peer, guardsByGroup.values(), grpc());
    }

    @Override
    public RpcType getRpcType() {
        return new GuardedRpcType();
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
        Pipeline pipeline = new Pipeline();
        LeaderState watched = intercept(LeaderState.class, (method, arguments) -> {
            if (arguments.length == 2 && arguments[1] instanceof AppendEntriesReplyProto reply) {
                pipeline.onHeard();
                if (!reply.getIsHearbeat()) {
                    pipeline.onAnswered(reply.getServerReply().getCallId(), System.nanoTime());
                }
            }
            return method.invoke(leader, arguments);
        });
        return new RewindingAppender(server, watched, follower, pipeline);
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        RaftServer inbound = intercept(RaftServer.class, (method, arguments) -> receive(server, method, arguments));
        grpc = (GrpcServicesImpl) new GrpcFactory(parameters).newRaftServerRpc(inbound);
        return intercept(RaftServerRpc.class, this::send);
    }

    /** After the server. */
    @Override
    public void close() {
        port.close();
    }

    GrpcServicesImpl grpc() {
        return Objects.requireNonNull(grpc);
    }

    private @Nullable Object receive(RaftServer server, Method method, Object[] arguments) throws Exception {
        return switch (arguments.length == 1 ? arguments[0] : method) {
            case AppendEntriesRequestProto request ->
                guard(request.getServerRequest()).onAppend(request, server);
            case RequestVoteRequestProto request ->
                guard(request.getServerRequest()).onVoteRequest(request, server);
            case InstallSnapshotRequestProto request ->
                guard(request.getServerRequest()).onSnapshot(request, server);
            case StartLeaderElectionRequestProto request ->
                guard(request.getServerRequest()).onHandOver(request, server);
            case RaftClientRequest _ -> throw new IOException("This port takes only messages between replicas");
            default -> method.invoke(server, arguments);
        };
    }

    private @Nullable Object send(Method method, Object[] arguments) throws Exception {
        return switch (arguments.length == 1 ? arguments[0] : method) {
            case RequestVoteRequestProto request ->
                guard(request.getServerRequest()).askForVote(request, grpc());
            case Collection<?> peers ->
                method.invoke(
                        grpc(),
                        peers.stream().map(peer -> routed((RaftPeer) peer)).toList());
            default -> method.invoke(grpc(), arguments);
        };
    }

    private RaftPeer routed(RaftPeer peer) {
        String address = settings.members().getOrDefault(peer.getId().toString(), peer.getAddress());
        return RaftPeer.newBuilder(peer).setAddress(address).build();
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
