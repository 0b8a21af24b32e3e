package org.tamberlane.http.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** The calling thread's place among the processors. */
public final class Processors {
    private static final int CLOCK_THREAD_CPUTIME_ID = 3;
    private static final int MASK_WORDS = 64;
    private static final long NANOS_PER_TICK = 10_000_000;

    private static final MemorySegment CLOCK_GETTIME = Libc.find("clock_gettime");
    private static final MemorySegment GET_AFFINITY = Libc.find("sched_getaffinity");
    private static final MemorySegment SET_AFFINITY = Libc.find("sched_setaffinity");

    private final MemorySegment words = Arena.ofAuto().allocate(JAVA_LONG, MASK_WORDS);
    private final MemorySegment allowed = Arena.ofAuto().allocate(JAVA_LONG, MASK_WORDS);

    /** Leaves the calling thread about a tenth of a processor that another wants too. It can't be undone. */
    public static void giveWay() {
        Libc.call(Libc.find("nice"), 10, 0, 0, 0, 0);
    }

    /** How long the thread has run. */
    public long ranNanos() {
        Libc.callWithoutCause(CLOCK_GETTIME, CLOCK_THREAD_CPUTIME_ID, words.address(), 0, 0, 0);
        return words.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + words.getAtIndex(JAVA_LONG, 1);
    }

    /** How long each processor that the thread may use has been idle. It is empty if Linux does not say. */
    public Map<Integer, Long> idleNanos() {
        Map<Integer, Long> idle = new HashMap<>();
        call(GET_AFFINITY, allowed);
        try (var lines = Files.newBufferedReader(Path.of("/proc/stat"))) {
            lines.readLine(); // The sum of all.
            for (String line; (line = lines.readLine()) != null && line.startsWith("cpu"); ) {
                String[] fields = line.split(" ");
                int number = Integer.parseInt(fields[0].substring("cpu".length()));
                if ((allowed.getAtIndex(JAVA_LONG, number / Long.SIZE) & (1L << number)) != 0) {
                    idle.put(number, Long.parseLong(fields[4]) * NANOS_PER_TICK);
                }
            }
        } catch (IOException e) {
            idle.clear();
        }
        return idle;
    }

    /** Moves the thread to that processor, and leaves it free to move on. */
    public void moveTo(int processor) {
        words.fill((byte) 0).setAtIndex(JAVA_LONG, processor / Long.SIZE, 1L << processor);
        if (call(GET_AFFINITY, allowed) == 0 && call(SET_AFFINITY, words) == 0) {
            call(SET_AFFINITY, allowed);
        }
    }

    private static int call(MemorySegment affinity, MemorySegment mask) {
        return Libc.call(affinity, 0, mask.byteSize(), mask.address(), 0, 0);
    }
}
