package org.tamberlane.node.port;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Has a Netty thread wake at fixed times, and not for each packet or timer. A wake-up costs more than most messages
 * do, so a turn serves all that have come meanwhile. Work from another thread starts a turn at once. Bulk transfers
 * would crawl that way, so they suspend it.
 */
public final class Turns implements IoHandlerFactory {
    /** About as much as a socket's buffer is sure to hold. */
    private static final int BULK_BYTES = 64 << 10;

    private static final IoHandlerContext NO_WAITING = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return -1;
        }
    };

    private volatile long turnNanos;
    private volatile long hurriedUntilNanos = System.nanoTime();

    /** Zero, as at first, serves everything at once. */
    public void setLength(Duration turn) {
        turnNanos = turn.toNanos();
    }

    public void onTransfer(int bytes) {
        if (bytes >= BULK_BYTES) {
            onBulk();
        }
    }

    public void onBulk() {
        hurriedUntilNanos = System.nanoTime() + turnNanos;
    }

    @Override
    public IoHandler newHandler(ThreadAwareExecutor executor) {
        IoHandler sockets = NioIoHandler.newFactory().newHandler(executor);
        return new IoHandler() {
            private long turnedNanos = System.nanoTime();
            private volatile @Nullable Thread sleeper;

            @Override
            public int run(IoHandlerContext context) {
                long nowNanos = System.nanoTime();
                if (turnNanos == 0 || !context.canBlock() || nowNanos - hurriedUntilNanos < 0) {
                    return sockets.run(context);
                }
                sleeper = Thread.currentThread();
                if (context.canBlock()) {
                    LockSupport.parkNanos(turnedNanos + turnNanos - nowNanos);
                }
                sleeper = null;
                turnedNanos = System.nanoTime();
                return sockets.run(NO_WAITING);
            }

            @Override
            public void prepareToDestroy() {
                sockets.prepareToDestroy();
            }

            @Override
            public void destroy() {
                sockets.destroy();
            }

            @Override
            public IoRegistration register(IoHandle handle) throws Exception {
                return sockets.register(handle);
            }

            @Override
            public void wakeup() {
                LockSupport.unpark(sleeper);
                sockets.wakeup();
            }

            @Override
            public boolean isCompatible(Class<? extends IoHandle> type) {
                return sockets.isCompatible(type);
            }
        };
    }
}
