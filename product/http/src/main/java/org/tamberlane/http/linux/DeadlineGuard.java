package org.tamberlane.http.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends bytes only if their deadline has not passed, so that a freeze after the last look at the clock can't make them
 * late. It belongs to the thread that opened it.
 *
 * <p>Every send is a {@code sendmsg} with the same header. A kernel timer is always set for no later than the deadline, and is
 * linked to a read of {@code /dev/zero} into that header's count of buffers. The kernel makes that read before it lets the thread
 * go on, however long it was frozen, and the thread then sends nothing. One timer serves many sends, so a send costs what a plain
 * one does.
 *
 * <p>{@link System#nanoTime} and the timer both read CLOCK_MONOTONIC.
 */
public final class DeadlineGuard implements AutoCloseable {
    private static final byte OP_TIMEOUT = 11;
    private static final byte OP_TIMEOUT_REMOVE = 12;
    private static final byte OP_READ = 22;
    private static final byte UNLINKED = 0;
    private static final byte LINK_ALWAYS = 1 << 3;
    private static final int TIMEOUT_ABSOLUTE = 1;
    private static final int AF_UNIX = 1;
    private static final int SOCK_STREAM = 1;

    /** Within most deadlines, so that the next send can use the timer as it stands. */
    private static final long TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(35);
    /** A timer that fires wakes the thread, so one that would fire before the next turn is replaced. */
    private static final long RENEW_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

    private static final long TEST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long LONGEST_TEST_NANOS = TimeUnit.SECONDS.toNanos(2);

    // Places in a msghdr, which is followed by its one iovec and a timespec.
    private static final long BUFFERS_AT = 16;
    private static final long BUFFER_COUNT_AT = 24;
    private static final long IOVEC_AT = 56;
    private static final long TIMESPEC_AT = 72;
    private static final long MEMORY_BYTES = 88;

    private static final MemorySegment SOCKETPAIR = Libc.find("socketpair");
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
    private final MemorySegment memory = Arena.global().allocate(MEMORY_BYTES, Long.BYTES);

    private long timerId;
    private long setNanos = System.nanoTime();
    private long firesNanos = setNanos;
    /** The header's count was set to 1 before the latest timer could fire. */
    private boolean armed;

    private Runnable afterLastCheck = () -> {};

    private DeadlineGuard(IoUring ring) {
        this.ring = ring;
        memory.set(JAVA_LONG, BUFFERS_AT, memory.address() + IOVEC_AT);
    }

    /** Empty where the kernel has no io_uring, or does not behave as this needs. */
    public static Optional<DeadlineGuard> open() {
        Optional<DeadlineGuard> guard =
                ZEROS < 0 ? Optional.empty() : IoUring.open().map(DeadlineGuard::new);
        if (guard.isPresent() && !guard.get().passesSelfTest()) {
            guard.get().close();
            return Optional.empty();
        }
        return guard;
    }

    /** No manual promises when the linked read is made, so this freezes the thread and sees whether it can still send. */
    private boolean passesSelfTest() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment pair = arena.allocate(JAVA_INT, 2);
            Libc.require(
                    Libc.call(SOCKETPAIR, AF_UNIX, SOCK_STREAM | Libc.CLOEXEC, 0, pair.address(), 0), "socketpair");
            int socket = pair.getAtIndex(JAVA_INT, 0);
            boolean stops = true;
            var frozen = new AtomicBoolean();
            // A slow thread may miss the deadline before its last check, which would show nothing.
            for (long allowedNanos = TEST_NANOS;
                    !frozen.get() && allowedNanos < LONGEST_TEST_NANOS;
                    allowedNanos *= 2) {
                long startNanos = System.nanoTime();
                long deadlineNanos = startNanos + allowedNanos;
                afterLastCheck = () -> {
                    frozen.set(true);
                    sleepUntil(deadlineNanos + TEST_NANOS);
                };
                stops &= sendBefore(deadlineNanos, startNanos, socket, pair.address(), 1) == 0;
            }
            afterLastCheck = () -> {};
            long nowNanos = System.nanoTime();
            boolean sends =
                    sendBefore(nowNanos + TimeUnit.MINUTES.toNanos(1), nowNanos, socket, pair.address(), 1) == 1;
            Libc.close(socket);
            Libc.close(pair.getAtIndex(JAVA_INT, 1));
            return frozen.get() && stops && sends;
        }
    }

    static void sleepUntil(long nanos) {
        while (System.nanoTime() - nanos < 0) {
            LockSupport.parkNanos(nanos - System.nanoTime());
        }
    }

    /** Has {@code freeze} run where it would defeat a plain send. */
    void freezeAfterLastCheck(Runnable freeze) {
        afterLastCheck = freeze;
    }

    /**
     * Sends at least one byte of native memory, without blocking. {@code nowNanos} need only be recent.
     *
     * @return how many the socket took: none if the deadline has passed, or the socket is full or broken
     */
    public int sendBefore(long deadlineNanos, long nowNanos, int socket, long address, int length) {
        memory.set(JAVA_LONG, IOVEC_AT, address);
        memory.set(JAVA_LONG, IOVEC_AT + Long.BYTES, length);
        for (; nowNanos - deadlineNanos < 0; nowNanos = System.nanoTime()) {
            if (needsTimer(deadlineNanos, nowNanos)
                    && !setTimer(nowNanos + Math.min(deadlineNanos - nowNanos, TIMER_NANOS), nowNanos)) {
                return 0;
            }
            if (!armed) {
                // Then look at the clock again, since the timer may have fired before this.
                memory.set(JAVA_LONG, BUFFER_COUNT_AT, 1);
                VarHandle.fullFence();
                armed = true;
                continue;
            }
            afterLastCheck.run();
            int sentBytes = Libc.sendMessage(socket, memory.address());
            if (sentBytes != 0) {
                return Math.max(sentBytes, 0);
            }
            armed = false; // This timer has fired, or an earlier one.
        }
        return 0;
    }

    private boolean needsTimer(long deadlineNanos, long nowNanos) {
        long leftNanos = firesNanos - nowNanos;
        return leftNanos <= 0
                || firesNanos - deadlineNanos > 0
                || (leftNanos < RENEW_NANOS && nowNanos - setNanos > RENEW_NANOS);
    }

    private boolean setTimer(long atNanos, long nowNanos) {
        memory.set(JAVA_LONG, TIMESPEC_AT, atNanos / 1_000_000_000);
        memory.set(JAVA_LONG, TIMESPEC_AT + Long.BYTES, atNanos % 1_000_000_000);
        ring.queue(OP_TIMEOUT_REMOVE, UNLINKED, -1, timerId, 0, 0, 0);
        ring.queue(OP_TIMEOUT, LINK_ALWAYS, -1, memory.address() + TIMESPEC_AT, 1, TIMEOUT_ABSOLUTE, ++timerId);
        ring.queue(OP_READ, UNLINKED, ZEROS, memory.address() + BUFFER_COUNT_AT, Long.BYTES, 0, 0);
        boolean set = ring.submit();
        armed = false;
        setNanos = nowNanos;
        firesNanos = set ? atNanos : nowNanos;
        return set;
    }

    @Override
    public void close() {
        ring.close();
    }
}
