package org.tamberlane.books.state;

import java.time.LocalDate;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import org.tamberlane.books.command.Zone;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The dates that a group has ended, and has come back to by moving west. None gets more than the budget that it ended under. */
final class EndedDates {
    /** Two zones' dates differ by no more. */
    private static final int MOST_DAYS_APART = 2;

    private record End(long wallMillis, long budgetNanoUsd) {}

    private final SortedMap<Integer, End> byDay = new TreeMap<>();

    /** When the group came to its zone, or zero. A date that it skipped by moving east has not ended. */
    private long movedMillis;

    void leave(Zone zone, long wallMillis, IntToLongFunction budgetOfDay) {
        int today = (int) zone.dateAt(wallMillis).toEpochDay();
        byDay.headMap(today - 2 * MOST_DAYS_APART).clear();
        for (int day = Math.max(0, today - MOST_DAYS_APART); day < today; day++) {
            long endMillis = zone.startMillis(LocalDate.ofEpochDay(day + 1L));
            if (endMillis > movedMillis) {
                byDay.put(day, new End(endMillis, budgetOfDay.applyAsLong(day)));
            }
        }
        movedMillis = wallMillis;
    }

    /** The wall time may have gone back. */
    void forgetAfter(long wallMillis) {
        byDay.values().removeIf(end -> end.wallMillis > wallMillis);
        movedMillis = Math.min(movedMillis, wallMillis);
    }

    /** Hands over each epoch day with its budget. */
    void forEachFrom(int epochDay, BiConsumer<Integer, Long> action) {
        byDay.tailMap(epochDay).forEach((day, end) -> action.accept(day, end.budgetNanoUsd));
    }

    void write(WireWriter out) {
        out.number(movedMillis)
                .records(
                        byDay.entrySet(),
                        (item, each) -> item.number(each.getKey())
                                .number(each.getValue().wallMillis)
                                .number(each.getValue().budgetNanoUsd));
    }

    void read(WireReader in) {
        movedMillis = in.number();
        in.records(item -> Map.entry(item.index(), new End(item.number(), item.number())))
                .forEach(each -> byDay.put(each.getKey(), each.getValue()));
    }
}
