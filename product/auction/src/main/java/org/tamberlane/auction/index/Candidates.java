package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.Context;
import org.tamberlane.auction.request.Place;
import org.tamberlane.auction.rules.Opportunity;

/**
 * Walks the campaigns that might match an imp: each once, dearest first, and those of equal price in random order. It
 * merges the posting lists of the imp's keys lazily, so the cheap end of a list is read only if it is needed. Reused by
 * one thread.
 */
public final class Candidates<T> {
    private final SplittableRandom random;

    /** The unread rest of each list: a price no lower than its next candidate's, with the list's number as the slot. */
    private final LongHeapPriorityQueue heads = new LongHeapPriorityQueue(LongComparators.OPPOSITE_COMPARATOR);

    private final List<long[]> lists = new ArrayList<>();
    private final IntArrayList positions = new IntArrayList();

    /** The slots at the current price that have not been handed out. */
    private final IntArrayList tied = new IntArrayList();

    private CampaignIndex<T> index = CampaignIndex.empty();
    private long @Nullable [] fundedSlots;
    private long signature;
    private long lowestRank;
    private int slot;

    public Candidates(SplittableRandom random) {
        this.random = random;
    }

    public static boolean isFunded(long[] fundedSlots, int slot) {
        int word = slot / Long.SIZE;
        return word < fundedSlots.length && (fundedSlots[word] >>> slot & 1) != 0;
    }

    /**
     * Starts a walk.
     *
     * @param fundedSlots the campaigns to keep to, or null for all
     */
    public void start(CampaignIndex<T> index, Opportunity opportunity, long @Nullable [] fundedSlots) {
        this.index = index;
        this.fundedSlots = fundedSlots;
        Context context = opportunity.request.context;
        signature = Signature.of(opportunity.imp, context);
        lowestRank = Postings.lowestRank(opportunity.lowestFloorCpmNanos());
        heads.clear();
        lists.clear();
        positions.clear();
        tied.clear();
        for (int i = 0; i < opportunity.marketplace.deals.size(); i++) {
            open(opportunity.marketplace.deals.get(i).key);
        }
        if (opportunity.hasOpenAuction()) {
            Place place = context.place();
            open(context.properties);
            open(context.segments);
            open(place.city);
            open(place.regions);
            open(context.categories);
            open(place.country);
            open(context.operatingSystem);
            open(IndexedCampaign.EVERYTHING);
        }
    }

    public @Nullable IndexedCampaign<T> next() {
        if (tied.isEmpty() && !gatherNextPrice()) {
            return null;
        }
        int last = tied.size() - 1;
        slot = tied.set(last == 0 ? 0 : random.nextInt(last + 1), tied.getInt(last));
        tied.removeInt(last);
        return index.campaign(slot);
    }

    /** Of the campaign last returned. */
    public int slot() {
        return slot;
    }

    private void open(KeySet keys) {
        keys.removeRepeatsIfLong();
        for (int i = 0; i < keys.size(); i++) {
            open(keys.get(i));
        }
    }

    private void open(long key) {
        long[] list = key == Kind.NO_KEY ? Postings.NONE : index.postings(key);
        if (list.length > 0 && list[0] >= lowestRank) {
            heads.enqueue(Postings.price(list[0]) | lists.size());
            lists.add(list);
            positions.add(0);
        }
    }

    private boolean gatherNextPrice() {
        long price = 0;
        int listsRead = 0;
        while (!heads.isEmpty() && (tied.isEmpty() || Postings.price(heads.firstLong()) == price)) {
            long head = heads.dequeueLong();
            price = Postings.price(head);
            listsRead = tied.isEmpty() ? 1 : listsRead + 1;
            gather(Postings.slot(head), price);
        }
        if (listsRead > 1) {
            removeRepeats();
        }
        return !tied.isEmpty();
    }

    /** Takes a list's candidates at this price, and queues the list again at its next one. */
    private void gather(int listNumber, long price) {
        long[] list = lists.get(listNumber);
        for (int at = positions.getInt(listNumber); at < list.length && list[at] >= lowestRank; at += Postings.WORDS) {
            long rank = list[at];
            if ((fundedSlots == null || isFunded(fundedSlots, Postings.slot(rank)))
                    && Signature.overlap(list[at + 1], signature)) {
                if (Postings.price(rank) != price) {
                    positions.set(listNumber, at);
                    heads.enqueue(Postings.price(rank) | listNumber);
                    return;
                }
                tied.add(Postings.slot(rank));
            }
        }
    }

    /** A campaign filed under two of the imp's keys must not get two chances in the draw. */
    private void removeRepeats() {
        int[] slots = tied.elements();
        Arrays.sort(slots, 0, tied.size());
        int distinct = 0;
        for (int i = 0; i < tied.size(); i++) {
            if (i == 0 || slots[i] != slots[distinct - 1]) {
                slots[distinct++] = slots[i];
            }
        }
        tied.size(distinct);
    }
}
