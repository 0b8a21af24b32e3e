package org.tamberlane.books.users;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the few live lists whose samples may have a user. It forgets no user, so it must be built anew once it {@link #isWorn}.
 * It is no part of the replicated state.
 */
final class SampleIndex {
    /** A full sample is in a sixteenth of them. */
    private static final int BUCKETS = 16 * MemberSample.MOST;

    private final List<BitSet> placesByBucket =
            Stream.generate(BitSet::new).limit(BUCKETS).toList();
    private final List<@Nullable LiveList> lists = new ArrayList<>();
    private final Map<LiveList, Integer> placeByList = new HashMap<>();
    private long marks;

    SampleIndex(Collection<LiveList> all) {
        all.forEach(this::put);
    }

    void put(LiveList live) {
        placeByList.put(live, lists.size());
        lists.add(live);
        live.forEachSampled(user -> add(live, user));
    }

    void drop(LiveList live) {
        lists.set(placeOf(live), null);
        placeByList.remove(live);
    }

    void add(LiveList live, long user) {
        BitSet places = placesOf(user);
        marks += places.get(placeOf(live)) ? 0 : 1;
        places.set(placeOf(live));
    }

    Stream<LiveList> mayHave(long user) {
        return placesOf(user).stream().mapToObj(lists::get).filter(Objects::nonNull);
    }

    /** Over half of what it holds is surely out of date. */
    boolean isWorn() {
        return lists.size() > 2 * UserBook.MOST_AUDIENCES || marks > 2L * MemberSample.MOST * placeByList.size();
    }

    private int placeOf(LiveList live) {
        return Objects.requireNonNull(placeByList.get(live));
    }

    private BitSet placesOf(long user) {
        return placesByBucket.get(Math.floorMod(user, BUCKETS));
    }
}
