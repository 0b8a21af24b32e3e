package org.tamberlane.escrow.message;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * How much of a shard's log a broker has applied.
 *
 * @param listing the newest listing's sequence, which shows whether it has an edit
 * @param stampMillis the newest stamp, which shows whether it has a turn of the stop switch
 */
public record FeedPosition(long listing, long stampMillis) {
    public static final FeedPosition START = new FeedPosition(0, 0);

    public boolean reaches(FeedPosition other) {
        return listing >= other.listing && stampMillis >= other.stampMillis;
    }

    public static void write(WireWriter out, FeedPosition position) {
        out.number(position.listing()).number(position.stampMillis());
    }

    public static FeedPosition read(WireReader in) {
        return new FeedPosition(in.amount(), in.amount());
    }
}
