package org.tamberlane.profiles;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.Members;
import org.tamberlane.campaign.Profile;
import org.tamberlane.profiles.feed.Batch;

/** What one batch does to the profiles that it touches. Each that is written also loses what has expired or been erased. */
final class Changes {
    private static final Comparator<Entry> NEWEST_FIRST = Comparator.comparingLong(
                    (Entry entry) -> -Profile.wallMillis(entry.tail))
            .thenComparingLong(Entry::tail)
            .thenComparingLong(Entry::head);

    private final Long2ObjectOpenHashMap<List<Entry>> addedByUser = new Long2ObjectOpenHashMap<>();
    private final Map<Long, Integer> mostByKey = new HashMap<>();
    private final Map<Long, Long> erasedUntilByUser = new HashMap<>();
    private final Map<Long, List<Batch.Impression>> resentByUser = new HashMap<>();
    private final LongPredicate isListInUse;
    private final long wallMillis;
    private final boolean erasesAllWins;

    private record Entry(long head, long tail) {}

    /**
     * @param others users whose profiles are only tidied
     * @param erasesAllWins the batch's erasures are known to follow every stored win, whatever its date
     */
    Changes(Batch batch, long[] others, LongPredicate isListInUse, boolean erasesAllWins) {
        this.erasesAllWins = erasesAllWins;
        this.isListInUse = isListInUse;
        wallMillis = batch.wallMillis();
        LongStream.of(others).forEach(this::touch);
        for (Erasure erasure : batch.erasures()) {
            touch(erasure.user());
            erasedUntilByUser.merge(erasure.user(), erasure.wallMillis(), Math::max);
        }
        for (Batch.Impression each : batch.impressions()) {
            touch(each.user()).add(new Entry(each.head(), each.tail()));
            mostByKey.put(Profile.key(each.head()), each.most());
            if (each.lostFromMillis() != 0) {
                resentByUser
                        .computeIfAbsent(each.user(), _ -> new ArrayList<>(1))
                        .add(each);
            }
        }
        for (Members page : batch.members()) {
            var entry = new Entry(page.list(), Profile.tail(page.wallMillis(), 0));
            LongStream.of(page.users()).forEach(user -> touch(user).add(entry));
        }
    }

    long[] users() {
        return addedByUser.keySet().toLongArray();
    }

    /** The same bytes come out however often a batch is applied. The batch's own entries have passed the erasures already. */
    byte[] applyTo(long user, byte[] profile) {
        List<Entry> added = touch(user);
        List<Entry> entries = new ArrayList<>(added);
        long erasedUntil = erasedUntilByUser.getOrDefault(user, -1L);
        for (int at = 0; at < profile.length; at += Profile.ENTRY_BYTES) {
            boolean isErasedWin =
                    erasesAllWins && erasedUntil >= 0 && Profile.keptHours(Profile.headAt(profile, at)) > 0;
            if (!isErasedWin && Profile.wallMillis(Profile.tailAt(profile, at)) > erasedUntil) {
                entries.add(new Entry(Profile.headAt(profile, at), Profile.tailAt(profile, at)));
            }
        }
        for (Batch.Impression resent : resentByUser.getOrDefault(user, List.of())) {
            entries.subList(added.size(), entries.size()).removeIf(stored -> isOfEarlierNotice(stored, resent));
        }
        entries.removeIf(this::hasExpired);
        entries.sort(NEWEST_FIRST);
        ByteBuffer out = ByteBuffer.allocate(Math.min(entries.size(), Profile.MOST_ENTRIES) * Profile.ENTRY_BYTES);
        Map<Long, Integer> countByKey = new HashMap<>();
        for (int i = 0; i < entries.size() && out.hasRemaining(); i++) {
            Entry entry = entries.get(i);
            long key = Profile.key(entry.head);
            // A repeat is kept longer if its cap has grown meanwhile.
            boolean isRepeated = i + 1 < entries.size()
                    && entries.get(i + 1).tail == entry.tail
                    && Profile.key(entries.get(i + 1).head) == key;
            if (!isRepeated
                    && (Profile.keptHours(entry.head) == 0
                            || countByKey.merge(key, 1, Integer::sum)
                                    <= mostByKey.getOrDefault(key, Integer.MAX_VALUE))) {
                out.putLong(entry.head).putLong(entry.tail);
            }
        }
        return out.hasRemaining() ? Arrays.copyOf(out.array(), out.position()) : out.array();
    }

    /** Whether the entry is for the same bid, under the date of a notice that a restore lost. */
    private static boolean isOfEarlierNotice(Entry stored, Batch.Impression resent) {
        return Profile.key(stored.head) == Profile.key(resent.head())
                && stored.tail != resent.tail()
                && Profile.serial(stored.tail) == Profile.serial(resent.tail())
                && Profile.wallMillis(stored.tail) >= resent.lostFromMillis();
    }

    private boolean hasExpired(Entry entry) {
        int hours = Profile.keptHours(entry.head);
        return hours == 0
                ? !isListInUse.test(entry.head)
                : Profile.wallMillis(entry.tail) + TimeUnit.HOURS.toMillis(hours) < wallMillis;
    }

    private List<Entry> touch(long user) {
        return addedByUser.computeIfAbsent(user, _ -> new ArrayList<>(1));
    }
}
