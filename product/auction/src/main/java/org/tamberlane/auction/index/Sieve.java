package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.tamberlane.auction.rules.ExclusionKeys;
import org.tamberlane.auction.rules.Opportunity;

/**
 * The slots that are worth a look for a request. At first they are all that the caller offers. Once about as much has been
 * spent on candidates as the {@link Exclusions} cost, those are taken out, once for the request. Reused by one thread.
 */
final class Sieve {
    /** What reading a campaign's rules costs, in units of putting one on a {@link Shortlist}. */
    private static final int REJECTION_COST = 16;

    /** What sifting costs in those units: this, and one for every so many words of the bitmap. */
    private static final long SIFTING_COST = 64;

    private static final int WORDS_PER_UNIT = 16;

    private final Opportunity opportunity;
    private final Work work;
    private final LongArrayList keys = new LongArrayList();
    private CampaignIndex<?> index = CampaignIndex.empty();
    private long[] slots = {};
    private long[] sifted = {};
    private long costLeft;

    Sieve(Opportunity opportunity, Work work) {
        this.work = work;
        this.opportunity = opportunity;
    }

    void start(CampaignIndex<?> index, long[] offeredSlots) {
        this.index = index;
        slots = offeredSlots;
        costLeft = SIFTING_COST + offeredSlots.length / WORDS_PER_UNIT;
    }

    /** A bitmap. */
    long[] slots() {
        return slots;
    }

    void countListed(int campaigns) {
        costLeft -= campaigns;
        if (costLeft < 0) {
            costLeft = Long.MAX_VALUE;
            sift();
        }
    }

    void countRejected() {
        countListed(REJECTION_COST);
    }

    private void sift() {
        if (sifted.length != slots.length) {
            sifted = new long[slots.length];
        }
        System.arraycopy(slots, 0, sifted, 0, slots.length);
        slots = sifted;
        ExclusionKeys.ofRequest(opportunity.request, keys);
        for (Layer<?, Exclusions> layer : index.exclusions.all) {
            Slots.remove(sifted, layer.table.timetable.idleSlots(opportunity.wallMillis), layer.replacedSlots);
            for (int i = 0; i < keys.size() && !work.isOutOfTime(); i++) {
                long[] excluded = layer.table.slots(keys.getLong(i));
                Slots.remove(sifted, excluded, layer.replacedSlots);
                work.addScanned(4 + excluded.length / 2);
            }
        }
    }
}
