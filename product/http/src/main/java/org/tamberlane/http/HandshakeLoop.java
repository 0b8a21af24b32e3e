package org.tamberlane.http;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.tamberlane.http.arrival.PollClock;
import org.tamberlane.http.arrival.SocketClock;
import org.tamberlane.http.tls.Handshake;
import org.tamberlane.http.tls.Session;

/** A thread for TLS handshakes. Each takes as long as dozens of requests, which a worker's connections can't spare. */
@SuppressWarnings("FutureReturnValueIgnored")
final class HandshakeLoop {
    private static final Duration TICK = Duration.ofMillis(1);
    /** Keeps a crowd from delaying the last step of the handshakes under way, behind which a request is waiting. */
    private static final int STARTS_PER_TICK = 8;

    private final PollClock clock = new PollClock(System::nanoTime);
    private final EventLoop loop = Transport.startLoop("http-handshake", clock);
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final Queue<Channel> waiting = new ArrayDeque<>();
    private final SslContext tls;
    private final BiConsumer<Channel, Session> next;
    private boolean ticking;

    HandshakeLoop(SslContext tls, BiConsumer<Channel, Session> next) {
        this.tls = tls;
        this.next = next;
    }

    void adopt(Channel channel) {
        connectionCount.incrementAndGet();
        loop.execute(() -> {
            waiting.add(channel);
            if (!ticking) {
                tick();
            }
        });
    }

    /** Also keeps the clock fresh, for as long as there is a connection to date. */
    private void tick() {
        for (int i = 0; i < STARTS_PER_TICK && !waiting.isEmpty(); i++) {
            start(waiting.remove());
        }
        ticking = connectionCount.get() > 0;
        if (ticking) {
            loop.schedule(this::tick, TICK.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private void start(Channel channel) {
        // No request can arrive before the handshake has been answered.
        var arrivals = new SocketClock(clock, System.nanoTime(), System.nanoTime());
        Future<Session> session = Handshake.start(channel, loop, arrivals, tls);
        session.addListener(_ -> {
            if (session.isSuccess()) {
                next.accept(channel, session.getNow());
            }
            connectionCount.decrementAndGet();
        });
    }

    int connectionCount() {
        return connectionCount.get();
    }

    void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        waiting.forEach(channel -> channel.unsafe().closeForcibly());
    }
}
