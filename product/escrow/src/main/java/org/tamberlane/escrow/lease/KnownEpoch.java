package org.tamberlane.escrow.lease;

import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.LeaseMessage.Reply;

/**
 * The books that a holder's listings and definitions came from. It keeps those from one lease to the next, and other
 * books use the same campaign numbers and sequences for other things.
 */
public final class KnownEpoch {
    /** The holder must stop. Nothing of the message has been applied. */
    public static final class ChangedException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        ChangedException(int shard, long known, long heard) {
            super("shard " + shard
                    + ": the ledger was restored or founded anew, or is another one. This node has"
                    + " the campaigns of epoch " + known + ", and hears epoch "
                    + heard + ". Start it again");
        }
    }

    private boolean isKnown;
    private long epoch = Bid.UNTAGGED;

    /**
     * Whether a reply may be applied to a lease. New books have no tag until they know the date, and no campaigns either, so such
     * a reply may be a slow one of the known books.
     *
     * @throws ChangedException if it comes from other books
     */
    public boolean admits(Reply reply, Holder<?> holder) {
        if (reply.lease() != holder.lease()) {
            return false;
        }
        long heard = reply.terms().epoch();
        if (!isKnown) {
            epoch = heard;
            isKnown = heard != Bid.UNTAGGED || !reply.listings().isEmpty();
        }
        requireNoOther(reply.shard(), heard);
        return heard == epoch;
    }

    /** @throws ChangedException if the tag is that of other books */
    public void requireNoOther(int shard, long heard) {
        if (isKnown && heard != epoch && heard != Bid.UNTAGGED) {
            throw new ChangedException(shard, epoch, heard);
        }
    }
}
