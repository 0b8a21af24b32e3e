package org.tamberlane.http.socket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tamberlane.http.arrival.SocketClock;
import org.tamberlane.http.guard.DeadlineRing;

/** A socket served through Netty's pipeline: for TLS, and where there is no epoll. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class ChannelSocket implements ClientSocket {
    private static final int READ_BYTES = 64 * 1024;

    private final Channel channel;
    private final EventLoop loop;
    private final SocketClock clock;
    private final @Nullable DeadlineRing ring;
    private final @Nullable SslHandler tls;
    private @Nullable ByteBuf ciphertext;
    private boolean unflushed;
    /** For the bytes last read, which TLS may pass on a little later. */
    private long lastReadArrivalNanos;

    public ChannelSocket(
            Channel channel, EventLoop loop, SocketClock clock, @Nullable DeadlineRing ring, @Nullable SslContext tls) {
        this.channel = channel;
        this.loop = loop;
        this.clock = clock;
        this.ring = ring;
        // A handshake takes milliseconds, which the loop's other connections can't spare.
        this.tls = tls == null ? null : tls.newHandler(channel.alloc(), Thread::startVirtualThread);
    }

    @Override
    public void open(Listener listener) {
        channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(READ_BYTES));
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.pipeline().addLast(new BelowTls());
        if (tls != null) {
            channel.pipeline().addLast(tls);
        }
        channel.pipeline().addLast(new AboveTls(listener));
        // As a task, so that a write that fails does not take the reader from under the request being served.
        channel.closeFuture().addListener(_ -> loop.execute(listener::closed));
        loop.register(channel);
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
    public void write(byte[] bytes) {
        channel.write(Unpooled.wrappedBuffer(bytes), channel.voidPromise());
        unflushed = true;
    }

    @Override
    public void flush() {
        if (unflushed) {
            unflushed = false;
            channel.flush();
        }
    }

    @Override
    public boolean sendBefore(long deadlineNanos, ByteBuf response) {
        ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
        unflushed |= unsent != null && unsent.totalPendingWriteBytes() > 0; // TLS's own messages too.
        flush();
        if (unsent == null || unsent.totalPendingWriteBytes() > 0 || !isOpen() || hasPassed(deadlineNanos)) {
            return false;
        }
        ByteBuf copy = channel.alloc().directBuffer(response.readableBytes()).writeBytes(response);
        if (tls == null) {
            return transmit(deadlineNanos, copy);
        }
        boolean sent = transmit(deadlineNanos, encrypt(copy));
        if (!sent) {
            belowTls().close(); // TLS can't skip a record, so nothing more can be said on this connection.
        }
        return sent;
    }

    private boolean transmit(long deadlineNanos, ByteBuf bytes) {
        if (!bytes.isReadable()) { // TLS is busy with a handshake, and would send the response afterwards.
            bytes.release();
            return false;
        }
        if (ring != null && channel instanceof UnixChannel socket) {
            int sentBytes = ring.sendBefore(deadlineNanos, socket.fd().intValue(), bytes.nioBuffer());
            if (!bytes.skipBytes(sentBytes).isReadable() || sentBytes == 0) {
                bytes.release();
                return sentBytes > 0;
            }
        }
        ChannelHandlerContext below = belowTls();
        ChannelFuture written = below.write(bytes);
        if (tls != null && hasPassed(deadlineNanos)) {
            return false;
        }
        below.flush();
        if (!written.isDone()) {
            Runnable cutShort = () -> {
                if (!written.isDone()) {
                    below.close();
                }
            };
            loop.schedule(cutShort, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
        return true;
    }

    private ByteBuf encrypt(ByteBuf response) {
        ByteBuf collected = channel.alloc().directBuffer(response.readableBytes() + 128);
        ciphertext = collected;
        channel.writeAndFlush(response);
        ciphertext = null;
        return collected;
    }

    @Override
    public void finishOutput() {
        (tls == null ? channel.writeAndFlush(Unpooled.EMPTY_BUFFER) : tls.closeOutbound())
                .addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
    }

    @Override
    public void finish() {
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void close() {
        channel.close();
    }

    private ChannelHandlerContext belowTls() {
        return channel.pipeline().firstContext();
    }

    private static boolean hasPassed(long deadlineNanos) {
        return System.nanoTime() - deadlineNanos >= 0;
    }

    /** Dates each read, and catches a response's ciphertext. */
    private final class BelowTls extends ChannelDuplexHandler {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            lastReadArrivalNanos = clock.earliestArrivalNanos();
            if (((ByteBuf) bytes).readableBytes() >= BACKED_UP_BYTES
                    && channel.config().isAutoRead()) {
                clock.distrustPollsUntil(System.nanoTime());
            }
            context.fireChannelRead(bytes);
        }

        @Override
        public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
            if (ciphertext == null) {
                context.write(bytes, promise);
                return;
            }
            ciphertext.writeBytes((ByteBuf) bytes);
            ((ByteBuf) bytes).release();
            promise.trySuccess();
        }
    }

    private final class AboveTls extends ChannelInboundHandlerAdapter {
        private final Listener listener;

        AboveTls(Listener listener) {
            this.listener = listener;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            var bytes = (ByteBuf) message;
            try {
                listener.received(bytes, lastReadArrivalNanos);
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
