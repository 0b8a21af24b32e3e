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
 * <p>Every send is a {@code sendmsg} of the vector that a {@link KernelTimer} empties, and that timer is always set for no later
 * than the deadline. However long the thread was frozen, it then sends nothing. One timer serves many sends, so a send costs what
 * a plain one does.
 */
public final class DeadlineGuard implements AutoCloseable {
    /** The ways to a timer, best first. */
    public enum Kind {
        /** Needs Linux 6.0, and is forbidden by Docker's defaults. */
        IO_URING,
        /** Needs Linux 4.19. */
        AIO
    }

    private static final int AF_UNIX = 1;
    private static final int SOCK_STREAM = 1;

    /** Within most deadlines, so that the next send can use the timer as it stands. */
    private static final long TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(35);
    /** A timer that fires wakes the thread, so one that would fire before the next turn is replaced. */
    private static final long RENEW_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

    private static final long TEST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long LONGEST_TEST_NANOS = TimeUnit.SECONDS.toNanos(2);

    // Places in a msghdr.
    private static final long BUFFERS_AT = 16;
    private static final long BUFFER_COUNT_AT = 24;
    private static final long HEADER_BYTES = 56;

    private static final MemorySegment SOCKETPAIR = Libc.find("socketpair");
    private static final MemorySegment ALL_MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private final Kind kind;
    private final KernelTimer timer;
    private final MemorySegment header = Arena.ofAuto().allocate(HEADER_BYTES, Long.BYTES);

    private long setNanos = System.nanoTime();
    private long firesNanos = setNanos;

    private Runnable afterLastCheck = () -> {};

    private DeadlineGuard(Kind kind, KernelTimer timer) {
        this.kind = kind;
        this.timer = timer;
        header.set(JAVA_LONG, BUFFER_COUNT_AT, 1);
    }

    /** Empty where the kernel has no such timer, or does not behave as this needs. */
    public static Optional<DeadlineGuard> open(Kind kind) {
        Optional<DeadlineGuard> guard = (kind == Kind.IO_URING ? IoUringTimer.open() : AioTimer.open())
                .map(timer -> new DeadlineGuard(kind, timer));
        if (guard.isPresent() && !guard.get().passesSelfTest()) {
            guard.get().close();
            return Optional.empty();
        }
        return guard;
    }

    public Kind kind() {
        return kind;
    }

    /** No manual promises when the vector is emptied, so this freezes the thread and sees whether it can still send. */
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
        for (; nowNanos - deadlineNanos < 0; nowNanos = System.nanoTime()) {
            if (needsTimer(deadlineNanos, nowNanos)
                    && !setTimer(nowNanos + Math.min(deadlineNanos - nowNanos, TIMER_NANOS), nowNanos)) {
                return 0;
            }
            long vectorAddress = timer.vectorAddress();
            header.set(JAVA_LONG, BUFFERS_AT, vectorAddress);
            ALL_MEMORY.set(JAVA_LONG, vectorAddress, address);
            ALL_MEMORY.set(JAVA_LONG, vectorAddress + Long.BYTES, length);
            VarHandle.fullFence();
            // A timer that has fired by now may have done so before the vector was filled.
            if (System.nanoTime() - firesNanos < 0) {
                afterLastCheck.run();
                int sentBytes = Libc.sendMessage(socket, header.address());
                if (sentBytes != 0) {
                    return Math.max(sentBytes, 0);
                }
            }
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
        boolean set = timer.set(atNanos);
        setNanos = nowNanos;
        firesNanos = set ? atNanos : nowNanos;
        return set;
    }

    @Override
    public void close() {
        timer.close();
    }
}
