package org.tamberlane.auction.request;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;

/** A {@code pmp} object. */
public final class Marketplace {
    /** Those that could be read. */
    public final Pool<Deal> deals = new Pool<>(Deal::new, Limits.OBJECTS_PER_LIST, "deals");

    public boolean dealsOnly;

    boolean stated;

    void clear() {
        deals.clear();
        dealsOnly = false;
        stated = false;
    }

    void read(JsonValues in) {
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.PRIVATE_AUCTION -> {
                    stated = true;
                    dealsOnly = in.flag();
                }
                case Field.DEALS -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        stated = true;
                        if (!deals.add().read(in)) {
                            deals.removeLast();
                        }
                    }
                }
                default -> in.skip();
            }
        }
    }
}
