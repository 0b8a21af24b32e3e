package org.tamberlane.auction.index;

import java.util.Arrays;

/**
 * The campaigns of one layer that might match a request, dearest first. It grows as far as some imp needs it to, and
 * each imp goes over it from the start. Reused by one thread.
 */
final class Shortlist {
    static final long NO_PRICE = -1;

    private final Union union;
    private final RequestKeys keys;
    private final Sieve sieve;
    private final Work work;

    private int[] ordinals = new int[16];
    private long[] ranks = new long[ordinals.length];
    private long[] signatures = new long[ordinals.length];
    private int size;
    private int cursor;

    Shortlist(RequestKeys keys, Sieve sieve, Work work) {
        this.keys = keys;
        this.sieve = sieve;
        this.work = work;
        union = new Union(work);
    }

    /** Starts on a request, and returns the number of its postings in the layer. */
    long start(Layer<?, Postings> layer) {
        size = 0;
        return union.start(layer.table, keys);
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
        int at = union.next(postings, sieve.slots(), leastPrice);
        if (at == Union.NONE) {
            return false;
        }
        sieve.countListed(1);
        long signature = postings.signature(at);
        if (Signature.overlap(signature, keys.signature())
                && !layer.isReplaced(postings.slot(at))
                && ((signature & Signature.HAS_FINGERPRINTS) == 0
                        || keys.pass(postings.fingerprints(postings.ordinal(at))))) {
            if (size == ordinals.length) {
                ordinals = Arrays.copyOf(ordinals, 2 * size);
                ranks = Arrays.copyOf(ranks, 2 * size);
                signatures = Arrays.copyOf(signatures, 2 * size);
            }
            ordinals[size] = postings.ordinal(at);
            ranks[size] = postings.price(at) | postings.slot(at);
            signatures[size++] = signature;
        }
        return true;
    }
}
