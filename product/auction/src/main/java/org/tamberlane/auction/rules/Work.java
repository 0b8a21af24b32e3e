package org.tamberlane.auction.rules;

import java.util.function.BooleanSupplier;

/**
 * Counts what a request's auctions cost, so that only a costly request has to look at the clock. A unit is some tens of
 * nanoseconds, and a usual request takes a few dozen. Reused by one thread.
 */
public final class Work {
    private static final int SCANS_PER_UNIT = 16;
    private static final long BEFORE_FIRST_LOOK = 8192L * SCANS_PER_UNIT;
    private static final long BETWEEN_LOOKS = 1024L * SCANS_PER_UNIT;

    private static final long OVERTIME = 4096L * SCANS_PER_UNIT;

    private final BooleanSupplier timeIsUp;
    private long untilLook;
    private boolean stopped;
    private boolean isInOvertime;

    public Work(BooleanSupplier timeIsUp) {
        this.timeIsUp = timeIsUp;
    }

    public void start() {
        untilLook = BEFORE_FIRST_LOOK;
        stopped = false;
        isInOvertime = false;
    }

    /** Once the time is up, allows a little more work, whatever the clock says. False if the request has had that. */
    public boolean startOvertime() {
        if (isInOvertime || !isOutOfTime()) {
            return false;
        }
        untilLook = OVERTIME;
        stopped = false;
        isInOvertime = true;
        return true;
    }

    public boolean isInOvertime() {
        return isInOvertime;
    }

    public void add(long units) {
        untilLook -= units * SCANS_PER_UNIT;
    }

    /** For entries of an array that were only passed over. */
    public void addScanned(int entries) {
        untilLook -= entries;
    }

    /** Once true, it stays so until {@link #startOvertime}. */
    public boolean isOutOfTime() {
        if (untilLook < 0 && !stopped) {
            stopped = isInOvertime || timeIsUp.getAsBoolean();
            untilLook = BETWEEN_LOOKS;
        }
        return stopped;
    }
}
