package org.tamberlane.auction.index;

/**
 * Says which of a {@link Run}'s campaigns are filed under a key. Immutable.
 *
 * <p>It stores no keys, so now and then it names a campaign wrongly, which the campaign's rules then turn down. A key
 * picks a bucket, whose word in the directory holds a small Bloom filter and the start of the bucket's postings. So
 * most keys without campaigns cost one cache miss, and the others two. Within a bucket, postings are in the order of the
 * run.
 *
 * <p>Most postings are passed over for want of money, so the campaign's slot and a short <em>tag</em> of the key lie in an
 * array of their own. Most of the rest are ruled out by their price or {@link Signature}, which lie in another.
 */
final class Postings {
    private static final int POSTINGS_PER_BUCKET = 4;
    private static final int MIN_BUCKETS = 16;
    private static final int TAG_BITS = Integer.SIZE - Rank.SLOT_BITS;
    private static final int TAG_MASK = (1 << TAG_BITS) - 1;

    /** The filter in the high half of each word. A last word holds only the end of the last bucket. */
    private final long[] directory;

    private final int[] slotsAndTags;

    /** Two words a posting: the price with the ordinal in place of the slot, and the signature. */
    private final long[] details;

    /** By ordinal, and close together, as a long list may have many to test. */
    private final long[] fingerprints;

    /** A counting sort, which fills each bucket from its end. */
    Postings(Run<?> run) {
        int count = 0;
        fingerprints = new long[run.size()];
        for (int ordinal = 0; ordinal < run.size(); ordinal++) {
            count = Math.addExact(count, run.campaigns[ordinal].anchorCount);
            fingerprints[ordinal] = run.campaigns[ordinal].fingerprints;
        }
        directory = new long[Math.max(MIN_BUCKETS, count / POSTINGS_PER_BUCKET) + 1];
        slotsAndTags = new int[count];
        details = new long[Math.multiplyExact(2, count)];
        long[] keys = new long[count];
        int next = 0;
        for (IndexedCampaign<?> campaign : run.campaigns) {
            campaign.copyAnchors(keys, next);
            next += campaign.anchorCount;
        }
        for (long key : keys) {
            directory[bucket(key)] = (directory[bucket(key)] + 1) | filterBits(key);
        }
        for (int bucket = 1; bucket < directory.length; bucket++) {
            directory[bucket] += (int) directory[bucket - 1];
        }
        for (int ordinal = run.size() - 1; ordinal >= 0; ordinal--) {
            IndexedCampaign<?> campaign = run.campaigns[ordinal];
            for (int left = campaign.anchorCount; left > 0; left--) {
                long key = keys[--next];
                int at = (int) --directory[bucket(key)];
                slotsAndTags[at] = campaign.slot << TAG_BITS | tag(key);
                details[2 * at] = run.prices[ordinal] | ordinal;
                details[2 * at + 1] = campaign.signature;
            }
        }
    }

    private static int tag(long key) {
        return (int) (key >>> 24) & TAG_MASK;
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

    /** The first posting in a range that has one of the slots and the key's tag, or {@code to}. */
    int next(int from, int to, long key, long[] slots) {
        for (int at = from; at < to; at++) {
            if (Slots.has(slots, slot(at)) && (slotsAndTags[at] & TAG_MASK) == tag(key)) {
                return at;
            }
        }
        return to;
    }

    int slot(int at) {
        return slotsAndTags[at] >>> TAG_BITS;
    }

    int ordinal(int at) {
        return Rank.slot(details[2 * at]);
    }

    long price(int at) {
        return Rank.price(details[2 * at]);
    }

    long signature(int at) {
        return details[2 * at + 1];
    }

    long fingerprints(int ordinal) {
        return fingerprints[ordinal];
    }

    /** Keys are hashes already. Their high half picks the bucket, and other bits the tag and the filter's bits. */
    private int bucket(long key) {
        return (int) (((key >>> Integer.SIZE) * (directory.length - 1)) >>> Integer.SIZE);
    }

    private static long filterBits(long key) {
        return (long) (1 << (key >>> 12) | 1 << (key >>> 18)) << Integer.SIZE;
    }
}
