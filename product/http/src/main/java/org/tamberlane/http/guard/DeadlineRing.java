package org.tamberlane.http.guard;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.epoll.Epoll;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Sends bytes only if the kernel finds that their deadline has not passed, so that a freeze after the last look at the
 * clock can't make them late. It belongs to the thread that opened it.
 *
 * <p>A kernel timer, the fuse, is always set for no later than the deadline. The send is linked behind an operation
 * that moves the fuse, and that fails once the fuse has blown. Both run in one system call, which a stop signal can't
 * split. The moved fuse usually serves the next send too, so a send costs one system call, as a plain write does.
 *
 * <p>{@link System#nanoTime} and the fuse both read CLOCK_MONOTONIC.
 */
public final class DeadlineRing implements AutoCloseable {
    private static final byte OP_TIMEOUT = 11;
    private static final byte OP_TIMEOUT_REMOVE = 12;
    private static final byte OP_SEND = 26;
    private static final byte UNLINKED = 0;
    private static final byte LINK_NEXT = 1 << 2;
    private static final int TIMEOUT_ABSOLUTE = 1;
    private static final int TIMEOUT_UPDATE = 2;
    private static final int MSG_DONTWAIT_NOSIGNAL = 0x40 | 0x4000;
    private static final int CANCELLED = -125;

    private static final long IGNORED = 0;
    private static final long SEND = 1;
    /** Shorter than most deadlines, so that the next send can use the fuse as it stands. */
    private static final long FUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final IoUring ring;
    private final MemorySegment timespec = Arena.ofAuto().allocate(JAVA_LONG, 2);
    private long fuseId = SEND;
    private long fuseNanos = System.nanoTime();

    private DeadlineRing(IoUring ring) {
        this.ring = ring;
    }

    /** Empty where the kernel can't do this. */
    public static Optional<DeadlineRing> open() {
        return Epoll.isAvailable() ? IoUring.open().map(DeadlineRing::new) : Optional.empty();
    }

    /**
     * Sends the remaining bytes of a direct buffer, which the caller keeps alive, without blocking.
     *
     * @return how many the socket took: none if the deadline has passed, or the socket is full or broken
     */
    public int sendBefore(long deadlineNanos, int socket, ByteBuffer bytes) {
        return sendBefore(deadlineNanos, socket, bytes, () -> {});
    }

    /** {@code afterLastCheck} runs where a freeze would defeat a plain write. */
    int sendBefore(long deadlineNanos, int socket, ByteBuffer bytes, Runnable afterLastCheck) {
        for (long nowNanos = System.nanoTime(); nowNanos < deadlineNanos; nowNanos = System.nanoTime()) {
            long nextFuseNanos = Math.min(deadlineNanos, nowNanos + FUSE_NANOS);
            if (fuseNanos <= nowNanos || fuseNanos > deadlineNanos) {
                // Then look at the clock again: a timer that is set for the past takes a moment to fire.
                if (!setNewFuse(nextFuseNanos)) {
                    return 0;
                }
                continue;
            }
            afterLastCheck.run();
            int result = sendBehindFuse(nextFuseNanos, socket, bytes);
            if (result != CANCELLED) {
                return Math.max(result, 0);
            }
            fuseNanos = nowNanos;
        }
        return 0;
    }

    private boolean setNewFuse(long atNanos) {
        ring.queue(OP_TIMEOUT, UNLINKED, -1, 0, timespecOf(atNanos), 1, TIMEOUT_ABSOLUTE, ++fuseId);
        boolean set = ring.enter(0);
        fuseNanos = set ? atNanos : 0;
        while (ring.hasCompletion()) {
            ring.takeCompletion(); // Earlier fuses, which blew unused.
        }
        return set;
    }

    private int sendBehindFuse(long nextFuseNanos, int socket, ByteBuffer bytes) {
        long address = MemorySegment.ofBuffer(bytes).address();
        long moveTo = timespecOf(nextFuseNanos);
        ring.queue(OP_TIMEOUT_REMOVE, LINK_NEXT, -1, moveTo, fuseId, 0, TIMEOUT_UPDATE | TIMEOUT_ABSOLUTE, IGNORED);
        ring.queue(OP_SEND, UNLINKED, socket, 0, address, bytes.remaining(), MSG_DONTWAIT_NOSIGNAL, SEND);
        fuseNanos = nextFuseNanos;
        if (!ring.enter(2)) {
            return CANCELLED;
        }
        while (true) {
            while (ring.hasCompletion()) {
                boolean isSend = ring.completionUserData() == SEND;
                int result = ring.takeCompletion();
                if (isSend) {
                    return result;
                }
            }
            ring.enter(1);
        }
    }

    private long timespecOf(long nanos) {
        timespec.setAtIndex(JAVA_LONG, 0, nanos / 1_000_000_000);
        timespec.setAtIndex(JAVA_LONG, 1, nanos % 1_000_000_000);
        return timespec.address();
    }

    @Override
    public void close() {
        ring.close();
    }
}
