package org.tamberlane.profiles;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.Members;
import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.profiles.feed.Batch;
import org.tamberlane.profiles.feed.Catalog;

/** What one batch does to the profiles that it touches. Each that is written also loses what has expired or been erased. */
final class Changes {
    /** Of a profile's entries, so many are kept from live lists. */
    private static final int ENTRIES_FOR_WINS = 256;

    /** One advertiser's live lists may have so many times the entries that they leave, so its flood stops no other. */
    private static final int TIMES_LEFT = 7;

    private static final Comparator<Entry> NEWEST_FIRST = Comparator.comparingLong(
                    (Entry entry) -> -Profile.wallMillis(entry.tail))
            .thenComparingLong(Entry::tail)
            .thenComparingLong(Entry::head);

    private final Long2ObjectOpenHashMap<List<Entry>> addedByUser = new Long2ObjectOpenHashMap<>();
    private final Map<Long, Integer> mostByKey = new HashMap<>();
    private final Map<Long, Long> erasedUntilByUser = new HashMap<>();
    private final Map<Long, Long> winsErasedUntilByUser = new HashMap<>();
    private final Map<Long, List<Batch.Impression>> resentByUser = new HashMap<>();

    /** The tails of the wins that go with the erasure of another of the user's ids. */
    private final Map<Long, Set<Long>> erasedTailsByUser = new HashMap<>();

    private final Map<Long, Long> droppedMillisByList = new HashMap<>();

    private final LongPredicate isListInUse;
    private final Long2ObjectMap<Catalog.Live> liveByList;
    private final long wallMillis;

    private record Entry(long head, long tail) {
        /** It is kept for as long as either would be, and says so if either follows dropped wins. */
        Entry merged(Entry other) {
            long longer =
                    Profile.head(Profile.key(head), Math.max(Profile.keptHours(head), Profile.keptHours(other.head)));
            boolean followsDropped = Profile.followsDroppedWins(head) || Profile.followsDroppedWins(other.head);
            return new Entry(followsDropped ? Profile.afterDroppedWins(longer) : longer, tail);
        }

        Entry standingFor(Entry dropped) {
            return new Entry(Profile.afterDroppedWins(head), tail).merged(dropped);
        }
    }

    Changes(Batch batch, long[] others, LongPredicate isListInUse) {
        this(batch, others, isListInUse, Catalog.EMPTY);
    }

    /** @param others users whose profiles are only tidied */
    Changes(Batch batch, long[] others, LongPredicate isListInUse, Catalog ofLedger) {
        liveByList = ofLedger.liveByList();
        this.isListInUse = isListInUse;
        wallMillis = batch.wallMillis();
        LongStream.of(others).forEach(this::touch);
        for (int i = 0; i < batch.erasures().size(); i++) {
            Erasure erasure = batch.erasures().get(i);
            winsErasedUntilByUser.merge(erasure.user(), batch.winsUntilMillis(i), Math::max);
            touch(erasure.user()).add(new Entry(Profile.ERASED, Profile.tail(erasure.wallMillis(), 0)));
            erasedUntilByUser.merge(erasure.user(), erasure.wallMillis(), Math::max);
        }
        for (Batch.Impression each : batch.impressions()) {
            if (liveByList.containsKey(each.head())) {
                touch(each.user()).removeIf(earlier -> earlier.head == each.head());
            }
            touch(each.user()).add(new Entry(each.head(), each.tail()));
            mostByKey.merge(Profile.key(each.head()), each.most(), Math::max);
            if (each.lostFromMillis() != 0) {
                resentByUser
                        .computeIfAbsent(each.user(), _ -> new ArrayList<>(1))
                        .add(each);
            }
        }
        for (Batch.ErasedEntry each : batch.erased()) {
            erasedTailsOf(each.user()).add(each.tail());
        }
        for (Members page : batch.members()) {
            var entry = new Entry(page.list(), Profile.tail(page.wallMillis(), 0));
            LongStream.of(page.users()).forEach(user -> touch(user).add(entry));
        }
    }

    /** Has the batch's erasures take the wins under each of these exchanges' own ids too. They leave no mark there. */
    void eraseWithin(List<Long> scopes) {
        Map.copyOf(winsErasedUntilByUser).forEach((user, untilMillis) -> {
            for (long scope : scopes) {
                long own = UserHasher.within(scope, user);
                winsErasedUntilByUser.merge(own, untilMillis, Math::max);
                touch(own);
            }
        });
    }

    long[] users() {
        return addedByUser.keySet().toLongArray();
    }

    long[] erasedUsers() {
        return erasedUntilByUser.keySet().stream().mapToLong(Long::longValue).toArray();
    }

    /** Has an erased user's wins leave the profiles of the other ids that they were filed under, and returns those. */
    Set<Long> followLinks(long erased, byte[] profile) {
        Set<Long> tails = new HashSet<>();
        Set<Long> others = new HashSet<>();
        for (int at = 0; at < profile.length; at += Profile.ENTRY_BYTES) {
            var entry = new Entry(Profile.headAt(profile, at), Profile.tailAt(profile, at));
            if (Profile.keptHours(entry.head) > 0 && isErased(entry, erased)) {
                tails.add(entry.tail);
                tails.add(Profile.tailOfLink(Profile.wallMillis(entry.tail), erased));
                others.add(Profile.linkedUser(entry.head, entry.tail));
            }
        }
        others.remove(0L);
        for (long other : others) {
            erasedTailsOf(other).addAll(tails);
        }
        return others;
    }

    /** Without the wins that only other ids' erasures take. Those that its own takes stay, since their links may still be needed. */
    byte[] pruned(long user, byte[] profile) {
        ByteBuffer out = ByteBuffer.allocate(profile.length);
        for (int at = 0; at < profile.length; at += Profile.ENTRY_BYTES) {
            var entry = new Entry(Profile.headAt(profile, at), Profile.tailAt(profile, at));
            if (Profile.keptHours(entry.head) == 0
                    || !erasedTailsOf(user).contains(entry.tail)
                    || isErased(entry, user)) {
                out.putLong(entry.head).putLong(entry.tail);
            }
        }
        return Arrays.copyOf(out.array(), out.position());
    }

    static byte[] withoutLists(byte[] profile, LongPredicate lists) {
        ByteBuffer out = ByteBuffer.allocate(profile.length);
        for (int at = 0; at < profile.length; at += Profile.ENTRY_BYTES) {
            if (!lists.test(Profile.headAt(profile, at))) {
                out.put(profile, at, Profile.ENTRY_BYTES);
            }
        }
        return Arrays.copyOf(out.array(), out.position());
    }

    /** The same bytes come out however often a batch is applied. The batch's own entries have passed the erasures already. */
    byte[] applyTo(long user, byte[] profile) {
        List<Entry> added = touch(user);
        if (profile.length / Profile.ENTRY_BYTES + added.size() > Profile.MOST_ENTRIES / 2) {
            dropAdditionsPastShares(user, profile, added);
        }
        List<Entry> entries = new ArrayList<>(added);
        Set<Long> erasedTails = erasedTailsByUser.getOrDefault(user, Set.of());
        for (int at = 0; at < profile.length; at += Profile.ENTRY_BYTES) {
            var entry = new Entry(Profile.headAt(profile, at), Profile.tailAt(profile, at));
            if (!isErased(entry, user)
                    && !isRenewed(entry, added)
                    && (Profile.keptHours(entry.head) == 0 || !erasedTails.contains(entry.tail))) {
                entries.add(entry);
            }
        }
        for (Batch.Impression resent : resentByUser.getOrDefault(user, List.of())) {
            entries.subList(added.size(), entries.size()).removeIf(stored -> isOfEarlierNotice(stored, resent));
        }
        entries.removeIf(this::hasExpired);
        entries.sort(NEWEST_FIRST);
        List<Entry> needed = new ArrayList<>(entries.size());
        Map<Long, Integer> countByKey = new HashMap<>();
        Map<Long, Integer> placeOfOldestByKey = new HashMap<>();
        for (int i = 0; i < entries.size(); i++) {
            Entry entry = entries.get(i);
            long key = Profile.key(entry.head);
            // A repeat is kept longer if its cap has grown meanwhile.
            boolean isRepeated = i + 1 < entries.size()
                    && entries.get(i + 1).tail == entry.tail
                    && Profile.key(entries.get(i + 1).head) == key;
            if (isRepeated) {
                entries.set(i + 1, entries.get(i + 1).merged(entry));
                continue;
            }
            if (Profile.keptHours(entry.head) == 0
                    || countByKey.merge(key, 1, Integer::sum) <= mostByKey.getOrDefault(key, Integer.MAX_VALUE)) {
                placeOfOldestByKey.put(key, needed.size());
                needed.add(entry);
            } else { // A cap that is widened later must know that this one is missing.
                int oldest = Objects.requireNonNull(placeOfOldestByKey.get(key));
                needed.set(oldest, needed.get(oldest).standingFor(entry));
            }
        }
        List<Entry> kept = needed.size() < Profile.MOST_ENTRIES ? needed : shortened(needed);
        ByteBuffer out = ByteBuffer.allocate(kept.size() * Profile.ENTRY_BYTES);
        kept.forEach(entry -> out.putLong(entry.head).putLong(entry.tail));
        return out.array();
    }

    /** The date of each live list's latest addition for which {@link #applyTo} found no room in a profile. */
    Map<Long, Long> droppedMillisByList() {
        return droppedMillisByList;
    }

    /** A stored member always stays, since it could be gone before its list is marked. */
    private void dropAdditionsPastShares(long user, byte[] profile, List<Entry> added) {
        Set<Long> lists = new HashSet<>();
        for (int at = 0; at < profile.length; at += Profile.ENTRY_BYTES) {
            var entry = new Entry(Profile.headAt(profile, at), Profile.tailAt(profile, at));
            if (Profile.keptHours(entry.head) == 0 && !isErased(entry, user) && !hasExpired(entry)) {
                lists.add(entry.head);
            }
        }
        var countByOwner = new Int2IntOpenHashMap();
        lists.stream()
                .map(list -> liveByList.get(list.longValue()))
                .filter(Objects::nonNull)
                .forEach(live -> countByOwner.addTo(live.owner(), 1));
        for (Iterator<Entry> each = added.iterator(); each.hasNext(); ) {
            Entry entry = each.next();
            Catalog.Live live = liveByList.get(entry.head);
            if (live == null || lists.contains(entry.head) || hasExpired(entry)) {
                continue;
            }
            int left = Profile.MOST_ENTRIES - ENTRIES_FOR_WINS - lists.size();
            if (countByOwner.get(live.owner()) < TIMES_LEFT * left) {
                lists.add(entry.head);
                countByOwner.addTo(live.owner(), 1);
            } else {
                each.remove();
                droppedMillisByList.merge(entry.head, Profile.wallMillis(entry.tail), Math::max);
            }
        }
    }

    /** Drops the oldest wins of the keys that have most, and marks the oldest that each of them keeps. No list is dropped. */
    private static List<Entry> shortened(List<Entry> newestFirst) {
        List<Entry> kept = new ArrayList<>();
        Map<Long, Deque<Entry>> winsByKey = new HashMap<>();
        for (Entry entry : newestFirst) {
            if (Profile.keptHours(entry.head) == 0) {
                kept.add(entry);
            } else {
                winsByKey
                        .computeIfAbsent(Profile.key(entry.head), _ -> new ArrayDeque<>())
                        .add(entry);
            }
        }
        var longestFirst = new PriorityQueue<>(Comparator.<Deque<Entry>>comparingInt(Deque::size)
                .thenComparing(Deque::getLast, NEWEST_FIRST)
                .reversed());
        longestFirst.addAll(winsByKey.values());
        for (int size = newestFirst.size(); size >= Profile.MOST_ENTRIES && !longestFirst.isEmpty(); size--) {
            Deque<Entry> wins = longestFirst.remove();
            if (wins.size() > 1) {
                Entry dropped = wins.removeLast();
                wins.add(wins.removeLast().standingFor(dropped));
                longestFirst.add(wins);
            } else if (size > Profile.MOST_ENTRIES) {
                wins.clear(); // This leaves no mark, so the profile stays too long to pass a rule.
            }
        }
        winsByKey.values().forEach(kept::addAll);
        kept.sort(NEWEST_FIRST);
        return kept;
    }

    /** Whether the entry is for the same bid, under the date of a notice that a restore lost. */
    private static boolean isOfEarlierNotice(Entry stored, Batch.Impression resent) {
        return Profile.key(stored.head) == Profile.key(resent.head())
                && !Profile.followsDroppedWins(stored.head)
                && stored.tail != resent.tail()
                && Profile.serial(stored.tail) == Profile.serial(resent.tail())
                && Profile.wallMillis(stored.tail) >= resent.lostFromMillis();
    }

    /** An addition takes the place of an earlier one, and of one whose date is false. Rows that are fed again may be older. */
    private boolean isRenewed(Entry stored, List<Entry> added) {
        boolean isAhead = Profile.wallMillis(stored.tail) > wallMillis + Profile.MOST_CLOCK_LEAD_MILLIS;
        return liveByList.containsKey(stored.head)
                && added.stream()
                        .anyMatch(each -> each.head == stored.head
                                && (isAhead || Profile.wallMillis(each.tail) >= Profile.wallMillis(stored.tail)));
    }

    private boolean isErased(Entry stored, long user) {
        // An addition goes with the wins, whatever its date, and with the lists.
        if (liveByList.containsKey(stored.head)
                && Profile.wallMillis(stored.tail) <= winsErasedUntilByUser.getOrDefault(user, -1L)) {
            return true;
        }
        Map<Long, Long> untilByUser = Profile.keptHours(stored.head) > 0 ? winsErasedUntilByUser : erasedUntilByUser;
        return Profile.wallMillis(stored.tail) <= untilByUser.getOrDefault(user, -1L);
    }

    private boolean hasExpired(Entry entry) {
        Catalog.Live live = liveByList.get(entry.head);
        if (live != null) {
            return live.hasExpired(Profile.wallMillis(entry.tail), wallMillis);
        }
        int hours = Profile.keptHours(entry.head);
        return hours == 0
                ? entry.head != Profile.ERASED && !isListInUse.test(entry.head)
                : Profile.wallMillis(entry.tail) + TimeUnit.HOURS.toMillis(hours) < wallMillis;
    }

    private Set<Long> erasedTailsOf(long user) {
        touch(user);
        return erasedTailsByUser.computeIfAbsent(user, _ -> new HashSet<>());
    }

    private List<Entry> touch(long user) {
        return addedByUser.computeIfAbsent(user, _ -> new ArrayList<>(1));
    }
}
