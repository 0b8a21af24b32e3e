package org.tamberlane.auction.index;

import java.util.BitSet;

/**
 * Campaigns that were filed together, less those that have changed since. Immutable.
 *
 * @param members their slots
 * @param replaced a bitmap of the others that its postings name, which is empty if there are none
 */
@SuppressWarnings("ArrayRecordComponent")
record Layer(Postings postings, BitSet members, long[] replaced) {
    Layer without(BitSet changed) {
        if (!members.intersects(changed)) {
            return this;
        }
        var gone = (BitSet) changed.clone();
        gone.and(members);
        gone.or(BitSet.valueOf(replaced));
        var left = (BitSet) members.clone();
        left.andNot(changed);
        return new Layer(postings, left, gone.toLongArray());
    }
}
