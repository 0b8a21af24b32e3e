package org.tamberlane.auction.index;

import java.util.Arrays;

/**
 * The ordinals in any of a request's <em>lists</em>, which are the postings of its keys in one layer: each once, and lowest
 * first. All the lists are read up to an ordinal, into {@link Marks}, and then up to one twice as far on. So the cheap end of a
 * list is read only if it is needed, and a posting costs the same however many lists there are. Reused by one thread.
 */
final class Union {
    /** How many postings are read at a time, and about how many the first round reads. */
    private static final int CHUNK = 32;

    private final Marks marks = new Marks();
    private final long[] scratch = new long[CHUNK];

    // By list, for those that have not been read to their end.
    private long[] keys = {};
    private int[] positions = {};
    private int[] ends = {};
    private int lists;

    private int frontier;
    private int stride;

    /** Finds the lists, and returns how many postings they have. Each step is taken for all keys, whose cache misses then overlap. */
    long start(Postings postings, int ordinals, RequestKeys request) {
        if (keys.length < request.count()) {
            keys = Arrays.copyOf(keys, 2 * request.count());
            positions = new int[keys.length];
            ends = new int[keys.length];
        }
        int found = 0;
        for (int i = 0; i < request.count(); i++) {
            keys[found] = request.get(i);
            found += postings.probe(request.get(i));
        }
        long length = 0;
        int lowest = Marks.NONE;
        for (int list = 0; list < found; list++) {
            positions[list] = postings.start(keys[list]);
            ends[list] = postings.end(keys[list]);
            length += ends[list] - positions[list];
            lowest = Math.min(lowest, postings.ordinal(positions[list]));
        }
        lists = found;
        frontier = lowest;
        stride = Math.clamp((long) CHUNK * ordinals / (length + 1), 1, ordinals);
        marks.reset(ordinals);
        return length;
    }

    /** No ordinal that is yet to be taken is lower. {@link Marks#NONE} if there is none. */
    int bound() {
        return Math.min(frontier, marks.lowest());
    }

    /** Takes the next ordinal, or returns {@link Marks#NONE} if that needs more to be read. */
    int take() {
        int ordinal = marks.lowest();
        if (ordinal >= frontier) {
            return Marks.NONE;
        }
        marks.remove(ordinal);
        return ordinal;
    }

    /** Reads on, passing over campaigns that are not in a bitmap of slots. Returns how many postings it read. */
    int read(Postings postings, long[] slots) {
        int target = frontier + stride;
        stride = Math.min(2 * stride, Rank.MAX_SLOT);
        frontier = Marks.NONE;
        int read = 0;
        int open = 0;
        for (int list = 0; list < lists; list++) {
            int at = positions[list];
            int end = ends[list];
            while (at < end && postings.ordinal(at) < target) {
                int to = Math.min(at + CHUNK, end);
                postings.mark(at, to, keys[list], slots, scratch, marks);
                at = to;
            }
            read += at - positions[list];
            if (at < end) {
                frontier = Math.min(frontier, postings.ordinal(at));
                keys[open] = keys[list];
                positions[open] = at;
                ends[open++] = end;
            }
        }
        lists = open;
        return read;
    }
}
