package org.tamberlane.http.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Optional;

/** A timeout that is linked to a read of {@code /dev/zero}. The kernel makes that read before it lets the thread go on. */
final class IoUringTimer implements KernelTimer {
    private static final byte OP_TIMEOUT = 11;
    private static final byte OP_TIMEOUT_REMOVE = 12;
    private static final byte OP_READ = 22;
    private static final byte UNLINKED = 0;
    private static final byte LINK_ALWAYS = 1 << 3;
    private static final int TIMEOUT_ABSOLUTE = 1;

    /** Without NONBLOCK, a kernel might leave the read to another thread. */
    private static final int ZEROS = Libc.call(
            Libc.find("open"),
            Arena.global().allocateFrom("/dev/zero").address(),
            Libc.NONBLOCK | Libc.CLOEXEC,
            0,
            0,
            0);

    private final IoUring ring;
    /** Never freed, since a timer may still fire while the ring is closing. */
    private final MemorySegment vector = Arena.global().allocate(JAVA_LONG, 2);

    private final MemorySegment time = Arena.ofAuto().allocate(JAVA_LONG, 2);
    private long timerId;

    private IoUringTimer(IoUring ring) {
        this.ring = ring;
    }

    static Optional<KernelTimer> open() {
        return ZEROS < 0 ? Optional.empty() : IoUring.open().map(IoUringTimer::new);
    }

    @Override
    public boolean set(long atNanos) {
        Libc.writeTime(time, 0, atNanos);
        ring.queue(OP_TIMEOUT_REMOVE, UNLINKED, -1, timerId, 0, 0, 0);
        ring.queue(OP_TIMEOUT, LINK_ALWAYS, -1, time.address(), 1, TIMEOUT_ABSOLUTE, ++timerId);
        ring.queue(OP_READ, UNLINKED, ZEROS, vector.address() + Long.BYTES, Long.BYTES, 0, 0);
        return ring.submit();
    }

    @Override
    public long vectorAddress() {
        return vector.address();
    }

    @Override
    public void close() {
        ring.close();
    }
}
