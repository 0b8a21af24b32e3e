package org.tamberlane.http;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.tamberlane.http.socket.ClientSocket;
import org.tamberlane.http.socket.SocketThread;

/** A thread for TLS handshakes. Each takes as long as dozens of requests, which a worker's connections can't spare. */
final class HandshakeLoop {
    private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** Keeps a crowd from delaying the last step of the handshakes under way, behind which a request is waiting. */
    private static final int STARTS_PER_TURN = 8;

    private record Started(ClientSocket socket, long nanos) {}

    private final SocketThread sockets = new SocketThread();
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final Queue<ClientSocket> waiting = new ConcurrentLinkedQueue<>();
    private final Map<Integer, Started> startedByFd = new LinkedHashMap<>();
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
        waiting.add(socket);
        sockets.poller.wake();
    }

    private void run() {
        while (!closing || connectionCount.get() > 0) {
            for (int i = 0; i < STARTS_PER_TURN && !waiting.isEmpty(); i++) {
                start(waiting.remove());
            }
            long nowNanos = System.nanoTime();
            // The tick keeps the clock fresh, for as long as there is a connection to date.
            int ready = sockets.poller.poll(!waiting.isEmpty() ? 0 : startedByFd.isEmpty() ? -1 : 1);
            sockets.clock.polled(nowNanos, ready);
            for (int i = 0; i < ready; i++) {
                Started each = startedByFd.get(sockets.poller.file(i));
                if (each != null) {
                    step(each.socket);
                }
            }
            for (Started each : startedByFd.values()) {
                if (!closing && nowNanos - each.nanos < LIMIT_NANOS) {
                    break;
                }
                each.socket.cut();
            }
        }
        sockets.close();
    }

    private void start(ClientSocket socket) {
        socket.moveTo(sockets);
        socket.dateFrom(System.nanoTime());
        socket.watch(true);
        startedByFd.put(socket.fd, new Started(socket, System.nanoTime()));
    }

    private void step(ClientSocket socket) {
        socket.sendUnsent();
        int length = socket.receive(input, 0, ClientSocket.MOST_READ_BYTES);
        if (socket.isInHandshake() && !socket.hasInputEnded()) {
            socket.watch(true);
            return;
        }
        startedByFd.remove(socket.fd);
        if (socket.isInHandshake() && length == 0) {
            socket.close();
        } else {
            socket.unwatch();
            next.accept(socket, Arrays.copyOf(input, length));
        }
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
