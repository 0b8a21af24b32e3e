package org.tamberlane.books.state;

import org.jspecify.annotations.Nullable;
import org.tamberlane.books.history.CampaignChange.Budgets;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What a day keeps while it has write-offs of a restore.
 *
 * @param fromRow none of their rows lies before this in the win log
 * @param stated the budgets that an operator last gave for the day
 */
public record Unsettled(Stage stage, long fromRow, @Nullable Budgets stated) {
    /** The order is part of the format. Only a day that is {@link #CLOSED} can become final. */
    public enum Stage {
        /** A win has been written off since any statement. */
        AWAITED,
        /** Its wins are being charged. */
        STATED,
        /** What is still written off stays so. */
        CLOSED
    }

    /** What the day's budget leaves. Held money counts, since its bids may yet win. With no statement, the one in force holds. */
    long dailyRoomNanoUsd(Day day) {
        return (stated == null ? day.budgetNanoUsd() : stated.dailyNanoUsd()) - day.committedNanoUsd();
    }

    long totalRoomNanoUsd(CampaignBook book) {
        Long total = stated == null ? null : stated.totalNanoUsd();
        return (total == null ? book.terms.totalNanoUsd() : total) - book.budget.lifetimeCommittedNanoUsd();
    }

    public long roomNanoUsd(CampaignBook book, Day day) {
        return Math.min(dailyRoomNanoUsd(day), totalRoomNanoUsd(book));
    }

    public boolean isLimitedByTotal(CampaignBook book, Day day) {
        return totalRoomNanoUsd(book) < dailyRoomNanoUsd(day);
    }

    /** A total budget that nobody has stated must not make a write-off final, as the restore may have lost its raise. */
    boolean mayClose(CampaignBook book, Day day) {
        return stage == Stage.STATED
                && stated != null
                && (stated.totalNanoUsd() != null || !isLimitedByTotal(book, day));
    }

    Unsettled at(Stage next) {
        return new Unsettled(next, fromRow, stated);
    }

    void write(WireWriter out) {
        out.choice(stage).number(fromRow).optional(stated, (item, budgets) -> budgets.write(item));
    }

    static Unsettled read(WireReader in) {
        return new Unsettled(in.choice(Stage.values()), in.amount(), in.optional(Budgets::read));
    }
}
