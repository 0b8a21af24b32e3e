package org.tamberlane.cluster.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One direction of a connection. What it reads from its channel, the end of the stream too, it writes later to another. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure closes a channel, and that is watched.
final class Delay extends ChannelInboundHandlerAdapter {
    /** Like a TCP window: with this much on its way, the sender has to wait. */
    private static final int WINDOW_BYTES = 8 << 20;

    /** With the way back cut, nothing is acknowledged, so a sender stops after about this much. */
    private static final int UNACKNOWLEDGED_BYTES = 64 << 10;

    private record Piece(long dueNanos, ByteBuf bytes, boolean last) {}

    private final EventLoop loop;
    private final long delayNanos;
    private final BooleanSupplier isCut;
    private final BooleanSupplier isWayBackCut;
    private final LongAdder bytesRead;
    private final Queue<Piece> pieces = new ArrayDeque<>();
    private @Nullable Channel destination;
    private long bytesOnTheWay;
    private long bytesUnacknowledged;
    private boolean timerSet;
    private Runnable resumeReading = () -> {};

    Delay(EventLoop loop, long delayNanos, BooleanSupplier isCut, BooleanSupplier isWayBackCut, LongAdder bytesRead) {
        this.bytesRead = bytesRead;
        this.loop = loop;
        this.delayNanos = delayNanos;
        this.isCut = isCut;
        this.isWayBackCut = isWayBackCut;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        resumeReading = () -> context.channel().config().setAutoRead(true);
        context.channel().closeFuture().addListener(_ -> add(Unpooled.EMPTY_BUFFER, true));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        bytesOnTheWay += bytes.readableBytes();
        bytesRead.add(bytes.readableBytes());
        if (bytesOnTheWay > WINDOW_BYTES) {
            context.channel().config().setAutoRead(false);
        }
        add(bytes, false);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    void deliverTo(Channel channel) {
        destination = channel;
        deliver();
    }

    /** Writes all that is due, and sets a timer for the rest. */
    void deliver() {
        Channel to = destination;
        if (to == null || timerSet || isCut.getAsBoolean()) {
            return;
        }
        long nowNanos = System.nanoTime();
        boolean acknowledged = !isWayBackCut.getAsBoolean();
        if (acknowledged) {
            bytesUnacknowledged = 0;
        }
        while (bytesUnacknowledged < UNACKNOWLEDGED_BYTES
                && !pieces.isEmpty()
                && pieces.element().dueNanos() - nowNanos <= 0) {
            Piece piece = pieces.remove();
            int size = piece.bytes().readableBytes();
            bytesUnacknowledged += acknowledged ? 0 : size;
            to.write(piece.bytes()).addListener(piece.last() ? ChannelFutureListener.CLOSE : _ -> written(size));
        }
        if (!pieces.isEmpty() && bytesUnacknowledged < UNACKNOWLEDGED_BYTES) {
            timerSet = true;
            loop.schedule(this::onTimer, pieces.element().dueNanos() - nowNanos, TimeUnit.NANOSECONDS);
        }
        to.flush();
    }

    void discard() {
        pieces.forEach(piece -> piece.bytes().release());
        pieces.clear();
    }

    private void add(ByteBuf bytes, boolean last) {
        pieces.add(new Piece(System.nanoTime() + delayNanos, bytes, last));
        deliver();
    }

    private void onTimer() {
        timerSet = false;
        deliver();
    }

    private void written(int size) {
        bytesOnTheWay -= size;
        if (bytesOnTheWay <= WINDOW_BYTES) {
            resumeReading.run();
        }
    }
}
