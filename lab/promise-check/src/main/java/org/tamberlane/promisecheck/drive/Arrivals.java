package org.tamberlane.promisecheck.drive;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.SocketChannel;
import org.tamberlane.promisecheck.history.History;

/** Asks Linux when a socket's last data arrived, which it notes even while this process has no processor. */
final class Arrivals {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;
    private static final int LAST_DATA_RECV_OFFSET = 52;
    /** TCP counts in the kernel's ticks, of which there are at least 100 a second. */
    private static final long LONGEST_TICK = History.SECOND / 100;

    @SuppressWarnings("restricted")
    private static final MethodHandle GETSOCKOPT = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("getsockopt"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));

    private Arrivals() {}

    /** A time by which all that has been read had arrived. It may have come earlier, so this proves nothing late. */
    static long latest(SocketChannel channel) throws IOException {
        long age = millisSinceData(channel) * 1000;
        return History.now() - age + LONGEST_TICK;
    }

    private static long millisSinceData(SocketChannel channel) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment info = arena.allocate(LAST_DATA_RECV_OFFSET + Integer.BYTES, Integer.BYTES);
            MemorySegment size = arena.allocateFrom(JAVA_INT, (int) info.byteSize());
            int socket = (int)
                    Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(channel);
            if ((int) GETSOCKOPT.invokeExact(socket, IPPROTO_TCP, TCP_INFO, info, size) == 0) {
                return Integer.toUnsignedLong(info.get(JAVA_INT, LAST_DATA_RECV_OFFSET));
            }
        } catch (Throwable failure) {
            throw new IOException("TCP_INFO could not be asked for", failure);
        }
        throw new IOException("TCP_INFO was refused");
    }
}
