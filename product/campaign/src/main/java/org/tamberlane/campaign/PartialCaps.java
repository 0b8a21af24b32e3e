package org.tamberlane.campaign;

import java.util.List;

/**
 * What a store lacks because caps have <em>grown</em>: they count further back than it kept wins, or a campaign has brought its
 * wins into an order. Each shard numbers its growths from 1.
 *
 * @param growths how many of each shard's this takes into account, or empty if no shard has any
 * @param keys those of the caps whose older wins are still being fed, in rising order
 */
public record PartialCaps(List<Long> growths, List<Long> keys) {
    public static final PartialCaps NONE = new PartialCaps(List.of(), List.of());

    public PartialCaps {
        growths = growths.stream().allMatch(count -> count == 0) ? List.of() : growths;
    }

    /** Names one growth among those of all shards. It is never zero. */
    public static long mark(long number, int shard, int shards) {
        return number * shards + shard;
    }

    /** False while a bidder has a grown cap that the store has yet to hear of. */
    public boolean knowsOf(long mark) {
        int shards = growths.size();
        return shards > 0 && mark / shards <= growths.get((int) (mark % shards));
    }
}
