package org.tamberlane.node.web;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.Channel;
import io.netty.channel.nio.AbstractNioChannel;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Method;
import java.nio.channels.SocketChannel;
import java.time.Duration;

/** What Linux knows of a connection's other end, whether or not the web thread has read it yet. Safe for any thread. */
@SuppressWarnings("restricted")
final class TcpPeer {
    private static final int SOL_TCP = 6;
    private static final int TCP_INFO = 11;
    private static final int ESTABLISHED = 1;
    private static final int CLOSE_WAIT = 8;

    // Offsets in struct tcp_info.
    private static final int STATE = 0;
    private static final int UNACKED = 24;
    private static final int LAST_DATA_RECV = 52;
    private static final int LAST_ACK_RECV = 56;
    private static final int NOTSENT_BYTES = 144;
    private static final int INFO_BYTES = 148;

    /** A round trip, and the time for which a host may put off its acknowledgement. */
    private static final Duration PROBE_PATIENCE = Duration.ofSeconds(1);

    private static final Duration PROBE_CHECK = Duration.ofMillis(2);

    private static final MethodHandle GETSOCKOPT = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("getsockopt"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));

    private record TcpInfo(int state, boolean hasTakenAll, long lastSegmentAfterDataMillis) {
        static final TcpInfo CLOSED = new TcpInfo(0, false, Integer.MAX_VALUE);
    }

    private final SocketChannel socket;

    TcpPeer(Channel channel) {
        socket = (SocketChannel) ((AbstractNioChannel) channel).unsafe().ch();
    }

    /** False once it has closed the connection, or its half of it. */
    boolean isOpen() {
        return info().state == ESTABLISHED;
    }

    /** How long after its last data its close arrived. Ask as the close is read. */
    Duration closeDelay() {
        return Duration.ofMillis(info().lastSegmentAfterDataMillis);
    }

    /**
     * Tells a peer that has only shut its sending half from one that is gone, by a byte of urgent data. The first's host
     * acknowledges it and keeps it out of the stream, and the second's resets the connection. Ask only once, since a
     * second such byte can put the first into the stream.
     */
    boolean answersProbe() {
        try {
            socket.socket().sendUrgentData('\n');
            for (long start = System.nanoTime(); System.nanoTime() - start < PROBE_PATIENCE.toNanos(); ) {
                Thread.sleep(PROBE_CHECK);
                TcpInfo now = info();
                if (now.state != CLOSE_WAIT || now.hasTakenAll) {
                    return now.state == CLOSE_WAIT;
                }
            }
            return false;
        } catch (IOException e) {
            return false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private TcpInfo info() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment info = arena.allocate(INFO_BYTES, Long.BYTES);
            Method getter = socket.getClass().getMethod("getFDVal");
            getter.setAccessible(true);
            int descriptor = (int) getter.invoke(socket);
            int result = (int) GETSOCKOPT.invokeExact(
                    descriptor, SOL_TCP, TCP_INFO, info, arena.allocateFrom(JAVA_INT, INFO_BYTES));
            // The descriptor of a socket that has closed may be another's by now.
            if (result != 0 || !socket.isOpen()) {
                return TcpInfo.CLOSED;
            }
            return new TcpInfo(
                    info.get(JAVA_BYTE, STATE),
                    info.get(JAVA_INT, UNACKED) == 0 && info.get(JAVA_INT, NOTSENT_BYTES) == 0,
                    (long) info.get(JAVA_INT, LAST_DATA_RECV) - info.get(JAVA_INT, LAST_ACK_RECV));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot read the state of a socket", e);
        }
    }
}
