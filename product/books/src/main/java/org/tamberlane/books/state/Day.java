package org.tamberlane.books.state;

import java.math.BigInteger;
import java.time.LocalDate;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.PlanMark;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.Refused;
import org.tamberlane.books.report.Totals;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * One campaign's budget and money on one date. Amounts are nano-dollars, and times are wall times. What was used,
 * resolved and lapsed may pass the budget many times over, and wraps around as an account's totals do.
 */
public final class Day {
    static final long RUNNING = Long.MAX_VALUE;

    /** Twice the largest budget, so that the sum of two does not overflow. */
    static final long MOST_WRITE_OFFS_NANO_USD = 2_000_000_000_000_000_000L;

    private static final Tag<Long> CHARGED_EARLIER = Tag.ofLong(1);
    private static final Tag<Long> KEPT_DOUBTED = Tag.ofLong(2);

    private final int epochDay;
    private final long startMillis;
    private final Sums sums;

    /** Of its {@link Sums}, which it has while it is one of a campaign's days. */
    private int row = Arena.NONE;

    final ExchangeTotals totals = new ExchangeTotals();

    /** What corrections took back from wins that this day does not pay for. Reports subtract it, and its budget does not. */
    final ExchangeTotals credits = new ExchangeTotals();

    /** See {@link DaySpend#chargedEarlierNanoUsd}. */
    private long chargedEarlierNanoUsd;

    private Refused refused = Refused.NONE;
    private long doubtedNanoUsd;

    /** The part of that which is also held, as {@link KeptMoney}. It must not count twice. */
    private long keptDoubtedNanoUsd;

    /** Null unless a restore has written off some of its wins. */
    @Nullable
    Unsettled unsettled;

    long endMillis;
    private long budgetNanoUsd;
    long replannedMillis;
    long chargedWhenReplannedNanoUsd;

    @Nullable
    PlanMark planMark;

    /** The newest stamp that a bid of this day can carry. */
    long lastStampMillis = RUNNING;

    /** The same for its bids in long billing windows, as far as they are known. The others' money is still held. */
    long lastLongStampMillis;
    /** The part of {@link KeptMoney} that is for those. */
    long keptLongNanoUsd;
    /** Whether it was open, and its date is still to come. */
    boolean awaited;

    /** The day before, while bids of that day may have been made with the money of this one's accounts. */
    private @Nullable Day earlier;

    /** The part of the held money that is in the next day's accounts, and so is held on both days. */
    long sharedNanoUsd;

    /** The newest stamp under which the next day's accounts may bid for this one. */
    long sharedUntilStampMillis;

    private Day(Sums sums, int epochDay, long startMillis, long endMillis, long budgetNanoUsd) {
        this.sums = sums;
        this.epochDay = epochDay;
        this.startMillis = startMillis;
        this.endMillis = endMillis;
        this.budgetNanoUsd = budgetNanoUsd;
        this.replannedMillis = startMillis;
    }

    /** The day that a wall time falls in. */
    static Day at(Sums sums, long wallMillis, Zone zone, long budgetNanoUsd) {
        return on(sums, zone.dateAt(wallMillis).toEpochDay(), zone, budgetNanoUsd);
    }

    static Day on(Sums sums, long epochDay, Zone zone, long budgetNanoUsd) {
        LocalDate date = LocalDate.ofEpochDay(epochDay);
        return new Day(
                sums,
                Math.toIntExact(date.toEpochDay()),
                zone.startMillis(date),
                zone.startMillis(date.plusDays(1)),
                budgetNanoUsd);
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

    public long budgetNanoUsd() {
        return budgetNanoUsd;
    }

    public long chargedNanoUsd() {
        return sums.rows.get(row, Sums.CHARGED);
    }

    /** Leased out, or bid and awaiting an outcome. */
    public long heldNanoUsd() {
        return sums.rows.get(row, Sums.HELD);
    }

    public long committedNanoUsd() {
        return chargedNanoUsd() + heldNanoUsd();
    }

    /** All that brokers have reported as bid, which lags by a few seconds. */
    public long usedNanoUsd() {
        return sums.rows.get(row, Sums.USED);
    }

    /** The reserved amounts of the bids that had a win or a final loss within their window. */
    public long resolvedNanoUsd() {
        return sums.rows.get(row, Sums.RESOLVED);
    }

    /** The reserved amounts of the bids that had no notice within their window. */
    public long lapsedNanoUsd() {
        return sums.rows.get(row, Sums.LAPSED);
    }

    public long wins() {
        return totals.wins();
    }

    /** When the day began, or the campaign last opened or needed another plan, as every edit did before format 4. */
    public long replannedMillis() {
        return replannedMillis;
    }

    /** Whether its plan began under clocks that were ahead, and the shard's format lets it start again. */
    public boolean needsPlanRestart(Timeline timeline) {
        return replannedMillis > Math.max(startMillis, timeline.wallMillis())
                && timeline.format() >= Format.DATE_RETURNS;
    }

    public long chargedWhenReplannedNanoUsd() {
        return chargedWhenReplannedNanoUsd;
    }

    public @Nullable PlanMark planMark() {
        return planMark;
    }

    /** A copy. */
    public SortedMap<String, Totals> totalsByExchange() {
        SortedMap<String, Totals> all = totals.toMap();
        credits.toMap()
                .forEach((exchange, credit) ->
                        all.put(exchange, totals.get(exchange).minus(credit)));
        return all;
    }

    public @Nullable Unsettled unsettled() {
        return unsettled;
    }

    long lastLongStampMillis() {
        return lastLongStampMillis;
    }

    public long chargedEarlierNanoUsd() {
        return chargedEarlierNanoUsd;
    }

    /** What its own bids' wins have been charged. */
    long ownChargedNanoUsd() {
        return chargedNanoUsd() - Math.max(0, chargedEarlierNanoUsd);
    }

    /** Returns how much more that takes of its budget, which gains nothing by a credit for another day. */
    long addChargedEarlier(long nanoUsd) {
        long before = Math.max(0, chargedEarlierNanoUsd);
        chargedEarlierNanoUsd += nanoUsd;
        return Math.max(0, chargedEarlierNanoUsd) - before;
    }

    public Refused refused() {
        return refused;
    }

    /** What the bids of its unpriced wins reserved beyond their prices. It counts against the budgets as a late write-off does. */
    public long doubtedNanoUsd() {
        return doubtedNanoUsd;
    }

    /** Whether nothing is held or awaits an operator, and any further notice would be past the horizon. */
    public boolean isFinal(long oldestStampMillis) {
        return isPastHorizon(oldestStampMillis)
                && heldNanoUsd() == 0
                && (unsettled == null || unsettled.stage() == Unsettled.Stage.CLOSED)
                && !awaited;
    }

    boolean isPastHorizon(long oldestStampMillis) {
        return lastStampMillis < oldestStampMillis && lastLongStampMillis < oldestStampMillis;
    }

    void awaitLongStamp(long stampMillis) {
        lastLongStampMillis = Math.max(lastLongStampMillis, stampMillis);
    }

    int row() {
        return row;
    }

    /** Gives it its sums. */
    Day open() {
        row = sums.add(epochDay);
        setBudget(budgetNanoUsd);
        return this;
    }

    void setBudget(long nanoUsd) {
        budgetNanoUsd = nanoUsd;
        sums.rows.set(row, Sums.BUDGET, nanoUsd);
    }

    void close() {
        sums.remove(row);
        row = Arena.NONE;
    }

    @Nullable
    Day earlier() {
        return earlier;
    }

    void setEarlier(@Nullable Day day) {
        earlier = day;
        sums.rows.setInt(row, Sums.SHARES, day == null ? 0 : 1);
    }

    /** For money that is held on another day too, or was. */
    void setHeld(long nanoUsd) {
        sums.rows.set(row, Sums.HELD, nanoUsd);
    }

    void setShared(long nanoUsd) {
        setHeld(heldNanoUsd() + nanoUsd - sharedNanoUsd);
        sharedNanoUsd = nanoUsd;
    }

    void addRefused(long nanoUsd, long earlierNanoUsd) {
        refused = new Refused(
                Math.max(0, boundedSum(refused.nanoUsd(), nanoUsd)),
                boundedSum(refused.earlierNanoUsd(), earlierNanoUsd));
        sumLateWriteOffs();
    }

    void addDoubted(long nanoUsd) {
        doubtedNanoUsd = Math.max(0, boundedSum(doubtedNanoUsd, nanoUsd));
        sumLateWriteOffs();
    }

    void addKeptDoubted(long nanoUsd) {
        keptDoubtedNanoUsd += nanoUsd;
        sumLateWriteOffs();
    }

    /** What its unpriced wins count for beyond their price and the money that is held for them. */
    public long unheldDoubtedNanoUsd() {
        return Math.max(0, doubtedNanoUsd - keptDoubtedNanoUsd);
    }

    private static long boundedSum(long nanoUsd, long moreNanoUsd) {
        long most = MOST_WRITE_OFFS_NANO_USD;
        return Math.clamp(nanoUsd + Math.clamp(moreNanoUsd, -most, most), -most, most);
    }

    /** Whether any win counts on it. */
    boolean hasWins() {
        return !totals.toMap().values().stream().allMatch(Totals::hasOnlyEvents) || !refused.equals(Refused.NONE);
    }

    /** Whether any win, click or conversion counts on it. */
    boolean hasBills() {
        return totals.size() > 0 || !refused.equals(Refused.NONE);
    }

    /** Must follow each change of what its totals show as written off for want of money. */
    void sumLateWriteOffs() {
        Totals all = totals.toMap().values().stream().reduce(Totals.NONE, Totals::plus);
        BigInteger late = all.uncoveredNanoUsd().add(BigInteger.valueOf(refused.nanoUsd() + unheldDoubtedNanoUsd()));
        if (unsettled != null && all.restoreNanoUsd().signum() == 0 && unsettled.bareFeesNanoUsd() == 0) {
            unsettled = unsettled.oncePaid();
        }
        sums.rows.set(
                row,
                Sums.LATE_WRITE_OFFS,
                late.min(BigInteger.valueOf(MOST_WRITE_OFFS_NANO_USD)).longValueExact());
    }

    void replan(long wallMillis) {
        replannedMillis = wallMillis;
        chargedWhenReplannedNanoUsd = chargedNanoUsd();
    }

    void write(WireWriter out) {
        out.number(epochDay).number(startMillis).number(endMillis).number(budgetNanoUsd);
        out.number(chargedNanoUsd()).number(heldNanoUsd());
        out.number(usedNanoUsd()).number(resolvedNanoUsd()).number(lapsedNanoUsd());
        out.number(replannedMillis).number(chargedWhenReplannedNanoUsd).number(lastStampMillis);
        Totals.writeByExchange(out, totals.toMap());
        out.flag(awaited).number(sharedNanoUsd).number(sharedUntilStampMillis);
        out.optional(planMark, PlanMark::write);
        Totals.writeByExchange(out, credits.toMap());
        refused.write(out);
        out.number(0).number(0).optional(unsettled, (item, each) -> each.write(item));
        out.number(lastLongStampMillis).number(keptLongNanoUsd).number(doubtedNanoUsd);
        out.tagged(CHARGED_EARLIER, chargedEarlierNanoUsd);
        out.tagged(KEPT_DOUBTED, keptDoubtedNanoUsd);
    }

    static Day read(WireReader in, Sums sums) {
        Day day = new Day(sums, (int) in.number(), in.number(), in.number(), in.amount()).open();
        sums.rows.set(day.row, Sums.CHARGED, in.amount());
        sums.rows.set(day.row, Sums.HELD, in.amount());
        sums.rows.set(day.row, Sums.USED, in.number());
        sums.rows.set(day.row, Sums.RESOLVED, in.number());
        sums.rows.set(day.row, Sums.LAPSED, in.number());
        day.replannedMillis = in.number();
        day.chargedWhenReplannedNanoUsd = in.amount();
        day.lastStampMillis = in.amount();
        Totals.readByExchange(in).forEach(day.totals::add);
        day.sumLateWriteOffs();
        if (in.more()) {
            day.awaited = in.flag();
            day.sharedNanoUsd = in.amount();
            day.sharedUntilStampMillis = in.amount();
        }
        day.planMark = in.more() ? in.optional(PlanMark::read) : null;
        if (in.more()) {
            Totals.readByExchange(in).forEach(day.credits::add);
            day.refused = Refused.read(in);
            day.sumLateWriteOffs();
        }
        if (in.more()) {
            // Format 6 noted here when a false date was used, and for how much.
            var _ = in.amount();
            var _ = in.amount();
        }
        if (in.more()) {
            day.unsettled = in.optional(Unsettled::read);
            day.lastLongStampMillis = in.amount();
            day.keptLongNanoUsd = in.amount();
            day.addDoubted(in.more() ? in.amount() : 0);
        }
        day.chargedEarlierNanoUsd = in.tagged(CHARGED_EARLIER);
        day.addKeptDoubted(in.tagged(KEPT_DOUBTED));
        return day;
    }
}
