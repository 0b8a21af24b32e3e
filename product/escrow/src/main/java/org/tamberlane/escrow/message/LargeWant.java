package org.tamberlane.escrow.message;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What a holder wants for impressions that count as many. Part of such a bid's price is of no use, so a grantor meets
 * at least the least amount, or none of it. Both amounts are what the holder would then have unspent, by the totals of
 * the same report.
 */
public record LargeWant(long leastNanoUsd, long mostNanoUsd) {
    public static final LargeWant NONE = new LargeWant(0, 0);

    public LargeWant {
        leastNanoUsd = Math.clamp(leastNanoUsd, 0, Totals.MOST_UNSPENT_NANO_USD);
        mostNanoUsd = Math.clamp(mostNanoUsd, leastNanoUsd, Totals.MOST_UNSPENT_NANO_USD);
    }

    public static LargeWant of(long leastNanoUsd, long mostNanoUsd) {
        return mostNanoUsd == 0 ? NONE : new LargeWant(leastNanoUsd, mostNanoUsd);
    }

    public boolean isNone() {
        return mostNanoUsd == 0;
    }

    /** The wants of two holders, of which either may be met alone. */
    public LargeWant and(LargeWant other) {
        if (isNone() || other.isNone()) {
            return isNone() ? other : this;
        }
        return new LargeWant(Math.min(leastNanoUsd, other.leastNanoUsd), mostNanoUsd + other.mostNanoUsd);
    }

    /** The same, on top of an amount. */
    public LargeWant plus(long nanoUsd) {
        long more = Math.min(nanoUsd, Totals.MOST_UNSPENT_NANO_USD);
        return isNone() ? NONE : new LargeWant(leastNanoUsd + more, mostNanoUsd + more);
    }

    /** What is still to be granted to a holder that has so much. Once it has the least, it must ask anew. */
    public LargeWant beyond(long unspentNanoUsd) {
        return unspentNanoUsd >= leastNanoUsd
                ? NONE
                : new LargeWant(leastNanoUsd - unspentNanoUsd, mostNanoUsd - unspentNanoUsd);
    }

    static void write(WireWriter out, LargeWant want) {
        out.number(want.leastNanoUsd()).number(want.mostNanoUsd());
    }

    static LargeWant read(WireReader in) {
        return LargeWant.of(in.amount(), in.amount());
    }
}
