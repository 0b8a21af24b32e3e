package org.tamberlane.http;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tamberlane.http.linux.DeadlineGuard;
import org.tamberlane.http.linux.Libc;
import org.tamberlane.http.load.Balance;
import org.tamberlane.http.load.BusyMeter;
import org.tamberlane.http.socket.Acceptor;
import org.tamberlane.http.socket.ClientSocket;

/** An HTTP/1.1 server for answers that have deadlines. One thread accepts, others do any TLS handshakes, and workers serve the requests. */
public final class HttpListener implements AutoCloseable {
    private static final int OWN_FILES = 256;
    /** Far longer than a round of requests takes. */
    private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long CLOSE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    public static final int MAX_CONNECTIONS = 50_000;

    private final CompletableFuture<Throwable> death = new CompletableFuture<>();
    private final Acceptor acceptor;
    private final Thread acceptThread;
    private final List<Worker> workers = new CopyOnWriteArrayList<>();
    private final Balance balance;
    private final Retirement retirement;
    /** Empty without TLS. */
    private final List<HandshakeLoop> handshakeLoops;

    private final List<Optional<DeadlineGuard.Kind>> guards;
    private volatile boolean draining;
    private boolean closed;

    private HttpListener(ListenerSettings settings, Function<Answers, RequestHandler> handlers) throws IOException {
        acceptor = new Acceptor(
                settings.address(),
                settings.tls(),
                () -> Math.clamp(shareOf(Libc.fileLimit()), 1, settings.maxConnections()),
                this::place);
        Libc.makeRoomForFiles(acceptor.fd(), settings.maxConnections());
        balance = new Balance(settings.threads(), System.nanoTime());
        retirement = new Retirement(settings.maxConnectionAge(), System.nanoTime());
        var heldBytes = new AtomicLong();
        for (int i = 0; i < settings.threads(); i++) {
            workers.add(new Worker(
                    settings, handlers, workers, new BusyMeter(balance, i), retirement, heldBytes, threads("http")));
        }
        int loops = settings.tls() == null ? 0 : settings.threads();
        handshakeLoops = Stream.generate(() -> new HandshakeLoop(loops, this::serve, threads("http-handshake")))
                .limit(loops)
                .toList();
        guards = workers.stream().map(Worker::openGuard).toList();
        workers.getFirst().lookAfter(acceptor);
        acceptThread = threads("http-accept").start(acceptor::run);
    }

    /** Starts listening. {@code handlers} is asked once for each worker. */
    public static HttpListener start(ListenerSettings settings, Function<Answers, RequestHandler> handlers)
            throws IOException {
        return new HttpListener(settings, handlers);
    }

    /** The rest of the process's files are for its jars, its status port, its links and its spool. */
    private static long shareOf(long fileLimit) {
        return Math.max((fileLimit - OWN_FILES) / 4 * 3, fileLimit / 8);
    }

    private void place(ClientSocket accepted) {
        if (handshakeLoops.isEmpty()) {
            serve(accepted, Worker.NONE);
        } else {
            Collections.min(handshakeLoops, Comparator.comparingInt(HandshakeLoop::connectionCount))
                    .adopt(accepted);
        }
    }

    private void serve(ClientSocket socket, byte[] received) {
        workers.get(balance.placeNew()).adopt(socket, received);
    }

    public InetSocketAddress address() {
        return acceptor.address();
    }

    public int connections() {
        return acceptor.openSockets();
    }

    /** How many TLS handshakes were cut, or given up by their clients. */
    public long unfinishedHandshakes() {
        return handshakeLoops.stream().mapToLong(HandshakeLoop::unfinished).sum();
    }

    /** How the kernel keeps late responses from being sent. Empty if some worker has no way, and so sends none that has a deadline. */
    public Optional<DeadlineGuard.Kind> guard() {
        return guards.contains(Optional.empty())
                ? Optional.empty()
                : guards.stream().flatMap(Optional::stream).max(Comparator.naturalOrder());
    }

    /** Whether one of its threads has hung or died, so that some clients get no answer. */
    public boolean isStuck() {
        return (!acceptThread.isAlive() && !draining)
                || Stream.concat(
                                workers.stream().map(each -> each.pulse),
                                handshakeLoops.stream().map(each -> each.pulse))
                        .anyMatch(pulse -> pulse.hasStoppedFor(STUCK_NANOS));
    }

    /** Tells why one of its threads has died, if one ever does. None is replaced, as its handler may be left in any state. */
    public void onDeath(Consumer<Throwable> action) {
        var _ = death.thenAccept(action);
    }

    /** While it is not ready, it asks its clients to open new connections, which a load balancer can send elsewhere. */
    public void setReady(boolean ready) {
        retirement.setReady(ready, System.nanoTime());
    }

    /** How much of its workers' time has lately gone to requests, or to waiting for a processor with requests in hand. */
    public double busyShare() {
        return balance.busyShare();
    }

    /** Asks this share of its clients a second to open new connections, for as long as the calls keep coming. */
    public void giveUpConnections(double share) {
        retirement.own.giveUp(share, System.nanoTime());
    }

    /** The same, for the connections that come through this balancer alone. */
    public void giveUpConnections(InetAddress balancer, double share) {
        long nowNanos = System.nanoTime();
        retirement.adviceOf(balancer, nowNanos).giveUp(share, nowNanos);
    }

    /** Has the connections that come through this balancer age slowly, for as long as the calls keep coming. */
    public void keepConnections(InetAddress balancer) {
        long nowNanos = System.nanoTime();
        retirement.adviceOf(balancer, nowNanos).keep(nowNanos);
    }

    /** Stops accepting, and asks each client to go elsewhere with its next answer. */
    public void drain() {
        draining = true;
        acceptor.stop();
        join(acceptThread);
        workers.forEach(each -> CompletableFuture.anyOf(each.drain(), death).join());
    }

    /**
     * Every request that has arrived whole is handled before this returns, though it may not be answered. So is one that was
     * on its way.
     */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            drain();
            workers.forEach(Worker::endQuietConnections);
            long untilNanos = System.nanoTime() + Connection.LINGER_NANOS;
            while (connections() > 0 && System.nanoTime() - untilNanos < 0) {
                LockSupport.parkNanos(CLOSE_POLL_NANOS);
            }
            handshakeLoops.forEach(HandshakeLoop::close);
            workers.forEach(Worker::close);
        }
    }

    private Thread.Builder threads(String name) {
        return Thread.ofPlatform().name(name).uncaughtExceptionHandler((thread, cause) -> {
            death.complete(cause);
            thread.getThreadGroup().uncaughtException(thread, cause);
        });
    }

    static void join(Thread thread) {
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
