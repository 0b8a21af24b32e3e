package org.tamberlane.http.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Asks the kernel about TCP sockets, for one thread and with no garbage. */
public final class TcpInfo {
    private static final int SOL_TCP = 6;
    private static final int TCP_INFO = 11;

    // Places in a tcp_info.
    private static final long RCV_SSTHRESH_AT = 64;
    private static final long MIN_RTT_AT = 148;
    private static final int BYTES = 152;

    /** For a sandbox whose kernel does not say. */
    private static final int USUAL_WINDOW_BYTES = 64 * 1024;

    private static final MemorySegment GETSOCKOPT = Libc.find("getsockopt");

    private final MemorySegment value = Arena.ofAuto().allocate(BYTES, Long.BYTES);
    private final MemorySegment length = Arena.ofAuto().allocate(JAVA_INT);

    /** Makes this the socket that {@link #windowBytes} and {@link #roundTripNanos} describe. */
    public void read(int socket) {
        readOption(socket, SOL_TCP, TCP_INFO);
    }

    /** The window that the socket offers while it is empty. */
    public int windowBytes() {
        int bytes = value.get(JAVA_INT, RCV_SSTHRESH_AT);
        return bytes > 0 ? bytes : USUAL_WINDOW_BYTES;
    }

    /** The shortest of late. The average would include the client's delayed acknowledgements. */
    public long roundTripNanos() {
        return 1_000L * Math.max(0, value.get(JAVA_INT, MIN_RTT_AT));
    }

    private void readOption(int socket, int level, int name) {
        value.fill((byte) 0);
        length.set(JAVA_INT, 0, BYTES);
        Libc.call(GETSOCKOPT, socket, level, name, value.address(), length.address());
    }
}
