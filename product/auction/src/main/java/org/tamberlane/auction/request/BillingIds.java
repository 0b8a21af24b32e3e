package org.tamberlane.auction.request;

import java.util.List;
import org.tamberlane.auction.key.KeySet;

/** The accounts that an imp or a deal may be billed to, from its {@code ext.billing_id}. */
public final class BillingIds {
    public static final long NOT_NEEDED = 0;
    public static final long NONE_SHARED = -1;

    /** Matches none of ours, which are above zero. */
    private static final long UNREADABLE = -1;

    private final KeySet ids = new KeySet();

    /** Takes any number that is not above zero for an id that can't be read. */
    public void add(long id) {
        ids.add(id > 0 ? id : UNREADABLE);
    }

    public boolean isEmpty() {
        return ids.isEmpty();
    }

    /** The first of ours that it lists. None is needed if either side has none. */
    public long choose(List<Long> ours) {
        if (ours.isEmpty() || ids.isEmpty()) {
            return NOT_NEEDED;
        }
        for (int i = 0; i < ours.size(); i++) {
            if (ids.contains(ours.get(i))) {
                return ours.get(i);
            }
        }
        return NONE_SHARED;
    }

    void clear() {
        ids.clear();
    }
}
