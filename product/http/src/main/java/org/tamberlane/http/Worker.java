package org.tamberlane.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.tamberlane.http.arrival.Gathering;
import org.tamberlane.http.arrival.PollClock;
import org.tamberlane.http.framing.BufferBudget;
import org.tamberlane.http.framing.JsonResponseEncoder;
import org.tamberlane.http.framing.RequestReader;
import org.tamberlane.http.guard.DeadlineRing;

/** One event loop, and what its connections share. Only the loop's thread touches the buffers. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Worker {
    private static final int READ_BYTES = 64 * 1024;
    private static final long UNFINISHED_REQUEST_BYTES = 64L << 20;
    /** The most by which a request on an idle loop is taken for older than it is. */
    private static final Duration TICK = Duration.ofMillis(2);

    private static final Duration LONGEST_SWEEP_GAP = Duration.ofSeconds(1);

    private final AtomicInteger connectionCount = new AtomicInteger();

    final PollClock clock = new PollClock(System::nanoTime);
    final EventLoop loop = Transport.startLoop(
            "http", new Gathering(clock, connectionCount::get, System::nanoTime, LockSupport::parkNanos), TICK);
    final byte[] input = new byte[READ_BYTES];
    final JsonResponseEncoder encoder = new JsonResponseEncoder();
    final RequestHandler handler;

    private final ListenerSettings settings;
    private final BufferBudget budget;
    private final @Nullable DeadlineRing ring;
    private final RecvByteBufAllocator readBuffers = new ReadBuffers();
    private final Set<Connection> connections = new HashSet<>();
    private volatile boolean draining;

    Worker(ListenerSettings settings, Function<EventLoop, RequestHandler> handlers) {
        this.settings = settings;
        budget =
                new BufferBudget(Math.max(UNFINISHED_REQUEST_BYTES / settings.threads(), 4L * settings.maxBodyBytes()));
        handler = handlers.apply(loop);
        ring = settings.kernelGuard()
                ? loop.submit(DeadlineRing::open).syncUninterruptibly().getNow().orElse(null)
                : null;
        long sweepNanos =
                Math.min(LONGEST_SWEEP_GAP.toNanos(), settings.idleTimeout().toNanos() / 2);
        loop.scheduleWithFixedDelay(this::closeIdle, sweepNanos, sweepNanos, TimeUnit.NANOSECONDS);
    }

    /** Takes over a connection that was not yet in the accept queue at {@code earliestArrivalNanos}. */
    void adopt(Channel channel, long earliestArrivalNanos) {
        connectionCount.incrementAndGet();
        loop.execute(() -> {
            SSLContext tls = settings.tls();
            var gate = new SocketGate(channel, clock, earliestArrivalNanos, ring, tls != null);
            var connection = new Connection(this, channel, gate, new RequestReader(settings.maxBodyBytes(), budget));
            channel.config().setRecvByteBufAllocator(readBuffers);
            channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
            channel.pipeline().addLast(gate);
            if (tls != null) {
                SSLEngine engine = tls.createSSLEngine();
                engine.setUseClientMode(false);
                // A handshake takes milliseconds, which the loop's other connections can't spare.
                channel.pipeline().addLast(new SslHandler(engine, Thread::startVirtualThread));
            }
            channel.pipeline().addLast(connection);
            connections.add(connection);
            channel.closeFuture().addListener(closed -> {
                connections.remove(connection);
                connectionCount.decrementAndGet();
            });
            loop.register(channel);
        });
    }

    int connectionCount() {
        return connectionCount.get();
    }

    boolean isKernelGuarded() {
        return ring != null;
    }

    boolean isDraining() {
        return draining;
    }

    void drain() {
        draining = true;
    }

    void close() {
        // Answers that were handed over earlier are written before the loop closes its sockets.
        loop.submit(() -> List.copyOf(connections).forEach(Connection::writeWaiting))
                .awaitUninterruptibly();
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        encoder.close();
        if (ring != null) {
            ring.close();
        }
    }

    private void closeIdle() {
        // By the poll clock, so that a pause does not close connections whose requests are waiting.
        for (Connection connection : List.copyOf(connections)) {
            connection.closeIfIdle(clock.emptyAtNanos(), settings.idleTimeout());
        }
    }

    /** Plain connections all read into one buffer. TLS may keep part of a record, so it needs fresh ones. */
    private final class ReadBuffers extends DefaultMaxMessagesRecvByteBufAllocator {
        private final ByteBuf shared = Unpooled.unreleasableBuffer(Unpooled.directBuffer(READ_BYTES, READ_BYTES));

        @Override
        @SuppressWarnings("deprecation") // Netty's own signature.
        public Handle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public int guess() {
                    return READ_BYTES;
                }

                @Override
                public ByteBuf allocate(ByteBufAllocator allocator) {
                    return settings.tls() == null ? shared.clear() : super.allocate(allocator);
                }
            };
        }
    }
}
