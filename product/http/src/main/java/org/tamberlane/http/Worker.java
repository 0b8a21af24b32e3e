package org.tamberlane.http;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.http.Places.Place;
import org.tamberlane.http.arrival.Bookmarks;
import org.tamberlane.http.framing.Gunzip;
import org.tamberlane.http.framing.KnownHeads;
import org.tamberlane.http.framing.RequestReader;
import org.tamberlane.http.linux.DeadlineGuard;
import org.tamberlane.http.load.Balance;
import org.tamberlane.http.load.BusyMeter;
import org.tamberlane.http.load.Gathering;
import org.tamberlane.http.load.Shedding;
import org.tamberlane.http.socket.Acceptor;
import org.tamberlane.http.socket.ClientSocket;
import org.tamberlane.http.socket.SocketThread;

/**
 * One thread and its connections. {@link #turn} is all that it does.
 *
 * <p>It serves sockets in rounds: it reads some, handles all that it read, and then sends all the answers. Each step's code, the
 * kernel's included, then stays in the processor's caches for a whole round.
 */
final class Worker implements Postponed {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
    private static final long HELD_BYTES = 64L << 20;
    static final byte[] NONE = {};

    private static final int ROUND_SOCKETS = 32;
    /** About a millisecond of work. */
    private static final int MOST_MOVED = 1024;

    final SocketThread sockets = new SocketThread();
    final Places places = new Places();
    final Pulse pulse = new Pulse();
    final Rations rations = new Rations();
    final Gathering gathering = new Gathering(System.nanoTime());
    final Shedding shedding = new Shedding(System.nanoTime());
    final RequestHandler handler;
    final Outbox outbox;
    final Retirement retirement;
    final long idleNanos;

    private final ListenerSettings settings;
    /** This worker's share. It may hold more while all together are within their limit. */
    private final long mostHeldBytes;

    private final AtomicLong heldByAll;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final List<Worker> all;
    private final BusyMeter busy;
    private final Bookmarks bookmarks = new Bookmarks(sockets.poller, sockets.clock);
    private final Gunzip gunzip = new Gunzip();
    private final KnownHeads knownHeads = new KnownHeads();
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final ArrayDeque<Connection> closing = new ArrayDeque<>();
    private final ArrayDeque<Connection> withheld = new ArrayDeque<>();
    private final Thread thread;

    private final byte[] input = new byte[3 * ClientSocket.MOST_RECEIVED_BYTES + RequestReader.PADDING_BYTES];
    private final List<Connection> round = new ArrayList<>();
    private final int[] inputEnds = new int[ROUND_SOCKETS + 1];

    private @Nullable Connection[] byFd = {};
    private @Nullable Acceptor acceptor;
    private @Nullable RequestReader spareReader;
    private long heldBytes;
    private long tendWithinNanos = Long.MAX_VALUE;

    /** Spent on resumed requests since the last turn. That may be half of all its work. */
    private long napWorkNanos;

    private long sweepNanos = System.nanoTime();
    /** This turn has left bytes in a socket, or has taken one over, so the next must not wait. */
    private boolean unread;

    /** How many files this turn's poll found, and the first that it has yet to read. */
    private int ready;

    private int nextReady;

    private boolean stopping;
    private boolean draining;

    Worker(
            ListenerSettings settings,
            Function<Answers, RequestHandler> handlers,
            List<Worker> all,
            BusyMeter busy,
            Retirement retirement,
            AtomicLong heldByAll,
            Thread.Builder threads) {
        this.heldByAll = heldByAll;
        this.all = all;
        this.busy = busy;
        this.retirement = retirement;
        this.settings = settings;
        idleNanos = settings.idleTimeout().toNanos();
        mostHeldBytes = Math.max(HELD_BYTES / settings.threads(), 4L * settings.maxBodyBytes());
        handler = handlers.apply(places);
        outbox = new Outbox(handler);
        thread = threads.start(this::run);
    }

    private void run() {
        while (!stopping || connectionCount.get() > 0) {
            try {
                turn();
            } catch (RuntimeException e) {
                LOG.error("Failed to serve a round of connections, which are cut", e);
                // No later poll would tell of the bytes that wait in these, so they could not be dated.
                while (nextReady < ready) {
                    Optional.ofNullable(readyConnection(nextReady++)).ifPresent(round::add);
                }
                round.forEach(each -> each.socket.cut());
                round.clear();
            }
        }
        bookmarks.close();
        sockets.close();
    }

    private void turn() {
        ready = poll();
        pulse.beat();
        nextReady = 0;
        long startNanos = System.nanoTime();
        rations.startTurn(handler.hasRoom() || stopping);
        shedding.startTurn(ready);
        bookmarks.startTurn(startNanos);
        unread = false;

        for (Connection setAside; (setAside = rations.next()) != null; ) {
            setAside.setAside(false);
            receive(setAside);
            finishRound();
        }
        while (nextReady < ready) {
            int i = nextReady++;
            Connection connection = readyConnection(i);
            if (connection != null) {
                if (sockets.poller.hasEnded(i)) {
                    connection.socket.expectEnd();
                }
                receive(connection);
            }
        }
        sockets.clock.endReport();
        finishRound();
        sendDeferred(rations.answers());
        doChores(startNanos);
        tendPostponed();
        sendWithheld();
        rest(startNanos);
    }

    private void sendWithheld() {
        int left = shedding.releases();
        for (Connection oldest; (oldest = withheld.peek()) != null; withheld.remove()) {
            if (oldest.answers.withholds()) {
                if (left-- == 0) {
                    return;
                }
                oldest.answers.sendWithheld();
                oldest.settle();
            }
        }
    }

    private @Nullable Connection readyConnection(int index) {
        int file = sockets.poller.file(index);
        bookmarks.pass(file);
        return connectionOf(file);
    }

    private @Nullable Connection connectionOf(int fd) {
        return fd >= 0 && fd < byFd.length ? byFd[fd] : null;
    }

    /** Returns how many files are ready. With nothing to do it waits, but only for a tick, since the polls date the requests. */
    private int poll() {
        long nowNanos = System.nanoTime();
        if (acceptor != null) {
            acceptor.look(nowNanos);
        }
        int found = sockets.poller.poll(0);
        sockets.clock.polled(nowNanos, found);
        if (found != 0 || hasWorkLeft() || places.hasAnswers()) {
            return found;
        }
        if (tendWithinNanos < TimeUnit.MILLISECONDS.toNanos(Gathering.TICK_MILLIS)) {
            return sockets.poller.pollUntil(nowNanos + tendWithinNanos);
        }
        if (acceptor != null || connectionCount.get() > 0) {
            return sockets.poller.poll(Gathering.TICK_MILLIS);
        }
        busy.idle();
        pulse.rest();
        return sockets.poller.poll(-1);
    }

    private boolean hasWorkLeft() {
        return rations.hasWaiting()
                || !withheld.isEmpty()
                || places.hasTakenAnswers()
                || !closing.isEmpty()
                || !tasks.isEmpty();
    }

    private void doChores(long nowNanos) {
        int closes = rations.closes();
        // Most tasks bring a connection, and the closes must keep up with clients that redial.
        for (Runnable task; (task = tasks.poll()) != null; closes += 2) {
            task.run();
        }
        for (; closes > 0 && !closing.isEmpty(); closes--) {
            closing.remove().socket.close();
            connectionCount.decrementAndGet();
        }
        if (nowNanos - sweepNanos >= 0) {
            sweepNanos = nowNanos + Math.min(TimeUnit.SECONDS.toNanos(1), idleNanos / 2);
            endIdle();
        }
    }

    private void rest(long startNanos) {
        long nowNanos = System.nanoTime();
        shedding.endTurn(nowNanos, !withheld.isEmpty());
        Balance.Move move = busy.endTurn(startNanos - napWorkNanos, nowNanos, rations.requests());
        napWorkNanos = 0;
        if (move != null && !draining && connectionCount.get() > 0) {
            handOver(all.get(move.to()), move.share());
        }
        if (unread || stopping || hasWorkLeft()) {
            gathering.skipNap(startNanos);
        } else {
            long napNanos = gathering.endTurn(
                    startNanos, nowNanos, Math.max(0, ready), rations.requests(), connectionCount.get());
            napUntil(nowNanos + napNanos);
        }
    }

    /** Bid requests gather meanwhile. Wins are taken as they come, since a kill would lose those that wait in sockets. */
    private void napUntil(long endNanos) {
        for (long nowNanos; endNanos - (nowNanos = System.nanoTime()) > 0 && !unread && !hasWorkLeft(); ) {
            int found = sockets.napPoller.pollUntil(nowNanos + Math.min(endNanos - nowNanos, tendWithinNanos));
            for (int i = 0; i < found; i++) {
                Connection connection = connectionOf(sockets.napPoller.file(i));
                if (connection != null) {
                    receive(connection);
                }
            }
            finishRound();
            long beforeNanos = System.nanoTime();
            tendPostponed();
            long workNanos = System.nanoTime() - beforeNanos;
            napWorkNanos += workNanos;
            gathering.workedInNap(workNanos);
        }
    }

    private void tendPostponed() {
        tendWithinNanos = Math.max(0, handler.tend(this));
        if (!round.isEmpty()) {
            settleRound();
        }
    }

    @Override
    public void resume(int ticket) {
        Place place = places.of(ticket);
        Connection owner = Objects.requireNonNull(place.owner);
        place.awaitsResume = false;
        round.add(owner);
        owner.answers.answerWaiting();
    }

    /** Adds a connection to the round, with what its socket holds. */
    private void receive(Connection connection) {
        ClientSocket socket = connection.socket;
        int start = inputEnds[round.size()];
        int end = start;
        round.add(connection);
        socket.sendUnsent();
        if (!connection.isSetAside() && connection.wantsInput()) {
            boolean heldBack = rations.holdsBack(connection);
            if (heldBack && (!connection.mayPeek() || holdsOver(mostHeldBytes / 2))) {
                rations.setAside(connection);
            } else {
                end = connection.receive(input, start, heldBack);
                unread |= socket.mayHaveLeftBytes() && !connection.traffic.isPatient();
            }
        }
        inputEnds[round.size()] = end;
        // Many notices in one read must count against the ration before the next is read.
        boolean bulk = end - start > Connection.PROBE_BYTES && !connection.traffic.isUrgent();
        if (round.size() == ROUND_SOCKETS || end > 2 * ClientSocket.MOST_RECEIVED_BYTES || bulk) {
            finishRound();
            bookmarks.leave(System.nanoTime());
        }
    }

    private void finishRound() {
        for (int i = 0; i < round.size(); i++) {
            if (inputEnds[i] < inputEnds[i + 1] || round.get(i).hasPeekedRequestsDue()) {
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
        pulse.beat();
        if (holdsOver(mostHeldBytes)) {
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
            round.get(i).answers.answerWaiting();
        }
        settleRound();
    }

    /** Gives another worker this share of the connections, from those that are between requests. */
    private void handOver(Worker taker, double share) {
        List<Connection> moved = new ArrayList<>();
        double due = 0;
        for (int fd = 0; fd < byFd.length && moved.size() < MOST_MOVED; fd++) {
            Connection each = byFd[fd];
            due += each == null ? 0 : share;
            if (each != null && due >= 1 && each.canMove()) {
                due--;
                byFd[fd] = null;
                each.socket.unwatch();
                moved.add(each);
            }
        }
        if (!moved.isEmpty()) {
            connectionCount.addAndGet(-moved.size());
            taker.connectionCount.addAndGet(moved.size());
            taker.execute(() -> moved.forEach(each -> taker.takeOver(each, NONE)));
        }
    }

    private void takeOver(Connection connection, byte[] received) {
        int fd = connection.socket.fd;
        if (fd >= byFd.length) {
            byFd = Arrays.copyOf(byFd, 2 * fd);
        }
        byFd[fd] = connection;
        connection.moveTo(this);
        round.add(connection);
        System.arraycopy(received, 0, input, 0, received.length);
        inputEnds[1] = received.length;
        finishRound();
        unread = true;
    }

    /** Frees a quarter of the memory for connections, from the largest holders. Those that have shown a key come last. */
    private void evict() {
        List<Connection> holders = connections();
        holders.sort(comparing((Connection each) -> each.traffic.isKeyed())
                .thenComparing(comparingInt(Connection::heldBytes).reversed()));
        for (Connection each : holders) {
            if (each.heldBytes() > 0 && holdsOver(each.traffic.isKeyed() ? mostHeldBytes : mostHeldBytes * 3 / 4)) {
                each.evict();
                each.settle();
            }
        }
    }

    private boolean holdsOver(long shareBytes) {
        return heldBytes > shareBytes && heldByAll.get() > shareBytes * settings.threads();
    }

    private void endIdle() {
        for (Connection each : byFd) {
            if (each != null) {
                // By the poll clock, so that a pause does not cut connections whose requests are waiting.
                each.endIfIdle(sockets.clock.emptyAtNanos());
                each.settle();
            }
        }
    }

    private List<Connection> connections() {
        return new ArrayList<>(Arrays.stream(byFd).filter(Objects::nonNull).toList());
    }

    void countHeld(int moreBytes) {
        if (moreBytes != 0) {
            heldBytes += moreBytes;
            heldByAll.addAndGet(moreBytes);
        }
    }

    void answerLater(Connection withholding) {
        withheld.add(withholding);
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
        return reader != null ? reader : new RequestReader(settings.maxBodyBytes(), gunzip, knownHeads);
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
        execute(() -> takeOver(new Connection(this, socket), received));
    }

    /** Returns how the kernel now enforces deadlines, if it does. */
    Optional<DeadlineGuard.Kind> openGuard() {
        return CompletableFuture.supplyAsync(() -> sockets.openGuard(settings.ioUring()), this::execute)
                .join();
    }

    /** Has this worker's turns keep the dates of new connections fresh. */
    void lookAfter(Acceptor listening) {
        execute(() -> acceptor = listening);
    }

    /** Has each client go elsewhere after its next answer. Once that is done, it hands no more connections to other workers. */
    CompletableFuture<Void> drain() {
        return CompletableFuture.runAsync(() -> draining = true, this::execute);
    }

    /** After {@link #drain}, tells the clients that have sent nothing since. */
    void endQuietConnections() {
        execute(() -> {
            for (Connection each : connections()) {
                each.endIfBetweenRequests();
                each.settle();
            }
        });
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
        wake();
    }

    @Override
    public void wake() {
        if (!Thread.currentThread().equals(thread)) {
            sockets.poller.wake();
            sockets.napPoller.wake();
        }
    }
}
