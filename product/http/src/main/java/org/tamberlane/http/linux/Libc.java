package org.tamberlane.http.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The system calls of the listener, which make no garbage. A failure is returned as the negative of its {@code errno}.
 * The numbers are Linux's, and the same on x86-64 and ARM.
 */
public final class Libc {
    public static final int EINTR = 4;
    public static final int EAGAIN = 11;
    public static final int SHUT_WR = 1;
    public static final int SHUT_RDWR = 2;

    static final boolean X86 = System.getProperty("os.arch").equals("amd64");
    static final int CLOEXEC = 0x80000;
    static final int NONBLOCK = 0x800;

    private static final int MSG_NOSIGNAL = 0x4000;
    private static final int SOL_SOCKET = 1;
    private static final int SO_LINGER = 13;
    private static final int FIONREAD = 0x541B;
    private static final int SIOCOUTQNSD = 0x894B;
    private static final int RLIMIT_NOFILE = 7;
    private static final int F_DUPFD_CLOEXEC = 1030;

    private static final Linker LINKER = Linker.nativeLinker();
    /** Arguments travel in registers, so one shape serves every function, and the JVM has few stubs to build. */
    private static final FunctionDescriptor SHAPE =
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);

    private static final MethodHandle PLAIN_CALL = LINKER.downcallHandle(SHAPE);
    private static final MethodHandle CALL = LINKER.downcallHandle(SHAPE, Linker.Option.captureCallState("errno"));
    /** For calls that never block. The thread then need not tell the JVM that it leaves Java. */
    private static final MethodHandle QUICK_CALL =
            LINKER.downcallHandle(SHAPE, Linker.Option.captureCallState("errno"), Linker.Option.critical(false));

    private static final MethodHandle SYSCALL = LINKER.downcallHandle(
            find("syscall"),
            FunctionDescriptor.of(
                    JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));

    /** Global memory needs no check that it is still alive. */
    private static final ThreadLocal<MemorySegment> ERRNO =
            ThreadLocal.withInitial(() -> Arena.global().allocate(Linker.Option.captureStateLayout()));

    private static final MemorySegment ACCEPT4 = find("accept4");
    private static final MemorySegment RECV = find("recv");
    private static final MemorySegment SEND = find("send");
    private static final MemorySegment SENDMSG = find("sendmsg");
    private static final MemorySegment SHUTDOWN = find("shutdown");
    private static final MemorySegment SETSOCKOPT = find("setsockopt");
    private static final MemorySegment IOCTL = find("ioctl");
    private static final MemorySegment CLOSE = find("close");
    private static final MemorySegment GETRLIMIT = find("getrlimit");

    private Libc() {}

    public static int accept(int listener) {
        return call(ACCEPT4, listener, 0, 0, NONBLOCK | CLOEXEC, 0);
    }

    public static int receive(int socket, long address, int length) {
        return quickCall(RECV, socket, address, length, 0);
    }

    public static int send(int socket, long address, int length) {
        return quickCall(SEND, socket, address, length, MSG_NOSIGNAL);
    }

    static int sendMessage(int socket, long header) {
        return quickCall(SENDMSG, socket, header, MSG_NOSIGNAL, 0);
    }

    /** How many bytes wait to be read. */
    public static int unreadBytes(int socket) {
        return queuedBytes(socket, FIONREAD);
    }

    /** How many bytes the kernel has yet to send for the first time. */
    public static int unsentBytes(int socket) {
        return queuedBytes(socket, SIOCOUTQNSD);
    }

    private static int queuedBytes(int socket, int queue) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment count = arena.allocate(JAVA_INT);
            call(IOCTL, socket, queue, count.address(), 0, 0);
            return count.get(JAVA_INT, 0);
        }
    }

    public static void shutdown(int socket, int how) {
        call(SHUTDOWN, socket, how, 0, 0, 0);
    }

    /** Has {@link #close} reset the connection. */
    public static void resetOnClose(int socket) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment linger = arena.allocateFrom(JAVA_INT, 1, 0);
            call(SETSOCKOPT, socket, SOL_SOCKET, SO_LINGER, linger.address(), linger.byteSize());
        }
    }

    public static void close(int file) {
        call(CLOSE, file, 0, 0, 0, 0);
    }

    /** The C library's words for a failure. */
    public static String describe(int result) {
        MethodHandle strerror = LINKER.downcallHandle(find("strerror"), FunctionDescriptor.of(ADDRESS, JAVA_INT));
        try {
            return ((MemorySegment) strerror.invokeExact(-result))
                    .reinterpret(Long.MAX_VALUE)
                    .getString(0);
        } catch (Throwable cause) {
            throw new IllegalStateException("cannot call the C library", cause);
        }
    }

    /** The most files that this process may have open now. */
    public static long fileLimit() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment limits = arena.allocate(JAVA_LONG, 2);
            require(call(GETRLIMIT, RLIMIT_NOFILE, limits.address(), 0, 0, 0), "getrlimit");
            return limits.get(JAVA_LONG, 0);
        }
    }

    /**
     * Has Linux size the process's table of files for this many now, by copying any open file to the last place. Otherwise
     * each doubling stops an {@code accept} for tens of milliseconds, just as a crowd connects.
     */
    public static void makeRoomForFiles(int anyFile, long count) {
        close(call(find("fcntl"), anyFile, F_DUPFD_CLOEXEC, Math.min(count, fileLimit()) - 1, 0, 0));
    }

    static MemorySegment find(String function) {
        return LINKER.defaultLookup().findOrThrow(function);
    }

    static int call(MemorySegment function, long a, long b, long c, long d, long e) {
        MemorySegment errno = ERRNO.get();
        try {
            int result = (int) CALL.invokeExact(function, errno, a, b, c, d, e);
            return result >= 0 ? result : -errno.get(JAVA_INT, 0);
        } catch (Throwable cause) {
            throw new IllegalStateException("cannot call the C library", cause);
        }
    }

    /** For the calls of every turn. It returns -1 for any failure, since {@code errno} costs garbage until the compiler removes it. */
    static int callWithoutCause(MemorySegment function, long a, long b, long c, long d, long e) {
        try {
            return (int) PLAIN_CALL.invokeExact(function, a, b, c, d, e);
        } catch (Throwable cause) {
            throw new IllegalStateException("cannot call the C library", cause);
        }
    }

    private static int quickCall(MemorySegment function, long a, long b, long c, long d) {
        MemorySegment errno = ERRNO.get();
        try {
            int result = (int) QUICK_CALL.invokeExact(function, errno, a, b, c, d, 0L);
            return result >= 0 ? result : -errno.get(JAVA_INT, 0);
        } catch (Throwable cause) {
            throw new IllegalStateException("cannot call the C library", cause);
        }
    }

    /** For a call that the C library has no function for. It returns -1 for any failure. */
    static long syscall(long number, long first, long second, long third, long fourth) {
        try {
            return (long) SYSCALL.invokeExact(number, first, second, third, fourth, 0L, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot make system call " + number, e);
        }
    }

    /** Writes a {@code timespec}. */
    static void writeTime(MemorySegment memory, long at, long nanos) {
        memory.set(JAVA_LONG, at, nanos / 1_000_000_000);
        memory.set(JAVA_LONG, at + Long.BYTES, nanos % 1_000_000_000);
    }

    static int require(int result, String function) {
        if (result < 0) {
            throw new IllegalStateException(function + " failed: " + describe(result));
        }
        return result;
    }
}
