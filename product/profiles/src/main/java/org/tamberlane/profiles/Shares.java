package org.tamberlane.profiles;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.tamberlane.profiles.feed.Catalog;

/** What each live list, and each advertiser, has taken of a store since it became crowded. */
final class Shares {
    /** So that one list's flood leaves as much again to its advertiser's others. */
    private static final int SHARES_OF_AN_ADVERTISER = 2;

    private final Long2LongOpenHashMap bytesByList = new Long2LongOpenHashMap();
    private final Int2LongOpenHashMap bytesByOwner = new Int2LongOpenHashMap();
    private final Set<Long> fullLists = new HashSet<>();
    private long shareBytes;

    /** The lists that should get no more additions. */
    List<Long> fullLists() {
        return List.copyOf(fullLists);
    }

    void clear() {
        bytesByList.clear();
        fullLists.clear();
    }

    /** Must come before each batch, since owners are numbered within a catalog. */
    void begin(Collection<Catalog.Live> lists, long bytesOfAShare) {
        shareBytes = bytesOfAShare;
        bytesByOwner.clear();
        lists.forEach(live -> bytesByOwner.addTo(live.owner(), bytesByList.get(live.list())));
    }

    /** The last half of a share is for the additions that are on their way. */
    boolean take(Catalog.Live live, int bytes) {
        long leftToOwner = live.owner() == Catalog.Live.NO_OWNER
                ? Long.MAX_VALUE
                : SHARES_OF_AN_ADVERTISER * shareBytes - bytesByOwner.get(live.owner());
        long left = Math.min(shareBytes - bytesByList.get(live.list()), leftToOwner) - bytes;
        if (left < shareBytes / 2) {
            fullLists.add(live.list());
        }
        if (left >= 0) {
            bytesByList.addTo(live.list(), bytes);
            bytesByOwner.addTo(live.owner(), bytes);
        }
        return left >= 0;
    }

    void noteFull(long list) {
        fullLists.add(list);
    }
}
