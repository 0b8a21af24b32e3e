package org.tamberlane.bidder.bid;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import org.tamberlane.escrow.wallet.FundingState;

/** The hints of which campaigns to ask for money, as bitmaps over the index's slots. Any thread may use it. */
final class FundedSlots {
    private final SlotBitmap funded = new SlotBitmap();

    /** The funded ones, and those that count the requests that they can't pay for. */
    private final SlotBitmap worthTrying = new SlotBitmap();

    /** Passed over only because the index is behind an edit of theirs. */
    private final BitSet awaitingIndex = new BitSet();

    private long[] indexedRevisions = {};

    /** To be read without synchronisation. */
    long[] words(boolean countingMisses) {
        return (countingMisses ? worthTrying : funded).words();
    }

    synchronized void markWorthTrying(int slot) {
        worthTrying.add(slot);
    }

    synchronized void markFunded(int slot) {
        funded.add(slot);
        worthTrying.add(slot);
    }

    /** After a refusal. What it unmarks is checked under the lock, so that money arriving meanwhile is not overlooked. */
    void recheck(int slot, IntFunction<FundingState> latest) {
        if (funded.has(slot) || latest.apply(slot) == FundingState.NONE) {
            synchronized (this) {
                switch (latest.apply(slot)) {
                    case FUNDED -> {}
                    case COUNTING_MISSES -> funded.remove(slot);
                    case NONE -> unmark(slot);
                }
            }
        }
    }

    /**
     * For a campaign whose wallet has heard of a newer revision. Until that is indexed, it could only be refused. Does
     * nothing if it has been indexed meanwhile.
     */
    synchronized void unmarkUntilReindexed(int slot, long revision) {
        if (slot < indexedRevisions.length && indexedRevisions[slot] == revision) {
            awaitingIndex.set(slot);
            unmark(slot);
        }
    }

    /** Called once bidding threads can see this revision in the index. */
    synchronized void indexed(int slot, long revision) {
        if (slot >= indexedRevisions.length) {
            indexedRevisions = Arrays.copyOf(indexedRevisions, 2 * slot + 1);
        }
        indexedRevisions[slot] = revision;
        if (awaitingIndex.get(slot)) {
            awaitingIndex.clear(slot);
            markFunded(slot);
        }
    }

    /** Hints for another window, in which every campaign is still to be tried. */
    synchronized FundedSlots untried() {
        var other = new FundedSlots();
        other.indexedRevisions = indexedRevisions.clone();
        for (int slot = indexedRevisions.length - 1; slot >= 0; slot--) {
            other.worthTrying.add(slot);
        }
        return other;
    }

    private void unmark(int slot) {
        funded.remove(slot);
        worthTrying.remove(slot);
    }
}
