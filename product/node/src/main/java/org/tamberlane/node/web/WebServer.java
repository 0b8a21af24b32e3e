package org.tamberlane.node.web;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.port.ConnectionLimit;
import org.tamberlane.node.port.Port;
import org.tamberlane.node.port.Turns;

/** The HTTP/1.1 server behind the status pages and the admin API. Each connection's requests run on a virtual thread. */
public final class WebServer implements AutoCloseable {
    /** May block. If it throws, the connection is dropped, which shows the client that the answer is not whole. */
    public interface Handler {
        void handle(WebRequest request) throws IOException;
    }

    /** With this many calls under way, the thread serves them in turns. Most are then edits that wait for a commit. */
    private static final int CROWD = 32;

    private static final Duration TURN = Duration.ofMillis(10);

    /** One connection in so many may have sent a large head and no key for edits. */
    private static final int LARGE_DIVISOR = 16;

    /** What a port's connections share. */
    record Shared(Turns turns, LargeHeads large, AtomicInteger paused) {}

    private final Turns turns = new Turns();
    private final AtomicInteger calls = new AtomicInteger();
    private final @Nullable SslContext tls;
    private final ConnectionLimit limit;

    /** A longer prefix comes before those that it extends. */
    private final Map<String, Handler> handlersByPrefix = new ConcurrentSkipListMap<>(Comparator.reverseOrder());

    private final EventLoopGroup loop =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("web", true), turns);

    public WebServer(@Nullable SslContext tls, ConnectionLimit limit) {
        this.tls = tls;
        this.limit = limit;
    }

    /** Serves the paths that start with this, unless a longer prefix fits. */
    public void mount(String prefix, Handler handler) {
        handlersByPrefix.put(prefix, handler);
    }

    /** Returns the port. */
    public int listen(Address address) {
        var shared = new Shared(turns, new LargeHeads(limit.part(LARGE_DIVISOR), loop), new AtomicInteger());
        return Port.open(address, loop, limit, (channel, place) -> {
            if (tls != null) {
                channel.pipeline().addLast(tls.newHandler(channel.alloc()));
            }
            WebConnection.serve(channel, place, shared, this::serve);
        });
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }

    private void serve(WebRequest request) throws IOException {
        count(1);
        try {
            route(request);
        } finally {
            count(-1);
        }
    }

    private void count(int more) {
        turns.setLength(calls.addAndGet(more) >= CROWD ? TURN : Duration.ZERO);
    }

    private void route(WebRequest request) throws IOException {
        for (Map.Entry<String, Handler> mounted : handlersByPrefix.entrySet()) {
            if (request.path().startsWith(mounted.getKey())) {
                mounted.getValue().handle(request);
                return;
            }
        }
        request.answerText(404, "there is nothing at this path\n");
    }
}
