package org.tamberlane.books.report;

import java.math.BigInteger;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The days of a {@link MonthSpend} on which its order, or its advertiser, had a daily budget of its own. Amounts are nano-dollars.
 *
 * @param daysByBudget for each such budget, a bit for each day of the month that had it
 * @param budget the campaigns' own on those days, as are {@code limit} and {@code charged}
 */
public record GroupDays(Map<Long, Integer> daysByBudget, BigInteger budget, BigInteger limit, BigInteger charged) {
    public static final GroupDays NONE = new GroupDays(Map.of(), BigInteger.ZERO, BigInteger.ZERO, BigInteger.ZERO);

    static GroupDays of(LocalDate date, long groupsBudget, MonthSpend day) {
        return new GroupDays(
                Map.of(groupsBudget, 1 << (date.getDayOfMonth() - 1)), day.budget(), day.limit(), day.charged());
    }

    GroupDays plus(GroupDays other) {
        if (other.equals(NONE)) {
            return this;
        }
        Map<Long, Integer> days = new HashMap<>(daysByBudget);
        other.daysByBudget.forEach((amount, bits) -> days.merge(amount, bits, (some, more) -> some | more));
        return new GroupDays(
                Map.copyOf(days), budget.add(other.budget), limit.add(other.limit), charged.add(other.charged));
    }

    void write(WireWriter out) {
        out.number(daysByBudget.size());
        new TreeMap<>(daysByBudget).forEach((amount, bits) -> out.number(amount).number(bits));
        out.wideAmount(budget).wideAmount(limit).wideAmount(charged);
    }

    static GroupDays read(WireReader in) {
        Map<Long, Integer> days = new HashMap<>();
        for (int left = in.index(); left > 0; left--) {
            days.put(in.number(), (int) in.number());
        }
        return new GroupDays(Map.copyOf(days), in.wideAmount(), in.wideAmount(), in.wideAmount());
    }
}
