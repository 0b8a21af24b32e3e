package org.tamberlane.http.socket;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.http.linux.Libc;
import org.tamberlane.http.linux.ListeningSocket;
import org.tamberlane.http.linux.Poller;
import org.tamberlane.http.tls.Records;
import org.tamberlane.http.tls.TlsServer;

/** Accepts connections on a thread of its own, since a crowd of them would take a busy worker's time. */
public final class Acceptor {
    private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);
    /** How far the count may pass the cap, while dropped sockets are being read to their end. */
    private static final int CLOSING_SOCKETS = 32;

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    /** How long a stop waits for files with which to accept the connections that are queued. */
    private static final long LAST_TRIES_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int ECONNABORTED = 103;

    private final ListeningSocket listener;
    private final OpenSockets open = new OpenSockets();
    private final SocketThread sockets;
    private final @Nullable TlsServer tls;
    private final IntSupplier cap;
    private final Consumer<ClientSocket> next;
    private volatile long emptyAtNanos = System.nanoTime();
    private volatile boolean stopping;
    private boolean failing;

    /** {@code next} takes each new socket, on the accepting thread. */
    public Acceptor(InetSocketAddress wanted, @Nullable TlsServer tls, IntSupplier cap, Consumer<ClientSocket> next)
            throws IOException {
        this.tls = tls;
        this.cap = cap;
        this.next = next;
        listener = ListeningSocket.open(wanted);
        sockets = new SocketThread();
    }

    public InetSocketAddress address() {
        return listener.address();
    }

    public int fd() {
        return listener.fd();
    }

    public int openSockets() {
        return open.count();
    }

    /**
     * Notes if the queue is empty, since a connection that is accepted later can't be older than that. A worker calls it in each turn, so
     * that the accepting thread need not wake to keep that date fresh.
     */
    public void look(long nowNanos) {
        if (nowNanos - emptyAtNanos > LOOK_NANOS && !stopping && listener.isQueueEmpty()) {
            emptyAtNanos = nowNanos;
        }
    }

    /** Accepts until it is stopped. Without room or files it pauses, and new connections wait in the kernel's queue. */
    public void run() {
        sockets.poller.watch(fd(), 0, Poller.READ);
        while (!stopping) {
            int mostOpen = cap.getAsInt();
            open.setPlaces(mostOpen);
            if (open.count() >= mostOpen + CLOSING_SOCKETS) {
                LockSupport.parkNanos(LOOK_NANOS);
            } else if (!acceptOne()) {
                sockets.poller.poll(-1);
            }
            open.dropDownTo(mostOpen);
        }
        // Closing would reset the connections in the queue, which may hold wins.
        if (!listener.ignoreNewConnections()) {
            LOG.warn("Cannot keep new connections out, so the last ones may be reset with their requests unread");
        }
        long untilNanos = System.nanoTime() + LAST_TRIES_NANOS;
        int left = 2 * ListeningSocket.ACCEPT_QUEUE; // In case some still get through.
        while (left-- > 0 && (acceptOne() || (!listener.isQueueEmpty() && System.nanoTime() - untilNanos < 0))) {}
        Libc.close(fd());
        sockets.close();
    }

    /** Returns whether more may be waiting, that could be accepted. */
    private boolean acceptOne() {
        long nowNanos = System.nanoTime();
        long earliestNanos = emptyAtNanos; // Read first, since the queue may be empty as soon as this one is taken.
        int fd = Libc.accept(fd());
        if (fd >= 0) {
            failing = false;
            if (stopping) {
                ListeningSocket.hearEveryPacket(fd);
            }
            var socket = new ClientSocket(fd, open, tls == null ? null : new Records(tls), sockets, earliestNanos);
            open.add(socket);
            next.accept(socket);
        } else if (fd == -Libc.EAGAIN) {
            emptyAtNanos = nowNanos;
        } else if (fd != -ECONNABORTED) {
            if (!failing) {
                LOG.warn("Cannot accept connections: {}", Libc.describe(fd));
            }
            failing = true;
            open.dropDownTo(open.count() - CLOSING_SOCKETS);
            LockSupport.parkNanos(RETRY_NANOS);
        }
        return fd >= 0 || fd == -ECONNABORTED;
    }

    public void stop() {
        stopping = true;
        sockets.poller.wake();
    }
}
