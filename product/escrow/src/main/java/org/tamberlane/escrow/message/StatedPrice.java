package org.tamberlane.escrow.message;

import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The price in a notice that another may give its multiplier. A cost is rounded, so the books can't work the price out from
 * that.
 *
 * @param cpmNanos in the currency that was bid in
 * @param ratePicoUsd that of the bid, which is above zero for dollars too
 */
public record StatedPrice(long cpmNanos, long ratePicoUsd) {
    public static final StatedPrice NONE = new StatedPrice(0, 0);

    public static StatedPrice of(long cpmNanos, long ratePicoUsd) {
        return ratePicoUsd == 0 ? NONE : new StatedPrice(cpmNanos, ratePicoUsd);
    }

    public static Tag<StatedPrice> tag(int number) {
        return new Tag<>(number, NONE, (out, price) -> price.write(out), StatedPrice::read);
    }

    public boolean exists() {
        return ratePicoUsd != 0;
    }

    public WireWriter write(WireWriter out) {
        return out.money(cpmNanos).money(ratePicoUsd);
    }

    public static StatedPrice read(WireReader in) {
        return of(WireReader.upTo(Long.MAX_VALUE, in.money()), WireReader.upTo(Long.MAX_VALUE, in.money()));
    }
}
