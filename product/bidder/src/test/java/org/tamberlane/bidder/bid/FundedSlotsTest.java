package org.tamberlane.bidder.bid;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.wallet.FundingState;

class FundedSlotsTest {
    private static final int SLOT = 200;
    private static final long FIRST_REVISION = 1;

    private final FundedSlots funded = new FundedSlots();

    @Test
    void anEditedCampaignIsPassedOverUntilItIsIndexedAgain() {
        funded.indexed(SLOT, 1);
        funded.markFunded(SLOT);
        funded.unmarkUntilReindexed(SLOT, FIRST_REVISION);
        assertThat(marked()).isEmpty();
        funded.indexed(SLOT, 2);
        assertThat(marked()).containsExactly(SLOT);
    }

    @Test
    void aThreadWithAnOlderIndexCannotHideTheNewerRevision() {
        funded.indexed(SLOT, 1);
        funded.markFunded(SLOT);
        funded.indexed(SLOT, 2);
        funded.unmarkUntilReindexed(SLOT, FIRST_REVISION);
        assertThat(marked()).containsExactly(SLOT);
    }

    @Test
    void indexingDoesNotMarkACampaignWithoutMoney() {
        funded.indexed(SLOT, 1);
        funded.markFunded(SLOT);
        funded.recheck(SLOT, _ -> FundingState.FUNDED);
        assertThat(marked()).containsExactly(SLOT);
        funded.recheck(SLOT, _ -> FundingState.NONE);
        funded.indexed(SLOT, 2);
        assertThat(marked()).isEmpty();
    }

    @Test
    void aCampaignWithoutMoneyIsOfferedOnlyWhileMissesAreCounted() {
        funded.markWorthTrying(SLOT);
        assertThat(marked(false)).isEmpty();
        assertThat(marked(true)).containsExactly(SLOT);

        funded.markFunded(SLOT);
        assertThat(marked()).containsExactly(SLOT);

        funded.recheck(SLOT, _ -> FundingState.COUNTING_MISSES);
        assertThat(marked(false)).isEmpty();
        assertThat(marked(true)).containsExactly(SLOT);

        funded.recheck(SLOT, _ -> FundingState.NONE);
        assertThat(marked()).isEmpty();
    }

    @Test
    void aCampaignThatWasAnnouncedBeforeAWindowOpenedAndIndexedAfterIsTriedThere() {
        var windows = new FundedWindows();
        windows.mark(Windows.ORDINARY, SLOT, true);
        FundedSlots longer = windows.in(Windows.COUNT - 1);
        windows.indexed(SLOT, FIRST_REVISION);
        assertThat(BitSet.valueOf(longer.words(true)).stream()).containsExactly(SLOT);
    }

    /** For when both bitmaps must agree. */
    private int[] marked() {
        assertThat(marked(true)).isEqualTo(marked(false));
        return marked(false);
    }

    private int[] marked(boolean countingMisses) {
        return BitSet.valueOf(funded.words(countingMisses)).stream().toArray();
    }
}
