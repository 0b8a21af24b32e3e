package org.tamberlane.http;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.http.Places.Place;
import org.tamberlane.http.RequestHandler.Kind;
import org.tamberlane.http.arrival.Gathering;
import org.tamberlane.http.framing.Gunzip;
import org.tamberlane.http.framing.RequestReader;
import org.tamberlane.http.socket.Acceptor;
import org.tamberlane.http.socket.ClientSocket;
import org.tamberlane.http.socket.SocketThread;

/**
 * One thread and its connections. {@link #turn} is all that it does.
 *
 * <p>It serves sockets in rounds: it reads some, handles all that it read, and then sends all the answers. Each step's code, the
 * kernel's included, then stays in the processor's caches for a whole round.
 *
 * <p>Requests without a deadline get a ration of each turn. Past it their connections join a queue, unread, so that the
 * requests wait in the kernel and their senders are held back.
 */
final class Worker {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
    private static final long HELD_BYTES = 64L << 20;
    /** The most by which a request on an idle worker is taken for older than it is. */
    private static final int TICK_MILLIS = 4;

    private static final int ROUND_SOCKETS = 32;
    /** About half a millisecond of requests without a deadline. */
    private static final int RATION = 128;
    /** Each urgent request may bring another, so they can't crowd those out. */
    private static final int RATION_PER_URGENT = 2;

    /** Of accepts and of closes, each of which costs about as much as a request. */
    private static final int LEAST_CHORES = 32;

    final SocketThread sockets = new SocketThread();
    final Places places = new Places();
    final RequestHandler handler;
    final Outbox outbox;
    final long idleNanos;

    private final ListenerSettings settings;
    private final long mostHeldBytes;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final Gathering gathering =
            new Gathering(sockets.clock, connectionCount::get, System::nanoTime, LockSupport::parkNanos);
    private final Gunzip gunzip = new Gunzip();
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final ArrayDeque<Connection> patientQueue = new ArrayDeque<>();
    private final ArrayDeque<Connection> awaitingRoom = new ArrayDeque<>();
    private final ArrayDeque<Connection> closing = new ArrayDeque<>();
    private final Thread thread;

    private final byte[] input = new byte[3 * ClientSocket.MOST_RECEIVED_BYTES + RequestReader.PADDING_BYTES];
    private final List<Connection> round = new ArrayList<>();
    private final int[] inputEnds = new int[ROUND_SOCKETS + 1];

    private @Nullable Connection[] byFd = {};
    private @Nullable Acceptor acceptor;
    private @Nullable RequestReader spareReader;
    private long heldBytes;
    private int ration;
    private boolean room;
    private int urgentRequests;
    private long sweepNanos = System.nanoTime();
    /** A read of this turn left bytes behind. */
    private boolean unread;

    private boolean stopping;
    private volatile boolean draining;

    Worker(ListenerSettings settings, Function<Answers, RequestHandler> handlers) {
        this.settings = settings;
        idleNanos = settings.idleTimeout().toNanos();
        mostHeldBytes = Math.max(HELD_BYTES / settings.threads(), 4L * settings.maxBodyBytes());
        handler = handlers.apply(places);
        outbox = new Outbox(handler);
        thread = HttpListener.startThread("http", this::run);
    }

    private void run() {
        while (!stopping || connectionCount.get() > 0) {
            try {
                int ready = turn();
                if (!unread && !stopping) {
                    gathering.rest(ready);
                }
            } catch (RuntimeException e) {
                LOG.error("Failed to serve a round of connections, which are cut", e);
                round.forEach(each -> each.socket.cut());
                round.clear();
            }
        }
        sockets.close();
    }

    /** Returns how many files were ready. */
    private int turn() {
        long nowNanos = System.nanoTime();
        int chores = LEAST_CHORES + urgentRequests / 4;
        int turnRation = RATION + RATION_PER_URGENT * urgentRequests;
        ration = turnRation;
        room = handler.hasRoom() || stopping;
        urgentRequests = 0;
        unread = false;
        if (acceptor != null) {
            acceptor.resume(sockets, nowNanos);
        }

        int ready = sockets.poller.poll(0);
        sockets.clock.polled(nowNanos, ready);
        if (ready == 0 && !hasChores()) {
            ready = sockets.poller.poll(TICK_MILLIS);
        }

        serveQueued();
        boolean anyToAccept = false;
        for (int i = 0; i < ready; i++) {
            int fd = sockets.poller.file(i);
            Connection connection = fd >= 0 && fd < byFd.length ? byFd[fd] : null;
            if (connection != null) {
                receive(connection);
            }
            anyToAccept |= acceptor != null && fd == acceptor.fd();
        }
        finishRound();
        sendDeferred(4 * turnRation);

        if (anyToAccept && acceptor != null) {
            acceptor.accept(sockets, chores);
        }
        for (Runnable task; (task = tasks.poll()) != null; ) {
            task.run();
        }
        for (int i = 0; i < chores && !closing.isEmpty(); i++) {
            closing.remove().socket.close();
            connectionCount.decrementAndGet();
        }
        if (nowNanos - sweepNanos >= 0) {
            sweepNanos = nowNanos + Math.min(TimeUnit.SECONDS.toNanos(1), idleNanos / 2);
            cutIdle();
        }
        return ready;
    }

    private boolean hasChores() {
        return !patientQueue.isEmpty() || places.hasAnswers() || !closing.isEmpty() || !tasks.isEmpty();
    }

    private void serveQueued() {
        while (room && !awaitingRoom.isEmpty()) {
            patientQueue.add(awaitingRoom.remove());
        }
        while (ration > 0 && !patientQueue.isEmpty()) {
            Connection connection = patientQueue.remove();
            connection.setQueued(false);
            receive(connection);
            finishRound();
        }
    }

    /** Adds a connection to the round, with what its socket holds. */
    private void receive(Connection connection) {
        ClientSocket socket = connection.socket;
        int start = inputEnds[round.size()];
        int end = start;
        round.add(connection);
        socket.sendUnsent();
        if (connection.isQueued() || !connection.wantsInput()) {
            // Only its output was ready.
        } else if (connection.isPatient() && (ration <= 0 || (!room && connection.isKeyed()))) {
            connection.setQueued(true);
            (ration <= 0 ? patientQueue : awaitingRoom).add(connection);
        } else {
            end = socket.receive(input, start, connection.readBytes(ration > 0 && room));
            unread |= socket.wasReadFull() && !connection.isPatient();
        }
        inputEnds[round.size()] = end;
        // Many notices in one read must count against the ration before the next is read.
        boolean bulk = end - start > Connection.PROBE_BYTES && !connection.isUrgent();
        if (round.size() == ROUND_SOCKETS || end > 2 * ClientSocket.MOST_RECEIVED_BYTES || bulk) {
            finishRound();
        }
    }

    private void finishRound() {
        for (int i = 0; i < round.size(); i++) {
            if (inputEnds[i] < inputEnds[i + 1]) {
                round.get(i).serve(input, inputEnds[i], inputEnds[i + 1]);
            }
        }
        settleRound();
    }

    private void settleRound() {
        outbox.flush();
        for (int i = 0; i < round.size(); i++) {
            round.get(i).settle();
        }
        round.clear();
        if (heldBytes > mostHeldBytes) {
            evict();
        }
    }

    private void sendDeferred(int most) {
        for (int i = 0; i < most && places.hasAnswers(); i++) {
            Place place = places.nextAnswered();
            if (place.owner == null) {
                places.release(place);
            } else {
                round.add(place.owner);
            }
        }
        for (int i = 0; i < round.size(); i++) {
            round.get(i).answerWaiting();
        }
        settleRound();
    }

    /** Frees a quarter of the memory for connections, from the largest holders. Those that have shown a key come last. */
    private void evict() {
        List<Connection> holders = connections();
        holders.sort(comparing(Connection::isKeyed)
                .thenComparing(comparingInt(Connection::heldBytes).reversed()));
        for (Connection each : holders) {
            if (each.heldBytes() > 0 && heldBytes > (each.isKeyed() ? mostHeldBytes : mostHeldBytes * 3 / 4)) {
                each.evict();
                each.settle();
            }
        }
    }

    private void cutIdle() {
        for (Connection each : byFd) {
            if (each != null) {
                // By the poll clock, so that a pause does not cut connections whose requests are waiting.
                each.cutIfIdle(sockets.clock.emptyAtNanos());
                each.settle();
            }
        }
    }

    private List<Connection> connections() {
        return new ArrayList<>(Arrays.stream(byFd).filter(Objects::nonNull).toList());
    }

    void count(Kind kind) {
        sockets.clock.countRequest();
        if (kind == Kind.URGENT) {
            urgentRequests++;
        } else {
            ration--;
        }
    }

    void countHeld(int moreBytes) {
        heldBytes += moreBytes;
    }

    /** Thousands of clients may leave at once, so each turn closes only some. */
    void closeLater(Connection connection) {
        byFd[connection.socket.fd] = null;
        closing.add(connection);
    }

    /** A connection needs a reader only while a request is unfinished, so most share one that stays in the cache. */
    RequestReader lendReader() {
        RequestReader reader = spareReader;
        spareReader = null;
        return reader != null ? reader : new RequestReader(settings.maxBodyBytes(), gunzip);
    }

    void takeBack(RequestReader reader) {
        spareReader = reader;
    }

    boolean isDraining() {
        return draining;
    }

    // The rest is for other threads.

    /** Takes over a socket, with the bytes that have been read from it so far. */
    void adopt(ClientSocket socket, byte[] received) {
        connectionCount.incrementAndGet();
        execute(() -> {
            socket.moveTo(sockets);
            if (socket.fd >= byFd.length) {
                byFd = Arrays.copyOf(byFd, 2 * socket.fd);
            }
            var connection = new Connection(this, socket);
            byFd[socket.fd] = connection;
            round.add(connection);
            System.arraycopy(received, 0, input, 0, received.length);
            inputEnds[1] = received.length;
            finishRound();
        });
    }

    int connectionCount() {
        return connectionCount.get();
    }

    /** Returns whether the kernel now enforces deadlines. */
    boolean openGuard() {
        return CompletableFuture.supplyAsync(sockets::openGuard, this::execute).join();
    }

    void startAccepting(Acceptor listening) {
        execute(() -> acceptor = listening);
    }

    /** Stops accepting, and has each client go elsewhere after its next answer. */
    void drain() {
        draining = true;
        Runnable stopAccepting = () -> {
            if (acceptor != null) {
                acceptor.close(sockets);
                acceptor = null;
            }
        };
        CompletableFuture.runAsync(stopAccepting, this::execute).join();
    }

    /** Sends the answers that have been given, handles every request that has arrived, and ends. */
    void close() {
        execute(() -> {
            sendDeferred(Integer.MAX_VALUE);
            stopping = true;
            for (Connection each : connections()) {
                each.cut();
                each.settle();
            }
        });
        HttpListener.join(thread);
    }

    private void execute(Runnable task) {
        tasks.add(task);
        if (!Thread.currentThread().equals(thread)) {
            sockets.poller.wake();
        }
    }
}
