package org.tamberlane.status;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What became of some impressions that one campaign matched. Only {@code bid} is exact: the others are sampled.
 *
 * @param outbid another of our campaigns bid more
 * @param unfunded the bidder had no money for it
 */
public record Matches(
        int shard, int campaign, long bid, long outbid, long unfunded, long capped, long unknownUser, long noProfile) {
    public Matches(int shard, int campaign, long bid, long outbid, long unfunded) {
        this(shard, campaign, bid, outbid, unfunded, 0, 0, 0);
    }

    long largest() {
        return Math.max(Math.max(bid, Math.max(outbid, unfunded)), Math.max(capped, Math.max(unknownUser, noProfile)));
    }

    void write(WireWriter out) {
        out.number(shard).number(campaign).number(bid).number(outbid).number(unfunded);
        out.number(capped).number(unknownUser).number(noProfile);
    }

    static Matches read(WireReader in) {
        return new Matches(
                in.index(),
                in.index(),
                in.amount(),
                in.amount(),
                in.amount(),
                in.more() ? in.amount() : 0,
                in.more() ? in.amount() : 0,
                in.more() ? in.amount() : 0);
    }
}
