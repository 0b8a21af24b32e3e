package org.tamberlane.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Sends heartbeats, and closes a connection that has gone silent. Left alone, TCP would back off for longer the longer
 * a partition lasts. It counts its own ticks rather than time, so a pause of this process is not blamed on the peer.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class SilenceWatch extends ChannelInboundHandlerAdapter {
    private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int SILENT_TICKS_ALLOWED = 2;

    private final Runnable heartbeat;
    private final IntConsumer onRead;
    private int silentTicks;

    SilenceWatch(Runnable heartbeat, IntConsumer onRead) {
        this.onRead = onRead;
        this.heartbeat = heartbeat;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        scheduleTick(context);
        context.fireChannelActive();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        silentTicks = 0;
        onRead.accept(((ByteBuf) bytes).readableBytes());
        context.fireChannelRead(bytes);
    }

    /** On the next whole second, so that one wake-up serves all of a process's links. */
    private void scheduleTick(ChannelHandlerContext context) {
        long waitNanos = TICK_NANOS - Math.floorMod(System.nanoTime(), TICK_NANOS);
        context.executor().schedule(() -> tick(context), waitNanos, TimeUnit.NANOSECONDS);
    }

    private void tick(ChannelHandlerContext context) {
        if (++silentTicks > SILENT_TICKS_ALLOWED) {
            context.close();
        } else if (context.channel().isActive()) {
            scheduleTick(context);
            heartbeat.run();
        }
    }
}
