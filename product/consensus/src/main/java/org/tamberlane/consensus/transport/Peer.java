package org.tamberlane.consensus.transport;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import org.apache.ratis.proto.RaftProtos.ReadIndexReplyProto;
import org.apache.ratis.proto.RaftProtos.ReadIndexRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc.RaftServerProtocolServiceBlockingStub;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc.RaftServerProtocolServiceFutureStub;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.ListenableFuture;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.ClientInterceptor;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelFactory;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.ReflectiveChannelFactory;
import org.apache.ratis.thirdparty.io.netty.channel.socket.SocketChannel;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.apache.ratis.util.NettyUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections to another replica, whose answers arrive on the Raft thread. Safe for any thread. */
final class Peer {
    private static final Logger LOG = LoggerFactory.getLogger(Peer.class);
    private static final Duration CALL_LIMIT = Duration.ofSeconds(3);

    /** A new dial loses what is on its way, so a transfer is worth waiting out a stall for. */
    private static final Duration TRANSFER_STALL = Duration.ofSeconds(30);

    /** gRPC logs a stack trace at each failed look-up of a name, where the {@link Prober} says so once. */
    private static final java.util.logging.Logger CHANNEL_LOG =
            java.util.logging.Logger.getLogger("org.apache.ratis.thirdparty.io.grpc.internal.ManagedChannelImpl");

    static {
        CHANNEL_LOG.setLevel(Level.SEVERE);
    }

    private final Strain strain;
    private final Set<Object> transfers = ConcurrentHashMap.newKeySet();
    private final NettyChannelBuilder dialling;
    private final ChannelFactory<SocketChannel> sockets;
    private volatile ManagedChannel main;

    /** Heartbeats have a connection of their own, so that they wait behind no large entry. */
    private volatile ManagedChannel heartbeats;

    /** When the main connection last brought anything, such as {@link Receipts}. */
    private volatile long heardNanos = System.nanoTime() - TRANSFER_STALL.toNanos();

    private boolean closed;

    Peer(String address, SslContext tls, EventLoopGroup loop, ClientInterceptor origins, Strain strain) {
        this.strain = strain;
        sockets = new ReflectiveChannelFactory<>(NettyUtils.getSocketChannelClass(loop));
        dialling = NettyChannelBuilder.forTarget(address)
                .proxyDetector(_ -> null)
                .sslContext(tls)
                .eventLoopGroup(loop)
                .directExecutor()
                .intercept(origins)
                .disableRetry()
                // A fixed window, or gRPC would ping the peer after each answer to size it.
                .flowControlWindow(NettyChannelBuilder.DEFAULT_FLOW_CONTROL_WINDOW);
        main = dial(this::watchedSocket);
        heartbeats = dial(sockets);
    }

    Channel main() {
        return main;
    }

    Channel heartbeats() {
        return heartbeats;
    }

    /** For one call, which blocks. */
    RaftServerProtocolServiceBlockingStub call() {
        return RaftServerProtocolServiceGrpc.newBlockingStub(main)
                .withDeadlineAfter(callLimitMillis(), TimeUnit.MILLISECONDS);
    }

    /** @param round is added to the call's limit, as it grows with the time that the voter's disk needs */
    Future<RequestVoteReplyProto> requestVote(RequestVoteRequestProto request, Duration round) {
        return send(round).requestVote(request);
    }

    /** Never throws. If it did so at once, Ratis would never end the hand-over, and so refuse writes for good. */
    StartLeaderElectionReplyProto handOver(StartLeaderElectionRequestProto request) {
        try {
            return call().startLeaderElection(request);
        } catch (StatusRuntimeException e) {
            LOG.warn("A hand-over failed: {}", e.getMessage());
            return StartLeaderElectionReplyProto.getDefaultInstance();
        }
    }

    CompletableFuture<ReadIndexReplyProto> readIndex(ReadIndexRequestProto request) {
        ListenableFuture<ReadIndexReplyProto> answer = send(Duration.ZERO).readIndex(request);
        var done = new CompletableFuture<Void>();
        answer.addListener(() -> done.complete(null), Runnable::run);
        return done.thenApply(_ -> answer.resultNow());
    }

    /** Says whether one sender has a snapshot or much of a log on its way. */
    void setTransferring(Object sender, boolean isTransferring) {
        if (isTransferring) {
            transfers.add(sender);
        } else {
            transfers.remove(sender);
        }
    }

    /** Whether a call that has just timed out may only have waited behind others. */
    boolean seemsToWork() {
        Duration patience = transfers.isEmpty() ? CALL_LIMIT : TRANSFER_STALL;
        return System.nanoTime() - heardNanos < patience.toNanos();
    }

    /** Opens the heartbeats' connection ahead of an election, which should not wait for it. */
    void prepareToLead() {
        var _ = heartbeats.getState(true);
    }

    /** Fails every call. Left alone, gRPC would wait up to two minutes to dial a peer that had been away. */
    synchronized void redial() {
        main.shutdownNow();
        heartbeats.shutdownNow();
        if (!closed) {
            main = dial(this::watchedSocket);
            heartbeats = dial(sockets);
        }
    }

    synchronized void close() {
        closed = true;
        redial();
    }

    private ManagedChannel dial(ChannelFactory<SocketChannel> factory) {
        return dialling.channelFactory(factory).build();
    }

    private SocketChannel watchedSocket() {
        SocketChannel socket = sockets.newChannel();
        socket.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                heardNanos = System.nanoTime();
                context.fireChannelRead(bytes);
            }
        });
        return socket;
    }

    private long callLimitMillis() {
        return CALL_LIMIT.plus(strain.electionSlack()).toMillis();
    }

    private RaftServerProtocolServiceFutureStub send(Duration extra) {
        return RaftServerProtocolServiceGrpc.newFutureStub(main)
                .withDeadlineAfter(callLimitMillis() + extra.toMillis(), TimeUnit.MILLISECONDS);
    }
}
