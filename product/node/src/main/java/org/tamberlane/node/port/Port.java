package org.tamberlane.node.port;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetSocketAddress;
import java.util.function.BiConsumer;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.Address;

/** Opens a listening socket, whose connections all count against a {@link ConnectionLimit}. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Port {
    private Port() {}

    /** Hands each connection to {@code serve} until the loop ends, and returns the port's number. */
    public static int open(
            Address address,
            EventLoopGroup loop,
            ConnectionLimit limit,
            BiConsumer<Channel, ConnectionLimit.Place> serve) {
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(limit.acceptsAtOnce()))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        serve.accept(channel, admit(channel, limit));
                    }
                })
                .bind(address.resolve())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new UserError(
                    "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
        }
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    /** Counts a connection against a limit until it closes. */
    public static ConnectionLimit.Place admit(Channel channel, ConnectionLimit limit) {
        ConnectionLimit.Place place = limit.admit(channel.remoteAddress(), () -> closeAtOnce(channel));
        channel.closeFuture().addListener(_ -> place.leave());
        return place;
    }

    /** Passes over TLS, which would keep the socket for seconds to say goodbye to a peer that does not read. */
    public static void closeAtOnce(Channel channel) {
        channel.eventLoop().execute(() -> channel.unsafe().close(channel.voidPromise()));
    }
}
