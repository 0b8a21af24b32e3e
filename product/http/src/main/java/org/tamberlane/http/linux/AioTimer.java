package org.tamberlane.http.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Optional;

/**
 * A timerfd that Linux AIO polls. The timer's interrupt writes the poll's event to a ring in our memory. An event ends with
 * two results, of which the second is zero, so the vector lies over those. Layouts and numbers are those of linux/aio_abi.h and
 * fs/aio.c.
 */
final class AioTimer implements KernelTimer {
    private static final long SYS_IO_SETUP = Libc.X86 ? 206 : 0;
    private static final long SYS_IO_DESTROY = SYS_IO_SETUP + 1;
    private static final long SYS_IO_SUBMIT = Libc.X86 ? 209 : 2;
    private static final short COMMAND_POLL = 5;

    // Places in an iocb.
    private static final long COMMAND_AT = 16;
    private static final long FILE_AT = 20;
    private static final long POLLED_FOR_AT = 24;
    private static final long REQUEST_BYTES = 64;

    // Places in the ring, and in one of its events.
    private static final long HEAD_AT = 8;
    private static final long TAIL_AT = 12;
    private static final long EVENTS_AT = 32;
    private static final long RESULTS_AT = 16;
    private static final long EVENT_BYTES = 32;

    private static final int NO_POLL = -1;

    private final MemorySegment ring;
    private final TimerFile timer = new TimerFile();
    /** An iocb, and then its address as a list of one. */
    private final MemorySegment request = Arena.ofAuto().allocate(REQUEST_BYTES + Long.BYTES, Long.BYTES);

    /** Where the event of the last poll goes. The ring's tail stays there for as long as that poll waits. */
    private int slot = NO_POLL;

    private AioTimer(long ringAddress) {
        ring = MemorySegment.ofAddress(ringAddress).reinterpret(EVENTS_AT);
        request.set(JAVA_SHORT, COMMAND_AT, COMMAND_POLL);
        request.set(JAVA_INT, FILE_AT, timer.fd);
        request.set(JAVA_LONG, POLLED_FOR_AT, Poller.READ);
        request.set(JAVA_LONG, REQUEST_BYTES, request.address());
    }

    /** Empty where the kernel forbids AIO, or {@code fs.aio-max-nr} is used up. */
    static Optional<KernelTimer> open() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment ringAddress = arena.allocate(JAVA_LONG);
            return Libc.syscall(SYS_IO_SETUP, 1, ringAddress.address(), 0, 0) < 0
                    ? Optional.empty()
                    : Optional.of(new AioTimer(ringAddress.get(JAVA_LONG, 0)));
        }
    }

    @Override
    public boolean set(long atNanos) {
        if (!timer.set(atNanos)) {
            return false;
        }
        int tail = ring.get(JAVA_INT, TAIL_AT);
        if (tail != slot) {
            ring.set(JAVA_INT, HEAD_AT, tail);
            long taken = Libc.syscall(SYS_IO_SUBMIT, ring.address(), 1, request.address() + REQUEST_BYTES, 0);
            slot = taken == 1 ? tail : NO_POLL;
        }
        return slot != NO_POLL;
    }

    @Override
    public long vectorAddress() {
        return ring.address() + EVENTS_AT + slot * EVENT_BYTES + RESULTS_AT;
    }

    @Override
    public void close() {
        Libc.syscall(SYS_IO_DESTROY, ring.address(), 0, 0, 0);
        timer.close();
    }
}
