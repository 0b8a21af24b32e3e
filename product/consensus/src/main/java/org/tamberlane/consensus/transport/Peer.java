package org.tamberlane.consensus.transport;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.ReadIndexReplyProto;
import org.apache.ratis.proto.RaftProtos.ReadIndexRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc.RaftServerProtocolServiceBlockingStub;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc.RaftServerProtocolServiceFutureStub;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.ListenableFuture;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.ClientInterceptor;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.apache.ratis.util.NettyUtils;

/** The connections to another replica, whose answers arrive on the Raft thread. Safe for any thread. */
final class Peer {
    private static final Duration CALL_LIMIT = Duration.ofSeconds(3);
    /** A chunk takes less even at 40 KB a second. */
    private static final Duration CHUNK_LIMIT = Duration.ofSeconds(30);

    private final Strain strain;
    private final NettyChannelBuilder dialling;
    private volatile ManagedChannel main;

    /** Heartbeats have a connection of their own, so that they wait behind no large entry. */
    private volatile ManagedChannel heartbeats;

    private volatile long chunkNanos = System.nanoTime() - CHUNK_LIMIT.toNanos();
    private boolean closed;

    Peer(String address, SslContext tls, EventLoopGroup loop, ClientInterceptor origins, Strain strain) {
        this.strain = strain;
        dialling = NettyChannelBuilder.forTarget(address)
                .proxyDetector(_ -> null)
                .sslContext(tls)
                .channelType(NettyUtils.getSocketChannelClass(loop))
                .eventLoopGroup(loop)
                .directExecutor()
                .intercept(origins)
                .disableRetry()
                // A fixed window, or gRPC would ping the peer after each answer to size it.
                .flowControlWindow(NettyChannelBuilder.DEFAULT_FLOW_CONTROL_WINDOW);
        main = dialling.build();
        heartbeats = dialling.build();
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

    Future<RequestVoteReplyProto> requestVote(RequestVoteRequestProto request) {
        return send().requestVote(request);
    }

    CompletableFuture<ReadIndexReplyProto> readIndex(ReadIndexRequestProto request) {
        ListenableFuture<ReadIndexReplyProto> answer = send().readIndex(request);
        var done = new CompletableFuture<Void>();
        answer.addListener(() -> done.complete(null), Runnable::run);
        return done.thenApply(_ -> answer.resultNow());
    }

    /** The connection has taken a chunk of a snapshot or of a long stretch of log, or brought the answer to one. */
    void onChunk() {
        chunkNanos = System.nanoTime();
    }

    /** If so, calls may time out behind its chunks although the connection works. */
    boolean isTransferring() {
        return System.nanoTime() - chunkNanos < CHUNK_LIMIT.toNanos();
    }

    /** The transfer has arrived or broken off. */
    void onTransferEnd() {
        chunkNanos = System.nanoTime() - CHUNK_LIMIT.toNanos();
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
            main = dialling.build();
            heartbeats = dialling.build();
        }
    }

    synchronized void close() {
        closed = true;
        redial();
    }

    private long callLimitMillis() {
        return CALL_LIMIT.plus(strain.electionSlack()).toMillis();
    }

    private RaftServerProtocolServiceFutureStub send() {
        return RaftServerProtocolServiceGrpc.newFutureStub(main)
                .withDeadlineAfter(callLimitMillis(), TimeUnit.MILLISECONDS);
    }
}
