package org.tamberlane.http;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.tamberlane.http.linux.Processors;
import org.tamberlane.http.socket.ClientSocket;
import org.tamberlane.http.socket.SocketThread;

/**
 * A thread for TLS handshakes. Each takes as long as dozens of requests, which a worker's connections can't spare.
 *
 * <p>A turn answers one hello, so that a finished handshake's request waits for no more. It takes the newest, since in a
 * crowd the oldest clients give up before their handshakes can end. But those that have waited long get every other turn, as
 * senders of wins do wait.
 *
 * <p>It gives way to the workers, where there is no processor to spare, but only while no hello waits long. A browser sends its
 * win once, on a new connection. For the same reason, the time for which a hello waits for us never counts against its client.
 *
 * <p>Handshakes hold native memory, so only so many are under way, and other hellos wait in the kernel. Most have had our reply
 * to a usual hello, and hold little. One that has sent part of a message, or much more, is bulky and can hold 48 KiB.
 */
final class HandshakeLoop {
    private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long PATIENT_CLIENT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long PRESSING_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long PRESSED_FOR_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int PRESSED_TICK_MILLIS = 100;

    // In all loops, unless there are more than MOST_SHARES.
    private static final int MOST_REPLIED = 4_096;
    private static final int MOST_BULKY = 512;
    private static final int MOST_SHARES = 8;

    /** Two hellos with post-quantum keys. */
    private static final int USUAL_BYTES = 4 * 1024;

    private static final long MOST_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long LEAST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long PATIENCE_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final class Handshake {
        final ClientSocket socket;
        /** Of its present wait: for its hello, for our answer, or for its end. */
        long startNanos = System.nanoTime();

        boolean answered;
        long repliedNanos;

        Handshake(ClientSocket socket) {
            this.socket = socket;
        }
    }

    final Pulse pulse = new Pulse();

    private final SocketThread sockets = new SocketThread();
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final AtomicLong unfinished = new AtomicLong();
    private final Queue<ClientSocket> adopted = new ConcurrentLinkedQueue<>();
    private final Map<Integer, Handshake> byFd = new HashMap<>();
    /** All but the greeted, oldest first. */
    private final SequencedSet<Handshake> awaitingClient = new LinkedHashSet<>();
    /** Their hellos wait unread. */
    private final SequencedSet<Handshake> greeted = new LinkedHashSet<>();

    // Those under way, oldest first.
    private final SequencedSet<Handshake> bulky = new LinkedHashSet<>();
    private final SequencedSet<Handshake> replied = new LinkedHashSet<>();
    private final int mostBulky;
    private final int mostReplied;

    /**
     * So long after our reply, a client that has not finished gives way to one that waits. It falls with each that does and
     * rises with each that finishes, so a slow pool gets its time and a crowd that stalls does not.
     */
    private long patienceNanos = MOST_PATIENCE_NANOS;

    private final byte[] input = new byte[ClientSocket.MOST_RECEIVED_BYTES];
    private final BiConsumer<ClientSocket, byte[]> next;
    private final Thread thread;
    private boolean tookOldest;
    private boolean isPressed;
    private long pressedNanos;
    private volatile boolean closing;

    /** {@code next} takes each socket whose handshake is over, with any plaintext that came in the same read. */
    HandshakeLoop(int loops, BiConsumer<ClientSocket, byte[]> next, Thread.Builder threads) {
        mostBulky = MOST_BULKY / Math.min(loops, MOST_SHARES);
        mostReplied = MOST_REPLIED / Math.min(loops, MOST_SHARES);
        this.next = next;
        thread = threads.start(() -> run(threads));
    }

    void adopt(ClientSocket socket) {
        connectionCount.incrementAndGet();
        adopted.add(socket);
        sockets.poller.wake();
    }

    /** A thread can't take its priority back, so another gives way in this one's place. Only one of them turns at a time. */
    private void run(Thread.Builder threads) {
        while (isOpen()) {
            HttpListener.join(threads.start(() -> {
                Processors.giveWay();
                turnWhile(false);
            }));
            if (isOpen() && !isPressed) {
                return; // It has died, and the listener with it.
            }
            turnWhile(true);
        }
        sockets.close();
    }

    private boolean isOpen() {
        return !closing || connectionCount.get() > 0;
    }

    private void turnWhile(boolean pressed) {
        while (isOpen() && isPressed == pressed) {
            turn();
        }
    }

    private void turn() {
        for (ClientSocket socket; (socket = adopted.poll()) != null; ) {
            socket.moveTo(sockets);
            socket.watch(true);
            var handshake = new Handshake(socket);
            byFd.put(socket.fd, handshake);
            awaitingClient.add(handshake);
        }
        long nowNanos = System.nanoTime();
        cutOverdue(nowNanos);
        boolean mayAnswer = !greeted.isEmpty() && makeRoom(nowNanos);
        pulse.rest();
        // The tick keeps the clock fresh, for as long as there is a connection to date.
        int ready = sockets.poller.poll(mayAnswer ? 0 : !byFd.isEmpty() ? 1 : isPressed ? PRESSED_TICK_MILLIS : -1);
        pulse.beat();
        sockets.clock.polled(nowNanos, ready);
        for (int i = 0; i < ready; i++) {
            Handshake handshake = byFd.get(sockets.poller.file(i));
            if (handshake != null) {
                hear(handshake);
            }
        }
        judgePressure(nowNanos);
        if (!greeted.isEmpty() && (mayAnswer || hasRoom())) {
            answer(nextGreeted(nowNanos));
        }
    }

    private void judgePressure(long nowNanos) {
        if (!greeted.isEmpty() && nowNanos - greeted.getFirst().startNanos > PRESSING_WAIT_NANOS) {
            isPressed = true;
            pressedNanos = nowNanos;
        }
        isPressed &= nowNanos - pressedNanos < PRESSED_FOR_NANOS;
    }

    private Handshake nextGreeted(long nowNanos) {
        tookOldest = !tookOldest && nowNanos - greeted.getFirst().startNanos > PATIENT_CLIENT_NANOS;
        return tookOldest ? greeted.removeFirst() : greeted.removeLast();
    }

    private void cutOverdue(long nowNanos) {
        for (Handshake handshake : closing ? byFd.values() : awaitingClient) {
            if (!closing && nowNanos - handshake.startNanos < LIMIT_NANOS) {
                return;
            }
            handshake.socket.cut();
        }
    }

    private boolean hasRoom() {
        return replied.size() < mostReplied;
    }

    private boolean makeRoom(long nowNanos) {
        while (!hasRoom() && nowNanos - replied.getFirst().repliedNanos > patienceNanos) {
            replied.removeFirst().socket.cut();
            patienceNanos = Math.max(LEAST_PATIENCE_NANOS, patienceNanos - PATIENCE_STEP_NANOS);
        }
        return hasRoom();
    }

    /** Half a message costs its sender nothing, so the bulky get no patience. An honest one is soon whole. */
    private void count(Handshake handshake) {
        ClientSocket socket = handshake.socket;
        if (!socket.hasReplied() || socket.heldBytes() > 0 || socket.receivedBytes() > USUAL_BYTES) {
            replied.remove(handshake);
            if (bulky.add(handshake) && bulky.size() > mostBulky) {
                bulky.removeFirst().socket.cut();
            }
        } else if (replied.add(handshake)) {
            bulky.remove(handshake);
            handshake.repliedNanos = System.nanoTime();
        }
    }

    private void hear(Handshake handshake) {
        if (handshake.answered) {
            step(handshake);
        } else if (greeted.add(handshake)) {
            awaitingClient.remove(handshake);
            handshake.startNanos = System.nanoTime();
            handshake.socket.watchHangUp();
        } else {
            greeted.remove(handshake);
            abandon(handshake);
            forget(handshake);
        }
    }

    private void answer(Handshake handshake) {
        handshake.answered = true;
        handshake.startNanos = System.nanoTime();
        handshake.socket.dateFrom(handshake.startNanos);
        awaitingClient.add(handshake);
        step(handshake);
    }

    private void step(Handshake handshake) {
        ClientSocket socket = handshake.socket;
        socket.sendUnsent();
        int length = socket.receive(input, 0, ClientSocket.MOST_READ_BYTES);
        if (socket.isInHandshake() && !socket.hasInputEnded()) {
            if (!socket.hasOutputEnded()) {
                count(handshake);
            }
            socket.watch(true);
            return;
        }
        if (socket.isInHandshake()) {
            abandon(handshake);
        } else {
            patienceNanos = Math.min(MOST_PATIENCE_NANOS, patienceNanos + PATIENCE_STEP_NANOS);
            socket.unwatch();
            next.accept(socket, Arrays.copyOf(input, length));
        }
        forget(handshake);
    }

    /** A port check, which connects and leaves at once, has lost nothing. */
    private void abandon(Handshake handshake) {
        if (handshake.socket.hasReplied() || System.nanoTime() - handshake.startNanos > PRESSING_WAIT_NANOS) {
            unfinished.incrementAndGet();
        }
        handshake.socket.close();
    }

    private void forget(Handshake handshake) {
        byFd.remove(handshake.socket.fd);
        awaitingClient.remove(handshake);
        bulky.remove(handshake);
        replied.remove(handshake);
        connectionCount.decrementAndGet();
    }

    long unfinished() {
        return unfinished.get();
    }

    int connectionCount() {
        return connectionCount.get();
    }

    /** Hands over the sockets whose handshakes end with what has already arrived, and closes the others. */
    void close() {
        closing = true;
        sockets.poller.wake();
        HttpListener.join(thread);
    }
}
