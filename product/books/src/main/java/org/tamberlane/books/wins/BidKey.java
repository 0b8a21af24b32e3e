package org.tamberlane.books.wins;

import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Tells a bid from all others of its shard. */
public record BidKey(long lease, int thread, long number) {
    public static BidKey of(Bid bid) {
        return new BidKey(bid.lease(), bid.thread(), bid.number());
    }

    public static BidKey of(NoticeFields notice) {
        return new BidKey(notice.lease(), notice.thread(), notice.number());
    }

    public static void write(WireWriter out, BidKey key) {
        out.number(key.lease).number(key.thread).number(key.number);
    }

    public static BidKey read(WireReader in) {
        return new BidKey(in.amount(), in.index(), in.amount());
    }
}
