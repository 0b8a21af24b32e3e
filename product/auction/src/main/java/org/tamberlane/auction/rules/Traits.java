package org.tamberlane.auction.rules;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.campaign.Offer;

/**
 * The seats that campaigns have had, and whether any has had a DSA disclosure. A request that needs what none has is refused
 * without a look at the campaigns. Nothing is forgotten, which costs no more than that look.
 */
public final class Traits {
    private static final long DISCLOSURE = 1;

    /** The key of each exchange that has a seat, and its sum with each seat's key. */
    private final LongOpenHashSet keys = new LongOpenHashSet();

    /** Whether anything was new. */
    public boolean add(Offer offer) {
        int before = keys.size();
        offer.seats().forEach((exchange, seat) -> {
            keys.add(Kind.EXCHANGE.key(exchange));
            keys.add(Kind.EXCHANGE.key(exchange) + Kind.SEAT.key(seat));
        });
        if (offer.creatives().stream()
                .anyMatch(creative -> creative.serving().dsa().isStated())) {
            keys.add(DISCLOSURE);
        }
        return keys.size() > before;
    }

    public Traits copy() {
        var copy = new Traits();
        copy.keys.addAll(keys);
        return copy;
    }

    public boolean hasDisclosure() {
        return keys.contains(DISCLOSURE);
    }

    boolean hasSeat(long exchange) {
        return keys.contains(exchange);
    }

    boolean hasSeat(long exchange, KeySet allowed) {
        for (int i = 0; i < allowed.size(); i++) {
            if (keys.contains(exchange + allowed.get(i))) {
                return true;
            }
        }
        return allowed.isEmpty();
    }
}
