package org.tamberlane.bidder.bid;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BooleanSupplier;

/** The hint of which campaigns are worth asking for money, as a bitmap over the index's slots. Any thread may use it. */
final class FundedSlots {
    private volatile long[] words = {};

    /** Passed over only because the index is behind an edit of theirs. */
    private final BitSet awaitingIndex = new BitSet();

    private long[] indexedRevisions = {};

    /** To be read without synchronisation. */
    long[] words() {
        return words;
    }

    synchronized void mark(int slot) {
        int word = slot / Long.SIZE;
        long[] marked = word < words.length ? words : Arrays.copyOf(words, 2 * word + 1);
        // A needless write would take the line from every bidding thread's cache.
        if ((marked[word] & 1L << slot) == 0) {
            marked[word] |= 1L << slot;
            words = marked;
        }
    }

    /** The check runs under the lock, so that money arriving meanwhile is not overlooked. */
    synchronized void unmarkUnless(int slot, BooleanSupplier isFunded) {
        if (!isFunded.getAsBoolean()) {
            unmark(slot);
        }
    }

    /** Does nothing if a newer revision has been indexed meanwhile. */
    synchronized void unmarkUntilReindexed(Listed campaign) {
        if (campaign.slot() < indexedRevisions.length && indexedRevisions[campaign.slot()] == campaign.revision()) {
            awaitingIndex.set(campaign.slot());
            unmark(campaign.slot());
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
            mark(slot);
        }
    }

    private void unmark(int slot) {
        long[] marked = words;
        if (slot / Long.SIZE < marked.length) {
            marked[slot / Long.SIZE] &= ~(1L << slot);
        }
    }
}
