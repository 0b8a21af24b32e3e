package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Says which of a layer's campaigns are filed under a key, dearest first. Prices here are millionths of a dollar for a
 * thousand impressions. Immutable.
 *
 * <p>It stores no keys, so now and then it names a campaign wrongly, which the campaign's rules then turn down. A key
 * picks a bucket, whose word in the directory holds a small Bloom filter and the start of the bucket's postings. So
 * most keys without campaigns cost one cache miss, and the others two.
 *
 * <p>Most postings are passed over for want of money or for their price, so each has a <em>head</em> of four bytes with
 * its slot and a rough price. The rest are judged by their <em>details</em>, which lead straight to the campaign's row.
 */
final class Postings {
    static final long MAX_PRICE = -1L >>> Rows.ADDRESS_BITS;

    private static final int POSTINGS_PER_BUCKET = 4;
    private static final int MIN_BUCKETS = 16;
    private static final int SLOT_BITS = 24;
    private static final int ONE = Float.floatToRawIntBits(1);

    /** A bit for each sort of {@link Anchors} that it has. */
    final int anchorSorts;

    /** The filter in the high half of each word. A last word holds only the end of the last bucket. */
    private final long[] directory;

    /** The slot in the low bits, and in those that are left the first bits of {@link #roughPrice}. */
    private final int[] heads;

    private final int slotMask;

    /** Two words a posting: the price above the row's address, and the {@link Signature} with a tag of the key. */
    private final long[] details;

    /** Empty unless some campaign has {@link Fingerprints}. */
    private final long[] fingerprints;

    /** A counting sort, which fills each bucket from its end with the cheapest first. */
    Postings(SlotTable table, BitSet slots, int count) {
        long[] order = new long[slots.cardinality()];
        for (int i = 0, slot = -1; i < order.length; i++) {
            slot = slots.nextSetBit(slot + 1);
            order[i] = table.cpmMicroUsd[slot] << SLOT_BITS | slot;
        }
        Arrays.sort(order);
        slotMask = -1 >>> Integer.numberOfLeadingZeros(slots.length());
        directory = new long[Math.max(MIN_BUCKETS, count / POSTINGS_PER_BUCKET) + 1];
        heads = new int[count];
        details = new long[Math.multiplyExact(2, count)];

        var anchors = new Anchors();
        var keys = new LongArrayList();
        int sorts = 0;
        boolean anyFingerprints = false;
        for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            sorts |= 1 << anchors.read(table.page(slot), table.row(slot));
            anyFingerprints |= anchors.fingerprints() != Fingerprints.ANY;
            countKeys(anchors, keys);
        }
        anchorSorts = sorts;
        fingerprints = new long[anyFingerprints ? count : 0];
        for (int bucket = 1; bucket < directory.length; bucket++) {
            directory[bucket] += (int) directory[bucket - 1];
        }
        for (long rank : order) {
            file((int) rank & IndexWriter.MAX_SLOT, table, anchors, keys);
        }
    }

    private void countKeys(Anchors anchors, LongArrayList keys) {
        keys.clear();
        anchors.addTo(keys);
        for (int i = 0; i < keys.size(); i++) {
            long key = keys.getLong(i);
            directory[bucket(key)] = (directory[bucket(key)] + 1) | filterBits(key);
        }
    }

    private void file(int slot, SlotTable table, Anchors anchors, LongArrayList keys) {
        anchors.read(table.page(slot), table.row(slot));
        keys.clear();
        anchors.addTo(keys);
        long prints = anchors.fingerprints();
        long price = table.cpmMicroUsd[slot];
        long signature = table.signatures[slot] | (prints == Fingerprints.ANY ? 0 : Signature.HAS_FINGERPRINTS);
        for (int i = 0; i < keys.size(); i++) {
            long key = keys.getLong(i);
            int at = (int) --directory[bucket(key)];
            heads[at] = leastHead(price) | slot;
            details[2 * at] = price << Rows.ADDRESS_BITS | table.addresses[slot];
            details[2 * at + 1] = signature | Signature.tag(key);
            if (prints != Fingerprints.ANY) {
                fingerprints[at] = prints;
            }
        }
    }

    int size() {
        return heads.length;
    }

    /** 0 for most keys without postings, and otherwise 1. It has no branch, so that many probes can wait for memory at once. */
    int probe(long key) {
        long missing = filterBits(key) & ~directory[bucket(key)];
        return (int) (((missing >>> Integer.SIZE) - 1) >>> (Long.SIZE - 1));
    }

    /** The first posting of the key's bucket. */
    int start(long key) {
        return (int) directory[bucket(key)];
    }

    int end(long key) {
        return (int) directory[bucket(key) + 1];
    }

    /** The first posting in a range whose slot is in a bitmap, or that is cheaper than a price, or else {@code to}. */
    int skipOthers(int from, int to, long[] slots, long leastPrice) {
        int least = leastHead(leastPrice);
        int at = from;
        while (at < to && heads[at] >= least && !Slots.has(slots, heads[at] & slotMask)) {
            at++;
        }
        return at;
    }

    int slot(int at) {
        return heads[at] & slotMask;
    }

    /** No less than the price of this posting and of those after it in the bucket. It does not read the details. */
    long priceBound(int at) {
        return (long) Float.intBitsToFloat((((heads[at] | slotMask) >>> 2) + 1) + ONE);
    }

    long price(int at) {
        return details[2 * at] >>> Rows.ADDRESS_BITS;
    }

    int address(int at) {
        return (int) details[2 * at] & ((1 << Rows.ADDRESS_BITS) - 1);
    }

    long signature(int at) {
        return details[2 * at + 1];
    }

    long fingerprints(int at) {
        return fingerprints[at];
    }

    private int leastHead(long price) {
        return roughPrice(price) & ~slotMask;
    }

    /** The bits of a float grow with its value, and no price needs the first two of its exponent. */
    private static int roughPrice(long price) {
        return (Float.floatToRawIntBits((float) Math.clamp(price, 1, MAX_PRICE)) - ONE) << 2;
    }

    /** Keys are hashes already. Their high half picks the bucket, and other bits the tag and the filter's bits. */
    private int bucket(long key) {
        return (int) (((key >>> Integer.SIZE) * (directory.length - 1)) >>> Integer.SIZE);
    }

    private static long filterBits(long key) {
        return (long) (1 << (key >>> 12) | 1 << (key >>> 18)) << Integer.SIZE;
    }
}
