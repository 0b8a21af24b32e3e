package org.tamberlane.profiles;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongLongPair;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.books.command.Members;
import org.tamberlane.campaign.Profile;
import org.tamberlane.profiles.feed.Batch;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.store.Store;

/**
 * Keeps the last of a store's memory for wins. An addition that does not fit is dropped. An uploaded list that does not fit gives
 * back what it has taken, and waits.
 */
final class Room {
    private static final Logger LOG = LoggerFactory.getLogger(Room.class);

    /** Beyond this part of the memory additions get only their {@link Shares}, so that one flood leaves room for the others. */
    private static final double CROWDED = 0.8;

    private static final double FULL = 0.9;
    private static final double SHARE = (FULL - CROWDED) / 8;

    /** The last share is for uploads. */
    private static final double FULL_OF_ADDITIONS = FULL - SHARE;

    private final Store store;
    private final Shares shares = new Shares();

    /** The date of each list's latest addition that was dropped. */
    private final Map<Long, Long> droppedMillisByList;

    private long waitingList;

    /** The list whose first page was taken last, and the room that there was then. */
    private long triedList;

    private long triedBytes;

    Room(Store store, Map<Long, Long> droppedMillisByList) {
        this.store = store;
        this.droppedMillisByList = new HashMap<>(droppedMillisByList);
    }

    /** The live lists that should get no more additions. */
    List<Long> fullLists() {
        return shares.fullLists();
    }

    Map<Long, Long> dropped() {
        return Map.copyOf(droppedMillisByList);
    }

    /** The uploaded list that has no room, or zero. It will be loaded from its first page, so the sweep may drop its entries. */
    long waitingList() {
        return waitingList;
    }

    /**
     * Returns as much of the batch as fits.
     *
     * @param wasHeld such an addition needs no share, as it may have come before the lists and wins that now crowd the store
     */
    Batch fit(Batch batch, Catalog ofLedger, Predicate<Batch.Impression> wasHeld) throws IOException {
        Long2ObjectMap<Catalog.Live> liveByList = ofLedger.liveByList();
        droppedMillisByList.entrySet().removeIf(dropped -> {
            Catalog.Live live = liveByList.get(dropped.getKey().longValue());
            return live == null || live.hasExpired(dropped.getValue(), batch.wallMillis());
        });
        long additions = batch.impressions().stream()
                .filter(Batch.Impression::isAddition)
                .count();
        if (additions == 0 && batch.members().isEmpty() && fullLists().isEmpty()) {
            waitingList = 0;
            return batch;
        }
        Store.Memory memory = store.memory();
        if (memory.bytesBelow(CROWDED) > shareBytes(memory)) {
            shares.clear();
        }
        List<Batch.Impression> entries = batch.impressions();
        long takenBytes = additions * store.newProfileBytes();
        if (takenBytes > memory.bytesBelow(CROWDED)) {
            entries = new ArrayList<>();
            takenBytes = ration(batch, liveByList, wasHeld, memory, entries);
        }
        return withPagesThatFit(batch.with(batch.next(), entries, batch.members()), ofLedger, memory, takenBytes);
    }

    /** Marks the list as lacking a member of that date. */
    void noteDropped(long list, long wallMillis) {
        if (!droppedMillisByList.containsKey(list)) {
            LOG.warn(
                    "The store has no room for a live audience's additions, so its warning says that it lacks members");
        }
        droppedMillisByList.merge(list, wallMillis, Math::max);
    }

    /** Adds the entries that fit to {@code kept}, and returns how many bytes their additions take. */
    private long ration(
            Batch batch,
            Long2ObjectMap<Catalog.Live> liveByList,
            Predicate<Batch.Impression> wasHeld,
            Store.Memory memory,
            List<Batch.Impression> kept)
            throws IOException {
        byte[][] profiles = store.read(batch.impressions().stream()
                .filter(Batch.Impression::isAddition)
                .mapToLong(Batch.Impression::user)
                .toArray());
        shares.begin(liveByList.values(), shareBytes(memory));
        Set<LongLongPair> added = new HashSet<>();
        Set<Long> newUsers = new HashSet<>();
        int read = 0;
        long takenBytes = 0;
        for (Batch.Impression each : batch.impressions()) {
            if (!each.isAddition()) {
                kept.add(each);
                continue;
            }
            byte[] profile = profiles[read++];
            Catalog.Live live = liveByList.get(each.head());
            var member = LongLongPair.of(each.user(), each.head());
            if (live == null
                    || live.hasExpired(Profile.wallMillis(each.tail()), batch.wallMillis())
                    || has(profile, each.head())
                    || added.contains(member)) {
                kept.add(each);
                continue;
            }
            int bytes = profile.length > 0 || newUsers.contains(each.user())
                    ? Profile.ENTRY_BYTES
                    : store.newProfileBytes();
            if (takenBytes + bytes <= memory.bytesBelow(wasHeld.test(each) ? FULL : CROWDED)
                    || (takenBytes + bytes <= memory.bytesBelow(FULL_OF_ADDITIONS) && shares.take(live, bytes))) {
                kept.add(each);
                added.add(member);
                newUsers.add(each.user());
                takenBytes += bytes;
            } else {
                shares.noteFull(each.head());
                noteDropped(each.head(), Profile.wallMillis(each.tail()));
            }
        }
        return takenBytes;
    }

    private Batch withPagesThatFit(Batch batch, Catalog ofLedger, Store.Memory memory, long takenBytes) {
        long freeBytes = memory.bytesBelow(FULL);
        List<Members> pages = batch.members();
        if (!pages.isEmpty() && mustWait(pages.getFirst(), freeBytes, shareBytes(memory))) {
            if (waitingList != pages.getFirst().list()) {
                LOG.warn("An uploaded list waits for room in the store; give that more memory, or delete an audience");
            }
            waitingList = pages.getFirst().list();
            return upTo(batch, 0, 0, ofLedger);
        }
        waitingList = 0;
        long leftBytes = freeBytes - takenBytes;
        for (int i = 0; i < pages.size(); i++) {
            Members page = pages.get(i);
            if (bytesOf(page) > Math.max(leftBytes, 0)) {
                return upTo(batch, i, page.page(), ofLedger);
            }
            if (page.page() == 0) {
                triedList = page.list();
                triedBytes = leftBytes;
            }
            leftBytes -= bytesOf(page);
        }
        return batch;
    }

    /** A try fills the store, so one that has failed is repeated only with clearly more room. */
    private boolean mustWait(Members page, long freeBytes, long shareBytes) {
        boolean hasFailed = page.list() == waitingList && page.list() == triedList;
        return bytesOf(page) > freeBytes || (hasFailed && freeBytes <= triedBytes + shareBytes);
    }

    /** With only so many of its pages. The list of the next goes on from that page. */
    private static Batch upTo(Batch batch, int pages, int nextPage, Catalog ofLedger) {
        long list = batch.members().get(pages).list();
        long serial = ofLedger.items().stream()
                .filter(item -> item.list() == list)
                .findFirst()
                .orElseThrow()
                .serial();
        return batch.with(
                batch.next().atPage(serial, nextPage),
                batch.impressions(),
                batch.members().subList(0, pages));
    }

    private long bytesOf(Members page) {
        return (long) page.users().length * store.newProfileBytes();
    }

    private static long shareBytes(Store.Memory memory) {
        return (long) (memory.mostBytes() * SHARE);
    }

    private static boolean has(byte[] profile, long list) {
        return IntStream.range(0, profile.length / Profile.ENTRY_BYTES)
                .anyMatch(entry -> Profile.headAt(profile, entry * Profile.ENTRY_BYTES) == list);
    }
}
