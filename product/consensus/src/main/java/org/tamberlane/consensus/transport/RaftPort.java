package org.tamberlane.consensus.transport;

import java.net.SocketAddress;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.MoreExecutors;
import org.apache.ratis.thirdparty.io.grpc.Attributes;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallExecutorSupplier;
import org.apache.ratis.thirdparty.io.grpc.ServerTransportFilter;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.ServerChannel;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.Epoll;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.EpollServerSocketChannel;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioServerSocketChannel;
import org.jspecify.annotations.Nullable;
import org.tamberlane.node.port.ConnectionLimit;

/**
 * Sets up gRPC's server. Appends are taken on the Raft thread, and connections are held to a {@link ConnectionLimit}, for
 * which a replica's certificate is the key.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class RaftPort implements GrpcServices.Customizer {
    /** A peer that redialled during a partition leaves a connection behind, which must not keep its place for hours. */
    private static final long PING_SECONDS = 30;

    private final ConnectionLimit limit = ConnectionLimit.ofFiles(1.0 / 16, 512);
    private final Map<SocketAddress, ConnectionLimit.Place> placesByPeer = new ConcurrentHashMap<>();

    private final EventLoopGroup loop;
    private final OriginHeaders origins;

    /** One thread accepts and closes, so that it can't get ahead of itself. */
    RaftPort(EventLoopGroup loop, OriginHeaders origins) {
        this.origins = origins;
        this.loop = loop;
    }

    @Override
    public NettyServerBuilder customize(NettyServerBuilder builder, EnumSet<GrpcServices.Type> types) {
        return builder.channelFactory(this::newListener)
                .bossEventLoopGroup(loop)
                .workerEventLoopGroup(loop)
                .callExecutor(new ServerCallExecutorSupplier() {
                    // Other calls may wait for the disk, so they stay in gRPC's pool.
                    @Override
                    public <Q, A> @Nullable Executor getExecutor(ServerCall<Q, A> call, Metadata headers) {
                        String appends = RaftServerProtocolServiceGrpc.getAppendEntriesMethod()
                                .getFullMethodName();
                        return call.getMethodDescriptor().getFullMethodName().equals(appends)
                                ? MoreExecutors.directExecutor()
                                : null;
                    }
                })
                .intercept(origins)
                .keepAliveTime(PING_SECONDS, TimeUnit.SECONDS)
                .addTransportFilter(new ServerTransportFilter() {
                    @Override
                    public Attributes transportReady(Attributes attributes) {
                        requireInDate(Objects.requireNonNull(attributes.get(Grpc.TRANSPORT_ATTR_SSL_SESSION)));
                        ConnectionLimit.Place place = placesByPeer.get(attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
                        if (place != null) {
                            place.keep();
                        }
                        return attributes;
                    }
                });
    }

    /** A resumed session has not been through the trust manager. The exception ends the connection. */
    private static void requireInDate(SSLSession session) {
        try {
            ((X509Certificate) session.getPeerCertificates()[0]).checkValidity();
        } catch (CertificateException | SSLPeerUnverifiedException e) {
            throw new IllegalStateException("the peer's certificate is not valid now: " + e.getMessage(), e);
        }
    }

    private ServerChannel newListener() {
        // The same choice as for the loop.
        ServerChannel listener = Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
        listener.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                Channel channel = (Channel) accepted;
                CompletableFuture<Void> dropped = admit(channel);
                channel.pipeline().addFirst(new Receipts());
                context.fireChannelRead(channel);
                // Only now is it registered. It is closed beneath TLS and HTTP/2, which would wait for the peer.
                dropped.thenRun(() -> channel.unsafe().close(channel.voidPromise()));
            }
        });
        return listener;
    }

    private CompletableFuture<Void> admit(Channel channel) {
        SocketAddress peer = channel.remoteAddress();
        var dropped = new CompletableFuture<Void>();
        ConnectionLimit.Place place = limit.admit(peer, () -> dropped.complete(null));
        placesByPeer.put(peer, place);
        channel.closeFuture().addListener(_ -> {
            place.leave();
            placesByPeer.remove(peer, place);
        });
        return dropped;
    }
}
