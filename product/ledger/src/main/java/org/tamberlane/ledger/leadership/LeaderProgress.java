package org.tamberlane.ledger.leadership;

import java.time.Duration;

/**
 * Judges a leader's progress in one term from regular samples. It counts samples and not time, so a pause of the whole
 * process counts once. Writing and applying are measured against the followers, so work that slows every replica does
 * not count.
 */
final class LeaderProgress {
    static final Duration INTERVAL = Duration.ofMillis(150);

    private static final int SLOW_WRITES_IN_A_ROW = 4;

    /** Equally slow disks sync out of step, but the others then get ahead only twice before the leader's sync ends. */
    private static final int OVERTAKES = 3;

    private static final int BLOCKED_IN_A_ROW = 10;

    /** A thread that computes is busy and not stuck, unless it goes on for 10 s. */
    private static final int STALLS_IN_A_ROW = 67;

    /** Or unless it has had this much of a processor, which a starved one takes longer to get. */
    private static final long SPIN_NANOS = Duration.ofMillis(2_700).toNanos();

    private static final long BUSY_NANOS = INTERVAL.toNanos() / 100;

    enum Verdict {
        FINE,
        SLOW_DISK,
        STUCK
    }

    /**
     * @param durableElsewhere the last entry that a majority has on disk without the leader
     * @param appliedElsewhere the last entry that any follower has applied
     * @param tick the number of the leader's tick that is under way, or zero
     */
    record Sample(
            long durable,
            long durableElsewhere,
            long committed,
            long applied,
            long appliedElsewhere,
            long applyingCpuNanos,
            long tick,
            long tickCpuNanos) {}

    private Sample last;
    private long owedIndex;
    private int slowWrites;
    private int overtakes;
    private int stalls;
    private int blocked;
    private long samples;
    private long spunNanos;

    LeaderProgress(Sample first) {
        last = first;
        owedIndex = first.appliedElsewhere;
    }

    /** @param mayHandOver the term's first entry is applied, before which Ratis refuses to */
    Verdict judge(Sample now, boolean mayHandOver) {
        boolean writesTrail = now.durable < last.durableElsewhere;
        boolean applyingTrails = now.applied < owedIndex;
        boolean sameTick = now.tick != 0 && now.tick == last.tick;
        // While entries remain to be applied, a tick waits for the books.
        boolean stalled = (writesTrail && now.durable == last.durable)
                || applyingTrails
                || (sameTick && now.applied >= now.committed);
        long cpuNanos = Math.max(
                now.applyingCpuNanos - last.applyingCpuNanos, sameTick ? now.tickCpuNanos - last.tickCpuNanos : 0);
        // Taking office can be long work, which any successor would have to do again.
        boolean takesOffice = ++samples <= STALLS_IN_A_ROW;

        slowWrites = writesTrail ? slowWrites + 1 : 0;
        boolean isOvertaken = now.durableElsewhere > Math.max(last.durableElsewhere, now.durable);
        overtakes = (writesTrail ? overtakes : 0) + (isOvertaken ? 1 : 0);
        stalls = stalled ? stalls + 1 : 0;
        blocked = stalled && cpuNanos < BUSY_NANOS ? blocked + 1 : 0;
        spunNanos = stalled && !takesOffice ? spunNanos + cpuNanos : 0;
        owedIndex = applyingTrails ? owedIndex : now.appliedElsewhere;
        last = now;
        if (blocked >= BLOCKED_IN_A_ROW || stalls >= STALLS_IN_A_ROW || spunNanos >= SPIN_NANOS) {
            return Verdict.STUCK;
        }
        boolean isSlower = slowWrites >= SLOW_WRITES_IN_A_ROW && overtakes >= OVERTAKES;
        return mayHandOver && isSlower ? Verdict.SLOW_DISK : Verdict.FINE;
    }
}
