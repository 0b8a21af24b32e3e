package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import org.tamberlane.auction.rules.ExclusionKeys;

/**
 * Says which campaigns are ruled out by one of a request's {@link ExclusionKeys}, or by the time. It leaves out the keys
 * that rule out only a few, since their rules are soon read. Any thread may use it.
 */
final class Exclusions {
    private static final int LEAST_CAMPAIGNS = 8;
    private static final long[] NONE = {};

    // While it is built.
    private static final long BYTES_A_KEY = 120;
    private static final long BYTES_A_WORD = 18;

    final Timetable timetable;

    /** Sparse {@link Slots}. The keys of a block list that many campaigns share have one array between them. */
    private final Long2ObjectOpenHashMap<long[]> slotsByKey = new Long2ObjectOpenHashMap<>();

    /** It files no more once it has taken so many bytes, which only leaves more rules to be read. */
    Exclusions(SlotTable table, long mostBytes) {
        timetable = new Timetable(table);
        var keys = new LongArrayList();
        long[] total = {1};
        forEach(table, keys, _ -> total[0] += keys.size());

        // Counts up to the least that is worth filing. Keys that share a count are only filed needlessly.
        byte[] counts = new byte[(int) Math.min(total[0], Math.clamp(mostBytes / 4, 1, 1 << 28))];
        forEach(table, keys, _ -> {
            for (int i = 0; i < keys.size(); i++) {
                int at = hash(keys.getLong(i), counts);
                counts[at] = (byte) Math.min(counts[at] + 1, LEAST_CAMPAIGNS);
            }
        });
        var found = new Long2ObjectOpenHashMap<LongArrayList>();
        long[] leftBytes = {mostBytes - counts.length};
        forEach(table, keys, slot -> {
            for (int i = 0; i < keys.size() && leftBytes[0] > 0; i++) {
                long key = keys.getLong(i);
                if (counts[hash(key, counts)] == LEAST_CAMPAIGNS) {
                    LongArrayList slots = found.computeIfAbsent(key, _ -> new LongArrayList(2));
                    int before = slots.size();
                    Slots.append(slots, slot);
                    leftBytes[0] -= (before == 0 ? BYTES_A_KEY : 0) + BYTES_A_WORD * (slots.size() - before);
                }
            }
        });
        Map<LongArrayList, long[]> distinct = new HashMap<>();
        for (var each : found.long2ObjectEntrySet()) {
            slotsByKey.put(each.getLongKey(), distinct.computeIfAbsent(each.getValue(), LongArrayList::toLongArray));
        }
        slotsByKey.defaultReturnValue(NONE);
    }

    long[] slots(long key) {
        return slotsByKey.get(key);
    }

    /** Fills the keys for each campaign in turn. */
    private static void forEach(SlotTable table, LongArrayList keys, IntConsumer action) {
        for (int slot = 0; slot < table.rowLengths.length; slot++) {
            if (table.has(slot)) {
                ExclusionKeys.ofCampaign(table.page(slot), table.row(slot), keys);
                action.accept(slot);
            }
        }
    }

    private static int hash(long key, byte[] counts) {
        return (int) (((key >>> Integer.SIZE) * counts.length) >>> Integer.SIZE);
    }
}
