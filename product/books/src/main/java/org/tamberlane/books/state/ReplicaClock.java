package org.tamberlane.books.state;

import org.tamberlane.books.command.ClockReading;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The time that one replica's monotonic clock has counted on from a time that the books believed. */
final class ReplicaClock {
    /** A wall clock that is further than this from the count has leapt. It covers the age of a report too. */
    static final long LEAP_MILLIS = 10_000;

    /** Replicas report every second. */
    static final long SILENT_MILLIS = 3_000;

    private static final long LONG_GAP_MILLIS = 900_000;

    /** The order is part of the format. */
    enum State {
        COUNTING,
        /** Its machine has booted, so it can't say how much time has passed. */
        LOST,
        /** It was lost, but the books have had the time from another replica since. */
        TOLD
    }

    ClockReading last;
    State state = State.LOST;

    /** As of {@link #last}, while it is counting. */
    long countedMillis;

    /** The ledger time since its last report, until it is silent. */
    private long ageMillis;

    /** How long it has reported without a gap, up to {@link #LEAP_MILLIS}. By then the books are up to date. */
    private long steadyMillis;

    ReplicaClock(ClockReading first) {
        last = first;
    }

    /**
     * @param seenMillis a time that the books had reached before the reading was taken
     * @param isOldReport it replays by the rules of its time
     */
    void hear(ClockReading reading, long seenMillis, boolean isOldReport) {
        // After a silence, the books may no longer be up to date.
        long elapsedMillis = reading.monotonicMillis() - last.monotonicMillis();
        boolean isOutdated = state == State.TOLD && elapsedMillis > SILENT_MILLIS;
        // A container's monotonic clock can be offset, so a long gap counts only if the wall clock bears it out.
        boolean isDoubtful = elapsedMillis > LONG_GAP_MILLIS
                && countedMillis + elapsedMillis - reading.wallMillis() > LONG_GAP_MILLIS;
        steadyMillis = elapsedMillis > SILENT_MILLIS ? 0 : Math.clamp(steadyMillis + elapsedMillis, 0, LEAP_MILLIS);
        if (!reading.follows(last) || isOutdated || isDoubtful) {
            state = State.LOST;
        } else if (state == State.COUNTING) {
            countedMillis = Math.max(count(reading, seenMillis, isOldReport), seenMillis);
        }
        last = reading;
        ageMillis = 0;
    }

    /** Whether far more time has passed since its last report than the ledger has seen. */
    boolean showsOutage(ClockReading reading) {
        return isHeard() && (!reading.follows(last) || showsGap(reading));
    }

    /** Whether its machine has run for long since its last report. */
    boolean showsGap(ClockReading reading) {
        return reading.follows(last) && reading.monotonicMillis() - last.monotonicMillis() > 2 * SILENT_MILLIS;
    }

    void fallSilent() {
        ageMillis = SILENT_MILLIS + 1;
    }

    private long count(ClockReading reading, long seenMillis, boolean isOldReport) {
        long counted = countedMillis + reading.monotonicMillis() - last.monotonicMillis();
        long wallMillis = reading.wallMillis();
        // Just after an outage, the books are too far behind to show that a wall clock is slow.
        if (seenMillis <= wallMillis
                && (steadyMillis == LEAP_MILLIS || isOldReport)
                && wallMillis <= counted
                && (counted - wallMillis <= LEAP_MILLIS
                        || (steadyMillis == LEAP_MILLIS && wallMillis - seenMillis <= LEAP_MILLIS))) {
            // Only the count was ahead, which would otherwise stay so until the next boot.
            return wallMillis;
        }
        // A millisecond for each second takes in leap seconds and small corrections.
        long most = Math.floorDiv(reading.monotonicMillis(), 1_000) - Math.floorDiv(last.monotonicMillis(), 1_000);
        return Math.abs(wallMillis - counted) <= LEAP_MILLIS
                ? counted + Math.clamp(wallMillis - counted, -most, most)
                : counted;
    }

    /** Whether its wall clock shows about this time. */
    boolean isNear(long millis) {
        return Math.abs(last.wallMillis() - millis) <= LEAP_MILLIS;
    }

    void countFrom(long millis) {
        countedMillis = millis;
        state = State.COUNTING;
    }

    /** Its count, run on by the ledger time since its report. */
    long nowMillis() {
        return countedMillis + ageMillis;
    }

    /** The same for its wall clock. */
    long wallNowMillis() {
        return last.wallMillis() + ageMillis;
    }

    void age(long byMillis) {
        ageMillis += isHeard() ? byMillis : 0;
    }

    boolean isHeard() {
        return ageMillis <= SILENT_MILLIS;
    }

    void write(WireWriter out) {
        last.write(out);
        out.choice(state).number(countedMillis).number(ageMillis).number(steadyMillis);
    }

    static ReplicaClock read(WireReader in) {
        var clock = new ReplicaClock(ClockReading.read(in));
        clock.state = in.choice(State.values());
        clock.countedMillis = in.number();
        clock.ageMillis = in.amount();
        clock.steadyMillis = in.more() ? in.amount() : 0;
        return clock;
    }
}
