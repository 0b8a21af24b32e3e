package org.tamberlane.books.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Zone;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The days of one campaign that can still change, and which of them is today. A date has one {@link Day}, so going back
 * to it after a wrong clock brings no new budget.
 */
final class Days {
    private final Sums sums;
    private final List<Day> byDate;
    private Day today;

    /** Open from shortly before midnight. */
    private @Nullable Day tomorrow;

    /** No date up to this one can be today again. */
    private int newestRemoved;

    /** The last of them is today. */
    Days(Sums sums, List<Day> oldestFirst) {
        this.sums = sums;
        byDate = new ArrayList<>(oldestFirst);
        today = byDate.getLast();
    }

    Day today() {
        return today;
    }

    @Nullable
    Day tomorrow() {
        return tomorrow;
    }

    /** The day that the current generation's accounts belong to. */
    Day leased() {
        return tomorrow == null ? today : tomorrow;
    }

    /** The one with the latest date. */
    Day last() {
        return byDate.getLast();
    }

    List<Day> all() {
        return Collections.unmodifiableList(byDate);
    }

    @Nullable
    Day get(int epochDay) {
        if (today.epochDay() == epochDay) {
            return today;
        }
        for (int i = byDate.size() - 1; i >= 0; i--) {
            if (byDate.get(i).epochDay() == epochDay) {
                return byDate.get(i);
            }
        }
        return null;
    }

    /** The last one before this date. */
    @Nullable
    Day before(int epochDay) {
        Day before = null;
        for (Day day : byDate) {
            before = day.epochDay() < epochDay ? day : before;
        }
        return before;
    }

    void setBudgetFromToday(long nanoUsd) {
        for (Day day : byDate) {
            if (day.epochDay() >= today.epochDay()) {
                day.setBudget(nanoUsd);
            }
        }
    }

    /** Opens the day that follows today, to share its money, unless it has been open before or today has a share to let go. */
    boolean openTomorrow(Day next) {
        if (next.epochDay() <= today.epochDay() || get(next.epochDay()) != null || today.earlier() != null) {
            return false;
        }
        tomorrow = add(next);
        next.setEarlier(today);
        today.sharedUntilStampMillis = Day.RUNNING;
        return true;
    }

    /**
     * Adds a date that other books had and these skipped or have yet to reach. It stays open for as long as the day
     * before it, so it is not added once that is past the horizon.
     */
    @Nullable
    Day openMissed(int epochDay, Zone zone, Timeline timeline) {
        Day before = before(epochDay);
        if (before == null || before.isPastHorizon(timeline.oldestStampMillis())) {
            return null;
        }
        Day missed = add(Day.on(sums, epochDay, zone, before.budgetNanoUsd()));
        missed.lastStampMillis = Math.min(before.lastStampMillis, timeline.bidStampMillis());
        missed.awaitLongStamp(before.lastLongStampMillis);
        missed.awaited = epochDay > today.epochDay();
        return missed;
    }

    /** Gives up tomorrow for now. All money must be recalled with it. */
    void closeTomorrow(long stampMillis) {
        if (tomorrow != null) {
            today.sharedUntilStampMillis = stampMillis;
            tomorrow.lastStampMillis = stampMillis;
            tomorrow.awaited = true;
            tomorrow = null;
        }
    }

    /** Makes a day today, or the one that its date already has. Unless that is tomorrow, all money must be recalled. */
    void enter(Day day, long wallMillis, long stampMillis) {
        closeTomorrow(stampMillis);
        today.lastStampMillis = stampMillis;
        Day known = get(day.epochDay());
        today = known == null ? add(day) : known;
        today.setBudget(day.budgetNanoUsd());
        today.endMillis = day.endMillis;
        today.lastStampMillis = Day.RUNNING;
        today.replan(wallMillis);
        byDate.forEach(each -> each.awaited = each.epochDay() > today.epochDay());
    }

    /**
     * The day to go back to now that the wall time has, if any. One that the campaign has had keeps its hours, whatever
     * its zone is now. A final day can't be, so it is one after those.
     */
    @Nullable
    Day dayToResume(Zone zone, Timeline timeline) {
        long wallMillis = timeline.wallMillis();
        Day known = null;
        for (Day day : byDate) {
            known = timeline.isSteady() && day.startMillis() <= wallMillis && wallMillis < day.endMillis ? day : known;
        }
        int lastFinal = timeline.format() >= Format.TRUE_DATES
                ? lastFinalDate(zone, timeline)
                : lastFinal(timeline.oldestStampMillis());
        long epochDay =
                Math.max(known == null ? zone.dateAt(wallMillis).toEpochDay() : known.epochDay(), lastFinal + 1L);
        if (epochDay >= today.epochDay()) {
            return null;
        }
        Day resumed = Day.on(sums, epochDay, zone, today.budgetNanoUsd());
        resumed.endMillis = known != null && known.epochDay() == epochDay ? known.endMillis : resumed.endMillis;
        return resumed;
    }

    /** The last that reports show as final. Skipped dates are final with the day before them, unless they may be false. */
    int lastFinalDate(Zone zone, Timeline timeline) {
        int last = lastFinal(timeline.oldestStampMillis());
        if (last == 0 || mayFollowLeap(last + 1, zone, timeline)) {
            return last;
        }
        return byDate.stream()
                .mapToInt(day -> day.epochDay() - 1)
                .filter(eve -> eve >= last)
                .findFirst()
                .orElse(last);
    }

    static boolean mayFollowLeap(int epochDay, Zone zone, Timeline timeline) {
        return timeline.leapFromMillis > 0
                && epochDay >= zone.dateAt(timeline.leapFromMillis).toEpochDay();
    }

    private int lastFinal(long oldestStampMillis) {
        int last = newestRemoved;
        for (Day day : byDate) {
            last = day.isFinal(oldestStampMillis) ? Math.max(last, day.epochDay()) : last;
        }
        return last;
    }

    /** Hands over the oldest days, each with the next, while they are final. Forgets unused false dates. */
    void removeFinal(long oldestStampMillis, Predicate<Day> hasAccounts, BiConsumer<Day, Day> onRemoved) {
        while (byDate.getFirst().isFinal(oldestStampMillis)
                && !hasAccounts.test(byDate.getFirst())
                && !isShared(byDate.getFirst())) {
            Day removed = byDate.removeFirst();
            newestRemoved = Math.max(0, removed.epochDay());
            onRemoved.accept(removed, byDate.getFirst());
            removed.close();
        }
        for (Day day : List.copyOf(byDate)) {
            if (day.awaited
                    && day.isPastHorizon(oldestStampMillis)
                    && day.earlier() == null
                    && day.heldNanoUsd() == 0
                    && !day.hasBills()
                    && !hasAccounts.test(day)
                    && !isShared(day)) {
                byDate.remove(day);
                day.close();
            }
        }
    }

    /** What the days' own records leave out. */
    void writeOrder(WireWriter out) {
        out.number(byDate.indexOf(today)).number(byDate.indexOf(tomorrow) + 1L);
        out.number(newestRemoved);
        out.list(byDate, (item, day) -> item.number(byDate.indexOf(day.earlier()) + 1L));
    }

    void readOrder(WireReader in) {
        today = byDate.get(in.index());
        tomorrow = optional(in.index());
        newestRemoved = in.index();
        List<Integer> earlier = in.list(WireReader::index);
        for (int i = 0; i < byDate.size(); i++) {
            byDate.get(i).setEarlier(optional(earlier.get(i)));
        }
        // Format 6 may have two numbers of a leap here, so a new field can't follow until format 7.
    }

    /** For books of the first formats, which did not note what they removed. */
    void ruleOutEarlierDates() {
        newestRemoved = Math.max(0, byDate.getFirst().epochDay() - 1);
    }

    /** Whether a later day's accounts still hold money for this one. */
    boolean isShared(Day day) {
        return byDate.stream().anyMatch(later -> Objects.equals(later.earlier(), day));
    }

    private @Nullable Day optional(int place) {
        return place == 0 ? null : byDate.get(place - 1);
    }

    private Day add(Day day) {
        byDate.add(day.open());
        byDate.sort(Comparator.comparingInt(Day::epochDay));
        return day;
    }
}
