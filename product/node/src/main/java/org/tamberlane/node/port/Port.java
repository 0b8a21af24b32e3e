package org.tamberlane.node.port;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.util.function.BiConsumer;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.Address;

/** Opens a listening socket, whose connections all count against a {@link ConnectionLimit}. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Port {
    /** When the port began on the unbroken queue that a connection was in. It may have waited since before then. */
    public static final AttributeKey<Long> QUEUED_NANOS = AttributeKey.valueOf("queuedNanos");

    /** Asks anew for each pass how many connections to accept, since the limit on files can be lowered. */
    private static final class Accepts extends DefaultMaxMessagesRecvByteBufAllocator {
        private final ConnectionLimit limit;
        private long queueNanos = System.nanoTime();

        Accepts(ConnectionLimit limit) {
            this.limit = limit;
        }

        @Override
        @SuppressWarnings("deprecation") // Netty's own interface names the type.
        public Handle newHandle() {
            return new MaxMessageHandle() {
                private int left = 1;

                @Override
                public void reset(ChannelConfig config) {
                    super.reset(config);
                    if (left > 0) {
                        // The last pass emptied the queue.
                        queueNanos = System.nanoTime();
                    }
                    left = limit.acceptsAtOnce();
                }

                @Override
                public int guess() {
                    return 0;
                }

                @Override
                public boolean continueReading() {
                    return --left > 0;
                }
            };
        }
    }

    private Port() {}

    /** Hands each connection to {@code serve} until the loop ends, and returns the port's number. */
    public static int open(
            Address address,
            EventLoopGroup loop,
            ConnectionLimit limit,
            BiConsumer<Channel, ConnectionLimit.Place> serve) {
        var accepts = new Accepts(limit);
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.RECVBUF_ALLOCATOR, accepts)
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object accepted) {
                        ((Channel) accepted).attr(QUEUED_NANOS).set(accepts.queueNanos);
                        context.fireChannelRead(accepted);
                    }
                })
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
