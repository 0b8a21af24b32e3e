package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.tamberlane.auction.rules.ExclusionKeys;
import org.tamberlane.auction.rules.Opportunity;
import org.tamberlane.auction.rules.Work;

/**
 * The slots that are worth a look for a request. At first they are all that the caller offers. Once about as much has been
 * spent on candidates as the {@link Exclusions} cost, those are taken out, once for the request. Reused by one thread.
 */
final class Sieve {
    /** What reading a campaign's rules costs, in units of taking one from the {@link Lists}. */
    private static final int REJECTION_COST = 16;

    /** What sifting costs in those units: this, and one for every so many words of the bitmap. */
    private static final long SIFTING_COST = 64;

    private static final int WORDS_PER_UNIT = 16;

    private final Opportunity opportunity;
    private final Work work;
    private final LongArrayList keys = new LongArrayList();
    private CampaignIndex index = CampaignIndex.EMPTY;
    private long[] slots = {};
    private long[] sifted = {};
    private long costLeft;

    Sieve(Opportunity opportunity, Work work) {
        this.work = work;
        this.opportunity = opportunity;
    }

    @SuppressWarnings("ReferenceEquality")
    void start(CampaignIndex latest, long[] offeredSlots) {
        if (index != latest || slots != offeredSlots) { // Storing a reference costs a collector's barrier.
            index = latest;
            slots = offeredSlots;
        }
        costLeft = SIFTING_COST + offeredSlots.length / WORDS_PER_UNIT;
    }

    CampaignIndex index() {
        return index;
    }

    /** A bitmap. */
    long[] slots() {
        return slots;
    }

    void countTaken() {
        spend(1);
    }

    private void spend(int cost) {
        costLeft -= cost;
        if (costLeft < 0) {
            costLeft = Long.MAX_VALUE;
            sift();
        }
    }

    void countRejected() {
        spend(REJECTION_COST);
    }

    /** Takes out the campaigns that have an exclusion key. */
    void exclude(long key) {
        long[] excluded = index.exclusions.slots(key);
        if (excluded.length > 0) {
            remove(excluded);
        }
        work.addScanned(4 + excluded.length / 2);
    }

    @SuppressWarnings("ReferenceEquality")
    private void remove(long[] sparse) {
        if (slots != sifted) {
            if (sifted.length < slots.length) {
                sifted = new long[slots.length];
            }
            System.arraycopy(slots, 0, sifted, 0, slots.length);
            Arrays.fill(sifted, slots.length, sifted.length, 0);
            slots = sifted;
        }
        Slots.remove(sifted, sparse, index.unsifted);
    }

    private void sift() {
        ExclusionKeys.ofRequest(opportunity.request, keys);
        remove(index.exclusions.timetable.idleSlots(opportunity.wallMillis));
        for (int i = 0; i < keys.size() && !work.isOutOfTime(); i++) {
            exclude(keys.getLong(i));
        }
    }
}
