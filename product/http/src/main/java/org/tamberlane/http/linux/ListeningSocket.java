package org.tamberlane.http.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A TCP socket that listens without blocking. The sockets that it accepts inherit its options.
 *
 * @param pollFd its {@code struct pollfd}
 */
public record ListeningSocket(int fd, InetSocketAddress address, MemorySegment pollFd) {
    public static final int ACCEPT_QUEUE = 16_384;

    private static final short AF_INET = 2;
    private static final short AF_INET6 = 10;
    private static final int STREAM = 1 | Libc.NONBLOCK | Libc.CLOEXEC;
    private static final int SOCKADDR_BYTES = 28;
    private static final int SOL_SOCKET = 1;
    private static final int SO_REUSEADDR = 2;
    private static final int SO_ATTACH_FILTER = 26;
    private static final int SOL_TCP = 6;
    private static final int TCP_NODELAY = 1;
    private static final int TCP_CONGESTION = 13;
    private static final int TCP_NOTSENT_LOWAT = 25;
    private static final int SOL_IPV6 = 41;
    private static final int IPV6_V6ONLY = 26;
    private static final int SOL_IP = 0;
    private static final int IP_MINTTL = 21;
    private static final int IPV6_MINHOPCOUNT = 73;
    private static final int MOST_HOPS = 255;
    private static final long BPF_RETURN_ZERO = 0x06;

    private static final MemorySegment POLL = Libc.find("poll");
    private static final MemorySegment GETPEERNAME = Libc.find("getpeername");

    /** A wildcard address takes both IPv4 and IPv6, where the machine has both. */
    public static ListeningSocket open(InetSocketAddress wanted) throws IOException {
        InetAddress host = wanted.getAddress();
        int v6 = host instanceof Inet6Address || host.isAnyLocalAddress() ? call("socket", AF_INET6, STREAM, 0) : -1;
        int fd = v6 >= 0 || host instanceof Inet6Address ? v6 : call("socket", AF_INET, STREAM, 0);
        try (Arena arena = Arena.ofConfined()) {
            check(fd, wanted);
            setOption(fd, SOL_SOCKET, SO_REUSEADDR, arena.allocateFrom(JAVA_INT, 1));
            setOption(fd, SOL_TCP, TCP_NODELAY, arena.allocateFrom(JAVA_INT, 1));
            // So that a send is whole if the buffer has room for it, whatever the machine's setting.
            setOption(fd, SOL_TCP, TCP_NOTSENT_LOWAT, arena.allocateFrom(JAVA_INT, Integer.MAX_VALUE));
            setOption(fd, SOL_IPV6, IPV6_V6ONLY, arena.allocateFrom(JAVA_INT, 0));
            // An answer is a packet or two, so the simplest control serves, and costs less than a machine's BBR.
            setOption(fd, SOL_TCP, TCP_CONGESTION, arena.allocateFrom("reno"));
            MemorySegment name = arena.allocate(SOCKADDR_BYTES, Integer.BYTES);
            write(wanted, v6 >= 0, name.asByteBuffer());
            check(call("bind", fd, name.address(), SOCKADDR_BYTES), wanted);
            check(call("listen", fd, ACCEPT_QUEUE, 0), wanted);
            MemorySegment length = arena.allocateFrom(JAVA_INT, SOCKADDR_BYTES);
            check(call("getsockname", fd, name.address(), length.address()), wanted);
            return new ListeningSocket(
                    fd,
                    new InetSocketAddress(host, name.asByteBuffer().getChar(2)),
                    Arena.ofAuto().allocateFrom(JAVA_INT, fd, Poller.READ));
        } catch (IOException e) {
            Libc.close(fd);
            throw e;
        }
    }

    /** Writes a {@code sockaddr_in} or {@code sockaddr_in6} over zeros. */
    private static void write(InetSocketAddress address, boolean v6, ByteBuffer out) {
        out.putChar(2, (char) address.getPort());
        out.order(ByteOrder.nativeOrder()).putShort(0, v6 ? AF_INET6 : AF_INET);
        if (address.getAddress() instanceof Inet6Address host) {
            out.put(8, host.getAddress()).putInt(24, host.getScopeId());
        } else {
            out.put(4, address.getAddress().getAddress());
        }
    }

    /** The address of an accepted socket's client, or null if that has gone. One of IPv4 is such on either kind of socket. */
    public static @Nullable InetAddress peerOf(int accepted) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment name = arena.allocate(SOCKADDR_BYTES, Integer.BYTES);
            MemorySegment length = arena.allocateFrom(JAVA_INT, SOCKADDR_BYTES);
            if (Libc.call(GETPEERNAME, accepted, name.address(), length.address(), 0, 0) < 0) {
                return null;
            }
            MemorySegment host = name.get(JAVA_SHORT, 0) == AF_INET6 ? name.asSlice(8, 16) : name.asSlice(4, 4);
            return InetAddress.getByAddress(host.toArray(JAVA_BYTE));
        } catch (UnknownHostException e) {
            throw new IllegalStateException("an address of 4 or 16 bytes was refused", e);
        }
    }

    public boolean isQueueEmpty() {
        return Libc.callWithoutCause(POLL, pollFd.address(), 1, 0, 0, 0) == 0;
    }

    /** Keeps further connections from joining the queue. Returns false if Linux allows no way. */
    public boolean ignoreNewConnections() {
        return dropEveryPacket() || dropAlmostEveryPacket();
    }

    /** Recent kernels allow such a filter only with {@code CAP_NET_ADMIN}. */
    private boolean dropEveryPacket() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment program = arena.allocateFrom(JAVA_LONG, BPF_RETURN_ZERO);
            return setOption(fd, SOL_SOCKET, SO_ATTACH_FILTER, arena.allocateFrom(JAVA_LONG, 1, program.address()));
        }
    }

    /** Needs no privilege. Only a neighbour that sends with the highest time to live still gets through. */
    boolean dropAlmostEveryPacket() {
        return requireHops(fd, MOST_HOPS);
    }

    /** For a socket whose handshake ended after {@link #ignoreNewConnections}, and which so inherited the limit. */
    public static void hearEveryPacket(int accepted) {
        requireHops(accepted, 0);
    }

    private static boolean requireHops(int fd, int least) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment hops = arena.allocateFrom(JAVA_INT, least);
            setOption(fd, SOL_IPV6, IPV6_MINHOPCOUNT, hops);
            return setOption(fd, SOL_IP, IP_MINTTL, hops);
        }
    }

    private static boolean setOption(int fd, int level, int name, MemorySegment value) {
        return Libc.call(Libc.find("setsockopt"), fd, level, name, value.address(), value.byteSize()) == 0;
    }

    private static int call(String function, long a, long b, long c) {
        return Libc.call(Libc.find(function), a, b, c, 0, 0);
    }

    private static void check(int result, InetSocketAddress wanted) throws IOException {
        if (result < 0) {
            throw new IOException("cannot listen on " + wanted + ": " + Libc.describe(result));
        }
    }
}
