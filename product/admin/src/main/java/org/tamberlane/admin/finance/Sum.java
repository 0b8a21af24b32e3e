package org.tamberlane.admin.finance;

import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.tamberlane.admin.http.Table;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.Events;
import org.tamberlane.books.report.MonthSpend;
import org.tamberlane.books.report.Refused;
import org.tamberlane.books.report.Totals;

/** The figures of a spend report's row, in nano-dollars. Over many campaigns, they can overflow a {@code long}. */
record Sum(
        BigInteger budget,
        BigInteger limit,
        BigInteger held,
        BigInteger heldLong,
        BigInteger charged,
        BigInteger aboveBid,
        BigInteger afterLoss,
        BigInteger afterWindow,
        BigInteger restore,
        long wins,
        long lateWins,
        BigInteger refused,
        BigInteger refusedEarlier,
        BigInteger chargedEarlier,
        Events events,
        BigInteger fees) {
    private static final List<String> LAST_COLUMNS = List.of("clicks", "conversions", "conversion_value", "fees");

    private static final List<String> SHARED_COLUMNS = List.of(
            "charged",
            "written_off",
            "written_off_above_bid",
            "written_off_after_loss",
            "written_off_after_window",
            "wins",
            "late_wins",
            "final");

    /** The columns of an exchange. A new one goes last in both lists, for readers that count them. */
    static final List<String> WIN_COLUMNS = Stream.of(SHARED_COLUMNS, List.of("written_off_restore"), LAST_COLUMNS)
            .flatMap(List::stream)
            .toList();

    static final List<String> COLUMNS = Stream.of(
                    List.of("budget", "limit", "held"),
                    SHARED_COLUMNS,
                    List.of("refused", "refused_earlier", "written_off_restore", "held_long", "charged_earlier"),
                    LAST_COLUMNS)
            .flatMap(List::stream)
            .toList();

    /** Wins that are grouped by their bids' times have no day of the books, and so are never final. */
    static final List<String> INVOICE_COLUMNS = Stream.concat(
                    Stream.of("cost"), WIN_COLUMNS.stream().filter(name -> !name.equals("final")))
            .toList();

    static Sum of(DaySpend spend) {
        return of(
                spend.budgetNanoUsd(),
                spend.limitNanoUsd(),
                spend.heldNanoUsd(),
                spend.heldLongNanoUsd(),
                spend.totals(),
                spend.chargedEarlierNanoUsd(),
                spend.refused());
    }

    static Sum of(Totals totals) {
        return of(0, 0, 0, 0, totals, 0, Refused.NONE);
    }

    static Sum of(MonthSpend spend) {
        Totals wins = spend.uncharged();
        return new Sum(
                spend.budget(),
                spend.limit(),
                BigInteger.ZERO,
                BigInteger.ZERO,
                spend.charged(),
                wins.aboveBidNanoUsd(),
                wins.afterLossNanoUsd(),
                wins.afterWindowNanoUsd(),
                wins.restoreNanoUsd(),
                wins.wins(),
                wins.lateWins(),
                spend.refused(),
                spend.refusedEarlier(),
                spend.chargedEarlier(),
                wins.events(),
                wins.feesNanoUsd());
    }

    private static Sum of(
            long budget, long limit, long held, long heldLong, Totals totals, long chargedEarlier, Refused refused) {
        return new Sum(
                BigInteger.valueOf(budget),
                BigInteger.valueOf(limit),
                BigInteger.valueOf(held),
                BigInteger.valueOf(heldLong),
                BigInteger.valueOf(totals.chargedNanoUsd()),
                totals.aboveBidNanoUsd(),
                totals.afterLossNanoUsd(),
                totals.afterWindowNanoUsd(),
                totals.restoreNanoUsd(),
                totals.wins(),
                totals.lateWins(),
                BigInteger.valueOf(refused.nanoUsd()),
                BigInteger.valueOf(refused.earlierNanoUsd()),
                BigInteger.valueOf(chargedEarlier),
                totals.events(),
                totals.feesNanoUsd());
    }

    Sum plus(Sum other) {
        return new Sum(
                budget.add(other.budget),
                limit.add(other.limit),
                held.add(other.held),
                heldLong.add(other.heldLong),
                charged.add(other.charged),
                aboveBid.add(other.aboveBid),
                afterLoss.add(other.afterLoss),
                afterWindow.add(other.afterWindow),
                restore.add(other.restore),
                wins + other.wins,
                lateWins + other.lateWins,
                refused.add(other.refused),
                refusedEarlier.add(other.refusedEarlier),
                chargedEarlier.add(other.chargedEarlier),
                events.plus(other.events),
                fees.add(other.fees));
    }

    /** With a group's own daily budget, if it has one, in place of the sum of its campaigns'. */
    Sum under(OptionalLong groupsBudget) {
        if (groupsBudget.isEmpty()) {
            return this;
        }
        BigInteger asked = BigInteger.valueOf(groupsBudget.getAsLong());
        return withBudget(asked, asked.max(charged.add(held)));
    }

    Sum withBudget(BigInteger otherBudget, BigInteger otherLimit) {
        return new Sum(
                otherBudget,
                otherLimit,
                held,
                heldLong,
                charged,
                aboveBid,
                afterLoss,
                afterWindow,
                restore,
                wins,
                lateWins,
                refused,
                refusedEarlier,
                chargedEarlier,
                events,
                fees);
    }

    /** Writes {@link #COLUMNS}. */
    void write(Table table, boolean isFinal) throws IOException {
        write(table, isFinal, true);
    }

    void write(Table table, boolean isFinal, boolean knowsLimit) throws IOException {
        table.money(budget);
        (knowsLimit ? table.money(limit) : table.text(null)).money(held);
        writeShared(table).flag(isFinal);
        table.money(refused)
                .money(refusedEarlier)
                .money(restore)
                .money(heldLong)
                .money(chargedEarlier);
        writeLast(table);
    }

    /** Writes {@link #WIN_COLUMNS}. */
    void writeWins(Table table, boolean isFinal) throws IOException {
        writeShared(table).flag(isFinal);
        writeLast(table.money(restore));
    }

    /** Writes {@link #INVOICE_COLUMNS}. */
    void writeInvoice(Table table) throws IOException {
        writeLast(writeShared(table.money(charged.subtract(fees).add(writtenOff())))
                .money(restore));
    }

    private void writeLast(Table table) throws IOException {
        table.number(events.clicks())
                .number(events.conversions())
                .money(events.valueNanoUsd())
                .money(fees);
    }

    private BigInteger writtenOff() {
        return aboveBid.add(afterLoss).add(afterWindow).add(restore);
    }

    private Table writeShared(Table table) throws IOException {
        return table.money(charged)
                .money(writtenOff())
                .money(aboveBid)
                .money(afterLoss)
                .money(afterWindow)
                .number(wins)
                .number(lateWins);
    }
}
