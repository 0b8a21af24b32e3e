package org.tamberlane.books.wins;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.report.Events;
import org.tamberlane.books.report.Totals;
import org.tamberlane.campaign.Rates;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;

/**
 * One line of the win log: a win, an event, an addition to a live audience, or a correction of a win, whose amounts are differences. The rows of a campaign and day
 * sum exactly to its spend.
 *
 * @param campaign the campaign's id
 * @param recorded how the win stands after this row, with the notice's cost
 * @param corrected how it stood before, if this row is a correction
 * @param ledgerMillis when the row was recorded, or zero in the first formats
 */
public record WinRow(
        String campaign,
        Notice notice,
        RecordedWin recorded,
        @Nullable RecordedWin corrected,
        long ledgerMillis) {
    /** Whether the bid's price was still held when its win came. A late win is charged only from free money. */
    public enum Timing {
        IN_WINDOW,
        AFTER_LOSS,
        AFTER_WINDOW,
        /** A restore lost what was held for it, and the restored budgets had no room. Nothing says that it was late. */
        AFTER_RESTORE,
        /** It is too old to be told from a repeat, so it has no cost and is no win. */
        UNVERIFIED;

        public boolean isLate() {
            return this == AFTER_LOSS || this == AFTER_WINDOW;
        }
    }

    /** A win on its bid's day, with no more said of it than the first formats did. */
    public WinRow(String campaign, Notice notice, long chargedNanoUsd, Timing timing) {
        this(
                campaign,
                notice,
                RecordedWin.of(new NoticeFields().set(notice), notice.bid().day(), chargedNanoUsd, timing),
                null,
                0);
    }

    /** A click or a conversion, which is listed among the wins, on the day of its arrival and at no cost. */
    public static WinRow ofEvent(String campaign, Notice event, int day, long ledgerMillis) {
        return new WinRow(
                campaign, event, new RecordedWin(day, 0, 0, 0, Timing.IN_WINDOW, Notice.Kind.WIN), null, ledgerMillis);
    }

    public boolean isEvent() {
        return notice.kind().isEvent();
    }

    /** It has no campaign, bid or money, and only the feed of the stores of users may show it. */
    public boolean isAddition() {
        return notice.kind() == Notice.Kind.ADDITION;
    }

    /** By which reports date it: a win's bid, or an event's arrival. */
    public long timeMillis() {
        return isEvent() ? notice.timeMillis() : bid().timeMillis();
    }

    public Bid bid() {
        return notice.bid();
    }

    public Timing timing() {
        return recorded.timing();
    }

    /** The budget day of the bid, unless that was final before this row's notice reached the ledger. */
    public LocalDate day() {
        return LocalDate.ofEpochDay(recorded.day());
    }

    public boolean isCorrection() {
        return corrected != null;
    }

    public long costNanoUsd() {
        return recorded.costNanoUsd() - (corrected == null ? 0 : corrected.costNanoUsd());
    }

    /** As {@link #costNanoUsd}, in billionths of the currency that was bid in. */
    public long exchangeCostNanos() {
        return bid().foreign().exists()
                ? billedNanos(recorded) - (corrected == null ? 0 : billedNanos(corrected))
                : costNanoUsd();
    }

    /**
     * A correction must take back just what was listed. So where the books keep only the dollars of a win that may have one,
     * its bill is worked out from those. That is exact for a win at the bid or at zero.
     */
    private long billedNanos(RecordedWin win) {
        if (win.stated().billedNanos() > 0) {
            return win.stated().billedNanos();
        }
        return win.mayBeRepriced() || win.costNanoUsd() == 0
                ? Rates.scaleDown(bid().foreign().costNanos(), win.costNanoUsd(), bid().mediaNanoUsd())
                : notice.billedNanos();
    }

    public long chargedNanoUsd() {
        return recorded.chargedNanoUsd() - (corrected == null ? 0 : corrected.chargedNanoUsd());
    }

    /** The part of what it charges that is fees. */
    public long feesNanoUsd() {
        return recorded.feesNanoUsd() - (corrected == null ? 0 : corrected.feesNanoUsd());
    }

    public long writtenOffNanoUsd() {
        return costNanoUsd() - chargedNanoUsd() + feesNanoUsd();
    }

    /** As docs/finance.md lists them. */
    public List<String> flags() {
        List<String> flags = new ArrayList<>();
        if (isCorrection()) {
            flags.add("correction");
        }
        if (recorded.aboveBidNanoUsd() > 0) {
            flags.add("above_bid");
        }
        if (recorded.unpriced()) {
            flags.add("unpriced");
        }
        if (!isCorrection() && timing().isLate()) {
            flags.add("late");
        }
        if (!isCorrection() && timing() == Timing.AFTER_LOSS) {
            flags.add("after_loss");
        }
        if (timing() == Timing.AFTER_RESTORE) {
            flags.add("restore");
        }
        if (timing() == Timing.UNVERIFIED) {
            flags.add("unverified");
        }
        if (recorded.day() != bid().day()) {
            flags.add("after_final_day");
        }
        return flags;
    }

    /** What this row adds to its day. */
    public Totals totals() {
        if (isEvent()) {
            return Totals.NONE.with(Events.of(notice));
        }
        return corrected == null ? recorded.totals() : recorded.totals().minus(corrected.totals());
    }
}
