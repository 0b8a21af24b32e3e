package org.tamberlane.auction.index;

/**
 * Says which of a {@link Run}'s campaigns are filed under a key. Immutable.
 *
 * <p>It stores no keys, so now and then it names a campaign wrongly, which the campaign's rules then turn down. A key
 * picks a bucket, whose word in the directory holds a small Bloom filter and the start of the bucket's postings. So
 * most keys without campaigns cost one cache miss, and the others two. A posting is one word: an ordinal, a short <em>tag</em>
 * of the key, and the campaign's slot. Within a bucket, postings are in the order of the run.
 */
final class Postings {
    private static final int POSTINGS_PER_BUCKET = 4;
    private static final int MIN_BUCKETS = 16;
    private static final int TAG_BITS = 16;
    private static final int TAG_MASK = (1 << TAG_BITS) - 1;
    private static final int ORDINAL_SHIFT = TAG_BITS + Rank.SLOT_BITS;
    private static final int SUMMARY_WORDS = 3;
    private static final int ORDINALS_PER_STEP = 128;

    /** The filter in the high half of each word. A last word holds only the end of the last bucket. */
    private final long[] directory;

    private final long[] postings;

    /** For each ordinal, what rules out most campaigns without a look at them: rank, signature and fingerprints. */
    private final long[] summaries;

    /** The price at every so many ordinals, which is little enough to stay in the cache. */
    private final long[] priceSteps;

    /** A counting sort, which fills each bucket from its end. */
    Postings(Run<?> run) {
        int count = 0;
        summaries = new long[SUMMARY_WORDS * run.size()];
        priceSteps = new long[Math.ceilDiv(run.size(), ORDINALS_PER_STEP)];
        for (int ordinal = run.size() - 1; ordinal >= 0; ordinal--) {
            IndexedCampaign<?> campaign = run.campaigns[ordinal];
            count = Math.addExact(count, campaign.anchorCount);
            summaries[SUMMARY_WORDS * ordinal] = run.prices[ordinal] | campaign.slot;
            summaries[SUMMARY_WORDS * ordinal + 1] = campaign.signature;
            summaries[SUMMARY_WORDS * ordinal + 2] = campaign.fingerprints;
            priceSteps[ordinal / ORDINALS_PER_STEP] = run.prices[ordinal];
        }
        directory = new long[Math.max(MIN_BUCKETS, count / POSTINGS_PER_BUCKET) + 1];
        postings = new long[count];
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
                postings[(int) --directory[bucket(key)]] =
                        (long) ordinal << ORDINAL_SHIFT | (long) tag(key) << Rank.SLOT_BITS | campaign.slot;
            }
        }
    }

    private static int tag(long key) {
        return (int) key & TAG_MASK;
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

    /** Marks the ordinals of a range's postings that have the key's tag and one of the slots. {@code scratch} must hold the range. */
void mark(int from, int to, long key, long[] slots, long[] scratch, Marks marks) {
int count = 0;
for (int at = from; at < to; at++) {
long posting = postings[at];
int word = Rank.slot(posting) >>> 6;
scratch[count] = posting;
// Which campaigns have money is too irregular for a branch.
count += word < slots.length ? (int) (slots[word] >>> posting) & 1 : 0; }
for (int i = 0; i < count; i++) {
if ((scratch[i] >>> Rank.SLOT_BITS & TAG_MASK) == tag(key)) { marks.add((int) (scratch[i] >>> ORDINAL_SHIFT)); } } }

    int ordinal(int at) {
        return (int) (postings[at] >>> ORDINAL_SHIFT);
    }

    long rank(int ordinal) {
        return summaries[SUMMARY_WORDS * ordinal];
    }

    long signature(int ordinal) {
        return summaries[SUMMARY_WORDS * ordinal + 1];
    }

    long fingerprints(int ordinal) {
        return summaries[SUMMARY_WORDS * ordinal + 2];
    }

    /** No campaign from this ordinal on has a higher price. */
    long priceBound(int ordinal) {
        return priceSteps[ordinal / ORDINALS_PER_STEP];
    }

    /** Keys are hashes already. Their high half picks the bucket, and other bits the tag and the filter's bits. */
    private int bucket(long key) {
        return (int) (((key >>> Integer.SIZE) * (directory.length - 1)) >>> Integer.SIZE);
    }

    private static long filterBits(long key) {
        return (long) (1 << (key >>> 16) | 1 << (key >>> 22)) << Integer.SIZE;
    }
}
