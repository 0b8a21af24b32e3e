package org.tamberlane.http.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Asks the kernel about TCP sockets, for one thread and with no garbage. */
public final class TcpInfo implements Sending {
    private static final int SOL_SOCKET = 1;
    private static final int SO_SNDBUF = 7;
    private static final int SO_MEMINFO = 55;
    private static final int SOL_TCP = 6;
    private static final int TCP_INFO = 11;

    // Places in a tcp_info.
    private static final long RTO_AT = 8;
    private static final long SND_MSS_AT = 16;
    private static final long UNACKED_AT = 24;
    private static final long LAST_DATA_SENT_AT = 44;
    private static final long RCV_SSTHRESH_AT = 64;
    private static final long SND_SSTHRESH_AT = 76;
    private static final long SND_CWND_AT = 80;
    private static final long BYTES_ACKED_AT = 120;
    private static final long NOTSENT_BYTES_AT = 144;
    private static final long MIN_RTT_AT = 148;
    private static final long BYTES_SENT_AT = 200;
    private static final long BYTES_RETRANS_AT = 208;
    private static final long SND_WND_AT = 228;
    private static final int BYTES = 232;

    // Places in the answer to SO_MEMINFO.
    private static final long SNDBUF_AT = 12;
    private static final long WMEM_QUEUED_AT = 20;

    /** What Linux lets a send buffer grow to by itself. */
    private static final int MOST_SEND_BUFFER_BYTES = 4 << 20;

    // For a sandbox whose kernel does not say, and for a client's window before Linux 5.4.
    private static final int USUAL_WINDOW_BYTES = 64 * 1024;
    private static final int USUAL_SEGMENT_BYTES = 1_400;

    private static final MemorySegment SETSOCKOPT = Libc.find("setsockopt");
    private static final MemorySegment GETSOCKOPT = Libc.find("getsockopt");

    private final MemorySegment value = Arena.ofAuto().allocate(BYTES, Long.BYTES);
    private final MemorySegment length = Arena.ofAuto().allocate(JAVA_INT);

    /** Makes this the socket that {@link #windowBytes} and the methods of {@link Sending} describe. */
    public void read(int socket) {
        readOption(socket, SOL_TCP, TCP_INFO);
    }

    /** The window that the socket offers while it is empty. */
    public int windowBytes() {
        int bytes = value.get(JAVA_INT, RCV_SSTHRESH_AT);
        return bytes > 0 ? bytes : USUAL_WINDOW_BYTES;
    }

    @Override
    public int segmentBytes() {
        int bytes = value.get(JAVA_INT, SND_MSS_AT);
        return bytes > 0 ? bytes : USUAL_SEGMENT_BYTES;
    }

    @Override
    public long freePeerBytes() {
        long window = length.get(JAVA_INT, 0) > SND_WND_AT ? value.get(JAVA_INT, SND_WND_AT) : USUAL_WINDOW_BYTES;
        long unacknowledged = value.get(JAVA_LONG, BYTES_SENT_AT)
                - value.get(JAVA_LONG, BYTES_RETRANS_AT)
                - value.get(JAVA_LONG, BYTES_ACKED_AT);
        return window - Math.max(0, unacknowledged) - value.get(JAVA_INT, NOTSENT_BYTES_AT);
    }

    @Override
    public int congestionSegments() {
        return Math.max(1, value.get(JAVA_INT, SND_CWND_AT));
    }

    @Override
    public int slowStartSegments() {
        return value.get(JAVA_INT, SND_SSTHRESH_AT);
    }

    @Override
    public int waitingSegments() {
        return value.get(JAVA_INT, UNACKED_AT) + Math.ceilDiv(value.get(JAVA_INT, NOTSENT_BYTES_AT), segmentBytes());
    }

    /** Linux waits for a whole retransmission time-out. Half of one leaves room for the time until the send. */
    @Override
    public boolean hasRested() {
        return 2_000L * value.get(JAVA_INT, LAST_DATA_SENT_AT) >= value.get(JAVA_INT, RTO_AT);
    }

    @Override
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
