package org.tamberlane.escrow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.wallet.Permit;

/** Lost bids are leased again and again, so an account's running totals pass any bound. */
class LargeTotalsTest {
    /** A {@code bid_cpm} of 100,000 for a thousand impressions. */
    private static final long LARGE_BID = 100_000_000_000_000L;

    private static final long BIDS_IN_A_LONG = Long.MAX_VALUE / LARGE_BID;

    private final Rig rig = new Rig(LARGE_BID / 1_000);
    private long bids;

    @Test
    void biddingGoesOnUnderOneLeaseWhileItsTotalsWrapTwice() {
        long lease = rig.wallet.permit().lease();
        rig.run(1_000);
        for (int round = 0; round < 2_000 && bids < 4 * BIDS_IN_A_LONG + 1_000; round++) {
            bidFor(100);
        }

        assertThat(bids).isGreaterThan(4 * BIDS_IN_A_LONG);
        assertThat(rig.wallet.permit().lease()).isEqualTo(lease);
    }

    @Test
    void aRecallReturnsEverythingWhileTheTotalsAreNegative() {
        for (int round = 0; round < 2_000 && bids < BIDS_IN_A_LONG * 3 / 2; round++) {
            bidFor(100);
        }
        rig.list(2, false);
        rig.run(6_000);

        assertThat(rig.usedNanoUsd()).isNegative().isEqualTo(bids * LARGE_BID);
        assertThat(rig.unspentNanoUsd()).isZero();
    }

    private void bidFor(long millis) {
        for (int request = 0; request < 500; request++) {
            Permit permit = rig.wallet.permit();
            int row = permit.reserve(0, Rig.REVISION, LARGE_BID);
            if (row != Permit.REFUSED) {
                permit.commit(row, LARGE_BID, 0, 0);
                bids++;
            }
        }
        rig.run(millis);
    }
}
