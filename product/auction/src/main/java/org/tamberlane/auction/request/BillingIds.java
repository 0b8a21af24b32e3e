package org.tamberlane.auction.request;

import org.tamberlane.auction.key.KeySet;

/** The accounts that an imp or a deal may be billed to, from its {@code ext.billing_id}. */
public final class BillingIds {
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

    public boolean contains(long id) {
        return ids.contains(id);
    }

    void clear() {
        ids.clear();
    }
}
