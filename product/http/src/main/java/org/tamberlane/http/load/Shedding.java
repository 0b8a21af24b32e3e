package org.tamberlane.http.load;

import java.util.concurrent.TimeUnit;

/**
 * Decides what becomes of one thread's queued requests. A turn serves its quota and refuses the rest. If refusals starve it for
 * most of a second, the rest is withheld for a while. See journal/overload-slope.md and journal/overload-in-time.md.
 */
public final class Shedding {
    public enum Verdict {
        SERVE,
        /** Answer with a no-bid at once. */
        REFUSE,
        /** Keep the no-bid until there is time for it, so that its connection brings no more requests. */
        WITHHOLD
    }

    /** A turn's whole quota. Each queued request beyond it takes one off, which keeps a lasting queue near this length. */
    private static final int TURN_REQUESTS = 256;

    /** The same in a heavy excess. So few sockets stay in the processor's caches, which makes refusals cheaper. */
    private static final int SHORT_TURN_REQUESTS = 64;

    /** A client that waits for its answers keeps a short queue full too, so only a long one renews the short quota. */
    private static final long SHORT_FOR_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Spare time is saved, and lets later turns serve past their quota. That works off a pause or a swell. */
    private static final long MOST_SAVED_NANOS = TimeUnit.MILLISECONDS.toNanos(2_000);

    /** An excess is heavy while shedding has taken more than this of the last second. No long queue can work that off. */
    private static final long HEAVY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A request with a lesser chance of a bid loses its quota sooner, by up to this factor. */
    private static final double MOST_HASTE = 8;

    /** The best chance is forgotten by so much with each request. */
    private static final double FORGETTING = 1.0 / 4096;

    /** A turn is starved if shedding takes more of it than this. */
    private static final double MOST_SHEDDING_SHARE = 0.8;

    /** Of any second, for shedding in starved turns. */
    private static final long MOST_REFUSING_NANOS = TimeUnit.MILLISECONDS.toNanos(530);

    /** No refusal takes so long, and a pause must not pass for one. */
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A client that is held back hides its load, so after this long the thread tries again to answer all. */
    private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** So much of a hold counts as refusing. That leaves little for the next try, which is wasted if it fails. */
    private static final double HOLD_COUNTS = 0.506;

    /** Each withheld no-bid that is sent brings a request, so a turn sends few. */
    private static final int MOST_RELEASED = 32;

    private final LastSecond shed;
    private final LastSecond refusing;
    private long savedNanos = MOST_SAVED_NANOS;
    private long holdUntilNanos;
    private long shortUntilNanos;
    private double bestChance = Double.MIN_NORMAL;

    // Of this turn, which begins where the last ended.
    private long startNanos;
    private int queued;
    private int wholeQuota = TURN_REQUESTS;
    private int served;
    private long quotaEndNanos;
    private long sheddingNanos;
    private long judgedNanos;
    private boolean lastWasShed;
    private boolean isPastQuota;
    private boolean holds;

    public Shedding(long nowNanos) {
        startNanos = shortUntilNanos = nowNanos;
        shed = new LastSecond(nowNanos);
        refusing = new LastSecond(nowNanos);
    }

    /** The turn has found so many sockets with something to read. */
    public void startTurn(int ready) {
        if (ready > TURN_REQUESTS && shed.nanos() > HEAVY_NANOS) {
            savedNanos = 0;
            shortUntilNanos = startNanos + SHORT_FOR_NANOS;
        }
        boolean isShort = !holds && startNanos - shortUntilNanos < 0 && mayYield(ready);
        wholeQuota = isShort ? SHORT_TURN_REQUESTS : TURN_REQUESTS;
        queued = ready;
    }

    /** Whether the queue is short, is falling, or has just got long. One that stands is of clients that wait for their answers. */
    private boolean mayYield(int ready) {
        return ready <= 3 * SHORT_TURN_REQUESTS
                || ready < queued - queued / 16
                || (ready > TURN_REQUESTS && queued <= TURN_REQUESTS);
    }

    /**
     * A request that is {@code tooOld} for a bid is never served.
     *
     * @param chance of a bid, by what is known of the request so far
     */
    public Verdict judge(long nowNanos, boolean tooOld, double chance) {
        sheddingNanos += lastWasShed ? Math.min(nowNanos - judgedNanos, PAUSE_NANOS) : 0;
        judgedNanos = nowNanos;
        bestChance = Math.max(Math.max(chance, Double.MIN_NORMAL), bestChance * (1 - FORGETTING));
        if (!isPastQuota && served >= wholeQuota - excess()) {
            isPastQuota = true;
            quotaEndNanos = nowNanos;
        }
        lastWasShed = tooOld || (isPastQuota ? nowNanos - quotaEndNanos >= savedNanos : yieldsToBetter(chance));
        if (!lastWasShed) {
            served++;
            return Verdict.SERVE;
        }
        if (!holds && refusing.nanos() + sheddingNanos >= MOST_REFUSING_NANOS) {
            holds = true;
            holdUntilNanos = nowNanos + HOLD_NANOS;
        }
        return holds ? Verdict.WITHHOLD : Verdict.REFUSE;
    }

    /** The request that was last served had a shorter deadline than its wait, so its time went to shedding too. */
    public void servedTooLate() {
        lastWasShed = true;
    }

    /** How many withheld no-bids this turn may send. In a hold, that is only as far as it has room for their next requests. */
    public int releases() {
        return holds ? MOST_RELEASED * room() / TURN_REQUESTS : MOST_RELEASED;
    }

    /** If it {@code withholds} no more no-bids, any hold is over. */
    public void endTurn(long nowNanos, boolean withholds) {
        long turnNanos = nowNanos - startNanos;
        long spareNanos = isPastQuota ? quotaEndNanos - nowNanos : (turnNanos - sheddingNanos) * room() / wholeQuota;
        savedNanos = Math.clamp(savedNanos + spareNanos, 0, MOST_SAVED_NANOS);
        shed.add(holds ? turnNanos : sheddingNanos, nowNanos);
        long starvedNanos = sheddingNanos > MOST_SHEDDING_SHARE * turnNanos ? sheddingNanos : 0;
        refusing.add(holds ? (long) (HOLD_COUNTS * turnNanos) : starvedNanos, nowNanos);
        holds &= withholds && nowNanos - holdUntilNanos < 0;
        startNanos = nowNanos;
        sheddingNanos = served = 0;
        lastWasShed = isPastQuota = false;
    }

    /** Withholding shortens the queue by itself. */
    private int excess() {
        return holds ? 0 : Math.max(0, queued - wholeQuota);
    }

    private boolean yieldsToBetter(double chance) {
        return savedNanos == 0 && served >= wholeQuota - excess() * Math.min(MOST_HASTE, bestChance / chance);
    }

    private int room() {
        return Math.max(0, wholeQuota - queued);
    }
}
