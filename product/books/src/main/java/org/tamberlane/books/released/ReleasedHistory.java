package org.tamberlane.books.released;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.history.CampaignChange;
import org.tamberlane.books.history.CampaignChange.Budgets;
import org.tamberlane.books.history.FinalDay;
import org.tamberlane.books.report.Refused;
import org.tamberlane.books.report.Totals;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * A campaign's history as formats 1 and 2 kept it, inside the snapshot. Replicas replay those formats' entries from
 * different snapshots, so it can move to the log only at the first entry of a newer format. Until then it stays
 * encoded, as it may have filled the heap that it came from.
 */
public final class ReleasedHistory {
    private record DayWithWins(LocalDate date, long budgetNanoUsd, SortedMap<String, Totals> totalsByExchange) {
        static DayWithWins read(WireReader in) {
            return new DayWithWins(LocalDate.ofEpochDay(in.number()), in.amount(), Totals.readByExchange(in));
        }

        static void write(WireWriter out, DayWithWins day) {
            Totals.writeByExchange(out.number(day.date.toEpochDay()).number(day.budgetNanoUsd), day.totalsByExchange);
        }
    }

    private byte[] days = {};
    private byte[] changes = {};

    /** From a page of format 1 or 2. */
    public static ReleasedHistory readReleased(WireReader in) {
        var history = new ReleasedHistory();
        history.days = in.bytes();
        var changes = new WireWriter();
        for (int left = in.index(); left > 0; left--) {
            writeChange(changes, readChange(in, null));
        }
        history.changes = changes.toBytes();
        return history;
    }

    public static ReleasedHistory read(WireReader in) {
        var history = new ReleasedHistory();
        history.days = in.bytes();
        history.changes = in.bytes();
        return history;
    }

    public void write(WireWriter out) {
        out.bytes(days).bytes(changes);
    }

    public void add(FinalDay day) {
        if (!day.totalsByExchange().isEmpty()) {
            List<DayWithWins> all = new ArrayList<>(daysWithWins());
            all.add(new DayWithWins(day.date(), day.budgetNanoUsd(), day.totalsByExchange()));
            days = new WireWriter()
                    .inFormat(Format.FIRST)
                    .list(all, DayWithWins::write)
                    .toBytes();
        }
    }

    public void add(CampaignChange change) {
        if (change.changesBudgets()) {
            var out = new WireWriter();
            writeChange(out, change);
            int end = changes.length;
            changes = Arrays.copyOf(changes, end + out.size());
            System.arraycopy(out.toBytes(), 0, changes, end, out.size());
        }
    }

    /** The changes that those formats would still hold, wherever they last dropped some: one is from before the date. */
    public List<CampaignChange> changesKeptFrom(LocalDate keptFrom) {
        List<CampaignChange> kept = new ArrayList<>();
        for (var in = new WireReader(changes); !in.atEnd(); ) {
            CampaignChange change =
                    readChange(in, kept.isEmpty() ? null : kept.getLast().budgets());
            if (change.day().isBefore(keptFrom)) {
                kept.clear();
                change = new CampaignChange(
                        change.version(),
                        change.actor(),
                        change.wallMillis(),
                        change.day(),
                        null,
                        change.budgets(),
                        List.of());
            }
            kept.add(change);
        }
        return kept;
    }

    /** The days from one date until just before another. A day without wins had the last budget set by then. */
    public List<FinalDay> days(LocalDate keptFrom, LocalDate until, List<CampaignChange> keptChanges) {
        NavigableMap<LocalDate, Long> budgets = new TreeMap<>();
        keptChanges.forEach(change -> budgets.put(change.day(), change.budgets().dailyNanoUsd()));
        Map<LocalDate, DayWithWins> withWins = new TreeMap<>();
        daysWithWins().forEach(day -> withWins.put(day.date, day));
        List<FinalDay> all = new ArrayList<>();
        for (LocalDate date = keptFrom; date.isBefore(until); date = date.plusDays(1)) {
            DayWithWins day = withWins.get(date);
            Map.Entry<LocalDate, Long> budget = budgets.floorEntry(date);
            if (day != null) {
                all.add(new FinalDay(date, day.budgetNanoUsd, day.totalsByExchange, Refused.NONE, 0));
            } else if (budget != null && !all.isEmpty() && all.getLast().budgetNanoUsd() == budget.getValue()) {
                FinalDay last = all.removeLast();
                all.add(new FinalDay(
                        last.date(),
                        last.budgetNanoUsd(),
                        last.totalsByExchange(),
                        Refused.NONE,
                        last.emptyDaysAfter() + 1));
            } else if (budget != null) {
                all.add(new FinalDay(date, budget.getValue(), new TreeMap<>(), Refused.NONE, 0));
            }
        }
        return all;
    }

    private List<DayWithWins> daysWithWins() {
        return days.length == 0
                ? List.of()
                : new WireReader(days).inFormat(Format.FIRST).list(DayWithWins::read);
    }

    private static void writeChange(WireWriter out, CampaignChange change) {
        out.number(change.version()).text(change.actor()).number(change.wallMillis());
        change.budgets().write(out.number(change.day().toEpochDay()));
    }

    private static CampaignChange readChange(WireReader in, @Nullable Budgets before) {
        return new CampaignChange(
                in.amount(),
                in.text(),
                in.amount(),
                LocalDate.ofEpochDay(in.number()),
                before,
                Budgets.read(in),
                List.of());
    }
}
