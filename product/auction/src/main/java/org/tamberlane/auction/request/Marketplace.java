package org.tamberlane.auction.request;

/** A {@code pmp} object. */
public final class Marketplace {
    /** Those that could be read. */
    public final Pool<Deal> deals = new Pool<>(Deal::new, Limits.OBJECTS_PER_LIST, "deals");

    public boolean dealsOnly;

    /** Whether it lists a deal or says if the auction is private. */
    public boolean stated;

    void clear() {
        deals.clear();
        dealsOnly = false;
        stated = false;
    }
}
