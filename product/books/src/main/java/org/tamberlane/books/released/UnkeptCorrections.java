package org.tamberlane.books.released;

import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;

/** How a win was corrected before {@link Format#KEPT_FOR_CORRECTIONS}, when no money waited for a higher price. */
public final class UnkeptCorrections {
    private UnkeptCorrections() {}

    /**
     * What the budget had no room for counted as above the bid.
     *
     * @param claimed whether the win was written off, and its bid's account has kept its money for this notice
     */
    public static RecordedWin correct(
            RecordedWin before, NoticeFields notice, int format, long freeNanoUsd, boolean claimed) {
        boolean reprices = format >= Format.PRICE_AFTER_ZERO
                ? before.isRepricedBy(notice)
                : notice.kind().corrects(before.basis());
        long cost = reprices ? notice.costNanoUsd() : before.costNanoUsd();
        long price = reprices ? RecordedWin.priceNanoUsd(notice) : before.priceNanoUsd();
        boolean wasPaid = before.uncoveredNanoUsd() == 0;
        price = wasPaid ? Math.min(price, before.chargedNanoUsd() + freeNanoUsd) : price;
        return new RecordedWin(
                before.day(),
                cost,
                wasPaid || claimed ? price : 0,
                cost - price,
                before.timing(),
                reprices ? notice.kind() : before.basis());
    }
}
