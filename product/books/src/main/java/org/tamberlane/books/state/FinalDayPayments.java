package org.tamberlane.books.state;

import java.util.List;
import org.tamberlane.books.wins.BidKey;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.books.wins.WinSink;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.TakenBy;

/**
 * Charges a final day's win that was written off because the line that showed it had no room. A correction does so on the
 * first line that has. A win's own note says how it stands, so none is charged twice.
 */
final class FinalDayPayments {
    /** For each step of ledger time. Each may read the history. */
    private static final int MOST_TRIES = 100;

    private final Timeline timeline;
    private final CampaignTable campaigns;
    private final UnpaidWins unpaid;
    private final KnownWins known;
    private final FinalDays finalDays;
    private final WinTotals totals;

    FinalDayPayments(
            Timeline timeline, CampaignTable campaigns, KnownWins known, FinalDays finalDays, WinTotals totals) {
        this.timeline = timeline;
        this.campaigns = campaigns;
        this.unpaid = campaigns.unpaid;
        this.known = known;
        this.finalDays = finalDays;
        this.totals = totals;
    }

    /** Takes a win that is surely on record only once, as a notice has just left it. */
    void note(NoticeFields notice, RecordedWin win, CampaignBook book) {
        if (isUnpaid(win, notice) && finalDays.hasLeft(book, notice.day(), win.unpaidNanoUsd())) {
            // It may wait for longer than a user's hash may be kept.
            Notice kept = notice.notice().in(TakenBy.NONE).withoutUsers();
            unpaid.add(book, new UnpaidWins.Win(kept, win.unpaidNanoUsd()));
        } else {
            unpaid.remove(book.number(), BidKey.of(notice));
        }
    }

    /** Follows each step of ledger time. */
    void payDue(WinSink winLog) {
        int tries = 0;
        for (UnpaidWins.Queue queue : unpaid.queues()) {
            CampaignBook book = campaigns.all().get(queue.campaign);
            if (timeline.doubtsDate() || timeline.restoreWait.holdsBack(queue.campaign)) {
                continue;
            }
            queue.startPassIfDue(book.today().epochDay(), timeline.ledgerMillis());
            for (int looks = 0; looks < MOST_TRIES && tries < MOST_TRIES; looks++) {
                tries += unpaid.refill(queue) ? 1 : 0;
                UnpaidWins.Win win = queue.next();
                if (win == null) {
                    break;
                }
                if (win.notice().bid().day()
                        < book.today().epochDay() - timeline.settings().historyDays()) {
                    unpaid.remove(queue.campaign, win.key());
                } else if (finalDays.hasRoom(book, book.today(), win.nanoUsd())) {
                    tries++;
                    tryToPay(win, queue, book, winLog);
                }
            }
        }
    }

    /** Follows a round's decision on one of the {@link DeferredWins}. */
    void afterRound(NoticeFields notice, WinSink winLog) {
        UnpaidWins.Queue queue = unpaid.of(notice.campaign());
        UnpaidWins.Win win = queue == null ? null : queue.get(BidKey.of(notice));
        if (queue != null && win != null) {
            CampaignBook book = campaigns.all().get(queue.campaign);
            if (finalDays.hasRoom(book, book.today(), win.nanoUsd())) {
                tryToPay(win, queue, book, winLog);
            }
        }
    }

    /** The campaign's own budgets have room for it today. */
    private void tryToPay(UnpaidWins.Win waiting, UnpaidWins.Queue queue, CampaignBook book, WinSink winLog) {
        NoticeFields notice = new NoticeFields().set(waiting.notice());
        WinState state = known.get(notice);
        RecordedWin win = state == null ? null : state.win();
        long nanoUsd = waiting.nanoUsd();
        if (win == null || win.unpaidNanoUsd() != nanoUsd || !finalDays.hasLeft(book, notice.day(), nanoUsd)) {
            unpaid.remove(queue.campaign, waiting.key());
            return;
        }
        List<Integer> days = List.of(book.today().epochDay(), notice.day());
        boolean needsRound = campaigns.groups.defersWins()
                && !days.stream().allMatch(day -> book.membership.sharesCover(day, nanoUsd));
        if (needsRound && campaigns.groups.deferred().defer(notice, book, days, nanoUsd)) {
            return;
        }
        if (finalDays.charge(book, notice.day(), book.today(), nanoUsd)) {
            unpaid.remove(queue.campaign, waiting.key());
            log(notice, win, book, winLog);
        } else if (!book.groups().stream().allMatch(group -> group.mayHaveLeft(notice.day(), nanoUsd))) {
            unpaid.remove(queue.campaign, waiting.key());
        } else if (needsRound) {
            // The others would each take a round to hear the same.
            queue.endPass();
        }
    }

    /** The write-off stops counting against the total budget, and against today's if it was today's. */
    private void log(NoticeFields notice, RecordedWin before, CampaignBook book, WinSink winLog) {
        Day line = book.today();
        RecordedWin after = before.chargedInFull().on(line.epochDay());
        boolean isOfLine = before.day() == line.epochDay() && totals.shows(line, before, notice);
        known.replace(notice, WinState.of(after, false, false));
        totals.logCorrection(notice, before, after, !isOfLine, book, line, winLog);
        if (!isOfLine) {
            book.budget.repayWriteOff(before.uncoveredNanoUsd());
        }
    }

    private static boolean isUnpaid(RecordedWin win, NoticeFields notice) {
        return win.isWrittenOffAsLate() && win.day() != notice.day();
    }
}
