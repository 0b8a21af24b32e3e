package org.tamberlane.auction.index;

import java.util.Arrays;

/**
 * The campaigns of one layer that might match a request, dearest first. It grows as far as some imp needs it to, and
 * each imp goes over it from the start. Reused by one thread.
 */
final class Shortlist {
    static final long NO_PRICE = -1;

    /** The summaries of this many are fetched from memory together. */
    private static final int GROWTH = 8;

    private final Union union = new Union();
    private final RequestKeys keys;
    private final Sieve sieve;
    private final Work work;

    private int[] ordinals = new int[2 * GROWTH];
    private long[] ranks = new long[ordinals.length];
    private long[] signatures = new long[ordinals.length];
    private int size;
    private int cursor;

/** Keeps the compiler from dropping reads that are made only to fetch their memory. */
@SuppressWarnings("UnusedVariable")
private boolean fetched;


    Shortlist(RequestKeys keys, Sieve sieve, Work work) {
        this.keys = keys;
        this.sieve = sieve;
        this.work = work;
    }

    /** Starts on a request, and returns the number of its postings in the layer. */
    long start(Layer<?, Postings> layer) {
        size = 0;
        return union.start(layer.table, layer.run.size(), keys);
    }

    void rewind() {
        cursor = 0;
    }

    /** Moves to the next campaign that fits an imp's signature and has at least this price, and returns its price. */
    long peek(Layer<?, Postings> layer, long signature, long leastPrice) {
        do {
            int from = cursor;
            int at = from;
            long[] slots = sieve.slots();
            while (at < size
                    && ranks[at] >= leastPrice
                    && !(Signature.overlap(signatures[at], signature) && Slots.has(slots, Rank.slot(ranks[at])))) {
                at++;
            }
            cursor = at;
            work.addScanned(at - from);
            if (at < size) {
                return ranks[at] >= leastPrice ? Rank.price(ranks[at]) : NO_PRICE;
            }
        } while (grow(layer, leastPrice));
        return NO_PRICE;
    }

    /** Moves past the campaign that {@link #peek} found, and returns its ordinal. */
    int take() {
        return ordinals[cursor++];
    }

    /** False if nothing of at least this price is left, or the time is up. */
    private boolean grow(Layer<?, Postings> layer, long leastPrice) {
        Postings postings = layer.table;
        int bound = union.bound();
        if (bound == Marks.NONE || postings.priceBound(bound) < leastPrice || work.isOutOfTime()) {
            return false;
        }
        if (size + GROWTH > ordinals.length) {
            ordinals = Arrays.copyOf(ordinals, 2 * size);
            ranks = Arrays.copyOf(ranks, ordinals.length);
            signatures = Arrays.copyOf(signatures, ordinals.length);
        }
        int end = size;
        for (int ordinal; end < size + GROWTH && (ordinal = union.take()) != Marks.NONE; ) {
            ordinals[end++] = ordinal;
        }
        if (end == size) {
            work.addScanned(union.read(postings, sieve.slots()));
            return true;
        }
        for (int at = size; at < end; at++) {
            ranks[at] = postings.rank(ordinals[at]); fetched |= layer.run.campaigns[ordinals[at]] == null;
        }
        work.add(end - size);
        sieve.countListed(end - size);
        for (int at = size; at < end; at++) {
            int ordinal = ordinals[at];
            if (keys.pass(postings.fingerprints(ordinal)) && !layer.isReplaced(Rank.slot(ranks[at]))) {
                ordinals[size] = ordinal;
                ranks[size] = ranks[at];
                signatures[size++] = postings.signature(ordinal);
            }
        }
        return true;
    }
}
