package org.tamberlane.auction.rules;

import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.request.Deal;
import org.tamberlane.campaign.Creative;

/** How a campaign would fill an imp. Reused by one thread, and meaningful only after a successful match. */
public final class Fit {
    /** Its place among the campaign's creatives. */
    public int creativeIndex;

    /** Null for formats that state no size. */
    public Creative.@Nullable Size size;

    /** Null in the open auction. */
    public @Nullable Deal deal;

    public long cpmNanos;
}
