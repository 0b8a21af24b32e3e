package org.tamberlane.books.history;

import java.time.LocalDate;
import java.util.SortedMap;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.Refused;
import org.tamberlane.books.report.Totals;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What is kept of a campaign's day once it can no longer change.
 *
 * @param emptyDaysAfter how many dates follow it that had the same budget and no wins, as in an outage
 * @param chargedEarlierNanoUsd see {@link DaySpend}
 */
public record FinalDay(
        LocalDate date,
        long budgetNanoUsd,
        SortedMap<String, Totals> totalsByExchange,
        Refused refused,
        long emptyDaysAfter,
        long chargedEarlierNanoUsd) {
    private static final Tag<Long> CHARGED_EARLIER = Tag.ofLong(1);

    public FinalDay(
            LocalDate date,
            long budgetNanoUsd,
            SortedMap<String, Totals> totalsByExchange,
            Refused refused,
            long emptyDaysAfter) {
        this(date, budgetNanoUsd, totalsByExchange, refused, emptyDaysAfter, 0);
    }

    /** What its own bids' wins were charged. */
    public long ownChargedNanoUsd() {
        return totalsByExchange.values().stream()
                        .mapToLong(Totals::chargedNanoUsd)
                        .sum()
                - chargedEarlierNanoUsd;
    }

    void write(WireWriter out) {
        Totals.writeByExchange(out.number(budgetNanoUsd).number(emptyDaysAfter), totalsByExchange);
        if (out.fills() || !refused.equals(Refused.NONE)) {
            refused.write(out);
        }
        out.tagged(CHARGED_EARLIER, chargedEarlierNanoUsd);
    }

    static FinalDay read(LocalDate date, WireReader in) {
        long budgetNanoUsd = in.amount();
        long emptyDaysAfter = in.amount();
        return new FinalDay(
                date,
                budgetNanoUsd,
                Totals.readByExchange(in),
                Refused.read(in),
                emptyDaysAfter,
                in.tagged(CHARGED_EARLIER));
    }
}
