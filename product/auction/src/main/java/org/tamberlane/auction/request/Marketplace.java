package org.tamberlane.auction.request;

import org.tamberlane.campaign.Conversion;
import org.tamberlane.campaign.Currencies;

/** A {@code pmp} object. */
public final class Marketplace {
    /** Those that could be read. */
    public final Pool<Deal> deals = new Pool<>(Deal::new, Limits.OBJECTS_PER_LIST, "deals");

    public boolean dealsOnly;

    /** Whether it lists a deal or says if the auction is private. */
    public boolean stated;

    /** A deal does not take its imp's currency, as OpenRTB says. */
    void convertFloors(Conversion conversion) {
        for (int i = 0; i < deals.size(); i++) {
            deals.get(i).floor.convert(conversion, Currencies.USD);
        }
    }

    void clear() {
        deals.clear();
        dealsOnly = false;
        stated = false;
    }
}
