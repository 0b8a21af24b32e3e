package org.tamberlane.books.wins;

import org.tamberlane.campaign.Fees;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * All that a win's fees depend on, beside its media cost.
 *
 * @param terms its bid's {@link Fees}, packed
 * @param millionths the impressions that were billed, up to those that were bid for
 */
public record WinFees(long terms, long millionths) {
    public static final WinFees NONE = new WinFees(0, 0);

    static WinFees of(NoticeFields notice) {
        return notice.fees() == 0 ? NONE : new WinFees(notice.fees(), RecordedWin.paidMillionths(notice));
    }

    public boolean exist() {
        return terms != 0;
    }

    long grossNanoUsd(long mediaNanoUsd) {
        return Fees.grossNanoUsd(terms, mediaNanoUsd, millionths);
    }

    /** What so much money pays for. */
    long mediaWithinNanoUsd(long nanoUsd) {
        return Math.max(0, Fees.mediaWithinNanoUsd(terms, nanoUsd, millionths));
    }

    /** The part of an amount that pays for some media with all its fees. */
    long wholePartNanoUsd(long nanoUsd) {
        long media = Fees.mediaWithinNanoUsd(terms, nanoUsd, millionths);
        return media < 0 ? 0 : grossNanoUsd(media);
    }

    public static void write(WireWriter out, WinFees fees) {
        out.number(fees.terms).number(fees.millionths);
    }

    public static WinFees read(WireReader in) {
        return new WinFees(in.amount(), in.amount());
    }
}
