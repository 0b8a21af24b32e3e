package org.tamberlane.books.state;

import java.time.LocalDate;
import org.tamberlane.books.history.FinalDay;
import org.tamberlane.books.history.History;
import org.tamberlane.escrow.wire.Format;

/**
 * Pays for a win that comes after its day is final, from what that day's budgets left. The day's own line can't change, so a
 * later line shows the charge, and {@link LaterCharges} remembers whose budget has paid it. No line may be charged above its
 * budget, so the charge takes from that line's budgets too.
 */
final class FinalDays {
    private final Timeline timeline;
    private final History history;

    FinalDays(Timeline timeline, History history) {
        this.timeline = timeline;
        this.history = history;
    }

    /** Returns false, and charges nothing, unless the day is final and every budget over it and the line has that much left. */
    boolean charge(CampaignBook book, int epochDay, Day line, long nanoUsd) {
        if (!ownBudgetsCover(book, epochDay, line, nanoUsd)
                || nanoUsd > book.budget.uncommittedNanoUsd(line)
                || !book.groups().stream().allMatch(group -> group.hasUnspent(epochDay, nanoUsd, false))) {
            return false;
        }
        book.budget.chargeFinal(epochDay, line, nanoUsd);
        return true;
    }

    boolean ownBudgetsCover(CampaignBook book, int epochDay, Day line, long nanoUsd) {
        return hasRoom(book, line, nanoUsd) && hasLeft(book, epochDay, nanoUsd);
    }

    /** Whether the campaign's own budgets let this line show so much more. */
    boolean hasRoom(CampaignBook book, Day line, long nanoUsd) {
        return nanoUsd <= book.terms.totalNanoUsd() - book.budget.lifetimeCommittedNanoUsd()
                && nanoUsd <= line.budgetNanoUsd() - line.committedNanoUsd();
    }

    /** Whether the day is final, and has so much left of the campaign's own budget. */
    boolean hasLeft(CampaignBook book, int epochDay, long nanoUsd) {
        return timeline.format() >= Format.FINAL_DAYS_PAY
                && nanoUsd > 0
                && book.budget.later.knows(epochDay)
                && nanoUsd <= leftAtEndNanoUsd(book, epochDay) - book.budget.later.nanoUsd(epochDay);
    }

    /** It is far below zero unless the campaign has had that day, and that is final and within the history. */
    private long leftAtEndNanoUsd(CampaignBook book, int epochDay) {
        long unknown = -Day.MOST_WRITE_OFFS_NANO_USD;
        Day day = book.day(epochDay);
        if (day != null) {
            return day.isFinal(timeline.oldestStampMillis()) ? day.budgetNanoUsd() - day.ownChargedNanoUsd() : unknown;
        }
        FinalDay stored = book.records.recall(history, LocalDate.ofEpochDay(epochDay));
        return stored == null ? unknown : stored.budgetNanoUsd() - stored.ownChargedNanoUsd();
    }
}
