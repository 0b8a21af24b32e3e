package org.tamberlane.admin.finance;

import java.math.BigInteger;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.GroupDays;

/** A group's own daily budgets in one month. On the days that have one, it stands in place of its campaigns' budgets. */
final class OwnBudgets {
    private final long[] budgets;
    private final long[] committed;

    /** A bit for each day whose budget counts. */
    private int days;

    /** What those of the days were charged that are known only from the monthly totals. */
    private BigInteger totalled = BigInteger.ZERO;

    /** A bit for each of those days. */
    private int totalledDays;

    /** @param budgets for each day of the month */
    OwnBudgets(long[] budgets) {
        this.budgets = budgets;
        committed = new long[budgets.length];
    }

    /** Returns what a campaign's day adds to the line, beside these budgets. */
    Sum take(DaySpend spend) {
        int day = spend.day().getDayOfMonth() - 1;
        Sum sum = Sum.of(spend);
        if (budgets[day] == Limits.UNLIMITED) {
            return sum;
        }
        days |= 1 << day;
        committed[day] = sum.charged()
                .add(sum.held())
                .add(BigInteger.valueOf(committed[day]))
                .min(BigInteger.valueOf(Long.MAX_VALUE))
                .longValue();
        return sum.withBudget(BigInteger.ZERO, BigInteger.ZERO);
    }

    /** The same for a monthly total. */
    Sum take(Sum total, GroupDays part) {
        part.daysByBudget().forEach((budget, bits) -> {
            days |= bits;
            totalledDays |= bits;
            daysOf(bits).forEach(day -> budgets[day] = budget);
        });
        totalled = totalled.add(part.charged());
        return total.withBudget(
                total.budget().subtract(part.budget()), total.limit().subtract(part.limit()));
    }

    Sum addTo(Sum rest) {
        return rest.withBudget(
                rest.budget().add(sum(day -> budgets[day])),
                rest.limit().add(sum(day -> Math.max(budgets[day], committed[day]))));
    }

    /** False if the totalled charges could have passed a day's budget, as after a cut. The totals don't say whose they are. */
    boolean knowsLimit() {
        return daysOf(totalledDays)
                .allMatch(day ->
                        totalled.compareTo(BigInteger.valueOf(Math.max(0, budgets[day] - committed[day]))) <= 0);
    }

    private BigInteger sum(IntToLongFunction ofDay) {
        return daysOf(days).mapToLong(ofDay).mapToObj(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add);
    }

    private IntStream daysOf(int bits) {
        return IntStream.range(0, budgets.length).filter(day -> (bits & (1 << day)) != 0);
    }
}
