package org.tamberlane.http.socket;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.http.arrival.SocketClock;
import org.tamberlane.http.linux.Libc;
import org.tamberlane.http.linux.ListeningSocket;
import org.tamberlane.http.linux.Poller;
import org.tamberlane.http.tls.Records;
import org.tamberlane.http.tls.TlsServer;

/** The listening socket, which one worker's polls watch. */
public final class Acceptor {
    private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);
    /** How far the count may pass the cap, while dropped sockets are being read to their end. */
    private static final int CLOSING_SOCKETS = 32;

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int ECONNABORTED = 103;

    private final ListeningSocket listener;
    private final OpenSockets open = new OpenSockets();
    private final SocketClock clock = new SocketClock(System.nanoTime());
    private final @Nullable TlsServer tls;
    private final IntSupplier cap;
    private final Consumer<ClientSocket> next;
    private boolean watched;
    private boolean failing;
    private long retryNanos = System.nanoTime();

    /** {@code next} takes each new socket, on the accepting thread. */
    public Acceptor(InetSocketAddress wanted, @Nullable TlsServer tls, IntSupplier cap, Consumer<ClientSocket> next)
            throws IOException {
        this.tls = tls;
        this.cap = cap;
        this.next = next;
        listener = ListeningSocket.open(wanted);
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

    /** Call it before each poll. After a pause it watches again. */
    public void resume(SocketThread thread, long nowNanos) {
        if (!watched && nowNanos - retryNanos >= 0) {
            setWatched(thread, true);
        }
    }

    /** Accepts up to {@code most} sockets, and returns true if it took that many. Without room or files it pauses. */
    public boolean accept(SocketThread thread, int most) {
        int mostOpen = cap.getAsInt();
        for (int i = 0; i < most; i++) {
            if (open.count() >= mostOpen + CLOSING_SOCKETS) {
                open.dropDownTo(mostOpen);
                pause(thread, TimeUnit.MILLISECONDS.toNanos(1));
                return false;
            }
            if (!acceptOne(thread)) {
                return false;
            }
            open.dropDownTo(mostOpen);
        }
        clock.setWatched(thread.clock, true, System.nanoTime());
        return true;
    }

    private boolean acceptOne(SocketThread thread) {
        int fd = Libc.accept(fd());
        if (fd >= 0) {
            failing = false;
            Records records = tls == null ? null : new Records(tls);
            var socket = new ClientSocket(fd, open, records, thread, clock.earliestArrivalNanos(thread.clock));
            open.add(socket);
            next.accept(socket);
        } else if (fd != -Libc.EAGAIN && fd != -ECONNABORTED) {
            if (!failing) {
                LOG.warn("Cannot accept connections: {}", Libc.describe(fd));
            }
            failing = true;
            open.dropDownTo(open.count() - CLOSING_SOCKETS);
            pause(thread, RETRY_NANOS);
        }
        return fd >= 0 || fd == -ECONNABORTED;
    }

    private void pause(SocketThread thread, long nanos) {
        setWatched(thread, false);
        retryNanos = System.nanoTime() + nanos;
    }

    private void setWatched(SocketThread thread, boolean wanted) {
        thread.poller.watch(fd(), watched ? Poller.READ : 0, wanted ? Poller.READ : 0);
        watched = wanted;
        clock.setWatched(thread.clock, wanted, System.nanoTime());
    }

    /** Stops listening. Closing would reset the connections in the kernel's queue, which may hold wins, so it accepts those first. */
    public void close(SocketThread thread) {
        listener.ignoreNewConnections();
        while (acceptOne(thread)) {}
        setWatched(thread, false);
        Libc.close(fd());
    }
}
