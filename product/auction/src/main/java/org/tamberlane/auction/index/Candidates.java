package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.rules.Fit;
import org.tamberlane.auction.rules.Opportunity;

/**
 * Walks the campaigns that match an imp: each once, dearest first, and those of equal price in random order. The index is
 * read once for all of a request's imps. Reused by one thread.
 */
public final class Candidates<T> {
    private final Opportunity opportunity;
    private final SplittableRandom random;
    private final Work work;
    private final RequestKeys keys = new RequestKeys();
    private final Sieve sieve;

    /** Those at the current price that have not been tried: the layer in the high half, the ordinal in the low. */
    private final LongArrayList tied = new LongArrayList();

    private Layer<T, Postings>[] layers = CampaignIndex.<T>empty().postings.all;
    private Shortlist[] shortlists = {};
    private long signature;
    private long leastPrice;
    private long tiedPrice;

    public Candidates(Opportunity opportunity, SplittableRandom random, Work work) {
        this.opportunity = opportunity;
        this.random = random;
        this.work = work;
        sieve = new Sieve(opportunity, work);
    }

    /** Starts on a request, among the campaigns in a bitmap of slots. Returns how many postings its keys have in all. */
    public long start(CampaignIndex<T> index, long[] slots) {
        layers = index.postings.all;
        while (shortlists.length < layers.length) {
            shortlists = Arrays.copyOf(shortlists, shortlists.length + 1);
            shortlists[shortlists.length - 1] = new Shortlist(keys, sieve, work);
        }
        keys.read(opportunity);
        sieve.start(index, slots);
        long postings = 0;
        for (int layer = 0; layer < layers.length; layer++) {
            postings += shortlists[layer].start(layers[layer]);
        }
        return postings;
    }

    /** Starts on the imp that the opportunity has selected, which has this place in the request. */
    public void startImp(int imp) {
        signature = keys.signatureOf(imp);
        leastPrice = Rank.lowest(opportunity.lowestFloorCpmNanoUsd());
        tied.clear();
        for (int layer = 0; layer < layers.length; layer++) {
            shortlists[layer].rewind();
        }
    }

    /** The next campaign that matches, with how in the fit. Null if there is none, or the time is up. */
    public @Nullable IndexedCampaign<T> next(Fit fit) {
        while (!tied.isEmpty() || gatherNextPrice()) {
            int last = tied.size() - 1;
            long drawn = tied.set(last == 0 ? 0 : random.nextInt(last + 1), tied.getLong(last));
            tied.removeLong(last);
            IndexedCampaign<T> campaign = layers[(int) (drawn >>> Integer.SIZE)].run.campaigns[(int) drawn];
            work.add(campaign.rules.cost(opportunity));
            if (work.isOutOfTime()) { // Then a dearer one, or one as dear, may have been missed.
                return null;
            }
            if (campaign.rules.match(opportunity, Rank.cpmNanoUsd(tiedPrice), random, fit)) {
                return campaign;
            }
            sieve.countRejected();
        }
        return null;
    }

    private boolean gatherNextPrice() {
        long best = Shortlist.NO_PRICE;
        for (int layer = 0; layer < layers.length; layer++) {
            best = Math.max(best, shortlists[layer].peek(layers[layer], signature, Math.max(leastPrice, best)));
        }
        if (best == Shortlist.NO_PRICE) {
            return false;
        }
        tiedPrice = best;
        for (int layer = 0; layer < layers.length; layer++) {
            while (shortlists[layer].peek(layers[layer], signature, best) == best) {
                tied.add((long) layer << Integer.SIZE | shortlists[layer].take());
            }
        }
        work.addScanned(4 * tied.size());
        // Sifting may have removed the dearest on the way.
        return !tied.isEmpty() || gatherNextPrice();
    }
}
