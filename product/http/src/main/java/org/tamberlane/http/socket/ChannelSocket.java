package org.tamberlane.http.socket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import java.util.concurrent.TimeUnit;
import org.tamberlane.http.arrival.SocketClock;

/** A socket served through Netty's pipeline, where there is no epoll. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class ChannelSocket implements ClientSocket {
    private static final int READ_BYTES = 64 * 1024;

    private final Channel channel;
    private final EventLoop loop;
    private final SocketClock clock;

    public ChannelSocket(Channel channel, EventLoop loop, SocketClock clock) {
        this.channel = channel;
        this.loop = loop;
        this.clock = clock;
    }

    @Override
    public void open(Listener listener) {
        channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(READ_BYTES));
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.config().setAutoRead(true);
        loop.register(channel);
        channel.pipeline().addLast(new Reader(listener));
        // As a task, so that a write that fails does not take the reader from under the request being served.
        channel.closeFuture().addListener(_ -> loop.execute(listener::closed));
    }

    @Override
    public boolean isOpen() {
        return channel.isActive();
    }

    @Override
    public boolean isWritable() {
        return channel.isWritable();
    }

    @Override
    public void setReading(boolean reading) {
        if (reading != channel.config().isAutoRead()) {
            clock.setWatched(reading, System.nanoTime());
            channel.config().setAutoRead(reading);
        }
    }

    @Override
    public void send(ByteBuf bytes) {
        if (bytes.isReadable()) {
            channel.writeAndFlush(copyOf(bytes), channel.voidPromise());
        }
    }

    @Override
    public boolean canSendBefore(long deadlineNanos) {
        ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
        return unsent != null
                && unsent.totalPendingWriteBytes() == 0
                && isOpen()
                && System.nanoTime() - deadlineNanos < 0;
    }

    @Override
    public boolean sendBefore(long deadlineNanos, ByteBuf response) {
        if (!canSendBefore(deadlineNanos)) {
            return false;
        }
        ChannelFuture written = channel.writeAndFlush(copyOf(response));
        if (!written.isDone()) {
            Runnable cutShort = () -> {
                if (!written.isDone()) {
                    close();
                }
            };
            loop.schedule(cutShort, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
        return true;
    }

    private ByteBuf copyOf(ByteBuf bytes) {
        return channel.alloc().directBuffer(bytes.readableBytes()).writeBytes(bytes);
    }

    @Override
    public void finishOutput() {
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
    }

    @Override
    public void finish() {
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void close() {
        channel.close();
    }

    private final class Reader extends ChannelInboundHandlerAdapter {
        private final Listener listener;

        Reader(Listener listener) {
            this.listener = listener;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            var bytes = (ByteBuf) message;
            long arrivalNanos = clock.earliestArrivalNanos();
            if (bytes.readableBytes() >= BACKED_UP_BYTES && channel.config().isAutoRead()) {
                clock.distrustPollsUntil(System.nanoTime());
            }
            try {
                listener.received(bytes, arrivalNanos);
            } finally {
                bytes.release();
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            listener.settle();
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            loop.execute(listener::settle);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ChannelInputShutdownEvent) {
                listener.inputClosed();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            SocketFailures.log(channel.remoteAddress(), cause);
            channel.close();
        }
    }
}
