package org.tamberlane.escrow.notice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.Receipt;

/** An overload has just ended, and has left a spool of which most wins are repeats. */
class BidThrottleTest {
    private static final long STEP_NANOS = 100 * Terms.NANOS_PER_MILLI;

    private final BidThrottle throttle = new BidThrottle(0);
    private long nowNanos;

    @BeforeEach
    void overload() {
        double share = run(30, true, throttle::refusedNew);
        assertThat(share).isLessThan(0.01);
    }

    @Test
    void bidsLeaveTheLogToASpoolThatItIsBehindWith() {
        assertThat(run(60, true, () -> forward(true))).isBetween(0.1, 0.25);
        assertThat(run(10, false, () -> {})).isEqualTo(1);
    }

    @Test
    void bidsSoonFillALogThatTheRepeatsLeaveIdle() {
        assertThat(run(6, true, () -> forward(false))).isGreaterThan(0.04);
    }

    @Test
    void beyondThatTheyComeBackNoFasterThanBesideAnySpool() {
        assertThat(run(15, true, () -> forward(false))).isLessThan(0.3);
        assertThat(run(15, true, () -> forward(false))).isEqualTo(1);
    }

    private void forward(boolean behind) {
        throttle.forwarded(new Receipts(0, 0, Collections.nCopies(10, Receipt.SAVED), 6, behind, 0));
    }

    /** Returns the last share. */
    private double run(int seconds, boolean anyPending, Runnable eachStep) {
        double share = 1;
        for (int step = 0; step < seconds * 10; step++) {
            nowNanos += STEP_NANOS;
            share = throttle.update(0, 0, anyPending, nowNanos);
            throttle.heardLedger(nowNanos);
            eachStep.run();
        }
        return share;
    }
}
