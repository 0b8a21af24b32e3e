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
 */
final class HandshakeLoop {
    private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final class Handshake {
        final ClientSocket socket;
        final long startNanos = System.nanoTime();
        boolean answered;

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

    private final byte[] input = new byte[ClientSocket.MOST_RECEIVED_BYTES];
    private final BiConsumer<ClientSocket, byte[]> next;
    private final Thread thread;
    private volatile boolean closing;

    /** {@code next} takes each socket whose handshake is over, with any plaintext that came in the same read. */
    HandshakeLoop(BiConsumer<ClientSocket, byte[]> next) {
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
            // The tick keeps the clock fresh, for as long as there is a connection to date.
            int ready = sockets.poller.poll(!greeted.isEmpty() ? 0 : oldestFirst.isEmpty() ? -1 : 1);
            sockets.clock.polled(nowNanos, ready);
            for (int i = 0; i < ready; i++) {
                Handshake handshake = oldestFirst.get(sockets.poller.file(i));
                if (handshake != null) {
                    hear(handshake);
                }
            }
            if (!greeted.isEmpty()) {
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

    private void hear(Handshake handshake) {
        if (handshake.answered) {
            step(handshake.socket);
        } else if (greeted.add(handshake)) {
            handshake.socket.watchHangUp();
        } else {
            greeted.remove(handshake);
            handshake.socket.close();
            forget(handshake.socket);
        }
    }

    private void answer(Handshake handshake) {
        handshake.answered = true;
        handshake.socket.dateFrom(System.nanoTime());
        step(handshake.socket);
    }

    private void step(ClientSocket socket) {
        socket.sendUnsent();
        int length = socket.receive(input, 0, ClientSocket.MOST_READ_BYTES);
        if (socket.isInHandshake() && !socket.hasInputEnded()) {
            socket.watch(true);
            return;
        }
        if (socket.isInHandshake()) {
            socket.close();
        } else {
            socket.unwatch();
            next.accept(socket, Arrays.copyOf(input, length));
        }
        forget(socket);
    }

    private void forget(ClientSocket socket) {
        oldestFirst.remove(socket.fd);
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
