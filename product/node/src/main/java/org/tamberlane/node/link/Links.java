package org.tamberlane.node.link;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.port.ConnectionLimit;
import org.tamberlane.node.port.Port;
import org.tamberlane.node.port.Turns;
import org.tamberlane.node.tls.NodeCertificate;

/**
 * A node's connections to other nodes, over mutual TLS. A peer is admitted, at whatever address it is reached, by a
 * certificate from the fleet's authority for a role that {@link Role#callers talks with} this one. One thread serves
 * them all. Anyone can begin a handshake at a port, so another thread accepts, and hands over only those that it admits.
 */
public final class Links implements AutoCloseable {
    /** Shorter than the kernel's first repeat of a lost SYN, so that dialling never backs off. */
    private static final int CONNECT_TIMEOUT_MILLIS = 800;

    /** Anyone can begin one, and make it hold about 100 KB. */
    private static final int MOST_HANDSHAKES = 2_048;

    private final SslContext serverTls;
    private final SslContext clientTls;
    private final Turns turns = new Turns();
    private final EventLoopGroup loop;
    private final List<EventLoopGroup> doors = new CopyOnWriteArrayList<>();

    public Links(NodeCertificate certificate) {
        this(certificate, certificate.role().callees());
    }

    /** Links that dial only nodes in these roles. */
    public Links(NodeCertificate certificate, Set<Role> callees) {
        Role role = certificate.role();
        try {
            serverTls = finish(
                    SslContextBuilder.forServer(certificate.keys()).clientAuth(ClientAuth.REQUIRE),
                    certificate.trusting(role.callers()));
            clientTls = finish(
                    SslContextBuilder.forClient().keyManager(certificate.keys()).endpointIdentificationAlgorithm(null),
                    certificate.trusting(callees));
        } catch (SSLException | IllegalArgumentException e) {
            throw new UserError("tls: " + e.getMessage(), e);
        }
        loop = new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("links", true), turns);
    }

    private static SslContext finish(SslContextBuilder builder, TrustManager peers) throws SSLException {
        return builder.protocols("TLSv1.3")
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        FramedLink.LANES))
                .trustManager(peers)
                .build();
    }

    /** The thread that calls every listener. State that only it touches needs no lock. */
    public ScheduledExecutorService thread() {
        return loop.next();
    }

    /** From now on the thread wakes this often, and frames and timers wait for that unless bulk is on the move. */
    public void takeTurns(Duration turn) {
        turns.setLength(turn);
    }

    /** Accepts links from now until {@link #close}, and returns the port. */
    public int listen(Address address, LinkListener listener) {
        return listen(address, null, listener);
    }

    /** The same, but refuses a caller that asks for another node than {@code self}. */
    public int listen(Address address, @Nullable String self, LinkListener listener) {
        var handshakes = new ConnectionLimit(() -> MOST_HANDSHAKES);
        var door = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("link-handshakes", true), NioIoHandler.newFactory());
        doors.add(door);
        return Port.open(address, door, ConnectionLimit.ofFiles(1.0 / 2, 8192), (channel, place) -> {
            ConnectionLimit.Place handshake = Port.admit(channel, handshakes);
            FramedLink.install(channel, serverTls, addressee(self), listener, loop.next(), turns, () -> {
                place.keep();
                handshake.leave();
            });
        });
    }

    /** Keeps a link open to that address, dialling again whenever it is lost. */
    public Dialer dial(Address address, LinkListener listener) {
        return dial(address, null, listener);
    }

    /** The same, but to no other node than {@code peer}, whoever has the address. */
    public Dialer dial(Address address, @Nullable String peer, LinkListener listener) {
        Dialer dialer = new Dialer(
                address,
                listener,
                loop.next(),
                own -> new Bootstrap()
                        .group(loop)
                        .channel(NioSocketChannel.class)
                        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                        .handler(initializer(peer, own)));
        dialer.connect();
        return dialer;
    }

    /** The same, over a {@link LinkPair pair of connections}. The caller must treat both dialers alike. */
    public List<Dialer> dialPair(Address address, String peer, LinkListener listener) {
        var pair = new LinkPair(listener);
        return List.of(dial(address, peer, pair.forControl()), dial(address, peer, pair.forBulk()));
    }

    /** The TLS of a link to that node, for a caller that works its socket and frames itself. */
    public SSLEngine engineFor(String peer) {
        SSLEngine engine = clientTls.newEngine(ByteBufAllocator.DEFAULT);
        new Addressee(peer).askFor(engine);
        return engine;
    }

    private static @Nullable Addressee addressee(@Nullable String node) {
        return node == null ? null : new Addressee(node);
    }

    private ChannelInitializer<Channel> initializer(@Nullable String peer, LinkListener listener) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                FramedLink.install(channel, clientTls, addressee(peer), listener, loop.next(), turns, () -> {});
            }
        };
    }

    @Override
    public void close() {
        doors.forEach(Links::stop);
        stop(loop);
    }

    private static void stop(EventLoopGroup thread) {
        thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }
}
