package org.tamberlane.http.load;

import java.util.concurrent.TimeUnit;

/**
 * Decides what becomes of one thread's queued requests. A turn serves its quota, refuses others for as long again, and
 * withholds the rest. So at least half of the thread's time goes to bids. See journal/overload-slope.md.
 *
 * <p>Spare time is saved, and lets later turns serve and refuse for longer, so a pause or a swell is worked off. An overload
 * leaves no debt, and nothing of it lasts past {@link #SHORT_FOR_NANOS}, whatever the load does next.
 */
public final class Shedding {
    public enum Verdict {
        SERVE,
        /** Answer with a no-bid at once. */
        REFUSE,
        /** Keep the no-bid until there is time for it, so that its connection brings no more requests. */
        WITHHOLD
    }

    /** A turn's quota. More are a crowd. */
    private static final int TURN_REQUESTS = 256;

    /** After a crowd was shed, a quota also ends after this. So few sockets are then in use that they stay in the caches. */
    private static final long SHORT_QUOTA_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Only a crowd renews it, and shedding can't make one of a load that the whole quota serves. */
    private static final long SHORT_FOR_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final long MOST_SAVED_TO_SERVE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MOST_SAVED_TO_REFUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    // Each withheld no-bid that is sent brings a request, so they go slowly unless there is time to refuse those.
    private static final long LEAST_RELEASE_NANOS = TimeUnit.MICROSECONDS.toNanos(125);
    private static final int SAVED_PER_RELEASE = 128;

    private long savedToServeNanos = MOST_SAVED_TO_SERVE_NANOS;
    private long savedToRefuseNanos = MOST_SAVED_TO_REFUSE_NANOS;
    private long shortUntilNanos;

    // Of this turn, which begins where the last ended.
    private long startNanos;
    private double freeShare = 1;
    private int judged;
    private int served;
    private long firstJudgedNanos;
    private long quotaEndNanos;
    private long servedUntilNanos;
    private long sheddingNanos;
    private long judgedNanos;
    private boolean lastWasShed;
    private boolean isPastQuota;

    public Shedding(long nowNanos) {
        startNanos = shortUntilNanos = nowNanos;
    }

    /** A request that is {@code tooOld} for a bid is never served. */
    public Verdict judge(long nowNanos, boolean tooOld) {
        sheddingNanos += lastWasShed ? nowNanos - judgedNanos : 0;
        judgedNanos = nowNanos;
        firstJudgedNanos = judged++ == 0 ? nowNanos : firstJudgedNanos;
        boolean isShort = nowNanos - shortUntilNanos < 0;
        if (!isPastQuota && (served >= TURN_REQUESTS || (isShort && nowNanos - firstJudgedNanos > SHORT_QUOTA_NANOS))) {
            isPastQuota = true;
            quotaEndNanos = servedUntilNanos = nowNanos;
        }
        boolean isExcess = isPastQuota && nowNanos - quotaEndNanos >= savedToServeNanos;
        if (isExcess && judged > TURN_REQUESTS) {
            shortUntilNanos = nowNanos + SHORT_FOR_NANOS;
        }
        lastWasShed = tooOld || isExcess;
        if (lastWasShed) {
            return leftToRefuseNanos(nowNanos) > 0 ? Verdict.REFUSE : Verdict.WITHHOLD;
        }
        servedUntilNanos = nowNanos;
        served++;
        return Verdict.SERVE;
    }

    /** For how long this turn may send no-bids that were withheld. */
    public long releaseNanos() {
        return Math.max(LEAST_RELEASE_NANOS, savedToRefuseNanos / SAVED_PER_RELEASE);
    }

    /** {@code withheld} of the thread's {@code connections} now await a no-bid. */
    public void endTurn(long nowNanos, int withheld, int connections) {
        long spareNanos = isPastQuota
                ? quotaEndNanos - servedUntilNanos
                : otherNanos(nowNanos) * Math.max(0, TURN_REQUESTS - judged) / TURN_REQUESTS;
        savedToServeNanos = Math.clamp(savedToServeNanos + spareNanos, 0, MOST_SAVED_TO_SERVE_NANOS);
        savedToRefuseNanos = Math.clamp(leftToRefuseNanos(nowNanos), 0, MOST_SAVED_TO_REFUSE_NANOS);
        freeShare = 1 - (double) withheld / Math.max(1, Math.max(withheld, connections));
        startNanos = nowNanos;
        sheddingNanos = judged = served = 0;
        lastWasShed = isPastQuota = false;
    }

    /** Once clients are short of free connections a refusal only brings another request, so it gets less time. */
    private long leftToRefuseNanos(long nowNanos) {
        return savedToRefuseNanos + (long) (freeShare * otherNanos(nowNanos)) - sheddingNanos;
    }

    private long otherNanos(long nowNanos) {
        return nowNanos - startNanos - sheddingNanos;
    }
}
