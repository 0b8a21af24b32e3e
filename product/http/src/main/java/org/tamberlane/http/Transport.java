package org.tamberlane.http;

import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SelectStrategy;
import io.netty.channel.ServerChannel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.channels.spi.SelectorProvider;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.tamberlane.http.arrival.PollClock;

/** Netty's epoll transport on Linux, and NIO elsewhere. */
final class Transport {
    /** One poll must have room to report every socket, or it would not prove the others empty. */
    private static final int MAX_EVENTS = HttpListener.MAX_CONNECTIONS + 16;

    private Transport() {}

    static IoEventLoop startLoop(String name, SelectStrategy polls) {
        return startLoop(name, polls, () -> TimeUnit.SECONDS.toNanos(1));
    }

    /** Starts an event loop that polls again once its tasks have run for {@code taskNanos}. */
    static IoEventLoop startLoop(String name, SelectStrategy polls, LongSupplier taskNanos) {
        IoHandlerFactory io = Epoll.isAvailable()
                ? EpollIoHandler.newFactory(MAX_EVENTS, () -> polls)
                : NioIoHandler.newFactory(SelectorProvider.provider(), () -> polls);
        return new SingleThreadIoEventLoop(null, new DefaultThreadFactory(name), io) {
            @Override
            protected boolean runAllTasks(long timeoutNanos) {
                return super.runAllTasks(taskNanos.getAsLong());
            }
        };
    }

    /** Has an idle loop poll this often, which keeps its {@link PollClock} fresh. */
    @SuppressWarnings("FutureReturnValueIgnored")
    static void tickEvery(Duration tick, EventLoop loop) {
        loop.scheduleWithFixedDelay(() -> {}, 0, tick.toNanos(), TimeUnit.NANOSECONDS);
    }

    static ServerChannel newServerChannel() {
        return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }
}
