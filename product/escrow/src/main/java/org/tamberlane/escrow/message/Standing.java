package org.tamberlane.escrow.message;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * How many bids a campaign can afford to keep ready at the bidders. It speaks of the whole fleet, so that no listing
 * need change when the fleet does. It moves no money.
 *
 * @param eachBids for every bidder, however many there are. Only listings from before format 5 have more than one.
 * @param pageBids for all bidders together, while that gives none more than a {@link #PAGE}
 * @param crowdBids the same, beyond a page
 */
public record Standing(int eachBids, long pageBids, long crowdBids) {
    public static final Standing ONE = new Standing(1, 0, 0);

    /** The slots of a page, and a margin. */
    public static final int PAGE = 14;

    /** Enough for a crowd that comes from nothing, until more can be fetched. With fewer bidders each meets more of it. */
    public static final int MOST_BIDS = 8_192;

    private static final int MOST_BIDS_AT_MANY = 512;

    public Standing {
        eachBids = Math.clamp(eachBids, 1, MOST_BIDS);
    }

    /** What each bidder keeps, in coarse steps: 1, 2, 3, 4, 6, 8, 12, 16, 32 and so on. Zero bidders means not known. */
    public int bidsAt(int bidders) {
        if (bidders == 0) {
            return eachBids;
        }
        int most = Math.clamp(8L * MOST_BIDS / bidders, MOST_BIDS_AT_MANY, MOST_BIDS);
        int bids = Math.clamp(Math.max(Math.min(PAGE, pageBids / bidders), crowdBids / bidders), 1, most);
        int power = Integer.highestOneBit(bids);
        return Math.max(eachBids, power >= 16 ? power : bids & (power | (power >> 1)));
    }

    /** As the last fields of a record. */
    public WireWriter write(WireWriter out) {
        return out.number(eachBids).number(pageBids).number(crowdBids);
    }

    public static Standing read(WireReader in) {
        return new Standing(in.index(), in.more() ? in.amount() : 0, in.more() ? in.amount() : 0);
    }
}
