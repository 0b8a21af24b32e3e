package org.tamberlane.http;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.SelectStrategy;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tamberlane.http.arrival.Gathering;
import org.tamberlane.http.arrival.PollClock;
import org.tamberlane.http.arrival.SocketClock;
import org.tamberlane.http.framing.BufferBudget;
import org.tamberlane.http.framing.Gunzip;
import org.tamberlane.http.framing.RequestReader;
import org.tamberlane.http.guard.DeadlineRing;
import org.tamberlane.http.socket.ChannelSocket;
import org.tamberlane.http.socket.ClientSocket;
import org.tamberlane.http.socket.DirectSocket;
import org.tamberlane.http.socket.Rounds;
import org.tamberlane.http.tls.Session;
import org.tamberlane.http.tls.TlsSocket;

/** One event loop, and what its connections share. Only the loop's thread touches the buffers. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Worker {
    private static final int READ_BYTES = 64 * 1024;
    private static final long UNFINISHED_REQUEST_BYTES = 64L << 20;
    /** The most by which a request on an idle loop is taken for older than it is. */
    private static final Duration TICK = Duration.ofMillis(4);

    private static final long LEAST_TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final Duration LONGEST_SWEEP_GAP = Duration.ofSeconds(1);

    private final AtomicInteger connectionCount = new AtomicInteger();

    private final Rounds rounds = new Rounds();
    final Turns turns = new Turns();

    final PollClock clock = new PollClock(System::nanoTime);
    final IoEventLoop loop = startLoop();
    final byte[] input = new byte[READ_BYTES];
    final Outbox.Shared output = new Outbox.Shared();
    final RequestHandler handler;

    private final ListenerSettings settings;
    final BufferBudget budget;
    private final @Nullable DeadlineRing ring;
    private final TlsSocket.Buffers tlsBuffers = new TlsSocket.Buffers();
    private final Gunzip gunzip = new Gunzip();
    private final Set<Connection> connections = new HashSet<>();
    private @Nullable RequestReader spareReader;
    private volatile boolean draining;

    Worker(ListenerSettings settings, Function<EventLoop, RequestHandler> handlers) {
        this.settings = settings;
        budget =
                new BufferBudget(Math.max(UNFINISHED_REQUEST_BYTES / settings.threads(), 4L * settings.maxBodyBytes()));
        handler = handlers.apply(loop);
        Transport.tickEvery(TICK, loop);
        ring = settings.kernelGuard()
                ? loop.submit(DeadlineRing::open).syncUninterruptibly().getNow().orElse(null)
                : null;
        long sweepNanos =
                Math.min(LONGEST_SWEEP_GAP.toNanos(), settings.idleTimeout().toNanos() / 2);
        loop.scheduleWithFixedDelay(this::closeIdle, sweepNanos, sweepNanos, TimeUnit.NANOSECONDS);
    }

    private IoEventLoop startLoop() {
        var gathering = new Gathering(clock, connectionCount::get, System::nanoTime, LockSupport::parkNanos);
        SelectStrategy turn = (pollNow, hasTasks) -> {
            rounds.serve(); // Before the next poll, as the clock assumes.
            return gathering.calculateStrategy(pollNow, turns.next() || hasTasks);
        };
        // Tasks answer notices, and open and close connections. A burst of them gets only a share of each turn.
        return Transport.startLoop("http", turn, () -> Math.max(LEAST_TASK_NANOS, clock.lastTurnNanos() / 3));
    }

    /** Takes over a connection that was not yet in the accept queue at {@code earliestArrivalNanos}. */
    void adopt(Channel channel, long earliestArrivalNanos) {
        adopt(channel, earliestArrivalNanos, socket -> socket);
    }

    void adopt(Channel channel, Session session) {
        adopt(channel, session.earliestArrivalNanos(), socket -> new TlsSocket(socket, session, tlsBuffers));
    }

    private void adopt(Channel channel, long earliestArrivalNanos, UnaryOperator<ClientSocket> layer) {
        connectionCount.incrementAndGet();
        loop.execute(() -> {
            var arrivals = new SocketClock(clock, earliestArrivalNanos, System.nanoTime());
            ClientSocket socket = layer.apply(
                    channel instanceof UnixChannel unix
                            ? new DirectSocket((Socket) unix.fd(), loop, rounds, arrivals, ring)
                            : new ChannelSocket(channel, loop, arrivals));
            var connection = new Connection(this, socket);
            connections.add(connection);
            socket.open(connection);
        });
    }

    void forget(Connection closed) {
        connections.remove(closed);
        connectionCount.decrementAndGet();
    }

    /** A connection needs a reader only while it has unserved bytes, so most share one that stays in the cache. */
    RequestReader lendReader() {
        RequestReader reader = spareReader;
        spareReader = null;
        return reader != null ? reader : new RequestReader(settings.maxBodyBytes(), budget, gunzip);
    }

    void takeBack(RequestReader reader) {
        reader.discard();
        spareReader = reader;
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
        output.close();
        rounds.close();
        tlsBuffers.close();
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
}
