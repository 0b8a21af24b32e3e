package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongHeaps;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.tamberlane.auction.rules.Factors;
import org.tamberlane.auction.rules.Fit;
import org.tamberlane.auction.rules.PriceBounds;

/**
 * The postings that the {@link Lists} have found for an imp, and that have not been tried. Each has a <em>bound</em>, which its
 * price can't pass. A <em>rough</em> bound counts only its group, and the campaign's sketch is read once that is the highest.
 * Those whose final bounds allow the highest bid are set apart as <em>tied</em>, and are drawn by lot. Reused by one thread.
 */
final class Shortlist {
    static final long NO_BOUND = -1;

    private static final int BOUND_SHIFT = Rows.ADDRESS_BITS - 1;
    private static final int FINAL = 1 << (BOUND_SHIFT - 1);
    private static final int PLACE_MASK = FINAL - 1;

    private final PriceBounds bounds;

    // By place, in the order of their arrival.
    private int[] layerNumbers = new int[64];
    private int[] positions = new int[layerNumbers.length];

    /** A negated bound above {@link #FINAL} and a place. So the least entry has the highest bound, and is rough if any with that is. */
    private long[] heap = new long[layerNumbers.length];

    /** A slot above a place. */
    private long[] tied = new long[layerNumbers.length];

    private int places;
    private int heapSize;
    private int tiedCount;
    private long floor;

    Shortlist(PriceBounds bounds) {
        this.bounds = bounds;
    }

    static long scaled(long price, double factor) {
        return (long) ((double) price * factor);
    }

    /** It will keep no posting whose bound is under this price. */
    void startImp(long floorOfImp) {
        floor = floorOfImp;
        places = 0;
        heapSize = 0;
        tiedCount = 0;
    }

    /** Returns the posting's bound. A campaign may be added more than once. */
    long add(Postings postings, int layer, int at) {
        long bound = postings.price(at);
        boolean isFinal = postings.sketch(at) == Factors.NO_SKETCH;
        if (!isFinal) {
            bound = scaled(bound, bounds.ofGroup(layer, postings.group(at)));
        }
        if (bound >= floor) {
            if (places == positions.length) {
                grow();
            }
            layerNumbers[places] = layer;
            positions[places] = at;
            heap[heapSize++] = -bound << BOUND_SHIFT | (isFinal ? FINAL : 0) | places++;
            LongHeaps.upHeap(heap, heapSize, heapSize - 1, null);
        }
        return bound;
    }

    /** Of those that are not tied, or {@link #NO_BOUND}. */
    long highestBound() {
        return heapSize == 0 ? NO_BOUND : -(heap[0] >> BOUND_SHIFT);
    }

    /** There must be one. */
    boolean highestIsRough() {
        return (heap[0] & FINAL) == 0;
    }

    void refineHighest(Layer[] layers) {
        int place = (int) heap[0] & PLACE_MASK;
        Postings postings = layers[layerNumbers[place]].postings();
        double factor = bounds.ofSketch(postings.factors, layerNumbers[place], postings.sketch(positions[place]));
        long bound = Math.min(highestBound(), scaled(postings.price(positions[place]), factor));
        replaceHighest(bound >= floor ? -bound << BOUND_SHIFT | FINAL | place : heap[--heapSize]);
    }

    boolean hasTied() {
        return tiedCount > 0;
    }

    /** Adds the postings with the highest bound to the tied. */
    void tieHighest(Layer[] layers) {
        for (long bound = highestBound(); heapSize > 0 && highestBound() == bound; ) {
            int place = (int) heap[0] & PLACE_MASK;
            int slot = layers[layerNumbers[place]].postings().slot(positions[place]);
            tied[tiedCount++] = (long) slot << Integer.SIZE | place;
            replaceHighest(heap[--heapSize]);
        }
    }

    /** Takes one of the tied, gives the fit its slot and address, and returns its ceiling. */
    long draw(Layer[] layers, SplittableRandom random, Fit fit) {
        int lot = tiedCount == 1 ? 0 : random.nextInt(tiedCount);
        int place = (int) tied[lot];
        tied[lot] = tied[--tiedCount];
        Postings postings = layers[layerNumbers[place]].postings();
        fit.slot = postings.slot(positions[place]);
        fit.address = postings.address(positions[place]);
        return postings.price(positions[place]);
    }

    private void replaceHighest(long entry) {
        heap[0] = entry;
        if (heapSize > 1) {
            LongHeaps.downHeap(heap, heapSize, 0, null);
        }
    }

    /** Leaves each campaign once among the tied. */
    void dropRepeats() {
        if (tiedCount < 2) {
            return;
        }
        Arrays.sort(tied, 0, tiedCount);
        int kept = 1;
        for (int i = 1; i < tiedCount; i++) {
            if ((tied[i] ^ tied[kept - 1]) >>> Integer.SIZE != 0) {
                tied[kept++] = tied[i];
            }
        }
        tiedCount = kept;
    }

    private void grow() {
        positions = Arrays.copyOf(positions, 2 * places);
        layerNumbers = Arrays.copyOf(layerNumbers, positions.length);
        heap = Arrays.copyOf(heap, positions.length);
        tied = Arrays.copyOf(tied, positions.length);
    }
}
