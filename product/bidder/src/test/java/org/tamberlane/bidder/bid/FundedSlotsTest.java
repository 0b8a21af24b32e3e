package org.tamberlane.bidder.bid;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class FundedSlotsTest {
    private static final int SLOT = 200;
    private static final Listed FIRST_REVISION = new Listed(0, SLOT, SLOT, 1);

    private final FundedSlots funded = new FundedSlots();

    @Test
    void anEditedCampaignIsPassedOverUntilItIsIndexedAgain() {
        funded.indexed(SLOT, 1);
        funded.mark(SLOT);
        funded.unmarkUntilReindexed(FIRST_REVISION);
        assertThat(marked()).isEmpty();
        funded.indexed(SLOT, 2);
        assertThat(marked()).containsExactly(SLOT);
    }

    @Test
    void aThreadWithAnOlderIndexCannotHideTheNewerRevision() {
        funded.indexed(SLOT, 1);
        funded.mark(SLOT);
        funded.indexed(SLOT, 2);
        funded.unmarkUntilReindexed(FIRST_REVISION);
        assertThat(marked()).containsExactly(SLOT);
    }

    @Test
    void indexingDoesNotMarkACampaignWithoutMoney() {
        funded.indexed(SLOT, 1);
        funded.mark(SLOT);
        funded.unmarkUnless(SLOT, () -> true);
        assertThat(marked()).containsExactly(SLOT);
        funded.unmarkUnless(SLOT, () -> false);
        funded.indexed(SLOT, 2);
        assertThat(marked()).isEmpty();
    }

    private int[] marked() {
        return BitSet.valueOf(funded.words()).stream().toArray();
    }
}
