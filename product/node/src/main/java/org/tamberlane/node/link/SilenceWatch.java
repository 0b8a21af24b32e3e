package org.tamberlane.node.link;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Sends heartbeats, and closes a connection that has gone silent. Left alone, TCP would back off for longer the longer
 * a partition lasts. It counts its own ticks rather than time, so a pause of this process is not blamed on the peer.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class SilenceWatch extends ChannelInboundHandlerAdapter {
    private static final long TICK_MILLIS = 500;
    private static final int SILENT_TICKS_ALLOWED = 5;

    private final Runnable heartbeat;
    private int silentTicks;

    SilenceWatch(Runnable heartbeat) {
        this.heartbeat = heartbeat;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Future<?> ticks = context.executor()
                .scheduleWithFixedDelay(() -> tick(context), TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        context.channel().closeFuture().addListener(_ -> ticks.cancel(false));
        context.fireChannelActive();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        silentTicks = 0;
        context.fireChannelRead(bytes);
    }

    private void tick(ChannelHandlerContext context) {
        if (++silentTicks > SILENT_TICKS_ALLOWED) {
            context.close();
        } else {
            heartbeat.run();
        }
    }
}
