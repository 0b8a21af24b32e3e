package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongHeaps;
import java.util.function.IntUnaryOperator;
import org.tamberlane.auction.rules.Work;

/**
 * Merges a request's <em>lists</em>, which are the postings of its keys in each layer. They are found once, and each imp
 * goes down them only as far as it needs. Reused by one thread.
 */
final class Lists {
    static final long NO_PRICE = -1;

    private static final int LIST_BITS = 24;

    /** In an entry: its list stands at a posting that may fit, and the bound is that one's price. */
    private static final int FITS = 1 << (LIST_BITS - 1);

    private static final int LIST_MASK = FITS - 1;

    private final RequestKeys request;
    private final Sieve sieve;
    private final IntUnaryOperator formatsOfSlot;
    private final Work work;

    // By list.
    private long[] keys = {};
    private int[] layerNumbers = {};
    private int[] ends = {};
    private int[] positions = {};

    /** Those before it have no money, so later imps need not pass them again. */
    private int[] starts = {};

    /** The lists that have more, as {@link #entry} makes them. Each imp starts on a copy of the first heap. */
    private long[] heap = {};

    private long[] firstHeap = {};
    private int listCount;
    private int heapSize;

    /** Keeps the compiler from dropping reads that are made only to fetch their memory. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    Lists(RequestKeys request, Sieve sieve, IntUnaryOperator formatsOfSlot, Work work) {
        this.formatsOfSlot = formatsOfSlot;
        this.request = request;
        this.sieve = sieve;
        this.work = work;
    }

    /** Finds the lists, and returns how many postings they have. Each step is taken for all keys, whose cache misses then overlap. */
    long find(Layer[] layers) {
        if (keys.length < layers.length * request.count()) {
            makeRoom(2 * layers.length * request.count());
        }
        int count = 0;
        for (int layer = 0; layer < layers.length; layer++) {
            for (int from = 0; from < request.count(); from += Long.SIZE) {
                long hits = probe(layers[layer].postings(), from, Math.min(request.count(), from + Long.SIZE));
                for (; hits != 0; hits &= hits - 1) {
                    keys[count] = request.get(from + Long.numberOfTrailingZeros(hits));
                    layerNumbers[count++] = layer;
                }
            }
        }
        long length = 0;
        long sum = 0;
        for (int list = 0; list < count; list++) {
            Postings postings = layers[layerNumbers[list]].postings();
            int start = postings.start(keys[list]);
            starts[list] = start;
            ends[list] = postings.end(keys[list]);
            length += ends[list] - start;
            firstHeap[list] = entry(postings.priceBound(start), list);
            sum += postings.fetch(keys[list]);
        }
        fetched = sum;
        listCount = count;
        LongHeaps.makeHeap(firstHeap, count, null);
        work.add(count);
        return length;
    }

    /** A bit for each of the keys that may have postings. It stores nothing, since later reads would wait to learn where. */
    private long probe(Postings postings, int from, int to) {
        long hits = 0;
        for (int i = from; i < to; i++) {
            hits |= (long) postings.probe(request.get(i)) << (i - from);
        }
        return hits;
    }

    void startImp() {
        heapSize = listCount;
        for (int i = 0; i < listCount; i++) {
            heap[i] = firstHeap[i];
            positions[i] = starts[i];
        }
        work.addScanned(listCount);
    }

    /**
     * Adds the dearest campaigns that are left and that may fit an imp's signature, each as its slot above its address and
     * perhaps more than once. Returns their price, or {@link #NO_PRICE} if none reaches the floor.
     */
    long takeDearest(Layer[] layers, long signature, long floor, LongArrayList taken) {
        long best = NO_PRICE;
        long least = floor;
        while (heapSize > 0 && bound(heap[0]) >= least && !work.isOutOfTime()) {
            int list = (int) heap[0] & LIST_MASK;
            Layer layer = layers[layerNumbers[list]];
            Postings postings = layer.postings();
            int at = positions[list];
            work.add(1);
            if ((heap[0] & FITS) == 0) {
                search(layer, list, signature, least);
            } else {
                best = bound(heap[0]);
                least = best;
                taken.add((long) postings.slot(at) << Integer.SIZE | postings.address(at));
                sieve.countTaken();
                move(list, at + 1, postings);
            }
        }
        return best;
    }

    /** Moves the top list to its next posting that may fit, or that is too cheap for now. */
    private void search(Layer layer, int list, long signature, long least) {
        Postings postings = layer.postings();
        long[] slots = sieve.slots();
        int from = positions[list];
        int end = ends[list];
        int leastHead = postings.leastHead(least);
        int at = postings.skipUnfunded(from, end, slots, leastHead);
        if (at > from && from == starts[list]) {
            starts[list] = Math.min(at, end - 1);
            if (at == end || postings.reaches(at, leastHead)) {
                postings.setHint(keys[list], starts[list]);
            }
        }
        while (at < end && postings.reaches(at, leastHead)) {
            if (mayFit(layer, at, keys[list], signature)) {
                work.addScanned(at - from);
                positions[list] = at;
                replaceTop(entry(postings.price(at), list) | FITS);
                return;
            }
            at = postings.skipUnfunded(at + 1, end, slots, leastHead);
        }
        work.addScanned(at - from);
        positions[list] = at;
        replaceTop(at < end ? entry(Math.min(postings.priceBound(at), least - 1), list) : heap[--heapSize]);
    }

    private boolean mayFit(Layer layer, int at, long key, long ofImp) {
        long signature = layer.postings().signature(at);
        return Signature.fits(signature, key, ofImp)
                && Signature.hasAnyFormat(
                        signature & ofImp,
                        formatsOfSlot.applyAsInt(layer.postings().slot(at)))
                && !Slots.has(layer.replaced(), layer.postings().slot(at))
                && ((signature & Signature.HAS_FINGERPRINTS) == 0
                        || request.pass(layer.postings().fingerprints(at)));
    }

    private void move(int list, int at, Postings postings) {
        positions[list] = at;
        replaceTop(at < ends[list] ? entry(postings.priceBound(at), list) : heap[--heapSize]);
    }

    private void replaceTop(long entry) {
        heap[0] = entry;
        if (heapSize > 1) {
            LongHeaps.downHeap(heap, heapSize, 0, null);
        }
    }

    /** The least entry has the highest bound on its list's prices. */
    private static long entry(long priceBound, int list) {
        return -priceBound << LIST_BITS | list;
    }

    private static long bound(long entry) {
        return -(entry >> LIST_BITS);
    }

    private void makeRoom(int lists) {
        keys = new long[lists];
        layerNumbers = new int[lists];
        ends = new int[lists];
        positions = new int[lists];
        starts = new int[lists];
        heap = new long[lists];
        firstHeap = new long[lists];
    }
}
