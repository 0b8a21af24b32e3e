package org.tamberlane.ledger.shard;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.state.WallClock;

/**
 * Keeps edits back after an outage that may have crossed a midnight, until the books have the time. Otherwise a budget
 * "from today on" would change yesterday's. A cut's hold does not wait for the log.
 */
final class DateWait {
    /** Every zone's midnight is a multiple of this. */
    private static final long QUARTER_HOUR_MILLIS = Duration.ofMinutes(15).toMillis();

    /** A leader whose thread has not run for this long was frozen, maybe with all the others. */
    private static final long STALL_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

    /** A clock that is further behind the books is wrong, and says nothing. */
    private static final long SKEW_MILLIS = 2_000;

    /** A replica's first report may have been read before the outage. */
    private static final int SURE_REPORTS = 2;

    private final Map<String, Integer> reportsByReplica = new HashMap<>();
    private long sinceNanos;
    private long askedNanos;
    private boolean isOn = true;

    /** For a new leader. */
    DateWait(long nowNanos) {
        sinceNanos = nowNanos;
        askedNanos = nowNanos;
    }

    /** The time as far as the leader can know it, or zero. Its wall clock may be slow by just as much as an outage took. */
    static long ownMillis(WallClock books, ClockReading now) {
        return books.isSet() ? books.countedAt(now).orElse(0) : now.wallMillis();
    }

    /** Ask at every tick. The leader's own clock can only end the wait early. */
    boolean isOn(long booksMillis, long ownMillis, long nowNanos) {
        if (nowNanos - askedNanos >= STALL_NANOS) {
            isOn = true;
            sinceNanos = nowNanos;
            reportsByReplica.clear();
        }
        askedNanos = nowNanos;
        boolean isSameDate = ownMillis >= booksMillis - SKEW_MILLIS
                && ownMillis / QUARTER_HOUR_MILLIS <= booksMillis / QUARTER_HOUR_MILLIS;
        isOn &= !isSameDate && nowNanos - sinceNanos < PATIENCE_NANOS;
        return isOn;
    }

    /** Takes the leader's commands once they are in the log, ahead of any edit that still waits. */
    void appended(List<Command> entry) {
        for (Command command : entry) {
            if (isOn && command instanceof TimeCommand.WallTime time) {
                reportsByReplica.merge(time.replica(), 1, Integer::sum);
                long sure = reportsByReplica.values().stream()
                        .filter(reports -> reports >= SURE_REPORTS)
                        .count();
                isOn = sure <= time.members().size() / 2;
            }
        }
    }
}
