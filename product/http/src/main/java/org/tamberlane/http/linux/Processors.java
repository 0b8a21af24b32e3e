package org.tamberlane.http.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** The calling thread's place among the processors. */
public final class Processors {
    private static final int CLOCK_THREAD_CPUTIME_ID = 3;
    private static final int MASK_WORDS = 64;

    private static final MemorySegment CLOCK_GETTIME = Libc.find("clock_gettime");
    private static final MemorySegment GET_CPU = Libc.find("sched_getcpu");
    private static final MemorySegment GET_AFFINITY = Libc.find("sched_getaffinity");
    private static final MemorySegment SET_AFFINITY = Libc.find("sched_setaffinity");

    private final MemorySegment words = Arena.ofAuto().allocate(JAVA_LONG, MASK_WORDS);

    /** How long the thread has run. */
    public long ranNanos() {
        Libc.call(CLOCK_GETTIME, CLOCK_THREAD_CPUTIME_ID, words.address(), 0, 0, 0);
        return words.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + words.getAtIndex(JAVA_LONG, 1);
    }

    /** Moves the thread to another of the processors that it may use, if there is one. It is not pinned there. */
    public void moveAway() {
        int current = Libc.call(GET_CPU, 0, 0, 0, 0, 0);
        if (current >= 0 && call(GET_AFFINITY) == 0) {
            long allowed = words.getAtIndex(JAVA_LONG, current / Long.SIZE);
            words.setAtIndex(JAVA_LONG, current / Long.SIZE, allowed & ~(1L << current));
            if (call(SET_AFFINITY) == 0) {
                words.setAtIndex(JAVA_LONG, current / Long.SIZE, allowed);
                call(SET_AFFINITY);
            }
        }
    }

    private int call(MemorySegment affinity) {
        return Libc.call(affinity, 0, words.byteSize(), words.address(), 0, 0);
    }
}
