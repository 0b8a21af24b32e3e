package org.tamberlane.profiles;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tamberlane.campaign.Profile;
import org.tamberlane.profiles.feed.Batch;

/**
 * The live lists whose additions come faster than a store takes them. Those are passed over, so that no win, seal or other list
 * waits for them, and the first shard's win log is read again for them between seals.
 */
final class Backlog {
    /** Of the additions in one batch. A store takes these in a small part of a seal's life. */
    static final int MOST_ADDITIONS = 8_192;

    /** With a seal's life, this makes the 5 s within which an addition must hold. */
    private static final long MOST_DELAY_MILLIS = 3_000;

    /** The list has all its additions from before that date, and those from that row on. */
    private record Gap(long fromMillis, long endRow) {}

    private final Map<Long, Gap> gapsByList = new HashMap<>();
    private long row;

    boolean isEmpty() {
        return gapsByList.isEmpty();
    }

    void clear() {
        gapsByList.clear();
    }

    /** The first row that the store may lack, if it has been fed up to that one. */
    long firstRow(long fedRow) {
        return isEmpty() ? fedRow : row;
    }

    /** Returns the entries to be written now, of those between these rows. The lists with most additions wait. */
    List<Batch.Impression> passOver(List<Batch.Impression> entries, long fromRow, long endRow) {
        row = firstRow(fromRow);
        Map<Long, Integer> countsByList = new HashMap<>();
        entries.stream()
                .filter(Batch.Impression::isAddition)
                .forEach(each -> countsByList.merge(each.head(), 1, Integer::sum));
        Set<Long> waiting = new HashSet<>(gapsByList.keySet());
        int room = MOST_ADDITIONS;
        for (Map.Entry<Long, Integer> count : countsByList.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList()) {
            room -= waiting.contains(count.getKey()) ? 0 : count.getValue();
            if (room < 0) {
                waiting.add(count.getKey());
            }
        }
        for (Batch.Impression each : entries) {
            if (waiting.contains(each.head())) {
                var gap = new Gap(Profile.wallMillis(each.tail()), endRow);
                gapsByList.merge(each.head(), gap, (earlier, _) -> new Gap(earlier.fromMillis, endRow));
            }
        }
        return entries.stream().filter(each -> !waiting.contains(each.head())).toList();
    }

    /** Returns those that were passed over, of the entries from {@link #firstRow} to that row. */
    List<Batch.Impression> take(List<Batch.Impression> entries, long endRow) {
        List<Batch.Impression> taken = entries.stream()
                .filter(each -> gapsByList.containsKey(each.head()))
                .toList();
        taken.forEach(each -> gapsByList.computeIfPresent(
                each.head(), (_, gap) -> new Gap(Profile.wallMillis(each.tail()), gap.endRow)));
        gapsByList.values().removeIf(gap -> gap.endRow <= endRow);
        row = endRow;
        return taken;
    }

    /** Whether the list may lack a member who must be in force before a seal of that date ends. */
    boolean isLate(long list, long wallMillis) {
        Gap gap = gapsByList.get(list);
        return gap != null && Math.abs(wallMillis - gap.fromMillis) > MOST_DELAY_MILLIS;
    }

    Backlog copy() {
        var copy = new Backlog();
        copy.gapsByList.putAll(gapsByList);
        copy.row = row;
        return copy;
    }
}
