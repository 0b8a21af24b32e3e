package org.tamberlane.http.socket;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tamberlane.http.arrival.PollClock;
import org.tamberlane.http.linux.DeadlineGuard;
import org.tamberlane.http.linux.DeadlineGuard.Kind;
import org.tamberlane.http.linux.Poller;
import org.tamberlane.http.linux.TcpInfo;
import org.tamberlane.http.tls.Records;

/** What the sockets of one thread share. */
public final class SocketThread implements AutoCloseable {
    public final Poller poller = new Poller();
    /** The sockets whose input does not wait for the end of a nap. They are in both sets. */
    public final Poller napPoller = new Poller();

    public final PollClock clock = new PollClock(System.nanoTime());

    final Records.Scratch plaintext = new Records.Scratch();
    final TcpInfo tcp = new TcpInfo();

    @Nullable
    DeadlineGuard guard;

    /** Every byte to or from the kernel passes through here, so it stays in the cache. */
    private ByteBuffer wire = ByteBuffer.allocateDirect(0);

    private long wireAddress;

    /** Has the kernel enforce deadlines, and returns how, if it can. Call it on the thread itself. */
    public Optional<Kind> openGuard(boolean ioUring) {
        Optional<DeadlineGuard> opened = (ioUring ? DeadlineGuard.open(Kind.IO_URING) : Optional.<DeadlineGuard>empty())
                .or(() -> DeadlineGuard.open(Kind.AIO));
        guard = opened.orElse(null);
        return opened.map(DeadlineGuard::kind);
    }

    /** An empty buffer of at least this size, which is valid until the next call. */
    ByteBuffer wire(int bytes) {
        if (wire.capacity() < bytes) {
            wire = ByteBuffer.allocateDirect(Math.max(bytes, 2 * wire.capacity()));
            wireAddress = MemorySegment.ofBuffer(wire).address();
        }
        return wire.clear();
    }

    long wireAddress() {
        return wireAddress;
    }

    @Override
    public void close() {
        poller.close();
        napPoller.close();
        if (guard != null) {
            guard.close();
        }
    }
}
