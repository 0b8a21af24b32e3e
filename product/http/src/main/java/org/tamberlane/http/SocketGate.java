package org.tamberlane.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.UnixChannel;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tamberlane.http.arrival.PollClock;
import org.tamberlane.http.arrival.SocketClock;
import org.tamberlane.http.guard.DeadlineRing;

/** Sits next to the socket, below TLS. It dates the bytes that come in, and holds those going out to their deadline. */
@SuppressWarnings("FutureReturnValueIgnored")
final class SocketGate extends ChannelDuplexHandler {
    /** A read this large may have left bytes behind: in the socket, or with a sender whose window had closed. */
    private static final int BACKED_UP_BYTES = 48 * 1024;

    private final Channel channel;
    private final SocketClock clock;
    private final @Nullable DeadlineRing ring;
    private final boolean encrypted;
    private @Nullable ByteBuf ciphertext;
    private long lastReadArrivalNanos;

    SocketGate(
            Channel channel,
            PollClock polls,
            long earliestArrivalNanos,
            @Nullable DeadlineRing ring,
            boolean encrypted) {
        this.channel = channel;
        this.clock = new SocketClock(polls, earliestArrivalNanos, System.nanoTime());
        this.ring = ring;
        this.encrypted = encrypted;
    }

    /** For the bytes last read, which TLS may pass on a little later. */
    long earliestArrivalNanos() {
        return lastReadArrivalNanos;
    }

    void setReading(boolean reading) {
        if (reading != channel.config().isAutoRead()) {
            clock.distrustPollsUntil(System.nanoTime() + (reading ? 0 : Long.MAX_VALUE / 2));
            channel.config().setAutoRead(reading);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        lastReadArrivalNanos = clock.earliestArrivalNanos();
        if (((ByteBuf) bytes).readableBytes() >= BACKED_UP_BYTES
                && channel.config().isAutoRead()) {
            clock.distrustPollsUntil(System.nanoTime());
        }
        context.fireChannelRead(bytes);
    }

    /** Flushes what was written so far, TLS's own messages included, and says whether the kernel took it all. */
    boolean clear() {
        ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
        if (unsent != null && unsent.totalPendingWriteBytes() > 0) {
            channel.flush();
        }
        return unsent != null && unsent.totalPendingWriteBytes() == 0 && channel.isActive();
    }

    /** Takes over {@code response}. Returns false if none of it was sent, or ever will be. Requires {@link #clear}. */
    boolean sendBefore(long deadlineNanos, ByteBuf response) {
        if (System.nanoTime() - deadlineNanos >= 0) {
            response.release();
            return false;
        }
        ByteBuf bytes = encrypted ? encrypt(response) : response;
        boolean sent = transmit(deadlineNanos, bytes);
        if (!sent && encrypted) {
            below().close(); // TLS can't skip a record, so nothing more can be said on this connection.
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
        ChannelHandlerContext below = below();
        ChannelFuture written = below.write(bytes);
        if (encrypted && System.nanoTime() - deadlineNanos >= 0) {
            return false;
        }
        below.flush();
        if (!written.isDone()) {
            // The socket's buffer is full. A response that is cut short is no bid, but a slow one would be late.
            Runnable cutShort = () -> {
                if (!written.isDone()) {
                    below.close();
                }
            };
            channel.eventLoop().schedule(cutShort, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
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
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
        if (ciphertext == null) {
            context.write(bytes, promise);
            return;
        }
        ciphertext.writeBytes((ByteBuf) bytes);
        ((ByteBuf) bytes).release();
        promise.trySuccess();
    }

    private ChannelHandlerContext below() {
        return channel.pipeline().firstContext();
    }
}
