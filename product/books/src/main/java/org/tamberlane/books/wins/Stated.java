package org.tamberlane.books.wins;

import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What the notice of a win that may be repriced said beside its dollars. Each figure is zero if it is not known.
 *
 * @param millionths its multiplier
 * @param billedNanos its bill in a foreign currency
 */
public record Stated(long millionths, long billedNanos) {
    public static final Stated NOTHING = new Stated(0, 0);

    public static Stated by(NoticeFields notice) {
        return notice.statedMillionths() == 0 || notice.kind() == Notice.Kind.WIN
                ? NOTHING
                : new Stated(Math.max(0, notice.statedMillionths()), notice.billedNanos());
    }

    public boolean isAnything() {
        return millionths != 0 || billedNanos != 0;
    }

    public WireWriter write(WireWriter out) {
        return out.number(millionths).number(billedNanos);
    }

    public static Stated read(WireReader in) {
        return new Stated(in.amount(), in.amount());
    }
}
