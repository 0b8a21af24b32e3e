package org.tamberlane.http.load;

import java.util.concurrent.TimeUnit;

/**
 * Decides which requests a thread serves while a lasting load is too much for it. See journal/shorter-queues.md.
 *
 * <p>It needs no estimate of the load. A request waits through two turns at most, so a turn serves until the two have taken
 * {@link #QUEUE_NANOS}, and sheds the rest. The thread never idles meanwhile, so it sheds no more than it must.
 */
public final class Shedding {
    public enum Verdict {
        SERVE,
        /** Answer with a no-bid at once. */
        REFUSE,
        /** Keep the no-bid until there is time for it, so that its connection brings no more requests. */
        WITHHOLD
    }

    private enum Load {
        /** Any queue may still be a passing one, and is worked off. */
        USUAL,
        EXCESS,
        /** Refusing all of the excess would leave hardly any time to serve. */
        SWAMPED
    }

    /** So few sockets are then in use that they stay in the processor's caches. */
    private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** An excess begins once turns have been this long for {@link #LASTING_NANOS}. */
    private static final long LONG_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(6);

    private static final long LASTING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A turn of fewer is slow for another reason than its queue, unless it is too long for any timely answer. */
    private static final int CROWD_REQUESTS = 256;

    private static final long HOPELESS_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    /** A thread is swamped once it has served for less of its turns for {@link #STARVED_NANOS}. */
    private static final double LEAST_SERVING_SHARE = 0.1;

    private static final long STARVED_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** It waits so many times longer while its refusals are still in time, since withheld ones are not. */
    private static final int TIMELY_PATIENCE = 5;

    /** A long queue makes refusals dear, so it may be enough to end that. */
    private static final long FIRST_SWAMPED_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    /** Withholding hides the load, so after this long the thread tries again to answer all. */
    private static final long SWAMPED_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long AGAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

    private Load load = Load.USUAL;
    private long startNanos;
    private long servingNanos;
    private long lastEndNanos;
    private long lastWorkNanos;
    private long swampedUntilNanos;

    // Each rises in turns of its kind, and falls in the others.
    private long behindNanos;
    private long starvedNanos;

    public Shedding(long nowNanos) {
        lastEndNanos = nowNanos;
        swampedUntilNanos = nowNanos - AGAIN_NANOS;
    }

    public void startTurn(long nowNanos) {
        startNanos = nowNanos;
        long idleNanos = nowNanos - lastEndNanos;
        servingNanos = idleNanos + (load == Load.SWAMPED ? QUEUE_NANOS / 2 : QUEUE_NANOS - lastWorkNanos);
    }

    public Verdict judge(long nowNanos) {
        if (load == Load.USUAL || nowNanos - startNanos < servingNanos) {
            return Verdict.SERVE;
        }
        return load == Load.SWAMPED ? Verdict.WITHHOLD : Verdict.REFUSE;
    }

    /** Until when this turn may send no-bids that were withheld. Each brings a request, so they go slowly. */
    public long releaseUntilNanos(long nowNanos) {
        long spareNanos = load == Load.SWAMPED ? startNanos + servingNanos - nowNanos : servingNanos;
        return nowNanos + (load == Load.USUAL ? QUEUE_NANOS : Math.min(spareNanos, QUEUE_NANOS)) / 8;
    }

    public void endTurn(long nowNanos, int urgentRequests) {
        long workNanos = nowNanos - startNanos;
        boolean crowded = urgentRequests >= (workNanos < HOPELESS_NANOS ? CROWD_REQUESTS : CROWD_REQUESTS / 4);
        long riseNanos = Math.min(workNanos, lastWorkNanos); // One pause is no lasting load.
        long fallNanos = nowNanos - lastEndNanos;
        boolean behind = load == Load.USUAL ? crowded && workNanos > LONG_TURN_NANOS : workNanos > servingNanos;
        boolean starved = load == Load.EXCESS && crowded && servingNanos < LEAST_SERVING_SHARE * workNanos;
        behindNanos = Math.clamp(behindNanos + (behind ? riseNanos : -fallNanos), 0, LASTING_NANOS);
        boolean again = nowNanos - swampedUntilNanos < AGAIN_NANOS;
        int patience = again || workNanos >= HOPELESS_NANOS ? 1 : TIMELY_PATIENCE;
        starvedNanos = Math.max(0, starvedNanos + (starved ? riseNanos / patience : -fallNanos));
        lastWorkNanos = workNanos;
        lastEndNanos = nowNanos;

        if (starvedNanos >= STARVED_NANOS) {
            swampedUntilNanos = nowNanos + (again ? SWAMPED_NANOS : FIRST_SWAMPED_NANOS);
            starvedNanos = 0;
            load = Load.SWAMPED;
        } else if (load == Load.SWAMPED) {
            behindNanos = LASTING_NANOS;
            load = nowNanos - swampedUntilNanos < 0 ? Load.SWAMPED : Load.EXCESS;
        } else if (behindNanos == 0) {
            load = Load.USUAL;
        } else if (behindNanos == LASTING_NANOS) {
            load = Load.EXCESS;
        }
    }
}
