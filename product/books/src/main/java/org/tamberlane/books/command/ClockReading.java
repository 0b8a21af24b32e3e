package org.tamberlane.books.command;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * A machine's two clocks at one moment.
 *
 * @param boot names the machine's present boot
 * @param monotonicMillis counts on through restarts of a process, and means nothing under another {@code boot}
 */
public record ClockReading(long wallMillis, long boot, long monotonicMillis) {
    /** Of a report that was sent in a format before 7, which has only the wall clock. */
    public static final long NO_BOOT = 0;

    /** Whether the monotonic clock has counted the time since that reading. */
    public boolean follows(ClockReading earlier) {
        return boot == earlier.boot && monotonicMillis >= earlier.monotonicMillis;
    }

    public void write(WireWriter out) {
        out.number(wallMillis).number(boot).number(monotonicMillis);
    }

    public static ClockReading read(WireReader in) {
        return new ClockReading(in.number(), in.number(), in.number());
    }
}
