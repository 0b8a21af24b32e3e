package org.tamberlane.books.report;

import java.time.LocalDate;
import java.util.SortedMap;

/**
 * One campaign's money on one date of its time zone.
 *
 * @param budgetNanoUsd what was asked for
 * @param heldNanoUsd leased out, or bid and awaiting an outcome
 * @param heldLongNanoUsd the part of that which is for billing windows longer than the win window
 * @param chargedEarlierNanoUsd the part of what it is charged that is for wins of earlier, final days, less what those were
 *     refunded
 * @param isFinal whether the day can no longer change
 */
public record DaySpend(
        String campaign,
        String advertiser,
        LocalDate day,
        long budgetNanoUsd,
        long heldNanoUsd,
        long heldLongNanoUsd,
        SortedMap<String, Totals> totalsByExchange,
        long chargedEarlierNanoUsd,
        Refused refused,
        boolean isFinal) {

    public Totals totals() {
        return totalsByExchange.values().stream().reduce(Totals.NONE, Totals::plus);
    }

    /** The limit in force. After a cut below committed money, it follows that money down to the budget. */
    public long limitNanoUsd() {
        return Math.max(budgetNanoUsd, totals().chargedNanoUsd() + heldNanoUsd);
    }

    /** Whether it has neither budget nor money, as a deleted campaign's days have not. */
    public boolean isBlank() {
        return budgetNanoUsd == 0 && heldNanoUsd == 0 && totalsByExchange.isEmpty() && refused.equals(Refused.NONE);
    }
}
