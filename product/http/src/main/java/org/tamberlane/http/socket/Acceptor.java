package org.tamberlane.http.socket;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.http.arrival.SocketClock;
import org.tamberlane.http.linux.Libc;
import org.tamberlane.http.linux.Poller;
import org.tamberlane.http.tls.Records;
import org.tamberlane.http.tls.TlsServer;

/** The listening socket, which one worker's polls watch. */
public final class Acceptor {
    private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);
    private static final int ACCEPT_QUEUE = 16_384;
    /** How far the count may pass the cap, while dropped sockets are being read to their end. */
    private static final int CLOSING_SOCKETS = 32;

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int ECONNABORTED = 103;
    private static final int SOL_SOCKET = 1;
    private static final int SO_ATTACH_FILTER = 26;
    private static final long BPF_RETURN_ZERO = 0x06;

    private final Socket listener;
    private final InetSocketAddress address;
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
        Epoll.ensureAvailability();
        listener = Boolean.getBoolean("v4") ? Socket.newSocketStream(io.netty.channel.socket.SocketProtocolFamily.INET) : Socket.newSocketStream();
        if (Boolean.getBoolean("reno")) { Libc.setOption(fd(), 6, 13, Arena.global().allocateFrom("reno")); }
        try {
            listener.setReuseAddress(true);
            listener.setTcpNoDelay(true); // Accepted sockets inherit it.
            listener.bind(wanted);
            listener.listen(ACCEPT_QUEUE);
        } catch (IOException e) {
            listener.close();
            throw new IOException("cannot listen on " + wanted + ": " + e.getMessage(), e);
        }
        address = listener.localAddress();
    }

    public InetSocketAddress address() {
        return address;
    }

    public int fd() {
        return listener.intValue();
    }

    public int openSockets() {
        return open.count();
    }

    /** Call it before each poll. After a pause it watches again. */
    public void resume(SocketThread thread, long nowNanos) {
        if (!watched && nowNanos - retryNanos >= 0 && listener.isOpen()) {
            setWatched(thread, true);
        }
    }

    /** Accepts up to {@code most} sockets. Without room or files it pauses, and the rest wait in the kernel's queue. */
    public void accept(SocketThread thread, int most) {
        int mostOpen = cap.getAsInt();
        for (int i = 0; i < most; i++) {
            if (open.count() >= mostOpen + CLOSING_SOCKETS) {
                open.dropDownTo(mostOpen);
                pause(thread, TimeUnit.MILLISECONDS.toNanos(1));
                return;
            }
            if (!acceptOne(thread)) {
                return;
            }
            open.dropDownTo(mostOpen);
        }
        clock.setWatched(thread.clock, true, System.nanoTime());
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
                LOG.warn("Cannot accept connections, probably for lack of files: errno {}", -fd);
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
        if (!listener.isOpen()) {
            return;
        }
        ignoreNewConnections();
        while (acceptOne(thread)) {}
        setWatched(thread, false);
        try {
            listener.close();
        } catch (IOException e) {
            LOG.warn("Cannot close the listening socket: {}", e.getMessage());
        }
    }

    /** Attaches a filter that drops every packet for the listening socket. Sockets that it has made keep theirs. */
    private void ignoreNewConnections() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment program = arena.allocateFrom(JAVA_LONG, BPF_RETURN_ZERO);
            Libc.setOption(fd(), SOL_SOCKET, SO_ATTACH_FILTER, arena.allocateFrom(JAVA_LONG, 1, program.address()));
        }
    }
}
