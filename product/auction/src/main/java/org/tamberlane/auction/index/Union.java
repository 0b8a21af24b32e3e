package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongHeaps;

/**
 * Merges a request's <em>lists</em>, which are the postings of its keys in one layer: each campaign once, dearest first. The
 * cheap end of a list is read only if it is needed. Reused by one thread.
 */
final class Union {
    static final int NONE = -1;

    /** The most postings that are passed over in one list before the price and the other lists get a look. */
    private static final int CHUNK = 256;

    private final Work work;

    /** A heap of the lists that have more: the next ordinal in the high half, and the list's number in the low. */
    private long[] heads = {};

    private int headCount;

    // By list.
    private long[] keys = {};
    private int[] positions = {};
    private int[] ends = {};

    private int lastOrdinal;

    /** Keeps the compiler from dropping reads that are made only to fetch their memory. */
    @SuppressWarnings("UnusedVariable")
    private int fetched;

    Union(Work work) {
        this.work = work;
    }

    /** Finds the lists, and returns how many postings they have. Each step is taken for all keys, whose cache misses then overlap. */
    long start(Postings postings, RequestKeys request) {
        if (keys.length < request.count()) {
            keys = new long[2 * request.count()];
            heads = new long[keys.length];
            positions = new int[keys.length];
            ends = new int[keys.length];
        }
        int lists = 0;
        for (int i = 0; i < request.count(); i++) {
            keys[lists] = request.get(i);
            lists += postings.probe(request.get(i));
        }
        long length = 0;
        int sum = 0;
        for (int list = 0; list < lists; list++) {
            int start = postings.start(keys[list]);
            positions[list] = start;
            ends[list] = postings.end(keys[list]);
            length += ends[list] - start;
            heads[list] = (long) postings.ordinal(start) << Integer.SIZE | list;
            sum += postings.slot(start);
        }
        fetched = sum;
        headCount = lists;
        LongHeaps.makeHeap(heads, lists, null);
        lastOrdinal = NONE;
        work.add(lists);
        return length;
    }

    /** The next posting of at least this price whose campaign is in a bitmap of slots. {@link #NONE} too if the time is up. */
    int next(Postings postings, long[] slots, long leastPrice) {
        while (headCount > 0 && !work.isOutOfTime()) {
            int list = (int) heads[0];
            int head = positions[list];
            if (postings.price(head) < leastPrice) {
                break;
            }
            int end = ends[list];
            int at = postings.next(head, Math.min(end, head + CHUNK), keys[list], slots);
            work.addScanned(at - head);
            work.add(1);
            // A posting further on in its list may lie behind another list's head.
            moveHead(postings, list, at == head ? at + 1 : at, end);
            if (at == head && postings.ordinal(at) != lastOrdinal) {
                lastOrdinal = postings.ordinal(at);
                return at;
            }
        }
        return NONE;
    }

    private void moveHead(Postings postings, int list, int at, int end) {
        positions[list] = at;
        heads[0] = at < end ? (long) postings.ordinal(at) << Integer.SIZE | list : heads[--headCount];
        if (headCount > 1) {
            LongHeaps.downHeap(heads, headCount, 0, null);
        }
    }
}
