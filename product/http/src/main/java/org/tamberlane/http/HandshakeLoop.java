package org.tamberlane.http;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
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
 * <p>Handshakes hold native memory, so only so many are under way, and other hellos wait in the kernel. Most have had our reply
 * to a usual hello, and hold little. One that has sent part of a message, or much more, is bulky and can hold 48 KiB.
 */
final class HandshakeLoop {
    private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long PATIENT_CLIENT_NANOS = TimeUnit.SECONDS.toNanos(1);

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
        final long startNanos = System.nanoTime();
        boolean answered;
        long repliedNanos;

        Handshake(ClientSocket socket) {
            this.socket = socket;
        }
    }

    final Pulse pulse = new Pulse();

    private final SocketThread sockets = new SocketThread();
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final Queue<ClientSocket> adopted = new ConcurrentLinkedQueue<>();
    private final Map<Integer, Handshake> oldestFirst = new LinkedHashMap<>();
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
    private volatile boolean closing;

    /** {@code next} takes each socket whose handshake is over, with any plaintext that came in the same read. */
    HandshakeLoop(int loops, BiConsumer<ClientSocket, byte[]> next, Thread.Builder threads) {
        mostBulky = MOST_BULKY / Math.min(loops, MOST_SHARES);
        mostReplied = MOST_REPLIED / Math.min(loops, MOST_SHARES);
        this.next = next;
        thread = threads.start(this::run);
    }

    void adopt(ClientSocket socket) {
        connectionCount.incrementAndGet();
        adopted.add(socket);
        sockets.poller.wake();
    }

    private void run() {
        Processors.giveWay(); // To the workers, where there is no processor to spare.
        while (!closing || connectionCount.get() > 0) {
            for (ClientSocket socket; (socket = adopted.poll()) != null; ) {
                socket.moveTo(sockets);
                socket.watch(true);
                oldestFirst.put(socket.fd, new Handshake(socket));
            }
            long nowNanos = System.nanoTime();
            cutOverdue(nowNanos);
            boolean mayAnswer = !greeted.isEmpty() && makeRoom(nowNanos);
            pulse.rest();
            // The tick keeps the clock fresh, for as long as there is a connection to date.
            int ready = sockets.poller.poll(mayAnswer ? 0 : oldestFirst.isEmpty() ? -1 : 1);
            pulse.beat();
            sockets.clock.polled(nowNanos, ready);
            for (int i = 0; i < ready; i++) {
                Handshake handshake = oldestFirst.get(sockets.poller.file(i));
                if (handshake != null) {
                    hear(handshake);
                }
            }
            if (!greeted.isEmpty() && (mayAnswer || hasRoom())) {
                answer(nextGreeted(nowNanos));
            }
        }
        sockets.close();
    }

    private Handshake nextGreeted(long nowNanos) {
        tookOldest = !tookOldest && nowNanos - greeted.getFirst().startNanos > PATIENT_CLIENT_NANOS;
        return tookOldest ? greeted.removeFirst() : greeted.removeLast();
    }

    private void cutOverdue(long nowNanos) {
        for (Handshake handshake : oldestFirst.values()) {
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
            handshake.socket.watchHangUp();
        } else {
            greeted.remove(handshake);
            handshake.socket.close();
            forget(handshake);
        }
    }

    private void answer(Handshake handshake) {
        handshake.answered = true;
        handshake.socket.dateFrom(System.nanoTime());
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
            socket.close();
        } else {
            patienceNanos = Math.min(MOST_PATIENCE_NANOS, patienceNanos + PATIENCE_STEP_NANOS);
            socket.unwatch();
            next.accept(socket, Arrays.copyOf(input, length));
        }
        forget(handshake);
    }

    private void forget(Handshake handshake) {
        oldestFirst.remove(handshake.socket.fd);
        bulky.remove(handshake);
        replied.remove(handshake);
        connectionCount.decrementAndGet();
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
