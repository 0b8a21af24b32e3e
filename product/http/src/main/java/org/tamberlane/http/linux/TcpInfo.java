package org.tamberlane.http.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Asks the kernel about TCP sockets, for one thread and with no garbage. */
public final class TcpInfo {
    private static final int SOL_SOCKET = 1;
    private static final int SO_SNDBUF = 7;
    private static final int SO_MEMINFO = 55;
    private static final int SOL_TCP = 6;
    private static final int TCP_INFO = 11;

    // Places in a tcp_info.
    private static final long RCV_SSTHRESH_AT = 64;
    private static final long MIN_RTT_AT = 148;
    private static final int BYTES = 152;

    // Places in the answer to SO_MEMINFO.
    private static final long SNDBUF_AT = 12;
    private static final long WMEM_QUEUED_AT = 20;

    /** What Linux lets a send buffer grow to by itself. */
    private static final int MOST_SEND_BUFFER_BYTES = 4 << 20;

    /** For a sandbox whose kernel does not say. */
    private static final int USUAL_WINDOW_BYTES = 64 * 1024;

    private static final MemorySegment SETSOCKOPT = Libc.find("setsockopt");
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

    /**
     * Returns how much of the socket's send buffer is free, after growing it, as far as {@code net.core.wmem_max} allows, if that is
     * less than wanted. Linux grows it by itself only after a send has failed.
     */
    public int makeRoomToSend(int socket, int wantedBytes) {
        int freeBytes = freeSendBytes(socket);
        long neededBytes = (long) value.get(JAVA_INT, WMEM_QUEUED_AT) + wantedBytes;
        if (freeBytes >= wantedBytes || neededBytes > MOST_SEND_BUFFER_BYTES) {
            return freeBytes;
        }
        value.set(JAVA_INT, 0, (int) neededBytes); // The kernel doubles it.
        Libc.callWithoutCause(SETSOCKOPT, socket, SOL_SOCKET, SO_SNDBUF, value.address(), Integer.BYTES);
        return freeSendBytes(socket);
    }

    private int freeSendBytes(int socket) {
        readOption(socket, SOL_SOCKET, SO_MEMINFO);
        int bytes = value.get(JAVA_INT, SNDBUF_AT);
        return bytes > 0 ? bytes - value.get(JAVA_INT, WMEM_QUEUED_AT) : Integer.MAX_VALUE;
    }

    private void readOption(int socket, int level, int name) {
        value.fill((byte) 0);
        length.set(JAVA_INT, 0, BYTES);
        Libc.callWithoutCause(GETSOCKOPT, socket, level, name, value.address(), length.address());
    }
}
