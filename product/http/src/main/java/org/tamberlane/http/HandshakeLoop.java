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
import org.tamberlane.http.socket.ClientSocket;
import org.tamberlane.http.socket.SocketThread;

/**
 * A thread for TLS handshakes. Each takes as long as dozens of requests, which a worker's connections can't spare.
 *
 * <p>A turn answers one hello, so that a finished handshake's request waits for no more. It takes the newest, since in a
 * crowd the oldest clients give up before their handshakes can end.
 *
 * <p>A handshake that has been read from can hold 48 KiB of native memory, so only so many are under way. Other hellos wait in
 * the kernel.
 */
final class HandshakeLoop {
    private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** In all loops. */
    private static final int MOST_UNDER_WAY = 1_024;

    private static final int LEAST_UNDER_WAY = 128;

    /** So long after our reply, a client that has not finished gives way to one that waits. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final class Handshake {
        final ClientSocket socket;
        final long startNanos = System.nanoTime();
        boolean answered;
        long repliedNanos;

        Handshake(ClientSocket socket) {
            this.socket = socket;
        }
    }

    private final SocketThread sockets = new SocketThread();
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final Queue<ClientSocket> adopted = new ConcurrentLinkedQueue<>();
    private final Map<Integer, Handshake> oldestFirst = new LinkedHashMap<>();
    /** Their hellos wait unread. */
    private final SequencedSet<Handshake> greeted = new LinkedHashSet<>();

    /** Those under way, oldest first: with part of a hello, and with our reply to a whole one. */
    private final SequencedSet<Handshake> partial = new LinkedHashSet<>();

    private final SequencedSet<Handshake> replied = new LinkedHashSet<>();
    private final int mostUnderWay;

    private final byte[] input = new byte[ClientSocket.MOST_RECEIVED_BYTES];
    private final BiConsumer<ClientSocket, byte[]> next;
    private final Thread thread;
    private volatile boolean closing;

    /** {@code next} takes each socket whose handshake is over, with any plaintext that came in the same read. */
    HandshakeLoop(int loops, BiConsumer<ClientSocket, byte[]> next) {
        mostUnderWay = Math.max(MOST_UNDER_WAY / loops, LEAST_UNDER_WAY);
        this.next = next;
        thread = HttpListener.startThread("http-handshake", this::run);
    }

    void adopt(ClientSocket socket) {
        connectionCount.incrementAndGet();
        adopted.add(socket);
        sockets.poller.wake();
    }

    private void run() {
        while (!closing || connectionCount.get() > 0) {
            for (ClientSocket socket; (socket = adopted.poll()) != null; ) {
                socket.moveTo(sockets);
                socket.watch(true);
                oldestFirst.put(socket.fd, new Handshake(socket));
            }
            long nowNanos = System.nanoTime();
            cutOverdue(nowNanos);
            boolean mayAnswer = !greeted.isEmpty() && makeRoom(nowNanos);
            // The tick keeps the clock fresh, for as long as there is a connection to date.
            int ready = sockets.poller.poll(mayAnswer ? 0 : oldestFirst.isEmpty() ? -1 : 1);
            sockets.clock.polled(nowNanos, ready);
            for (int i = 0; i < ready; i++) {
                Handshake handshake = oldestFirst.get(sockets.poller.file(i));
                if (handshake != null) {
                    hear(handshake);
                }
            }
            if (!greeted.isEmpty() && (mayAnswer || hasRoom())) {
                answer(greeted.removeLast());
            }
        }
        sockets.close();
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
        return partial.size() + replied.size() < mostUnderWay;
    }

    /** Half a hello costs its sender nothing, so those go first. The last few may be honest ones in two packets. */
    private boolean makeRoom(long nowNanos) {
        if (hasRoom()) {
            return true;
        }
        if (partial.size() > mostUnderWay / 8) {
            partial.removeFirst().socket.cut();
        } else if (nowNanos - replied.getFirst().repliedNanos > PATIENCE_NANOS) {
            replied.removeFirst().socket.cut();
        }
        return hasRoom();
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
        partial.add(handshake);
        handshake.socket.dateFrom(System.nanoTime());
        step(handshake);
    }

    private void step(Handshake handshake) {
        ClientSocket socket = handshake.socket;
        socket.sendUnsent();
        int length = socket.receive(input, 0, ClientSocket.MOST_READ_BYTES);
        if (socket.isInHandshake() && !socket.hasInputEnded()) {
            if (socket.hasReplied() && partial.remove(handshake)) {
                handshake.repliedNanos = System.nanoTime();
                replied.add(handshake);
            }
            socket.watch(true);
            return;
        }
        if (socket.isInHandshake()) {
            socket.close();
        } else {
            socket.unwatch();
            next.accept(socket, Arrays.copyOf(input, length));
        }
        forget(handshake);
    }

    private void forget(Handshake handshake) {
        oldestFirst.remove(handshake.socket.fd);
        partial.remove(handshake);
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
