package org.tamberlane.books.history;

import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.released.ReleasedHistory;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** What one campaign keeps of its history in memory, which does not grow: the heads of its chains in the log. */
public final class CampaignRecords {
    private Chain days = Chain.EMPTY;
    private Chain changes = Chain.EMPTY;
    private Chain replaced = Chain.EMPTY;

    /** Who set the budgets in force is known for good. */
    private @Nullable CampaignChange lastBudgetChange;

    private @Nullable ReleasedHistory released;

    public void add(History history, int format, int campaign, FinalDay day) {
        if (format < Format.RECORDS) {
            released().add(day);
            return;
        }
        days = days.add(history, format, Chain.Kind.DAY, campaign, day.date(), day::write);
    }

    public void add(History history, int format, int campaign, CampaignChange change) {
        if (format < Format.RECORDS) {
            released().add(change);
            return;
        }
        changes = changes.add(history, format, Chain.Kind.CHANGE, campaign, change.day(), change::write);
        if (change.changesBudgets()) {
            CampaignChange last = lastBudgetChange;
            if (last != null && !last.day().equals(change.day())) {
                replaced = replaced.add(history, format, Chain.Kind.REPLACED, campaign, last.day(), last::write);
            }
            lastBudgetChange = change.onlyBudgets();
        }
    }

    /** Moves what formats 1 and 2 kept in the snapshot to the log, with the days until the first that is not final. */
    public void migrate(History history, int format, int campaign, LocalDate keptFrom, LocalDate firstOpenDay) {
        if (released != null) {
            List<CampaignChange> kept = released.changesKeptFrom(keptFrom);
            kept.forEach(change -> add(history, format, campaign, change));
            released.days(keptFrom, firstOpenDay, kept).forEach(day -> add(history, format, campaign, day));
            released = null;
        }
    }

    /** For the thread that owns the books. Null if the campaign has not had that day, or it is not in the history. */
    public @Nullable FinalDay recall(History history, LocalDate date) {
        HistoryLog log = history.recalling();
        for (long address : days.find(log, history.firstShown(), date, date, true)) {
            FinalDay day = Chain.readRecord(log, address, FinalDay::read);
            if (day.date().equals(date)) {
                return day;
            }
        }
        return null;
    }

    /**
     * @param changesAreInOrder false if the time may have been taken back
     * @param recentDays those that are not yet in the log, oldest first
     */
    public CampaignHistory view(
            History history,
            boolean changesAreInOrder,
            LocalDate keptFrom,
            LocalDate lastFinal,
            List<DaySpend> recentDays,
            List<DaySpend> laterDays) {
        return new CampaignHistory(
                history.log(),
                history.firstShown(),
                days,
                changes,
                replaced,
                changesAreInOrder,
                lastBudgetChange,
                keptFrom,
                lastFinal,
                recentDays,
                laterDays);
    }

    public void write(WireWriter out) {
        Chain.write(out, days);
        Chain.write(out, changes);
        Chain.write(out, replaced);
        out.flag(lastBudgetChange != null);
        if (lastBudgetChange != null) {
            out.number(lastBudgetChange.day().toEpochDay())
                    .record(lastBudgetChange, (item, each) -> each.writeEdit(item));
        }
        out.flag(released != null);
        if (released != null) {
            released.write(out);
        }
    }

    /** Reads what {@link #write} wrote as a record, or what formats 1 and 2 have in its place. */
    public void read(WireReader in) {
        if (!in.more()) {
            released = ReleasedHistory.readReleased(in);
            return;
        }
        days = Chain.read(in);
        changes = Chain.read(in);
        replaced = Chain.read(in);
        if (in.flag()) {
            LocalDate day = LocalDate.ofEpochDay(in.number());
            lastBudgetChange = in.record(item -> CampaignChange.readEdit(day, item));
        }
        released = in.flag() ? ReleasedHistory.read(in) : null;
    }

    private ReleasedHistory released() {
        if (released == null) {
            released = new ReleasedHistory();
        }
        return released;
    }
}
