package org.tamberlane.http.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** A timerfd: a file that is readable from a given {@code nanoTime} on. */
final class TimerFile implements AutoCloseable {
    private static final int CLOCK_MONOTONIC = 1;
    private static final int ABSOLUTE = 1;
    /** In an itimerspec, behind the interval. */
    private static final long EXPIRY_AT = 16;

    private static final MemorySegment SET_TIME = Libc.find("timerfd_settime");

    final int fd = Libc.call(Libc.find("timerfd_create"), CLOCK_MONOTONIC, Libc.CLOEXEC, 0, 0, 0);
    private final MemorySegment time = Arena.ofAuto().allocate(JAVA_LONG, 4);

    /** Waits for a timer that is firing, and leaves a poll that still waits in place. Returns false if the kernel refuses. */
    boolean set(long atNanos) {
        Libc.writeTime(time, EXPIRY_AT, atNanos);
        return Libc.callWithoutCause(SET_TIME, fd, ABSOLUTE, time.address(), 0, 0) == 0;
    }

    @Override
    public void close() {
        Libc.close(fd);
    }
}
