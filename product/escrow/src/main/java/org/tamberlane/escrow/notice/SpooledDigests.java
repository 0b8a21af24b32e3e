package org.tamberlane.escrow.notice;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * Tells the repeats of wins that only the disk has, by 64-bit digests. With a full set, one new win in three trillion is
 * taken for a repeat.
 */
final class SpooledDigests {
    /** About 110 MB, for 600 MB of spool. Past it the oldest are forgotten, whose retries have most likely ended. */
    private static final int MOST = 6_000_000;

    private final LongOpenHashSet all = new LongOpenHashSet();
    private final SequencedMap<Long, long[]> bySegment = new LinkedHashMap<>();

    boolean contains(long digest) {
        return all.contains(digest);
    }

    void add(long segment, long[] digests) {
        while (!bySegment.isEmpty() && all.size() + digests.length > MOST) {
            remove(bySegment.firstEntry().getKey());
        }
        bySegment.put(segment, digests);
        for (long digest : digests) {
            all.add(digest);
        }
    }

    /** Returns the segment's digests, or none if they have been forgotten. */
    long[] remove(long segment) {
        long[] digests = Objects.requireNonNullElse(bySegment.remove(segment), new long[0]);
        for (long digest : digests) {
            all.remove(digest);
        }
        return digests;
    }
}
