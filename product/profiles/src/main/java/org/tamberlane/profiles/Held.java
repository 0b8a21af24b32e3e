package org.tamberlane.profiles;

import java.util.Set;
import org.tamberlane.campaign.Profile;
import org.tamberlane.profiles.feed.Batch;

/**
 * The additions for which a store has had room: all up to this row of the first shard's win log and this date, but for those of
 * the lists that lacked members.
 */
record Held(long epoch, long row, long wallMillis, Set<Long> lacking) {
    static final Held NONE = new Held(0, 0, 0, Set.of());

    /** @param fromRow where the addition's batch begins */
    boolean has(Batch.Impression addition, long ofEpoch, long fromRow) {
        return ofEpoch == epoch
                && fromRow < row
                && Profile.wallMillis(addition.tail()) <= wallMillis
                && !lacking.contains(addition.head());
    }
}
