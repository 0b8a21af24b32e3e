package org.tamberlane.escrow.message;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets an embargo name an advertiser or an order. A group's key is a hash of its id that lies above every campaign's
 * number, so it goes where that would. Each listing has the keys of its campaign's groups, and a broker looks the members
 * up there. Two groups that share a key only share their embargoes.
 */
public final class GroupKeys {
    /** For a listing from before format 7, whose campaign may be in any group. */
    public static final long UNKNOWN = 0;

    private static final int FIRST_KEY = 1 << 30;
    private static final int HASH_BITS = 29;

    private GroupKeys() {}

    public static int ofAdvertiser(String id) {
        return key(id.hashCode());
    }

    public static int ofOrder(String id) {
        return key(~id.hashCode());
    }

    /** Both of a campaign's keys, in one word. */
    public static long of(String advertiser, @Nullable String order) {
        return (order == null ? 0 : (long) ofOrder(order) << Integer.SIZE) | ofAdvertiser(advertiser);
    }

    /** Replaces each key among these campaigns' numbers by those of the group's open members. */
    public static List<Integer> expand(List<Integer> embargoed, Feed<Listing> listings) {
        if (embargoed.stream().noneMatch(GroupKeys::isKey)) {
            return embargoed;
        }
        IntSet named = new IntOpenHashSet(embargoed);
        return IntStream.concat(
                        named.intStream().filter(number -> !isKey(number)),
                        IntStream.range(0, listings.campaignCount())
                                .filter(number -> isIn(named, listings.get(number))))
                .boxed()
                .toList();
    }

    private static boolean isIn(IntSet keys, @Nullable Listing listing) {
        return listing != null
                && listing.open()
                && (listing.groups() == UNKNOWN
                        || keys.contains((int) listing.groups())
                        || (listing.groups() >>> Integer.SIZE != 0
                                && keys.contains((int) (listing.groups() >>> Integer.SIZE))));
    }

    private static boolean isKey(int number) {
        return number >>> HASH_BITS == FIRST_KEY >>> HASH_BITS;
    }

    private static int key(int hash) {
        return FIRST_KEY | (HashCommon.murmurHash3(hash) >>> (Integer.SIZE - HASH_BITS));
    }
}
