package org.tamberlane.books;

import java.util.List;
import org.tamberlane.books.command.GroupCommand.Amounts;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.campaign.GroupId;

/**
 * A day that is not final, and has write-offs of a restore.
 *
 * @param budgetNanoUsd the one that was last stated for it, or else the one in force
 * @param isLimitedByTotal whether the total budget leaves less than that
 * @param fromRow none of those wins lies before this in the win log
 * @param isClosed whether its budget has been stated since the last of them, so that it can become final
 * @param roomNanoUsd what its campaign's own budgets leave
 * @param groups those of its campaign's that have records
 * @param groupsStated the budgets that were last stated for those
 */
public record UnsettledDay(
        DaySpend spend,
        long budgetNanoUsd,
        boolean isLimitedByTotal,
        long fromRow,
        boolean isClosed,
        long roomNanoUsd,
        List<GroupId> groups,
        List<Amounts> groupsStated) {}
