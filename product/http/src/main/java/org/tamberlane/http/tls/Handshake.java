package org.tamberlane.http.tls;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import org.tamberlane.http.arrival.SocketClock;
import org.tamberlane.http.socket.SocketFailures;

/**
 * Has Netty's handler do one connection's handshake, and then takes the connection off the loop again. The handler is
 * given a record at a time, so that it never holds any of the first request.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Handshake extends ByteToMessageDecoder {
    private static final int HEADER_BYTES = 5;
    private static final int FIRST_RECORD_TYPE = 20;
    private static final int LAST_RECORD_TYPE = 23;

    private final Channel channel;
    private final SslHandler tls;
    private final SocketClock clock;
    private final Promise<Session> session;
    private final ByteBuf unread = Unpooled.buffer(0);
    private long earliestArrivalNanos;

    private Handshake(Channel channel, SslHandler tls, SocketClock clock, Promise<Session> session) {
        this.channel = channel;
        this.tls = tls;
        this.clock = clock;
        this.session = session;
    }

    /** Call it on the loop's thread. If the result fails, the channel is closed. */
    public static Future<Session> start(Channel channel, EventLoop loop, SocketClock clock, SslContext tls) {
        var handshake = new Handshake(channel, tls.newHandler(channel.alloc()), clock, loop.newPromise());
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.pipeline().addLast(handshake, handshake.tls, handshake.new Outcome());
        Promise<Session> session = handshake.session;
        loop.register(channel);
        channel.closeFuture().addListener(_ -> {
            if (!session.isDone()) {
                session.setFailure(new ClosedChannelException());
            }
        });
        return session;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (tls.handshakeFuture().isDone()) {
            unread.writeBytes(in);
        } else if (in.readableBytes() >= HEADER_BYTES) {
            earliestArrivalNanos = clock.earliestArrivalNanos();
            int type = in.getByte(in.readerIndex());
            int length = type < FIRST_RECORD_TYPE || type > LAST_RECORD_TYPE
                    ? in.readableBytes() // Not TLS, which is for the handler to say.
                    : HEADER_BYTES + in.getUnsignedShort(in.readerIndex() + 3);
            if (in.isReadable(length)) {
                out.add(in.readRetainedSlice(length));
            }
        }
    }

    private void leaveLoop() {
        channel.config().setAutoRead(false);
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER)
                .addListener(_ -> channel.deregister().addListener(_ -> handOver()));
    }

    private void handOver() {
        if (channel.isOpen()) {
            ReferenceCountUtil.retain(tls.engine());
            while (channel.pipeline().last() != null) {
                channel.pipeline().removeLast();
            }
            session.setSuccess(new Session(tls.engine(), unread, earliestArrivalNanos));
        }
    }

    private final class Outcome extends ChannelInboundHandlerAdapter {
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
                context.executor().execute(Handshake.this::leaveLoop); // After the rest of this read.
            } else if (event instanceof ChannelInputShutdownEvent
                    && !tls.handshakeFuture().isSuccess()) {
                channel.close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            SocketFailures.log(channel.remoteAddress(), cause);
            channel.close();
        }
    }
}
