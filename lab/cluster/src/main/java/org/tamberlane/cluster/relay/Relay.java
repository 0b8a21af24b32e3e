package org.tamberlane.cluster.relay;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.tamberlane.command.UserError;

/**
 * A wide-area network in one thread, with no need for root. It delays TCP streams between nodes, and can cut any
 * route in either direction. As with a real cut, neither end is told, and what was sent arrives after the cut heals.
 */
public final class Relay implements AutoCloseable {
    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final Set<Route> served = new HashSet<>();
    private final Set<Connection> connections = new HashSet<>();
    private final Map<Integer, LongAdder> bytesByPort = new ConcurrentHashMap<>();
    private volatile Set<Cut> cuts = Set.of();

    public Relay(List<Route> routes) {
        try {
            serve(routes);
        } catch (UserError e) {
            close();
            throw e;
        }
    }

    /** Listens on those of the routes that are new. */
    public void serve(List<Route> routes) {
        routes.stream().filter(route -> !served.contains(route)).forEach(this::listen);
    }

    public Set<Cut> cuts() {
        return cuts;
    }

    /** The bytes read from both ends of each route that has been used, by its port. */
    public Map<Integer, Long> traffic() {
        return bytesByPort.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, port -> port.getValue().sum()));
    }

    /** These, and no others, are in force once this returns. */
    public void setCuts(Set<Cut> wanted) {
        loop.submit(() -> {
                    cuts = Set.copyOf(wanted);
                    List.copyOf(connections).forEach(Connection::wake);
                })
                .syncUninterruptibly();
    }

    private void listen(Route route) {
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel client) {
                        LongAdder bytes = bytesByPort.computeIfAbsent(route.port(), _ -> new LongAdder());
                        connections.add(
                                new Connection(client, route, cut -> cuts.contains(cut), bytes, connections::remove));
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), route.port())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new UserError("cannot listen on port " + route.port() + ": "
                    + bound.cause().getMessage());
        }
        served.add(route);
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
