package org.tamberlane.books.state;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.GroupCommand.Amounts;
import org.tamberlane.books.history.CampaignChange.Budgets;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What a day keeps while it has write-offs of a restore.
 *
 * @param fromRow none of their rows lies before this in the win log
 * @param stated the budgets that an operator last gave for the day
 * @param groupsStated likewise its groups' budgets, as from {@link Format#KEPT_STATEMENTS}
 * @param bareFeesNanoUsd the unpaid fees of its wins that cost no media, as from {@link Format#RESTORED_FEES}
 */
public record Unsettled(
        Stage stage, long fromRow, @Nullable Budgets stated, List<Amounts> groupsStated, long bareFeesNanoUsd) {
    private static final Tag<Long> BARE_FEES = Tag.ofLong(1);

    /** The order is part of the format. Only a day that is {@link #CLOSED} can become final. */
    public enum Stage {
        /** A win has been written off since any statement. */
        AWAITED,
        /** Its wins are being charged. */
        STATED,
        /** What is still written off stays so. */
        CLOSED
    }

    Unsettled(Stage stage, long fromRow, @Nullable Budgets stated) {
        this(stage, fromRow, stated, List.of(), 0);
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

    /** What a day keeps once nothing is written off: its groups' figures, which bind later wins too. */
    @Nullable
    Unsettled oncePaid() {
        return groupsStated.isEmpty() ? null : new Unsettled(Stage.CLOSED, fromRow, null, groupsStated, 0);
    }

    /** Whether it is only that. Any other closed day has a statement. */
    boolean isPaid() {
        return stage == Stage.CLOSED && stated == null;
    }

    Unsettled at(Stage next) {
        return new Unsettled(next, fromRow, stated, groupsStated, bareFeesNanoUsd);
    }

    Unsettled statedAs(Budgets budgets) {
        return new Unsettled(Stage.STATED, fromRow, budgets, groupsStated, bareFeesNanoUsd);
    }

    /** A win from before its format was never added. */
    Unsettled plusBareFees(long nanoUsd) {
        return new Unsettled(stage, fromRow, stated, groupsStated, Math.max(0, bareFeesNanoUsd + nanoUsd));
    }

    /** With an operator's figure for one budget of a group, in place of any earlier one. */
    Unsettled with(GroupId group, int span, long nanoUsd) {
        SortedMap<GroupId, Amounts> byGroup = new TreeMap<>();
        groupsStated.forEach(
                each -> byGroup.put(each.group(), new Amounts(each.group(), new TreeMap<>(each.nanoUsdBySpan()))));
        byGroup.computeIfAbsent(group, _ -> new Amounts(group, new TreeMap<>()))
                .nanoUsdBySpan()
                .put(span, nanoUsd);
        return new Unsettled(stage, fromRow, stated, List.copyOf(byGroup.values()), bareFeesNanoUsd);
    }

    void write(WireWriter out) {
        out.choice(stage).number(fromRow).optional(stated, (item, budgets) -> budgets.write(item));
        out.records(groupsStated, Amounts::write).tagged(BARE_FEES, bareFeesNanoUsd);
    }

    static Unsettled read(WireReader in) {
        return new Unsettled(
                in.choice(Stage.values()),
                in.amount(),
                in.optional(Budgets::read),
                in.more() ? in.records(Amounts::read) : List.of(),
                in.tagged(BARE_FEES));
    }
}
