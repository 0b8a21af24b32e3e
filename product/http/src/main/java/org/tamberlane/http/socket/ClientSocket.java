package org.tamberlane.http.socket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.http.arrival.SenderLag;
import org.tamberlane.http.arrival.SocketClock;
import org.tamberlane.http.linux.DeadlineGuard;
import org.tamberlane.http.linux.Libc;
import org.tamberlane.http.linux.ListeningSocket;
import org.tamberlane.http.linux.Poller;
import org.tamberlane.http.linux.TcpInfo;
import org.tamberlane.http.tls.Records;

/**
 * An accepted socket, plain or with TLS, that dates the bytes coming in and holds those going out to a deadline. One
 * thread uses it at a time.
 *
 * <p>Its two directions end apart. Whatever happens to the output, all that the kernel has received can still be read.
 */
public final class ClientSocket {
    public static final int MOST_READ_BYTES = 64 * 1024;
    /** The most plaintext that one {@link #receive} brings. */
    public static final int MOST_RECEIVED_BYTES = MOST_READ_BYTES + Records.RECORD_BYTES;

    private static final int MAY_FILL_WINDOW_BYTES = 16 * 1024;

    /** Two padded alerts, which is less than any notice. */
    private static final int TLS_FAREWELL_BYTES = 96;

    /** Shorter than any allowance for the network, so there is no need to see whether it falls. */
    private static final long NEAR_NANOS = 1_000_000;

    private static final long ROUND_TRIP_KEPT_NANOS = 250_000_000;

    private static final int TLS_RECORD_OVERHEAD_BYTES = 29;
    private static final int SEND_OVERHEAD_BYTES = 1024;
    private static final int MOST_RESENT_BYTES = 256 * 1024;
    private static final byte[] NONE = {};

    public final int fd;
    private final OpenSockets all;
    private final @Nullable Records tls;
    private final SocketClock clock;
    private final SenderLag lag;
    private final SendWindow window = new SendWindow();
    private SocketThread thread;
    private int watched;
    private int watchedInNaps;
    private boolean reading;
    private long arrivalNanos;
    /** The arrival of a TLS record that is not whole yet. */
    private long recordNanos;

    private long roundTripNanos;
    private long roundTripDueNanos;

    private long receivedBytes;
    private boolean replied;
    private boolean readFull;
    private boolean windowFull;
    private boolean endExpected;
    private boolean inputEnded;
    private boolean outputEnded;

    private @Nullable ByteBuf unsent;
    /** At least so much of the send buffer is free. */
    private int roomBytes;

    ClientSocket(int fd, OpenSockets all, @Nullable Records tls, SocketThread thread, long emptyAtNanos) {
        this.fd = fd;
        this.all = all;
        this.tls = tls;
        this.thread = thread;
        clock = new SocketClock(emptyAtNanos);
        lag = new SenderLag(emptyAtNanos);
        roundTripDueNanos = emptyAtNanos;
    }

    /** The client's address, or null if it has already gone. */
    public @Nullable InetAddress peer() {
        return ListeningSocket.peerOf(fd);
    }

    /** Call it on that thread, after the one before has called {@link #unwatch}. */
    public void moveTo(SocketThread next) {
        thread = next;
    }

    /** Has the polls report new input if {@code read}, and room for any unsent bytes. */
    public void watch(boolean read) {
        watch((read && !inputEnded ? Poller.READ : 0) | (unsent != null ? Poller.WRITE : 0));
    }

    /** As {@link #watch}, but cheaper, for a thread that reads after every report and tells {@link #expectEnd}. */
    public void watchChanges(boolean read) {
        if (read && !inputEnded && !readFull && !endExpected && unsent == null) {
            watch(Poller.READ | Poller.HANG_UP | Poller.EDGE_TRIGGERED);
        } else {
            watch(read);
        }
    }

    /** Says that the end of the input lies behind its bytes, so that no further change will announce it. */
    public void expectEnd() {
        endExpected = true;
    }

    /** Whether more waits to be read than a client sends as it leaves. */
    public boolean hasMoreThanItsEnd() {
        return Libc.unreadBytes(fd) > (tls == null ? 0 : TLS_FAREWELL_BYTES);
    }

    /** Has the polls report only that the client has left, and not the input that waits. */
    public void watchHangUp() {
        watch(Poller.HANG_UP);
    }

    /** Has its input reported during naps too, until the next {@link #unwatch}. */
    public void watchInNaps(boolean read) {
        int wanted = read ? Poller.READ | Poller.EDGE_TRIGGERED : 0;
        thread.napPoller.watch(fd, watchedInNaps, wanted);
        watchedInNaps = wanted;
    }

    public void unwatch() {
        watchInNaps(false);
        watch(0);
    }

    private void watch(int wanted) {
        thread.poller.watch(fd, watched, wanted);
        watched = wanted;
        setReading((wanted & Poller.READ) != 0);
    }

    private void setReading(boolean read) {
        if (read != reading) {
            reading = read;
            clock.setWatched(thread.clock, read, System.nanoTime());
        }
    }

    /** Reads up to {@code mostBytes}, appends their plaintext at {@code at}, and returns its end. */
    public int receive(byte[] input, int at, int mostBytes) {
        if (inputEnded) {
            return at;
        }
        ByteBuffer wire = thread.wire(mostBytes);
        int length = Libc.receive(fd, thread.wireAddress(), mostBytes);
        readFull = length == mostBytes;
        windowFull = false;
        if (length <= 0) {
            inputEnded = length != -Libc.EAGAIN && length != -Libc.EINTR;
            return at;
        }
        receivedBytes += length;
        long earliestNanos = date(length);
        if (tls == null) {
            arrivalNanos = earliestNanos;
            wire.get(0, input, at, length);
            return at + length;
        }
        arrivalNanos = tls.isInRecord() ? recordNanos : earliestNanos;
        int end = tls.decrypt(wire.limit(length), thread.wireAddress(), input, at, thread.plaintext);
        recordNanos = end > at ? earliestNanos : arrivalNanos;
        inputEnded = tls.hasEnded();
        if (tls.hasReply()) {
            replied = true;
            send(NONE, 0, 0);
        }
        return end;
    }

    private long date(int length) {
        long emptyAtNanos = clock.earliestArrivalNanos(thread.clock);
        if (readFull && reading) {
            clock.setWatched(thread.clock, true, System.nanoTime());
        }
        long earliestNanos = lag.date(emptyAtNanos, length);
        if (lag.hasPile()) {
            TcpInfo tcp = thread.tcp;
            tcp.read(fd);
            windowFull = lag.weighPile(emptyAtNanos, System.nanoTime(), tcp.windowBytes(), tcp.roundTripNanos());
        }
        return earliestNanos;
    }

    /** Says that the last {@link #receive} left no request unfinished. */
    public void endedBetweenRequests() {
        if (!readFull && (tls == null || !tls.isInRecord())) {
            lag.endedBetweenRequests();
        }
    }

    /** Whether the last {@link #receive} may have left bytes in the socket, or with a sender that had no room for them. */
    public boolean mayHaveLeftBytes() {
        return readFull || windowFull;
    }

    /** Whether the last {@link #receive} got all that it asked for. */
    public boolean wasReadFull() {
        return readFull;
    }

    /** The earliest that the bytes of the last {@link #receive} can have arrived. */
    public long arrivalNanos() {
        return arrivalNanos;
    }

    /** The shortest that the kernel has seen, or zero if it does not know. A handshake's alone may have met a delay. */
    public long roundTripNanos() {
        if (roundTripNanos == 0 || (roundTripNanos > NEAR_NANOS && arrivalNanos - roundTripDueNanos >= 0)) {
            thread.tcp.read(fd);
            roundTripNanos = thread.tcp.roundTripNanos();
            roundTripDueNanos = arrivalNanos + ROUND_TRIP_KEPT_NANOS;
        }
        return roundTripNanos;
    }

    /** Says that nothing has arrived yet that needs a date, as before a handshake is answered. */
    public void dateFrom(long nanos) {
        clock.setEmptyAt(nanos);
    }

    /** What the socket can't take at once follows later. */
    public void send(byte[] bytes, int from, int to) {
        ByteBuffer wire = encode(bytes, from, to);
        if (wire != null) {
            window.count(wire.limit());
            write(wire);
        }
    }

    /**
     * Sends all of the bytes or none, since a response that has begun can't become a no-bid.
     *
     * @return false if none were sent, or ever will be: their end would not leave by the deadline, the socket has no room
     *     for them, or the kernel has no timer that could stop them
     */
    public boolean sendBefore(long deadlineNanos, byte[] bytes, int from, int to) {
        DeadlineGuard guard = thread.guard;
        if (guard == null || unsent != null || !hasRoomFor(to - from)) {
            return false;
        }
        long sendByNanos = deadlineNanos - sendDelayNanos(to - from);
        long nowNanos = System.nanoTime();
        ByteBuffer wire = nowNanos - sendByNanos < 0 ? encode(bytes, from, to) : null;
        if (wire == null) {
            return false;
        }
        if (wire.limit() > onWire(to - from)) { // TLS has put a ticket or a new key ahead of them.
            sendByNanos = deadlineNanos - wireDelayNanos(wire.limit());
        }
        window.count(wire.limit());
        int sentBytes = guard.sendBefore(sendByNanos, nowNanos, fd, thread.wireAddress(), wire.limit());
        boolean broken = sentBytes > 0 ? sentBytes < wire.limit() : tls != null && !tls.takeBack(bytes, from, to, wire);
        if (broken) {
            breakOff(); // The kernel is out of memory, or TLS would have to skip a record.
        }
        return sentBytes > 0;
    }

    /** How long after a send of so many bytes their end would leave. It is longer than any deadline if nothing says when. */
    public long sendDelayNanos(int length) {
        return unsent == null ? wireDelayNanos(onWire(length)) : SendWindow.NEVER;
    }

    private long wireDelayNanos(int wireBytes) {
        if (window.isKnownToFit(wireBytes)) {
            return 0;
        }
        thread.tcp.read(fd);
        return window.delayNanos(wireBytes, thread.tcp);
    }

    private int onWire(int length) {
        return tls == null ? length : length + TLS_RECORD_OVERHEAD_BYTES * (1 + length / Records.MOST_PLAIN_BYTES);
    }

    private boolean hasRoomFor(int length) {
        if (roomBytes < costOf(length)) {
            roomBytes = thread.tcp.makeRoomToSend(fd, costOf(length));
        }
        return roomBytes >= costOf(length);
    }

    /** The most of the send buffer that a send takes, with the kernel's own records and those of TLS. */
    private static int costOf(int length) {
        return length + length / 4 + SEND_OVERHEAD_BYTES;
    }

    /** Null if the output has ended. */
    private @Nullable ByteBuffer encode(byte[] bytes, int from, int to) {
        if (outputEnded) {
            return null;
        }
        roomBytes = Math.max(0, roomBytes - costOf(to - from));
        if (tls == null) {
            return thread.wire(to - from).put(bytes, from, to - from).flip();
        }
        ByteBuffer wire = thread.wire(tls.mostEncryptedBytes(to - from));
        if (tls.encrypt(bytes, from, to, wire, thread.wireAddress(), thread.plaintext)) {
            return wire.flip();
        }
        breakOff();
        return null;
    }

    /** For when nothing more can be said, not even an alert. */
    private void breakOff() {
        dropOutput();
        shutDown();
    }

    private void write(ByteBuffer wire) {
        keep(wire.position(unsent == null ? sendNow(wire) : 0));
    }

    /** Returns how many bytes the socket took. */
    private int sendNow(ByteBuffer wire) {
        int result = Libc.send(fd, thread.wireAddress(), wire.limit());
        if (result < 0 && result != -Libc.EAGAIN && result != -Libc.EINTR) {
            dropOutput();
        }
        return Math.max(result, 0);
    }

    private void keep(ByteBuffer rest) {
        if (rest.hasRemaining() && !outputEnded) {
            unsent = (unsent == null ? Unpooled.buffer() : unsent).writeBytes(rest);
        }
    }

    /** Sends what the socket could not take before. */
    public void sendUnsent() {
        ByteBuf waiting = unsent;
        if (waiting != null) {
            int length = Math.min(waiting.readableBytes(), MOST_RESENT_BYTES);
            ByteBuffer wire = thread.wire(length).limit(length);
            waiting.getBytes(waiting.readerIndex(), wire);
            int sentBytes = sendNow(wire);
            if (!waiting.skipBytes(sentBytes).discardSomeReadBytes().isReadable()) {
                unsent = null;
            }
        }
    }

    public int unsentBytes() {
        return unsent == null ? 0 : unsent.readableBytes();
    }

    /** The memory that it holds for its client. */
    public int heldBytes() {
        return unsentBytes() + (tls == null ? 0 : tls.heldBytes());
    }

    public boolean hasInputEnded() {
        return inputEnded;
    }

    public boolean hasOutputEnded() {
        return outputEnded;
    }

    public boolean isInHandshake() {
        return tls != null && !tls.isEstablished();
    }

    /** All that has been read so far, before decryption. */
    public long receivedBytes() {
        return receivedBytes;
    }

    /** Whether TLS has answered the client, as it does once a hello is whole. */
    public boolean hasReplied() {
        return replied;
    }

    /** Tells the client that no more will be sent. Nothing may be unsent. */
    public void endOutput() {
        if (tls != null && !outputEnded) {
            ByteBuffer wire = thread.wire(tls.mostEncryptedBytes(0));
            tls.closeNotify(wire, thread.wireAddress());
            sendNow(wire.flip());
        }
        Libc.shutdown(fd, Libc.SHUT_WR);
        dropOutput();
    }

    /**
     * Ends the output at once, and the input after what has arrived. Linux answers any later bytes with a reset, so none is
     * acknowledged and then left unread.
     */
    public void cut() {
        if (unsent == null && !outputEnded) {
            endOutput();
        }
        shutDown();
        dropOutput();
    }

    /**
     * For any thread, while the socket is open. A window that has closed never opens after this, so its sender would send
     * nothing that draws a reset, and wait for minutes. But a reset must not destroy answers that are still to leave.
     */
    void shutDown() {
        Libc.shutdown(fd, Libc.SHUT_RDWR);
        if (Libc.unreadBytes(fd) >= MAY_FILL_WINDOW_BYTES && Libc.unsentBytes(fd) == 0) {
            Libc.resetOnClose(fd);
        }
    }

    private void dropOutput() {
        outputEnded = true;
        unsent = null;
    }

    /** Keeps it from being dropped to make room for others. */
    public void markKeyed() {
        all.markKeyed(this);
    }

    /** The same, if not too many others are kept for a token alone. */
    public void markToken() {
        all.markToken(this);
    }

    /** Call it once, when the input has ended. */
    public void close() {
        if (tls != null) {
            cut();
            tls.release();
        }
        dropOutput();
        unwatch();
        all.close(this);
    }
}
