package org.tamberlane.http.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.util.Optional;

/**
 * A small io_uring whose results nobody reads, for the thread that opened it. Once a timer has fired, the kernel runs what is linked
 * to it before that thread next leaves the kernel. Layouts and numbers are those of linux/io_uring.h.
 */
final class IoUring implements AutoCloseable {
    private static final long SYS_IO_URING_SETUP = 425;
    private static final long SYS_IO_URING_ENTER = 426;
    private static final int SETUP_SINGLE_ISSUER = 1 << 12;
    private static final long ENTER_GETEVENTS = 1;
    private static final long OFF_SQES = 0x10000000L;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_SHARED = 1;
    private static final int ENTRIES = 8;
    private static final int SQE_BYTES = 64;
    private static final int CQE_BYTES = 16;

    private static final MethodHandle MMAP = Linker.nativeLinker()
            .downcallHandle(
                    Libc.find("mmap"),
                    FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MemorySegment MUNMAP = Libc.find("munmap");

    private final int fd;
    private final MemorySegment rings;
    private final MemorySegment submissions;
    private final int submissionHeadAt;
    private final int submissionTailAt;
    private final int completionHeadAt;
    private final int completionTailAt;
    private int submissionTail;

    private IoUring(int fd, MemorySegment params) {
        this.fd = fd;
        int completionEntries = params.get(JAVA_INT, 4);
        submissionHeadAt = params.get(JAVA_INT, 40);
        submissionTailAt = params.get(JAVA_INT, 44);
        int indexesAt = params.get(JAVA_INT, 64);
        completionHeadAt = params.get(JAVA_INT, 80);
        completionTailAt = params.get(JAVA_INT, 84);
        int completionsAt = params.get(JAVA_INT, 100);
        rings = map(Math.max(indexesAt + ENTRIES * Integer.BYTES, completionsAt + completionEntries * CQE_BYTES), 0);
        submissions = map(ENTRIES * SQE_BYTES, OFF_SQES);
        for (int i = 0; i < ENTRIES; i++) {
            rings.set(JAVA_INT, indexesAt + (long) i * Integer.BYTES, i);
        }
    }

    /** Empty where the kernel is older than 6.0 or forbids io_uring. */
    static Optional<IoUring> open() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment params = arena.allocate(120, 8);
            params.set(JAVA_INT, 8, SETUP_SINGLE_ISSUER);
            long fd = Libc.syscall(SYS_IO_URING_SETUP, ENTRIES, params.address(), 0, 0);
            return fd < 0 ? Optional.empty() : Optional.of(new IoUring((int) fd, params));
        }
    }

    /** Queues an operation. The arguments are the fields of {@code io_uring_sqe}. */
    void queue(byte opcode, byte flags, int target, long address, int length, int opFlags, long userData) {
        long at = (long) (submissionTail++ & (ENTRIES - 1)) * SQE_BYTES;
        submissions.set(JAVA_BYTE, at, opcode);
        submissions.set(JAVA_BYTE, at + 1, flags);
        submissions.set(JAVA_INT, at + 4, target);
        submissions.set(JAVA_LONG, at + 16, address);
        submissions.set(JAVA_INT, at + 24, length);
        submissions.set(JAVA_INT, at + 28, opFlags);
        submissions.set(JAVA_LONG, at + 32, userData);
    }

    /** Submits what is queued. Returns false if the kernel did not take everything; what it left is dropped. */
    boolean submit() {
        rings.set(JAVA_INT, completionHeadAt, rings.get(JAVA_INT, completionTailAt));
        VarHandle.releaseFence();
        rings.set(JAVA_INT, submissionTailAt, submissionTail);
        Libc.syscall(
                SYS_IO_URING_ENTER, fd, submissionTail - rings.get(JAVA_INT, submissionHeadAt), 0, ENTER_GETEVENTS);
        int taken = rings.get(JAVA_INT, submissionHeadAt);
        boolean tookAll = taken == submissionTail;
        submissionTail = taken;
        return tookAll;
    }

    @Override
    public void close() {
        Libc.call(MUNMAP, rings.address(), rings.byteSize(), 0, 0, 0);
        Libc.call(MUNMAP, submissions.address(), submissions.byteSize(), 0, 0, 0);
        Libc.close(fd);
    }

    private MemorySegment map(long bytes, long offset) {
        MemorySegment mapped;
        try {
            mapped = (MemorySegment) MMAP.invokeExact(0L, bytes, PROT_READ_WRITE, MAP_SHARED, fd, offset);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call mmap", e);
        }
        if (mapped.address() == -1) {
            throw new IllegalStateException("cannot map the io_uring");
        }
        return mapped.reinterpret(bytes);
    }
}
