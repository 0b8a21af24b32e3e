package org.tamberlane.escrow.notice;

import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.PackedNotices;

/**
 * Lowers the share of requests that a bidder bids on while the ledger is working and still can't keep up with the wins.
 * Only fewer bids can end that. Wins follow their bids by seconds, so it acts gently, and keeps some wins waiting. Only a
 * surge lowers the share at once. The control thread owns it.
 */
final class BidThrottle {
    /** A win that is answered sooner has met no full queue. */
    private static final double UNQUEUED_SECONDS = 0.8;

    /** A shorter wait is only a burst, or a slow disk. */
    private static final double HARMLESS_SECONDS = 1.5;

    /** Each further wait of this length divides the share by e at once. */
    private static final double STEP_SECONDS = 3;

    /** A wait above this goes on lowering the share, and one below raises it. A long one acts faster. */
    private static final double AIMED_SECONDS = 2;

    private static final double SETTLING_SECONDS = 20;
    private static final double RELEASE_PER_SECOND = 0.12;

    /** Once nothing queues and nothing is pending. */
    private static final double CALM_RELEASE_PER_SECOND = 0.3;

    /** Down to {@link #MOST_LASTING}, once nothing queues and the spool has mostly repeats, which leave the log idle. */
    private static final double IDLE_RELEASE_PER_SECOND = 1.5;

    /** About 5% of requests, before any further wait. */
    private static final double MOST_LASTING = 3;

    /** A fifth of requests. The share rises no further while the log is behind with the spool, whose wins hold money. */
    private static final double LEAST_LASTING_BESIDE_SPOOL = 1.6;

    /** Longer than a spool's receipts are apart. */
    private static final long SPOOL_BEHIND_NANOS = 2_000 * Terms.NANOS_PER_MILLI;

    /** While new wins are being refused. However slow the ledger, a few bids must go on, to show when it recovers. */
    private static final double MOST_LASTING_WHILE_REFUSING = 6;

    /** A refused win has no wait to measure, and counts as having had this one. */
    private static final double REFUSED_SECONDS = 6;

    /** A ledger that has worked for this long is no longer refusing the wins of its last outage. */
    private static final long WORKING_NANOS = 3_000 * Terms.NANOS_PER_MILLI;

    /** A ledger that answers nothing for this long is in an election or out of reach, and not short of capacity. */
    private static final long SILENCE_NANOS = 1_200 * Terms.NANOS_PER_MILLI;

    /** Receipts follow the first new stamp by a round trip, so a silence of this length is enough to get wins refused. */
    private static final long OUTAGE_NANOS =
            NoticeSender.STALL_NANOS - NoticeSender.ALLOWANCE_MILLIS * Terms.NANOS_PER_MILLI;

    /** So much beyond the usual time of an answer is a queue. */
    private static final long QUEUED_NANOS = 150 * Terms.NANOS_PER_MILLI;

    /** A smaller {@link WinRates#surge}, as after the loss of a region, is left to its waits. */
    private static final double HARMLESS_SURGE = 2;

    /** The share falls with this power of a surge, since the wins of the latest bids are yet to come. */
    private static final double SURGE_POWER = 4;

    /** About 2% of requests. */
    private static final double MOST_FOR_SURGE = 4;

    private static final double MOST_GROWTH = 3;
    private static final double SMOOTHING_SECONDS = 0.5;

    /** The share of repeats is that of about this many of the latest wins. */
    private static final double RECENT_WINS = 2_000;

    private static final double MOSTLY = 0.9;

    /** For so long after new wins got 503, repeats count as their retries. */
    private static final long RETRIES_NANOS = 10_000 * Terms.NANOS_PER_MILLI;

    private final WinRates rates = new WinRates();

    /** Minus the logarithm of the share that the past waits have called for. */
    private double lasting;

    private double latestWaitSeconds;
    private double waitSeconds;
    private double repeatShare;
    private boolean behind;
    private long usualNanos = SILENCE_NANOS;
    private long progressNanos;

    /** A wait counts only from here on. What came before was an election, an outage or a window that had yet to grow. */
    private long behindSinceNanos;

    private long retriesUntilNanos;
    private long spooledRepeatsUntilNanos;
    private long spoolBehindUntilNanos;
    private long refusingUntilNanos;
    private long stampMillis;
    private long heardNanos;
    private long workingSinceNanos;
    private long lastNanos;

    BidThrottle(long nowNanos) {
        lastNanos = nowNanos;
        behindSinceNanos = nowNanos;
        retriesUntilNanos = nowNanos;
        spooledRepeatsUntilNanos = nowNanos;
        spoolBehindUntilNanos = nowNanos;
        refusingUntilNanos = nowNanos;
        heardNanos = nowNanos - NoticeSender.STALL_NANOS;
        workingSinceNanos = heardNanos;
    }

    /** A new stamp shows that the ledger commits, even if it gets to none of this bidder's wins in time. */
    void sawStamp(long newestMillis, long nowNanos) {
        if (newestMillis > stampMillis) {
            stampMillis = newestMillis;
            heardLedger(nowNanos);
        }
    }

    /** So does any receipt, however late and for whatever lane. */
    void heardLedger(long nowNanos) {
        if (nowNanos - heardNanos >= (behind ? NoticeSender.STALL_NANOS : OUTAGE_NANOS)) {
            workingSinceNanos = nowNanos;
        }
        heardNanos = nowNanos;
    }

    /** Takes all wins as they arrive. */
    void arrived(PackedNotices wins) {
        rates.arrived(wins);
    }

    /** @param growth how many times as many wins are waiting as when these were taken */
    void answered(Receipts answer, boolean isBehind, long takenNanos, double growth) {
        behind = isBehind;
        if (!behind || lastNanos - progressNanos >= SILENCE_NANOS) {
            behindSinceNanos = lastNanos;
        }
        progressNanos = lastNanos;
        double seconds = Math.min(lastNanos - takenNanos, lastNanos - behindSinceNanos) / 1e9;
        if (seconds > UNQUEUED_SECONDS) {
            // This is how long a win that is taken now will wait, which tells of an overload seconds sooner.
            seconds *= Math.min(growth, MOST_GROWTH);
        }
        int wins = answer.receipts().size();
        rates.answered(wins);
        usualNanos = answer.usualMillis() * Terms.NANOS_PER_MILLI;
        repeatShare += (Math.min(answer.repeats(), wins) - repeatShare * wins) / (wins + RECENT_WINS);

        latestWaitSeconds = seconds * shareOfNewWins();
    }

    /** Takes the receipts for pending wins. An exchange that retries leaves a copy of each win in many spools. */
    void forwarded(Receipts answer) {
        if (answer.behind()) {
            spoolBehindUntilNanos = lastNanos + SPOOL_BEHIND_NANOS;
        }
        if (2 * answer.repeats() > answer.receipts().size()) {
            spooledRepeatsUntilNanos = lastNanos + RETRIES_NANOS;
        }
    }

    /** Wins are going to the disk unsent, so the waits of the others say too little. */
    void overflowed() {
        latestWaitSeconds = Math.max(latestWaitSeconds, (HARMLESS_SECONDS + STEP_SECONDS) * shareOfNewWins());
    }

    /** Wins that were not pending yet have been refused for the length of the queue. */
    void refusedNew() {
        retriesUntilNanos = lastNanos + RETRIES_NANOS;
        if (lastNanos - heardNanos < SILENCE_NANOS && heardNanos - workingSinceNanos >= WORKING_NANOS) {
            refusingUntilNanos = lastNanos + SILENCE_NANOS;
        }
    }

    /** Fewer bids would not lessen an outage's wins, nor a flood of repeats other than the retries that too many wins cause. */
    private double shareOfNewWins() {
        return Math.min(lastNanos - retriesUntilNanos < 0 ? 1 : 1 - repeatShare, rates.shareSinceOutage());
    }

    boolean seesMostlyRepeats() {
        return repeatShare > MOSTLY;
    }

    /**
     * Call it first in each tick. Returns the share from now on.
     *
     * @param oldestNanos how long the first of the wins that are {@code waiting} has waited
     */
    double update(int waiting, long oldestNanos, boolean anyPending, long nowNanos) {
        double seconds = (nowNanos - lastNanos) / 1e9;
        lastNanos = nowNanos;
        rates.pass(seconds);
        // An outage in the middle of an overload excuses none of its wins.
        if (nowNanos - heardNanos >= OUTAGE_NANOS && lasting == 0 && waitSeconds < HARMLESS_SECONDS) {
            rates.outageAt(stampMillis);
        }
        progressNanos = waiting == 0 ? nowNanos : progressNanos;
        if (waiting == 0 || nowNanos - progressNanos >= NoticeSender.STALL_NANOS) {
            latestWaitSeconds = 0;
        }
        boolean refusing = nowNanos - refusingUntilNanos < 0;
        double refusedSeconds = refusing ? REFUSED_SECONDS * rates.shareSinceOutage() : 0;
        waitSeconds +=
                (Math.max(latestWaitSeconds, refusedSeconds) - waitSeconds) * Math.min(1, seconds / SMOOTHING_SECONDS);
        // New wins go first, so pending ones get on only while no new ones queue.
        double aimedSeconds = anyPending && behind ? UNQUEUED_SECONDS : AIMED_SECONDS;
        double change = waitSeconds < (behind ? UNQUEUED_SECONDS : HARMLESS_SECONDS)
                ? -releasePerSecond(anyPending)
                : (waitSeconds - aimedSeconds)
                        / STEP_SECONDS
                        / SETTLING_SECONDS
                        * Math.max(1, waitSeconds / STEP_SECONDS);
        double most = refusing ? MOST_LASTING_WHILE_REFUSING : Math.max(MOST_LASTING, lasting);
        lasting = Math.clamp(lasting + change * seconds, 0, most);
        return StrictMath.exp(
                -lasting - Math.max(forSurge(oldestNanos), (waitSeconds - HARMLESS_SECONDS) / STEP_SECONDS));
    }

    /**
     * Minus the logarithm of the share that a surge of wins calls for. It does not wait for the ledger to say that it is
     * behind, which takes seconds, in each of which the bids may win many seconds of its work.
     */
    private double forSurge(long oldestNanos) {
        if (oldestNanos < usualNanos + QUEUED_NANOS || lastNanos - progressNanos >= SILENCE_NANOS) {
            return 0;
        }
        double surge = Math.max(1, rates.surge() * shareOfNewWins() / HARMLESS_SURGE);
        return Math.min(SURGE_POWER * StrictMath.log(surge), MOST_FOR_SURGE);
    }

    private double releasePerSecond(boolean anyPending) {
        boolean spoolIsBehind = anyPending && lastNanos - spoolBehindUntilNanos < 0;
        if (lasting > MOST_LASTING) {
            boolean idle = !behind && !spoolIsBehind && lastNanos - spooledRepeatsUntilNanos < 0;
            return idle ? IDLE_RELEASE_PER_SECOND : CALM_RELEASE_PER_SECOND;
        }
        if (spoolIsBehind && lasting <= LEAST_LASTING_BESIDE_SPOOL) {
            return 0;
        }
        return behind || anyPending || waitSeconds >= UNQUEUED_SECONDS ? RELEASE_PER_SECOND : CALM_RELEASE_PER_SECOND;
    }
}
