package org.tamberlane.exchange.net;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One thread's non-blocking TCP sockets. They are Linux's own rather than the JDK's or Netty's, because neither tells
 * when the kernel received the bytes, and without that a pause of the generator looks like a late answer.
 */
public final class Sockets implements AutoCloseable {
    private static final int AF_INET = 2;
    private static final int AF_INET6 = 10;
    private static final int CLOEXEC = 0x80000;
    private static final int STREAM_NONBLOCK_CLOEXEC = 1 | 0x800 | CLOEXEC;
    private static final int SOL_SOCKET = 1;
    private static final int SO_TIMESTAMPNS = 35;
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_NODELAY = 1;
    private static final int TCP_CONGESTION = 13;
    private static final int MSG_PEEK = 2;
    private static final int MSG_NOSIGNAL = 0x4000;
    private static final int EPOLL_CTL_ADD = 1;
    private static final int EPOLL_CTL_MOD = 3;
    private static final int EPOLLIN = 1;
    private static final int EPOLLOUT = 4;

    /** With one small request under way there is nothing to pace, and this costs the least. */
    private static final MemorySegment RENO = MemorySegment.ofArray(new byte[] {'r', 'e', 'n', 'o'});

    /** struct epoll_event is packed on x86-64 alone. */
    private static final int EVENT_INTS = System.getProperty("os.arch").equals("amd64") ? 3 : 4;

    private static final int EVENT_FD = EVENT_INTS - 2;
    private static final int EVENTS_PER_POLL = 256;

    private static final long MSG_IOV = 16;
    private static final long MSG_IOVLEN = 24;
    private static final long MSG_CONTROL = 32;
    private static final long MSG_CONTROLLEN = 40;
    private static final long CMSG_SECONDS = 16;
    private static final long CMSG_NANOS = 24;

    private final Arena arena = Arena.ofConfined();
    private final MemorySegment message = arena.allocate(56, 8);
    private final MemorySegment control = arena.allocate(32, 8);
    private final MemorySegment inbox = arena.allocate(1 << 16);
    private final byte[] received = new byte[1 << 16];
    private final int[] events = new int[EVENTS_PER_POLL * EVENT_INTS];
    private final int epoll;
    private long drainedMicros;
    private @Nullable Listener[] listeners = new Listener[1024];

    /** Hears of one socket. After {@link #closed} the socket is gone. */
    interface Listener {
        void connected();

        /** The array is reused after this returns. */
        void received(byte[] bytes, int length, long kernelMicros);

        void closed();
    }

    public Sockets() {
        MemorySegment vector = arena.allocateFrom(JAVA_LONG, inbox.address(), inbox.byteSize());
        message.set(JAVA_LONG, MSG_IOV, vector.address());
        message.set(JAVA_LONG, MSG_IOVLEN, 1);
        message.set(JAVA_LONG, MSG_CONTROL, control.address());
        try {
            epoll = (int) Libc.EPOLL_CREATE1.invokeExact(CLOEXEC);
        } catch (Throwable t) {
            throw failure(t);
        }
        if (epoll < 0) {
            throw new IllegalStateException("too many open files; raise `ulimit -n`");
        }
    }

    /** Starts to connect, and returns the socket, or -1 if this process may open no more. */
    int connect(InetSocketAddress address, Listener listener) {
        byte[] host = address.getAddress().getAddress();
        int family = host.length == 4 ? AF_INET : AF_INET6;
        var sockaddr = ByteBuffer.allocate(28).order(ByteOrder.nativeOrder()).putShort((short) family);
        sockaddr.order(ByteOrder.BIG_ENDIAN).putShort((short) address.getPort()).put(family == AF_INET ? 4 : 8, host);
        MemorySegment on = MemorySegment.ofArray(new int[] {1});
        try {
            int fd = (int) Libc.SOCKET.invokeExact(family, STREAM_NONBLOCK_CLOEXEC, 0);
            if (fd < 0) {
                return -1;
            }
            int _ = (int) Libc.SETSOCKOPT.invokeExact(fd, IPPROTO_TCP, TCP_NODELAY, on, 4);
            int _ = (int) Libc.SETSOCKOPT.invokeExact(fd, IPPROTO_TCP, TCP_CONGESTION, RENO, 4);
            int _ = (int) Libc.SETSOCKOPT.invokeExact(fd, SOL_SOCKET, SO_TIMESTAMPNS, on, 4);
            // Success and failure alike show in the next poll.
            int _ = (int) Libc.CONNECT.invokeExact(fd, MemorySegment.ofArray(sockaddr.array()), 28);
            if (fd >= listeners.length) {
                listeners = Arrays.copyOf(listeners, fd * 2);
            }
            listeners[fd] = listener;
            watch(EPOLL_CTL_ADD, fd, EPOLLOUT);
            return fd;
        } catch (Throwable t) {
            throw failure(t);
        }
    }

    int localPort(int fd) {
        byte[] sockaddr = new byte[28];
        try {
            int _ = (int) Libc.GETSOCKNAME.invokeExact(
                    fd, MemorySegment.ofArray(sockaddr), MemorySegment.ofArray(new int[] {sockaddr.length}));
        } catch (Throwable t) {
            throw failure(t);
        }
        return ByteBuffer.wrap(sockaddr).getChar(2);
    }

    /** Whether all of it went. Requests are far smaller than a socket's buffer, so anything less is a failure. */
    boolean send(int fd, byte[] bytes, int length) {
        try {
            return (long) Libc.SEND.invokeExact(fd, MemorySegment.ofArray(bytes), (long) length, MSG_NOSIGNAL)
                    == length;
        } catch (Throwable t) {
            throw failure(t);
        }
    }

    /** Whether the peer's end of stream is next to be read. */
    boolean peerHasClosed(int fd) {
        try {
            return (long) Libc.RECVMSG.invokeExact(fd, message, MSG_PEEK) == 0;
        } catch (Throwable t) {
            throw failure(t);
        }
    }

    /** Tells listeners what has happened, without waiting, and returns whether more may be ready. */
    public boolean poll() {
        long startMicros = WallClock.micros();
        int ready;
        try {
            ready = (int) Libc.EPOLL_WAIT.invokeExact(epoll, MemorySegment.ofArray(events), EVENTS_PER_POLL, 0);
        } catch (Throwable t) {
            throw failure(t);
        }
        for (int i = 0; i < ready; i++) {
            int kinds = events[i * EVENT_INTS];
            int fd = events[i * EVENT_INTS + EVENT_FD];
            Listener listener = listeners[fd];
            if (listener == null) {
                continue;
            }
            if (kinds == EPOLLOUT) {
                watch(EPOLL_CTL_MOD, fd, EPOLLIN);
                listener.connected();
            } else {
                receive(fd, listener);
            }
        }
        if (ready >= 0 && ready < EVENTS_PER_POLL) {
            drainedMicros = startMicros;
        }
        return ready == EVENTS_PER_POLL;
    }

    /** All that had arrived by this time has been read. */
    long drainedMicros() {
        return drainedMicros;
    }

    /** Closes a socket and tells its listener. */
    void close(int fd) {
        Listener listener = listeners[fd];
        if (listener != null) {
            listeners[fd] = null;
            release(fd);
            listener.closed();
        }
    }

    @Override
    public void close() {
        for (int fd = 0; fd < listeners.length; fd++) {
            if (listeners[fd] != null) {
                release(fd);
            }
        }
        release(epoll);
        arena.close();
    }

    private void receive(int fd, Listener listener) {
        message.set(JAVA_LONG, MSG_CONTROLLEN, control.byteSize());
        int length;
        try {
            length = (int) (long) Libc.RECVMSG.invokeExact(fd, message, 0);
        } catch (Throwable t) {
            throw failure(t);
        }
        if (length <= 0) {
            close(fd);
            return;
        }
        MemorySegment.copy(inbox, JAVA_BYTE, 0, received, 0, length);
        // The kernel starts stamping a moment after the first socket asks it to.
        long micros = message.get(JAVA_LONG, MSG_CONTROLLEN) == 0
                ? WallClock.micros()
                : control.get(JAVA_LONG, CMSG_SECONDS) * 1_000_000 + control.get(JAVA_LONG, CMSG_NANOS) / 1000;
        listener.received(received, length, micros);
    }

    private void watch(int operation, int fd, int kinds) {
        int[] event = new int[EVENT_INTS];
        event[0] = kinds;
        event[EVENT_FD] = fd;
        try {
            int _ = (int) Libc.EPOLL_CTL.invokeExact(epoll, operation, fd, MemorySegment.ofArray(event));
        } catch (Throwable t) {
            throw failure(t);
        }
    }

    private static void release(int fd) {
        try {
            int _ = (int) Libc.CLOSE.invokeExact(fd);
        } catch (Throwable t) {
            throw failure(t);
        }
    }

    private static IllegalStateException failure(Throwable cause) {
        return new IllegalStateException("a socket call failed; the exchange runs on Linux only", cause);
    }
}
