package org.tamberlane.profiles.feed;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * How far one shard's win log has been fed again, for the caps that have grown. A pass reads it from as far back as they count, until
 * it meets the first feed.
 *
 * @param fed the store has all wins for the growths up to this number
 * @param target the last growth that the present pass is for, or {@code fed} between passes
 * @param row the pass's next one
 */
public record SecondFeed(long fed, long target, long row) {
    public static final SecondFeed NONE = after(0);

    public static SecondFeed after(long fed) {
        return new SecondFeed(fed, fed, 0);
    }

    public boolean isUnderWay() {
        return target > fed;
    }

    /** What both have reached. */
    SecondFeed least(SecondFeed other) {
        return fed == other.fed && target == other.target
                ? new SecondFeed(fed, target, Math.min(row, other.row))
                : after(Math.min(fed, other.fed));
    }

    static void write(WireWriter out, SecondFeed feed) {
        out.number(feed.fed).number(feed.target).number(feed.row);
    }

    static SecondFeed read(WireReader in) {
        return new SecondFeed(in.amount(), in.amount(), in.amount());
    }
}
