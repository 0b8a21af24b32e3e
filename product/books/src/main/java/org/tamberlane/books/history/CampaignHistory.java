package org.tamberlane.books.history;

import it.unimi.dsi.fastutil.longs.LongList;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.Refused;

/**
 * One campaign's days and changes as of one moment. It is cheap to take from the books and any thread may keep it. Its
 * methods read the {@link HistoryLog}, so call them after letting go of the books.
 */
public final class CampaignHistory {
    private final HistoryLog log;
    private final long firstShown;
    private final Chain days;
    private final Chain changes;
    private final Chain replaced;
    private final boolean changesAreInOrder;
    private final @Nullable CampaignChange lastBudgetChange;
    private final LocalDate keptFrom;
    private final LocalDate lastFinal;
    private final List<DaySpend> recentDays;

    /** Tomorrow, once it has opened, and any date that a wrong clock opened. */
    private final List<DaySpend> laterDays;

    CampaignHistory(
            HistoryLog log,
            long firstShown,
            Chain days,
            Chain changes,
            Chain replaced,
            boolean changesAreInOrder,
            @Nullable CampaignChange lastBudgetChange,
            LocalDate keptFrom,
            LocalDate lastFinal,
            List<DaySpend> recentDays,
            List<DaySpend> laterDays) {
        this.log = log;
        this.firstShown = firstShown;
        this.days = days;
        this.changes = changes;
        this.replaced = replaced;
        this.changesAreInOrder = changesAreInOrder;
        this.lastBudgetChange = lastBudgetChange;
        this.keptFrom = keptFrom;
        this.lastFinal = lastFinal;
        this.recentDays = recentDays;
        this.laterDays = laterDays;
    }

    /** Earlier days are past the history. */
    public LocalDate keptFrom() {
        return keptFrom;
    }

    public DaySpend today() {
        return recentDays.getLast();
    }

    /** Those that are still in the books, and not in the log. */
    public List<DaySpend> recentDays() {
        return recentDays;
    }

    /** Empty if the campaign has not had that day, or it is past the history. */
    public Optional<DaySpend> spend(LocalDate day) {
        return spend(day, day).stream().findFirst();
    }

    /** The days that the campaign has had between two dates, both included, oldest first. */
    public List<DaySpend> spend(LocalDate from, LocalDate to) {
        LocalDate first = from.isAfter(keptFrom) ? from : keptFrom;
        NavigableMap<LocalDate, DaySpend> found = new TreeMap<>();
        if (first.isAfter(to)) {
            return List.of();
        }
        if (first.isBefore(recentDays.getFirst().day())) {
            days.find(log, firstShown, first, to, true).forEach(address -> {
                FinalDay day = Chain.readRecord(log, address, FinalDay::read);
                LocalDate date = day.date();
                var spend = new DaySpend(
                        today().campaign(),
                        today().advertiser(),
                        date,
                        day.budgetNanoUsd(),
                        0,
                        0,
                        day.totalsByExchange(),
                        day.chargedEarlierNanoUsd(),
                        day.refused(),
                        true);
                add(spend, date.plusDays(day.emptyDaysAfter() + 1), first, to, found);
            });
        }
        for (int i = 0; i < recentDays.size(); i++) {
            DaySpend day = recentDays.get(i);
            add(day, i + 1 < recentDays.size() ? recentDays.get(i + 1).day() : day.day(), first, to, found);
        }
        found.tailMap(today().day(), false).clear();
        laterDays.forEach(day -> found.put(day.day(), day));
        return List.copyOf(found.subMap(first, true, to, true).values());
    }

    /**
     * The changes that first applied between two dates, both included, oldest first. A change of budgets is there
     * for as long as the one that replaced it. Each is read when its turn comes, as it may hold two whole campaigns.
     */
    public Iterable<CampaignChange> changes(LocalDate from, LocalDate to) {
        LongList logged = changes.find(log, firstShown, from, to, changesAreInOrder);
        long firstVersion =
                logged.isEmpty() ? Long.MAX_VALUE : change(logged.getLong(0)).version();
        List<CampaignChange> expired = new ArrayList<>();
        if (firstShown > 0) {
            replaced.find(log, firstShown, from, to, changesAreInOrder)
                    .forEach(address -> expired.add(change(address)));
            if (lastBudgetChange != null
                    && !lastBudgetChange.day().isBefore(from)
                    && !lastBudgetChange.day().isAfter(to)) {
                expired.add(lastBudgetChange);
            }
            expired.removeIf(change -> change.version() >= firstVersion);
        }
        return () -> Stream.concat(expired.stream(), logged.longStream().mapToObj(this::change))
                .iterator();
    }

    /** The changes that are on record with all their settings, newest first. */
    public Iterable<CampaignChange> changesBackwards(LocalDate from, LocalDate to) {
        LongList logged = changes.find(log, firstShown, from, to, changesAreInOrder);
        return () -> logged.reversed().stream().map(this::change).iterator();
    }

    private CampaignChange change(long address) {
        return Chain.readRecord(log, address, CampaignChange::read);
    }

    /** Adds a day, and the empty ones between it and the next that the campaign had, which may be final with it. */
    private void add(
            DaySpend day, LocalDate next, LocalDate first, LocalDate last, NavigableMap<LocalDate, DaySpend> found) {
        found.put(day.day(), day);
        LocalDate date = day.day().isBefore(first) ? first : day.day().plusDays(1);
        for (; date.isBefore(next) && !date.isAfter(last); date = date.plusDays(1)) {
            found.put(
                    date,
                    new DaySpend(
                            day.campaign(),
                            day.advertiser(),
                            date,
                            day.budgetNanoUsd(),
                            0,
                            0,
                            new TreeMap<>(),
                            0,
                            Refused.NONE,
                            day.isFinal() && !date.isAfter(lastFinal)));
        }
    }
}
