package org.tamberlane.http.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A child process that shares this one's memory and ends just after it. Linux frees a dead process's memory before it closes its
 * sockets, which meanwhile take wins that nobody will read. This leaves the freeing to the child: see journal/first-write.md.
 *
 * <p>The child can't run Java. It follows a chain of the C library's contexts, each of which makes one system call.
 */
public final class MemoryHolder {
    private static final Logger LOG = LoggerFactory.getLogger(MemoryHolder.class);
    static final String NAME = "memory-holder";

    private static final long SYS_READ = Libc.X86 ? 0 : 63;
    private static final long SYS_CLOSE = Libc.X86 ? 3 : 57;
    private static final long SYS_EXIT = Libc.X86 ? 60 : 93;
    private static final long SYS_PRCTL = Libc.X86 ? 157 : 167;
    private static final long SYS_CLOSE_RANGE = 436;
    private static final long PR_SET_NAME = 15;
    private static final long CLONE_VM = 0x100;

    // Places in a ucontext_t.
    private static final long NEXT_AT = 8;
    private static final long STACK_AT = 16;
    private static final long STACK_BYTES_AT = 32;
    private static final long BLOCKED_SIGNALS_AT = Libc.X86 ? 296 : 40;

    /** More than a context or a stack needs. */
    private static final long BLOCK_BYTES = 16 * 1024;

    private static final MethodHandle MAKE_CONTEXT = Linker.nativeLinker()
            .downcallHandle(
                    Libc.find("makecontext"),
                    FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(3));

    private MemoryHolder() {}

    /** Call it on the main thread, and before any socket is open, since before Linux 5.9 the child keeps the open files. */
    public static void start() {
        MemorySegment pipe = newBlock();
        Libc.require(Libc.call(Libc.find("pipe2"), pipe.address(), Libc.CLOEXEC, 0, 0, 0), "pipe2");
        int readEnd = pipe.getAtIndex(JAVA_INT, 0);
        long[][] calls = {
            {SYS_CLOSE, pipe.getAtIndex(JAVA_INT, 1), 0, 0},
            {SYS_CLOSE_RANGE, 0, readEnd - 1, 0},
            {SYS_CLOSE_RANGE, readEnd + 1, Integer.MAX_VALUE, 0},
            {SYS_PRCTL, PR_SET_NAME, Arena.global().allocateFrom(NAME).address(), 0},
            {SYS_READ, readEnd, pipe.address(), 1}, // Returns once this process's files close.
            {SYS_EXIT, 0, 0, 0}
        };
        long context = 0;
        for (int i = calls.length - 1; i >= 0; i--) {
            context = contextOf(calls[i], context);
        }
        long stackTop = newBlock().address() + BLOCK_BYTES;
        int child = Libc.call(Libc.find("clone"), Libc.find("setcontext").address(), stackTop, CLONE_VM, context, 0);
        if (child < 0) {
            LOG.warn("Cannot start {}, so a kill would close the sockets later: {}", NAME, Libc.describe(child));
        }
    }

    private static long contextOf(long[] call, long next) {
        MemorySegment context = newBlock();
        Libc.require(Libc.call(Libc.find("getcontext"), context.address(), 0, 0, 0, 0), "getcontext");
        context.set(JAVA_LONG, NEXT_AT, next);
        context.set(JAVA_LONG, STACK_AT, newBlock().address());
        context.set(JAVA_LONG, STACK_BYTES_AT, BLOCK_BYTES);
        // A signal to the whole group must not run the JVM's handlers in the child.
        Libc.call(Libc.find("sigfillset"), context.address() + BLOCKED_SIGNALS_AT, 0, 0, 0, 0);
        try {
            MAKE_CONTEXT.invokeExact(context, Libc.find("syscall"), call.length, call[0], call[1], call[2], call[3]);
        } catch (Throwable cause) {
            throw new IllegalStateException("cannot call the C library", cause);
        }
        return context.address();
    }

    private static MemorySegment newBlock() {
        return Arena.global().allocate(BLOCK_BYTES, 64);
    }
}
