package org.tamberlane.books.state;

import java.time.LocalDate;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.books.WinRow;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.report.Totals;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** One campaign's budget and money on one date. Amounts are nano-dollars, and times are wall times. */
public final class Day {
    private static final long RUNNING = Long.MAX_VALUE;

    private final int epochDay;
    private final long startMillis;
    private final SortedMap<String, Totals> totalsByExchange = new TreeMap<>();
    long endMillis;
    long budgetNanos;
    long chargedNanos;
    long heldNanos;
    long usedNanos;
    long resolvedNanos;
    long lapsedNanos;
    long replannedMillis;
    long chargedWhenReplannedNanos;

    /** The newest stamp that a bid of this day can carry. */
    long lastStampMillis = RUNNING;

    Day(int epochDay, long startMillis, long endMillis, long budgetNanos) {
        this.epochDay = epochDay;
        this.startMillis = startMillis;
        this.endMillis = endMillis;
        this.budgetNanos = budgetNanos;
        this.replannedMillis = startMillis;
    }

    /** The day that a wall time falls in. */
    static Day at(long wallMillis, Zone zone, long budgetNanos) {
        LocalDate date = zone.dateAt(wallMillis);
        return new Day(
                Math.toIntExact(date.toEpochDay()),
                zone.startMillis(date),
                zone.startMillis(date.plusDays(1)),
                budgetNanos);
    }

    public LocalDate date() {
        return LocalDate.ofEpochDay(epochDay);
    }

    public int epochDay() {
        return epochDay;
    }

    public long startMillis() {
        return startMillis;
    }

    public long endMillis() {
        return endMillis;
    }

    public long budgetNanos() {
        return budgetNanos;
    }

    public long chargedNanos() {
        return chargedNanos;
    }

    /** Leased out, or bid and awaiting an outcome. */
    public long heldNanos() {
        return heldNanos;
    }

    public long committedNanos() {
        return chargedNanos + heldNanos;
    }

    /** All that brokers have reported as bid, which lags by a few seconds. */
    public long usedNanos() {
        return usedNanos;
    }

    /** The reserved amounts of the bids that had a win or a final loss within their window. */
    public long resolvedNanos() {
        return resolvedNanos;
    }

    /** The reserved amounts of the bids that had no notice within their window. */
    public long lapsedNanos() {
        return lapsedNanos;
    }

    /** When the day began, the campaign last opened, or its budgets last changed, whichever is latest. */
    public long replannedMillis() {
        return replannedMillis;
    }

    public long chargedWhenReplannedNanos() {
        return chargedWhenReplannedNanos;
    }

    /** A copy. */
    public SortedMap<String, Totals> totalsByExchange() {
        return new TreeMap<>(totalsByExchange);
    }

    /** Whether nothing is held, and any further notice would be past the horizon. */
    public boolean isFinal(long oldestStampMillis) {
        return heldNanos == 0 && lastStampMillis < oldestStampMillis;
    }

    boolean hasWins() {
        return !totalsByExchange.isEmpty();
    }

    void count(WinRow win) {
        totalsByExchange.merge(win.bid().exchange(), win.totals(), Totals::plus);
    }

    void replan(long wallMillis) {
        replannedMillis = wallMillis;
        chargedWhenReplannedNanos = chargedNanos;
    }

    void write(WireWriter out) {
        out.number(epochDay).number(startMillis).number(endMillis).number(budgetNanos);
        out.number(chargedNanos)
                .number(heldNanos)
                .number(usedNanos)
                .number(resolvedNanos)
                .number(lapsedNanos);
        out.number(replannedMillis).number(chargedWhenReplannedNanos).number(lastStampMillis);
        FinalDay.writeTotals(out, totalsByExchange);
    }

    static Day read(WireReader in) {
        var day = new Day((int) in.number(), in.number(), in.number(), in.amount());
        day.chargedNanos = in.amount();
        day.heldNanos = in.amount();
        day.usedNanos = in.amount();
        day.resolvedNanos = in.amount();
        day.lapsedNanos = in.amount();
        day.replannedMillis = in.number();
        day.chargedWhenReplannedNanos = in.amount();
        day.lastStampMillis = in.amount();
        day.totalsByExchange.putAll(FinalDay.readTotals(in));
        return day;
    }
}
