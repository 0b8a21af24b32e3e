package org.tamberlane.bidder.bid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.bidder.bid.MissAllowance.BURST_MISSES;
import static org.tamberlane.bidder.bid.MissAllowance.NANOS_PER_MISS;

import org.junit.jupiter.api.Test;

class MissAllowanceTest {
    private final MissAllowance allowance = new MissAllowance(0);

    @Test
    void aLongQuietSpellSavesUpOnlyOneBurst() {
        long now = 1_000_000 * NANOS_PER_MISS;
        assertThat(spendAll(now)).isEqualTo(BURST_MISSES);
        assertThat(spendAll(now + 7 * NANOS_PER_MISS)).isEqualTo(7);
    }

    @Test
    void oneRequestThatOverdrawsItIsPaidFor() {
        for (int i = 0; i < 3 * BURST_MISSES; i++) {
            allowance.spend(0);
        }
        assertThat(spendAll(2 * BURST_MISSES * NANOS_PER_MISS)).isZero();
        assertThat(spendAll((2 * BURST_MISSES + 1) * NANOS_PER_MISS)).isOne();
    }

    @Test
    void aHugeOverdraftIsSoonForgiven() {
        for (int i = 0; i < 1_000_000; i++) {
            allowance.spend(0);
        }
        assertThat(allowance.isLeft(MissAllowance.LONGEST_DEBT_NANOS)).isTrue();
    }

    private int spendAll(long nowNanos) {
        int misses = 0;
        for (; allowance.isLeft(nowNanos); misses++) {
            allowance.spend(nowNanos);
        }
        return misses;
    }
}
