package org.tamberlane.books.leader;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandType;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.books.state.WallClock;

/**
 * Keeps bids and edits off a date that may have ended in an outage. Ledger time leaves an outage out, so just after one
 * the books take the old clock reports for fresh, and can't tell that they are behind. The leader can, by its own
 * machine's count. It waits until the books agree with that, or have run for long enough to judge by themselves.
 * It does so even if they doubt the date already, since reports that were on their way through the outage may end that doubt.
 *
 * <p>Events and additions to audiences need the time as well as the date, so they wait even if no midnight is near.
 * Other edits may be cuts, so they go ahead, and the leader dates them.
 */
public final class DateWait {
    /** Every zone's midnight is a multiple of this. */
    private static final long QUARTER_HOUR_MILLIS = Duration.ofMinutes(15).toMillis();

    /** Ledger time that has dropped this much more has been through an outage. */
    private static final long OUTAGE_MILLIS = 1_000;

    /** After this much ledger time no report from before the outage counts, even one that was on its way. */
    private static final long LONGEST_MILLIS = WallClock.REPORT_MILLIS + 1_000;

    /** Bids that are let go now must not run into a midnight before the books can judge, or under their last permits. */
    private static final long AHEAD_MILLIS = 10_000;

    /** A stop and the setting of the time must not wait for the date, and the rest have none. */
    private static final Set<CommandType> NEVER_HELD = Set.of(
            CommandType.SWITCH,
            CommandType.COPY_TURNS,
            CommandType.CONFIRM_TIME,
            CommandType.REAFFIRM,
            CommandType.PIECE);

    private static final Set<CommandType> TIMED = Set.of(CommandType.SET_LIVE_AUDIENCE, CommandType.ADD_TO_AUDIENCE);

    private final Timeline timeline;

    /** The leader's monotonic clock less ledger time, at the last outage. A new leader assumes one. */
    private OptionalLong droppedMillis = OptionalLong.empty();

    private long untilLedgerMillis;
    private boolean holdsEdits;
    private boolean stopsBids;
    private boolean doubtsTime;
    private long reachedMillis;

    DateWait(Timeline timeline) {
        this.timeline = timeline;
    }

    /** Whether an admin's command goes ahead while edits are held. */
    public static boolean lets(Command command) {
        return NEVER_HELD.contains(command.type());
    }

    /** Whether an admin's command must wait while the time is in doubt. */
    public static boolean needsTime(Command command) {
        return TIMED.contains(command.type());
    }

    /** Returns whether there has been an outage since the last check. */
    boolean check(ClockReading now) {
        long dropped = now.monotonicMillis() - timeline.ledgerMillis();
        boolean wasOutage = droppedMillis.isEmpty() || dropped - droppedMillis.getAsLong() > OUTAGE_MILLIS;
        if (wasOutage) {
            droppedMillis = OptionalLong.of(dropped);
            untilLedgerMillis = timeline.ledgerMillis() + LONGEST_MILLIS;
        }
        holdsEdits = false;
        stopsBids = false;
        doubtsTime = false;
        reachedMillis = 0;
        if (timeline.ledgerMillis() < untilLedgerMillis) {
            compareWith(ownMillis(now));
        }
        return wasOutage;
    }

    boolean holdsEdits() {
        return holdsEdits;
    }

    boolean stopsBids() {
        return stopsBids;
    }

    boolean doubtsTime() {
        return doubtsTime;
    }

    /** While the books lag, the least that they will show once they no longer do, so that records stay in order. Otherwise zero. */
    long reachedMillis() {
        return reachedMillis;
    }

    /** Empty if its machine has booted. Its wall clock says nothing then, as that may be slow by just the outage's length. */
    private OptionalLong ownMillis(ClockReading now) {
        WallClock clock = timeline.wallClock();
        return clock.isSet() ? clock.countedAt(now) : OptionalLong.of(now.wallMillis());
    }

    private void compareWith(OptionalLong own) {
        long lagMillis = own.orElse(0) - timeline.wallMillis();
        doubtsTime = own.isEmpty() || Math.abs(lagMillis) > WallClock.USUAL_LAG_MILLIS;
        if (own.isEmpty() || lagMillis < -WallClock.USUAL_LAG_MILLIS) {
            holdsEdits = true;
            stopsBids = true;
        } else if (lagMillis > WallClock.USUAL_LAG_MILLIS) {
            holdsEdits = mayPassMidnightIn(lagMillis);
            reachedMillis = own.getAsLong() - WallClock.USUAL_LAG_MILLIS;
            // Under a smaller lag tomorrow has opened in time, and bidders turn to it by their own clocks.
            stopsBids = lagMillis > WallClock.MOST_LAG_MILLIS && mayPassMidnightIn(lagMillis + AHEAD_MILLIS);
        } else {
            untilLedgerMillis = 0;
        }
    }

    private boolean mayPassMidnightIn(long millis) {
        return (timeline.wallMillis() + millis) / QUARTER_HOUR_MILLIS > timeline.wallMillis() / QUARTER_HOUR_MILLIS;
    }
}
