package org.tamberlane.books.wins;

import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.StatedPrice;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What the notice of a win that may be repriced said beside its dollars. Each figure is zero if it is not known.
 *
 * @param millionths its multiplier, or {@link Notice#ZERO_MULTIPLIER}
 * @param billedNanos its bill in a foreign currency
 * @param price from {@link Format#STATED_PRICES} on. With it, a multiplier of zero means that the notice had none
 */
public record Stated(long millionths, long billedNanos, StatedPrice price) {
    public static final Stated NOTHING = new Stated(0, 0, StatedPrice.NONE);

    public static Stated by(NoticeFields notice) {
        if (notice.kind() == Notice.Kind.WIN
                || (notice.statedMillionths() == 0 && !notice.price().exists())) {
            return NOTHING;
        }
        long stated = notice.statedMillionths();
        return new Stated(
                stated == Notice.ZERO_MULTIPLIER ? stated : Math.max(0, stated), notice.billedNanos(), notice.price());
    }

    public boolean hasFigures() {
        return millionths != 0 || billedNanos != 0;
    }

    /** Leaves out the price, which each record stores in its own way. */
    public WireWriter writeFigures(WireWriter out) {
        return out.number(millionths).number(billedNanos);
    }

    public static Stated readFigures(WireReader in) {
        return new Stated(in.number(), in.amount(), StatedPrice.NONE);
    }

    public Stated at(StatedPrice other) {
        return new Stated(millionths, billedNanos, other);
    }
}
