package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import org.tamberlane.auction.rules.ExclusionKeys;

/**
 * Says which of a {@link Run}'s campaigns are ruled out by one of a request's {@link ExclusionKeys}, or by the time. It
 * leaves out the keys that rule out only a few, since their rules are soon read. Any thread may use it.
 */
final class Exclusions {
    private static final int LEAST_CAMPAIGNS = 8;
    private static final long[] NONE = {};

    final Timetable timetable;

    /** Sparse {@link Slots}. The keys of a block list that many campaigns share have one array between them. */
    private final Long2ObjectOpenHashMap<long[]> slotsByKey = new Long2ObjectOpenHashMap<>();

    Exclusions(Run<?> run) {
        timetable = new Timetable(run);
        var keys = new LongArrayList();
        byte[] counts = countByHash(run, keys);
        var found = new Long2ObjectOpenHashMap<LongArrayList>();
        for (int n = 0; n < run.size(); n++) {
            IndexedCampaign<?> campaign = run.inSlotOrder(n);
            ExclusionKeys.ofCampaign(campaign.rules, keys);
            for (int i = 0; i < keys.size(); i++) {
                long key = keys.getLong(i);
                if (counts[hash(key, counts)] == LEAST_CAMPAIGNS) {
                    Slots.append(found.computeIfAbsent(key, _ -> new LongArrayList(2)), campaign.slot);
                }
            }
        }
        Map<LongArrayList, long[]> distinct = new HashMap<>();
        for (var each : found.long2ObjectEntrySet()) {
            slotsByKey.put(each.getLongKey(), distinct.computeIfAbsent(each.getValue(), LongArrayList::toLongArray));
        }
        slotsByKey.defaultReturnValue(NONE);
    }

    long[] slots(long key) {
        return slotsByKey.get(key);
    }

    /** Counts up to the least that is worth filing. Keys that share a count are only filed needlessly. */
    private static byte[] countByHash(Run<?> run, LongArrayList keys) {
        long total = 1;
        for (IndexedCampaign<?> campaign : run.campaigns) {
            total += campaign.exclusionCount;
        }
        byte[] counts = new byte[(int) Math.min(total, 1 << 28)];
        for (IndexedCampaign<?> campaign : run.campaigns) {
            ExclusionKeys.ofCampaign(campaign.rules, keys);
            for (int i = 0; i < keys.size(); i++) {
                int at = hash(keys.getLong(i), counts);
                counts[at] = (byte) Math.min(counts[at] + 1, LEAST_CAMPAIGNS);
            }
        }
        return counts;
    }

    private static int hash(long key, byte[] counts) {
        return (int) (((key >>> Integer.SIZE) * counts.length) >>> Integer.SIZE);
    }
}
