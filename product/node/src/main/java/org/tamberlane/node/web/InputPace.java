package org.tamberlane.node.web;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a connection that has shown no key for edits, so that all of those together take about a quarter of the
 * port's thread. Each may do a call's worth of work at once, and past that shares the quarter with the others that are
 * held back. It is first in the pipeline, and belongs to the channel's loop.
 */
final class InputPace extends ChannelDuplexHandler {
    // Roughly what each takes of the thread.
    static final long REQUEST_NANOS = 100_000;
    static final long CHUNK_NANOS = 1_000;
    private static final long READ_NANOS = 10_000;
    private static final long BYTE_NANOS = 5;

    /** A TLS handshake's reads and a request. */
    private static final long MOST_CREDIT_NANOS = 300_000;

    private static final int SHARE_DIVISOR = 4;
    private static final int PACED_READ_BYTES = 4 << 10;
    private static final int FREE_READ_BYTES = 16 << 10;

    private final AtomicInteger allPaused;
    private final Runnable onChange;
    private long creditNanos = MOST_CREDIT_NANOS;
    private long creditedAtNanos = System.nanoTime();
    private long undecodedBytes;
    private @Nullable Future<?> resumption;
    private volatile CompletableFuture<Boolean> resumed = CompletableFuture.completedFuture(true);
    private boolean paused;
    private boolean held;
    private boolean free;

    /**
     * @param allPaused counts the port's connections that are held back
     * @param onChange is run when {@link #isPaused} has changed
     */
    InputPace(AtomicInteger allPaused, Runnable onChange) {
        this.allPaused = allPaused;
        this.onChange = onChange;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.channel().config().setRecvByteBufAllocator(new DefaultMaxMessagesRecvByteBufAllocator() {
            @Override
            @SuppressWarnings("deprecation") // Netty's own interface names the type.
            public Handle newHandle() {
                return new MaxMessageHandle() {
                    @Override
                    public int guess() {
                        return free ? FREE_READ_BYTES : PACED_READ_BYTES;
                    }

                    // One read a pass keeps the passes short, also before anybody is held back.
                    @Override
                    public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
                        return free && super.continueReading(mayHaveMore);
                    }
                };
            }
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object read) {
        int bytes = ((ByteBuf) read).readableBytes();
        long nowNanos = System.nanoTime();
        creditNanos = Math.min(MOST_CREDIT_NANOS, creditNanos + (nowNanos - creditedAtNanos) / divisor());
        creditedAtNanos = nowNanos;
        creditNanos -= READ_NANOS + bytes * BYTE_NANOS;
        undecodedBytes += bytes;
        context.fireChannelRead(read);
        if (creditNanos < 0 && !free && !paused) {
            long pauseNanos = (MOST_CREDIT_NANOS / 2 - creditNanos) * divisor();
            creditNanos = MOST_CREDIT_NANOS / 2;
            creditedAtNanos += pauseNanos;
            setPaused(true);
            resumption = context.executor().schedule(() -> setPaused(false), pauseNanos, TimeUnit.NANOSECONDS);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        setFree();
        context.fireChannelInactive();
    }

    /** Decoders ask for more input whenever a read has brought them nothing whole. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (!isPaused()) {
            context.read();
        }
    }

    /** Counts something that was decoded from the current read. */
    void decoded(long costNanos) {
        creditNanos -= costNanos;
        undecodedBytes = 0;
    }

    /** About how much has been read since anything was decoded. */
    long undecodedBytes() {
        return undecodedBytes;
    }

    boolean isPaused() {
        return paused || held;
    }

    /** Stops the input for a reason other than its pace. */
    void setHeld(boolean now) {
        held = now;
        onChange.run();
    }

    /** For the thread that answers, so that pipelined requests are paid for before they are served. */
    void awaitResumption() {
        resumed.join();
    }

    void setFree() {
        free = true;
        if (resumption != null) {
            resumption.cancel(false);
        }
        setPaused(false);
    }

    private long divisor() {
        return SHARE_DIVISOR * (allPaused.get() + 1L);
    }

    private void setPaused(boolean now) {
        if (paused != now) {
            paused = now;
            if (now) {
                resumed = new CompletableFuture<>();
            } else {
                resumed.complete(true);
            }
            allPaused.addAndGet(now ? 1 : -1);
            onChange.run();
        }
    }
}
