package org.tamberlane.escrow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.escrow.Rig.BID;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.escrow.wallet.Permit;

/** One impression may be worth many bids, and only the whole amount is of use. */
class LargeBidsTest {
    private final Rig rig = new Rig();

    @ParameterizedTest
    @ValueSource(ints = {1_000, 5_000, 1_000_000})
    void everyRequestAfterTheFirstIsPaidFor(int multiplier) {
        assertThat(bid(multiplier)).isFalse();
        for (int second = 0; second < 15; second++) {
            rig.run(1_000);
            assertThat(bid(multiplier)).isTrue();
        }
    }

    @Test
    void scarceMoneyThatPaysForNoneOfThemGoesBackAndIsAskedForAgain() {
        holdPieceOf(250);
        rig.listScarce();
        assertThat(paidOf(250, 40)).isZero();
        assertThat(rig.unspentNanoUsd()).isLessThan(20 * BID);

        rig.grants = true;
        assertThat(paidOf(250, 80)).isPositive();
    }

    @Test
    void moneyThatIsNotScarceIsSavedUp() {
        holdPieceOf(250);
        assertThat(paidOf(250, 100)).isZero();
        assertThat(rig.unspentNanoUsd()).isGreaterThanOrEqualTo(100 * BID);
    }

    @Test
    void aHugeOneThatCannotBePaidLeavesTheMoneyToOthers() {
        holdPieceOf(1_000_000);
        assertThat(paidOf(1_000_000, 40)).isZero();
        assertThat(rig.unspentNanoUsd()).isLessThan(100 * BID);
        assertThat(rig.bid()).isTrue();
    }

    /** Leaves the bidder with a hundred bids or so, and no more to come. */
    private void holdPieceOf(int multiplier) {
        assertThat(bid(100)).isFalse();
        rig.run(1_000);
        rig.grants = false;
        assertThat(bid(multiplier)).isFalse();
    }

    private int paidOf(int multiplier, int requests) {
        int paid = 0;
        for (int i = 0; i < requests; i++) {
            paid += bid(multiplier) ? 1 : 0;
            rig.run(100);
        }
        return paid;
    }

    private boolean bid(int multiplier) {
        Permit permit = rig.wallet.permit();
        int row = permit.reserve(0, Rig.REVISION, multiplier * BID);
        if (row != Permit.REFUSED) {
            permit.commit(row, multiplier * BID, 0);
        }
        return row != Permit.REFUSED;
    }
}
