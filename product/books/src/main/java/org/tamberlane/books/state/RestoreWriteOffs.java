package org.tamberlane.books.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.history.CampaignChange;
import org.tamberlane.books.history.CampaignChange.Budgets;
import org.tamberlane.books.history.CampaignChange.Statement;
import org.tamberlane.books.history.History;
import org.tamberlane.books.state.Unsettled.Stage;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.books.wins.WinSink;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;

/**
 * Charges the wins that a restore left unpaid. The books can't know which budgets the lost ledger had, so an operator
 * states them. A win's own note says how it stands, so offering one twice, or the wrong one, charges nothing.
 */
final class RestoreWriteOffs {
    private final Timeline timeline;
    private final History history;
    private final CampaignTable campaigns;
    private final KnownWins known;
    private final WinTotals totals;

    RestoreWriteOffs(Timeline timeline, History history, CampaignTable campaigns, KnownWins known, WinTotals totals) {
        this.timeline = timeline;
        this.history = history;
        this.campaigns = campaigns;
        this.known = known;
        this.totals = totals;
    }

    void state(EpochCommand.StateBudgets command) {
        command.groups()
                .forEach(each -> each.nanoUsdBySpan().forEach((span, nanoUsd) -> keep(each.group(), span, nanoUsd)));
        for (Statement statement : command.statements()) {
            CampaignBook book = campaigns.byId().get(statement.campaign());
            Day day = book == null ? null : book.changeableDay(statement.epochDay());
            Unsettled before = day == null ? null : day.unsettled;
            if (book == null || day == null || before == null || before.isPaid()) {
                continue;
            }
            book.beforeChange();
            if (!command.closes()) {
                day.unsettled = before.statedAs(statement.budgets());
                record(command.actor(), statement, book);
            } else if (before.mayClose(book, day)) {
                day.unsettled = before.at(Stage.CLOSED);
            }
        }
    }

    /** Each day that a group's statement is about keeps it, until it is final. */
    private void keep(GroupId group, int span, long nanoUsd) {
        for (CampaignBook book : campaigns.groups.membersOf(group)) {
            for (Day day : book.recentDays()) {
                Unsettled before = day.unsettled;
                if (before != null && (span == GroupBalance.LIFETIME || span == day.epochDay())) {
                    book.beforeChange();
                    day.unsettled = before.with(group, span, nanoUsd);
                }
            }
        }
    }

    Result apply(EpochCommand.ChargeWriteOffs command, WinSink winLog) {
        List<GroupBook> shared = command.ceilings().stream()
                .map(each -> campaigns.groups.get(each.group()))
                .filter(group -> group != null && group.isShared())
                .toList();
        switch (command.step()) {
            case UNHELD -> charge(command, winLog);
            case HOLD -> shared.forEach(GroupBook::holdConclusions);
            case END_ROUNDS -> {
                shared.forEach(GroupBook::outdateShares);
                charge(command, winLog);
            }
            case CHARGE -> {
                if (!shared.stream().allMatch(group -> group.isHeldSince(command.heldAtMillis()))) {
                    return new Result.Late(timeline.ledgerMillis());
                }
                charge(command, winLog);
                if (command.wins().isEmpty()) {
                    shared.forEach(GroupBook::letHoldEnd);
                }
            }
        }
        return Result.DONE;
    }

    private void charge(EpochCommand.ChargeWriteOffs command, WinSink winLog) {
        var notice = new NoticeFields();
        Map<GroupId, Map<Integer, Long>> ceilings = new HashMap<>();
        command.ceilings().forEach(each -> ceilings.put(each.group(), each.nanoUsdBySpan()));
        command.wins().forEach(win -> charge(notice.set(win), ceilings, winLog));
        for (GroupCommand.Amounts ceiling : command.ceilings()) {
            GroupBook group = campaigns.groups.get(ceiling.group());
            if (group != null) {
                ceiling.nanoUsdBySpan().forEach(group::capOldShare);
            }
        }
    }

    private void charge(NoticeFields notice, Map<GroupId, Map<Integer, Long>> ceilings, WinSink winLog) {
        CampaignBook book = timeline.epochs.shareCampaignOf(notice) ? campaigns.get(notice.campaign()) : null;
        Day day = book == null ? null : book.changeableDay(notice.day());
        RecordedWin win = day == null ? null : writtenOff(notice, day);
        if (book != null
                && day != null
                && win != null
                && win.isWrittenOffByRestore()
                && win.unpaidNanoUsd() <= roomNanoUsd(book, day, ceilings)) {
            chargeInFull(notice, win, book, day, winLog);
        }
    }

    private static long roomNanoUsd(CampaignBook book, Day day, Map<GroupId, Map<Integer, Long>> ceilings) {
        Unsettled unsettled = day.unsettled;
        long room = unsettled == null ? 0 : unsettled.roomNanoUsd(book, day);
        for (GroupBook group : book.groups()) {
            for (int span : new int[] {day.epochDay(), GroupBalance.LIFETIME}) {
                Long ceiling =
                        ceilings.getOrDefault(group.group().id(), Map.of()).get(span);
                room = Math.min(
                        room,
                        ceiling == null
                                ? group.leftNanoUsd(span, false)
                                : Sums.left(ceiling, group.committedNanoUsd(span)));
            }
        }
        return room;
    }

    /** The bid's win, if this day shows it as written off for want of money, and it is surely on record only once. */
    private @Nullable RecordedWin writtenOff(NoticeFields notice, Day day) {
        WinState state = known.get(notice);
        RecordedWin win = state == null || state.doubtful() ? null : state.win();
        boolean isUnpaid = win != null
                && (win.isWrittenOffAsLate()
                        || (win.isWrittenOffByRestore() && timeline.format() >= Format.RESTORED_FEES));
        return win != null && isUnpaid && win.day() == notice.day() && totals.shows(day, win, notice) ? win : null;
    }

    private void chargeInFull(NoticeFields notice, RecordedWin before, CampaignBook book, Day day, WinSink winLog) {
        book.beforeChange();
        book.sums.chargeAboveBudget(book.row, day.row(), before.unpaidNanoUsd());
        RecordedWin after = before.chargedInFull();
        known.replace(notice, WinState.of(after, false, false));
        totals.logCorrection(notice, before, after, false, book, day, winLog);
    }

    private void record(String actor, Statement statement, CampaignBook book) {
        Budgets inForce = book.terms.budgets();
        var change = new CampaignChange(
                book.terms.version(),
                actor,
                timeline.editMillis(),
                book.today().date(),
                inForce,
                inForce,
                List.of(),
                statement);
        book.records.add(history, timeline.format(), book.number(), change);
    }

    /** After a restore at format 6, an edit charges those of its campaign's owed wins that now have room. */
    void chargeOwed(CampaignBook book, WinSink winLog) {
        timeline.restoreWait.owed.settle(book.number(), notice -> {
            Day day = book.changeableDay(notice.day());
            if (day == null || book.budget.uncommittedNanoUsd(day) == 0) {
                return day == null;
            }
            RecordedWin win = writtenOff(notice, day);
            boolean fits = win != null && win.unpaidNanoUsd() <= book.budget.uncommittedNanoUsd(day);
            if (win != null && fits) {
                chargeInFull(notice, win, book, day, winLog);
            }
            return win == null || fits;
        });
    }
}
