package org.tamberlane.http.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.FileInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The calling thread's place among the processors. */
public final class Processors {
    public static final int MOST = 1024;
    public static final long UNKNOWN = -1;

    private static final int CLOCK_THREAD_CPUTIME_ID = 3;
    private static final int MASK_WORDS = 64;
    private static final long NANOS_PER_TICK = 10_000_000;
    private static final int IDLE_FIELD = 4;
    private static final int LONGEST_LINE = 100;

    private static final MemorySegment CLOCK_GETTIME = Libc.find("clock_gettime");
    private static final MemorySegment GET_AFFINITY = Libc.find("sched_getaffinity");
    private static final MemorySegment SET_AFFINITY = Libc.find("sched_setaffinity");

    private final MemorySegment words = Arena.ofAuto().allocate(JAVA_LONG, MASK_WORDS);
    private final MemorySegment allowed = Arena.ofAuto().allocate(JAVA_LONG, MASK_WORDS);

    private final ByteBuffer stat = ByteBuffer.allocate(64 * 1024);

    /** Leaves the calling thread about a tenth of a processor that another wants too. It can't be undone. */
    public static void giveWay() {
        Libc.call(Libc.find("nice"), 10, 0, 0, 0, 0);
    }

    /** How long the thread has run. */
    public long ranNanos() {
        Libc.callWithoutCause(CLOCK_GETTIME, CLOCK_THREAD_CPUTIME_ID, words.address(), 0, 0, 0);
        return words.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + words.getAtIndex(JAVA_LONG, 1);
    }

    /**
     * Notes how long each processor has been idle, or {@link #UNKNOWN} if the thread may not use it or Linux does not
     * say. A starved request thread calls this often, so it makes no strings.
     */
    public void readIdleNanos(long[] idle) {
        Arrays.fill(idle, UNKNOWN);
        call(GET_AFFINITY, allowed);
        try (var file = new FileInputStream("/proc/stat")) {
            stat.clear().limit(file.readNBytes(stat.array(), 0, stat.capacity()));
        } catch (IOException e) {
            return;
        }
        // The first line sums the others, which read "cpuNUMBER user nice system idle ...".
        while (skipLine() && stat.remaining() > LONGEST_LINE && stat.get(stat.position() + 1) == 'p') {
            int number = (int) nextNumber();
            long ticks = 0;
            for (int field = 1; field <= IDLE_FIELD; field++) {
                ticks = nextNumber();
            }
            if (number < idle.length && (allowed.getAtIndex(JAVA_LONG, number / Long.SIZE) & (1L << number)) != 0) {
                idle[number] = ticks * NANOS_PER_TICK;
            }
        }
    }

    private boolean skipLine() {
        while (stat.hasRemaining() && stat.get() != '\n') {}
        return stat.hasRemaining();
    }

    private long nextNumber() {
        long number = 0;
        for (byte next; (next = stat.get()) != ' '; ) {
            number = Character.isDigit(next) ? 10 * number + next - '0' : 0;
        }
        return number;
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
