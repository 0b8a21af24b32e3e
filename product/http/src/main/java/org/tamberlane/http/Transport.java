package org.tamberlane.http;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.channels.spi.SelectorProvider;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Netty's epoll transport on Linux, and NIO elsewhere. */
final class Transport {
    /** One poll must have room to report every socket, or it would not prove the others empty. */
    private static final int MAX_EVENTS = HttpListener.MAX_CONNECTIONS + 16;

    private Transport() {}

    /** Starts an event loop that polls at least every {@code tick} while it is idle. */
    @SuppressWarnings("FutureReturnValueIgnored")
    static IoEventLoop startLoop(String name, SelectStrategy polls, Duration tick) {
        IoHandlerFactory io = Epoll.isAvailable()
                ? EpollIoHandler.newFactory(MAX_EVENTS, () -> polls)
                : NioIoHandler.newFactory(SelectorProvider.provider(), () -> polls);
        IoEventLoop loop = new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory(name), io).next();
        loop.scheduleWithFixedDelay(() -> {}, 0, tick.toNanos(), TimeUnit.NANOSECONDS);
        return loop;
    }

    static ServerChannel newServerChannel() {
        return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }
}
