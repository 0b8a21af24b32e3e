package org.tamberlane.books.report;

import java.math.BigInteger;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The sum of some wins, in nano-dollars. What they cost is charged with fees or written off without, and no budget bounds the write-offs.
 * An amount is negative if corrections of earlier days' wins outweigh it.
 *
 * @param aboveBidNanoUsd written off because the price was above the bid
 * @param afterLossNanoUsd written off because the win followed a final loss, and free money did not cover it
 * @param afterWindowNanoUsd written off because the win came after its window, and free money did not cover it
 * @param restoreNanoUsd written off because the budgets of a restored backup did not cover it
 * @param lateWins those among {@code wins} that followed a final loss or came after their window, charged or not
 * @param events the clicks and conversions that came meanwhile, whose bids may be older
 * @param feesNanoUsd the part of what is charged that is fees
 */
public record Totals(
        long chargedNanoUsd,
        BigInteger aboveBidNanoUsd,
        BigInteger afterLossNanoUsd,
        BigInteger afterWindowNanoUsd,
        BigInteger restoreNanoUsd,
        long wins,
        long lateWins,
        Events events,
        BigInteger feesNanoUsd) {
    public static final Totals NONE = new Totals(0, 0, 0, 0, 0, 0);

    private static final Tag<Events> EVENTS = Events.tag(1);
    private static final Tag<BigInteger> FEES = feesTag(2);

    public Totals(
            long chargedNanoUsd,
            BigInteger aboveBidNanoUsd,
            BigInteger afterLossNanoUsd,
            BigInteger afterWindowNanoUsd,
            BigInteger restoreNanoUsd,
            long wins,
            long lateWins) {
        this(
                chargedNanoUsd,
                aboveBidNanoUsd,
                afterLossNanoUsd,
                afterWindowNanoUsd,
                restoreNanoUsd,
                wins,
                lateWins,
                Events.NONE,
                BigInteger.ZERO);
    }

    public Totals(
            long chargedNanoUsd,
            long aboveBidNanoUsd,
            long afterLossNanoUsd,
            long afterWindowNanoUsd,
            long wins,
            long lateWins) {
        this(
                chargedNanoUsd,
                BigInteger.valueOf(aboveBidNanoUsd),
                BigInteger.valueOf(afterLossNanoUsd),
                BigInteger.valueOf(afterWindowNanoUsd),
                BigInteger.ZERO,
                wins,
                lateWins);
    }

    public BigInteger writtenOffNanoUsd() {
        return aboveBidNanoUsd.add(uncoveredNanoUsd());
    }

    /** The write-offs for want of money, which count against the budgets. */
    public BigInteger uncoveredNanoUsd() {
        return afterLossNanoUsd.add(afterWindowNanoUsd).add(restoreNanoUsd);
    }

    public Totals withRestore(BigInteger nanoUsd) {
        return new Totals(
                chargedNanoUsd,
                aboveBidNanoUsd,
                afterLossNanoUsd,
                afterWindowNanoUsd,
                nanoUsd,
                wins,
                lateWins,
                events,
                feesNanoUsd);
    }

    public Totals with(Events others) {
        return new Totals(
                chargedNanoUsd,
                aboveBidNanoUsd,
                afterLossNanoUsd,
                afterWindowNanoUsd,
                restoreNanoUsd,
                wins,
                lateWins,
                others,
                feesNanoUsd);
    }

    public Totals withFees(BigInteger nanoUsd) {
        return new Totals(
                chargedNanoUsd,
                aboveBidNanoUsd,
                afterLossNanoUsd,
                afterWindowNanoUsd,
                restoreNanoUsd,
                wins,
                lateWins,
                events,
                nanoUsd);
    }

    static Tag<BigInteger> feesTag(int number) {
        return new Tag<>(number, BigInteger.ZERO, WireWriter::wideAmount, WireReader::wideAmount);
    }

    /** Whether it has clicks or conversions, and nothing of any win. */
    public boolean hasOnlyEvents() {
        return !events.isNone() && with(Events.NONE).equals(NONE);
    }

    public Totals plus(Totals other) {
        return new Totals(
                chargedNanoUsd + other.chargedNanoUsd,
                aboveBidNanoUsd.add(other.aboveBidNanoUsd),
                afterLossNanoUsd.add(other.afterLossNanoUsd),
                afterWindowNanoUsd.add(other.afterWindowNanoUsd),
                restoreNanoUsd.add(other.restoreNanoUsd),
                wins + other.wins,
                lateWins + other.lateWins,
                events.plus(other.events),
                feesNanoUsd.add(other.feesNanoUsd));
    }

    public boolean includes(Totals part) {
        return chargedNanoUsd >= part.chargedNanoUsd
                && feesNanoUsd.compareTo(part.feesNanoUsd) >= 0
                && aboveBidNanoUsd.compareTo(part.aboveBidNanoUsd) >= 0
                && afterLossNanoUsd.compareTo(part.afterLossNanoUsd) >= 0
                && afterWindowNanoUsd.compareTo(part.afterWindowNanoUsd) >= 0
                && restoreNanoUsd.compareTo(part.restoreNanoUsd) >= 0;
    }

    /** What a correction adds. Its parts may be negative. */
    public Totals minus(Totals other) {
        return new Totals(
                chargedNanoUsd - other.chargedNanoUsd,
                aboveBidNanoUsd.subtract(other.aboveBidNanoUsd),
                afterLossNanoUsd.subtract(other.afterLossNanoUsd),
                afterWindowNanoUsd.subtract(other.afterWindowNanoUsd),
                restoreNanoUsd.subtract(other.restoreNanoUsd),
                wins - other.wins,
                lateWins - other.lateWins,
                events.minus(other.events),
                feesNanoUsd.subtract(other.feesNanoUsd));
    }

    /** Its write-offs alone, without those that a correction takes back. */
    public Totals newWriteOffs() {
        return new Totals(
                0,
                aboveBidNanoUsd.max(BigInteger.ZERO),
                afterLossNanoUsd.max(BigInteger.ZERO),
                afterWindowNanoUsd.max(BigInteger.ZERO),
                restoreNanoUsd.max(BigInteger.ZERO),
                0,
                0);
    }

    public static void writeByExchange(WireWriter out, SortedMap<String, Totals> totalsByExchange) {
        out.records(totalsByExchange.entrySet(), (item, entry) -> {
            entry.getValue().write(item.text(entry.getKey()));
            entry.getValue().writeRestore(item);
            item.tagged(EVENTS, entry.getValue().events).tagged(FEES, entry.getValue().feesNanoUsd);
        });
    }

    public static SortedMap<String, Totals> readByExchange(WireReader in) {
        SortedMap<String, Totals> totalsByExchange = new TreeMap<>();
        for (int left = in.index(); left > 0; left--) {
            in.recordInto(item -> totalsByExchange.put(
                    item.text(),
                    read(item).readRestore(item).with(item.tagged(EVENTS)).withFees(item.tagged(FEES))));
        }
        return totalsByExchange;
    }

    /** Must end its record. */
    public void writeRestore(WireWriter out) {
        if (out.fills() || restoreNanoUsd.signum() != 0) {
            out.wideAmount(restoreNanoUsd);
        }
    }

    public Totals readRestore(WireReader in) {
        return in.more() ? withRestore(in.wideAmount()) : this;
    }

    /** All but the part that {@link #writeRestore} has. */
    public void write(WireWriter out) {
        out.number(chargedNanoUsd)
                .wideAmount(aboveBidNanoUsd)
                .wideAmount(afterLossNanoUsd)
                .wideAmount(afterWindowNanoUsd);
        out.number(wins).number(lateWins);
    }

    public static Totals read(WireReader in) {
        return new Totals(
                in.number(),
                in.wideAmount(),
                in.wideAmount(),
                in.wideAmount(),
                BigInteger.ZERO,
                in.amount(),
                in.amount());
    }
}
