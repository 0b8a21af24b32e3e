package org.tamberlane.auction.key;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.tamberlane.campaign.meaning.Entries;

/** The codes of the IAB's first content taxonomy. Only they show their parents, so only they can be judged against a block. */
public final class IabCodes {
    private static final LongOpenHashSet KEYS =
            LongOpenHashSet.toSet(Entries.IAB_CODES.stream().mapToLong(Kind.CATEGORY::key));

    private IabCodes() {}

    public static boolean areAll(KeySet categories) {
        for (int i = 0; i < categories.size(); i++) {
            if (!KEYS.contains(categories.get(i))) {
                return false;
            }
        }
        return true;
    }
}
