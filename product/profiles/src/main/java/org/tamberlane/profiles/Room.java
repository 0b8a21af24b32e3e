package org.tamberlane.profiles;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.books.command.Members;
import org.tamberlane.campaign.Profile;
import org.tamberlane.profiles.feed.Batch;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.store.Store;

/** Keeps the last of a store's memory for wins. An addition that does not fit is dropped, and an uploaded page waits. */
final class Room {
    private static final Logger LOG = LoggerFactory.getLogger(Room.class);

    /** Beyond this part of the memory each live list gets only a share, so that one flood leaves room for the others. */
    private static final double CROWDED = 0.8;

    private static final double FULL = 0.9;
    private static final double SHARE = (FULL - CROWDED) / 8;

    /** A little more than a new profile takes in any store. */
    private static final int MEMBER_BYTES = 128;

    private final Store store;
    private final Map<Long, Long> crowdedMembersByList = new HashMap<>();
    private final Set<Long> fullLists = new HashSet<>();

    /** The date of each list's latest addition that was dropped. */
    private final Map<Long, Long> droppedMillisByList;

    private long waitingList;

    Room(Store store, Map<Long, Long> droppedMillisByList) {
        this.store = store;
        this.droppedMillisByList = new HashMap<>(droppedMillisByList);
    }

    /** The live lists that should get no more additions. */
    List<Long> fullLists() {
        return List.copyOf(fullLists);
    }

    Map<Long, Long> dropped() {
        return Map.copyOf(droppedMillisByList);
    }

    /** The uploaded list of which the last batch had a page too many, or zero. */
    long waitingList() {
        return waitingList;
    }

    /** Returns as much of the batch as fits. */
    Batch fit(Batch batch, Catalog ofLedger) throws IOException {
        Map<Long, Catalog.Live> liveByList = ofLedger.liveByList();
        droppedMillisByList.entrySet().removeIf(dropped -> {
            Catalog.Live live = liveByList.get(dropped.getKey());
            return live == null || live.hasExpired(dropped.getValue(), batch.wallMillis());
        });
        long additions = batch.impressions().stream()
                .filter(Batch.Impression::isAddition)
                .count();
        if (additions == 0 && batch.members().isEmpty() && fullLists.isEmpty()) {
            waitingList = 0;
            return batch;
        }
        Store.Memory memory = store.memory();
        long ample = memory.bytesBelow(CROWDED) / MEMBER_BYTES;
        long left = memory.bytesBelow(FULL) / MEMBER_BYTES;
        long share = (long) (memory.mostBytes() * SHARE) / MEMBER_BYTES;
        if (ample > share) {
            crowdedMembersByList.clear();
            fullLists.clear();
        }
        List<Batch.Impression> entries =
                additions <= ample ? batch.impressions() : ration(batch.impressions(), ample, left, share);
        long kept = additions - (batch.impressions().size() - entries.size());
        return withPagesOf(left - kept, batch.with(batch.next(), entries, batch.members()), ofLedger);
    }

    private List<Batch.Impression> ration(List<Batch.Impression> entries, long ample, long left, long share)
            throws IOException {
        byte[][] profiles = store.read(entries.stream()
                .filter(Batch.Impression::isAddition)
                .mapToLong(Batch.Impression::user)
                .toArray());
        List<Batch.Impression> kept = new ArrayList<>();
        int read = 0;
        long taken = 0;
        for (Batch.Impression each : entries) {
            if (!each.isAddition() || has(profiles[read++], each.head())) {
                kept.add(each);
            } else if (taken < ample || (taken < left && takesFromShare(each.head(), share))) {
                kept.add(each);
                taken++;
            } else {
                drop(each);
            }
        }
        return kept;
    }

    /** The second half of a share is for the additions that are on their way. */
    private boolean takesFromShare(long list, long share) {
        long members = crowdedMembersByList.merge(list, 1L, Long::sum);
        if (members > share / 2) {
            fullLists.add(list);
        }
        return members <= share;
    }

    private void drop(Batch.Impression addition) {
        if (!droppedMillisByList.containsKey(addition.head())) {
            LOG.warn(
                    "The store has no room for a live audience's additions, so its warning says that it lacks members");
        }
        fullLists.add(addition.head());
        droppedMillisByList.merge(addition.head(), Profile.wallMillis(addition.tail()), Math::max);
    }

    private Batch withPagesOf(long mostMembers, Batch batch, Catalog ofLedger) {
        long members = 0;
        for (int i = 0; i < batch.members().size(); i++) {
            Members page = batch.members().get(i);
            members += page.users().length;
            if (page.users().length > 0 && members > mostMembers) {
                if (waitingList != page.list()) {
                    LOG.warn(
                            "An uploaded list waits for room in the store; give that more memory, or delete an audience");
                }
                waitingList = page.list();
                long serial = ofLedger.items().stream()
                        .filter(item -> item.list() == page.list())
                        .findFirst()
                        .orElseThrow()
                        .serial();
                return batch.with(
                        batch.next().atPage(serial, page.page()),
                        batch.impressions(),
                        batch.members().subList(0, i));
            }
        }
        waitingList = 0;
        return batch;
    }

    private static boolean has(byte[] profile, long list) {
        return IntStream.range(0, profile.length / Profile.ENTRY_BYTES)
                .anyMatch(entry -> Profile.headAt(profile, entry * Profile.ENTRY_BYTES) == list);
    }
}
