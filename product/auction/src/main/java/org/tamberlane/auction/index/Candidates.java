package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.Arrays;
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
    /** A sample takes this many entries from a longer list, so that its cost does not grow with the index. */
    private static final int SAMPLED_PER_LIST = 32;

    private final SplittableRandom random;

    /** The unread rest of each list: a price no lower than its next candidate's, with the list's number as the slot. */
    private final LongHeapPriorityQueue heads = new LongHeapPriorityQueue(LongComparators.OPPOSITE_COMPARATOR);

    private final ObjectArrayList<long[]> lists = new ObjectArrayList<>();
    private final LongArrayList listKeys = new LongArrayList();
    private final IntArrayList positions = new IntArrayList();

    /** The slots at the current price that have not been handed out. */
    private final IntArrayList tied = new IntArrayList();

    private final Fingerprints fingerprints = new Fingerprints();
    private CampaignIndex<T> index = CampaignIndex.empty();
    private long[] fundedSlots = {};
    private long signature;
    private long lowestRank;
    private int slot;

    /** False while going over keys whose campaigns a private auction shuts out. */
    private boolean takesCandidates;

    private int sampledList;
    private int sampledAt;
    private int sampleStride;

    public Candidates(SplittableRandom random) {
        this.random = random;
    }

    public static boolean isFunded(long[] fundedSlots, int slot) {
        int word = slot / Long.SIZE;
        return word < fundedSlots.length && (fundedSlots[word] >>> slot & 1) != 0;
    }

    /** Starts a walk over the funded campaigns. */
    public void start(CampaignIndex<T> index, Opportunity opportunity, long[] fundedSlots) {
        this.index = index;
        this.fundedSlots = fundedSlots;
        Context context = opportunity.request.context;
        signature = Signature.of(opportunity.imp, context);
        lowestRank = Postings.lowestRank(opportunity.lowestFloorCpmNanos());
        heads.clear();
        lists.clear();
        listKeys.clear();
        positions.clear();
        tied.clear();
        fingerprints.clear();
        takesCandidates = true;
        for (int i = 0; i < opportunity.marketplace.deals.size(); i++) {
            addKey(opportunity.marketplace.deals.get(i).key);
        }
        takesCandidates = opportunity.hasOpenAuction();
        Place place = context.place();
        addKeys(context.properties);
        addKeys(context.segments);
        for (int p = 0; p < context.properties.size(); p++) {
            for (int s = 0; s < context.segments.size(); s++) {
                addKey(IndexedCampaign.pair(context.properties.get(p), context.segments.get(s)));
            }
        }
        addKey(place.city);
        addKeys(place.regions);
        addKeys(context.categories);
        addKey(place.country);
        addKey(context.operatingSystem);
        addKey(IndexedCampaign.EVERYTHING);
        fetchLists();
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

    /** Starts over on the same imp, for a random sample of its candidates, funded or not and in no order. */
    public void startSample() {
        sampledList = -1;
    }

    public @Nullable IndexedCampaign<T> nextInSample() {
        while (advanceSample()) {
            long[] list = lists.get(sampledList);
            if (mayMatch(list, sampledAt)) {
                slot = Postings.slot(list[sampledAt]);
                IndexedCampaign<T> campaign = index.campaign(slot);
                if (!isInEarlierList(campaign)) {
                    return campaign;
                }
            }
        }
        return null;
    }

    /** How many candidates the last one in the sample stands for. */
    public int sampleWeight() {
        return sampleStride;
    }

    /** Of the campaign last returned. */
    public int slot() {
        return slot;
    }

    private boolean advanceSample() {
        sampledAt += sampleStride;
        if (sampledList >= 0 && sampledAt < Postings.size(lists.get(sampledList))) {
            return true;
        }
        if (++sampledList == lists.size()) {
            return false;
        }
        sampleStride = Math.ceilDiv(Postings.size(lists.get(sampledList)), SAMPLED_PER_LIST);
        sampledAt = random.nextInt(sampleStride);
        return true;
    }

    private boolean isInEarlierList(IndexedCampaign<T> campaign) {
        for (int i = 0; i < sampledList; i++) {
            if (Arrays.binarySearch(campaign.anchors, listKeys.getLong(i)) >= 0) {
                return true;
            }
        }
        return false;
    }

    private boolean mayMatch(long[] list, int at) {
        return fingerprints.anyMarked(Postings.fingerprints(list, at))
                && Signature.overlap(Postings.signature(list, at), signature);
    }

    private void addKeys(KeySet keys) {
        keys.removeRepeatsIfLong();
        for (int i = 0; i < keys.size(); i++) {
            addKey(keys.get(i));
        }
    }

    private void addKey(long key) {
        fingerprints.mark(key);
        if (takesCandidates && key != Kind.NO_KEY) {
            listKeys.add(key);
        }
    }

    /** Each step is taken for all keys before the next, so that the processor can wait for their memory at once. */
    private void fetchLists() {
        long[] keys = listKeys.elements();
        int likely = 0;
        for (int i = 0; i < listKeys.size(); i++) {
            keys[likely] = keys[i];
            likely += index.mayHavePostings(keys[i]) ? 1 : 0;
        }
        listKeys.size(likely);
        for (int i = 0; i < likely; i++) {
            lists.add(index.postings(keys[i]));
        }
        int kept = 0;
        for (int i = 0; i < likely; i++) {
            long[] list = lists.get(i);
            if (list.length > 0 && list[0] >= lowestRank) {
                heads.enqueue(Postings.price(list[0]) | kept);
                positions.add(0);
                keys[kept] = keys[i];
                lists.set(kept++, list);
            }
        }
        lists.size(kept);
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
        int size = Postings.size(list);
        for (int at = positions.getInt(listNumber); at < size && list[at] >= lowestRank; at++) {
            long rank = list[at];
            if (isFunded(fundedSlots, Postings.slot(rank)) && mayMatch(list, at)) {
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
