package org.tamberlane.escrow.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.lease.HeldAccount;

/** A slice that has saved the price of a large impression, and has no other money. */
class SavingsTest {
    private static final long BID = 1_000;
    private static final long LARGE = 300 * BID;

    private final Slices slices = new Slices();
    private final Slice slice = new Slice(slices.rows, 0);

    @BeforeEach
    void saveUp() {
        slices.rows.page(0)[HeldAccount.BID] = BID;
        slices.show(0, Windows.ORDINARY, 0);
        slice.deposit(LARGE);
        slice.save(LARGE);
    }

    @Test
    void itIsWorthTryingButNotFunded() {
        assertThat(reserve(BID)).isFalse();
        assertThat(slice.fundingState()).isEqualTo(FundingState.COUNTING_MISSES);
        slice.deposit(BID);
        assertThat(slice.fundingState()).isEqualTo(FundingState.FUNDED);
    }

    @Test
    void anUnsentBidPutsBackWhatItTookFromEach() {
        slice.deposit(5 * BID);
        assertThat(reserve(LARGE + 2 * BID)).isTrue();
        slices.cancel(0, LARGE + 2 * BID);
        assertThat(slice.savedNanoUsd()).isEqualTo(LARGE);
        assertThat(slice.availableNanoUsd()).isEqualTo(5 * BID);
    }

    @Test
    void whatASentBidTookIsNotSavedAgain() {
        slice.deposit(5 * BID);
        assertThat(reserve(LARGE)).isTrue();
        slices.commit(0, LARGE, 0, 0);
        assertThat(reserve(2 * BID)).isTrue();
        slices.cancel(0, 2 * BID);
        assertThat(slice.savedNanoUsd()).isZero();
        assertThat(slice.availableNanoUsd()).isEqualTo(5 * BID);
    }

    private boolean reserve(long nanoUsd) {
        return slices.reserve(0, Windows.ORDINARY, 0, nanoUsd) != Permit.REFUSED;
    }
}
