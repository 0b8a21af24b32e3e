package org.tamberlane.books.state;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.books.report.Totals;

/** One day's {@link Totals} for each exchange. A win that is charged in time and in full changes only two numbers. */
final class ExchangeTotals {
    private static final String[] NO_NAMES = {};
    private static final long[] NO_SUMS = {};
    private static final Totals[] NO_TOTALS = {};

    /** Interned, so that the names which all days compare with are few and stay in the processor's cache. */
    private String[] names = NO_NAMES;

    /** For each name, the money and the count of such wins. */
    private long[] plain = NO_SUMS;

    /** The fees among that money. It ends with the last name that has any. */
    private long[] plainFees = NO_SUMS;

    private Totals[] others = NO_TOTALS;

    int size() {
        return names.length;
    }

    boolean has(String exchange) {
        return placeOf(exchange) >= 0;
    }

    Totals get(String exchange) {
        int place = placeOf(exchange);
        return place < 0 ? Totals.NONE : at(place);
    }

    SortedMap<String, Totals> toMap() {
        SortedMap<String, Totals> all = new TreeMap<>();
        for (int place = 0; place < names.length; place++) {
            all.put(names[place], at(place));
        }
        return all;
    }

    long wins() {
        long wins = 0;
        for (int place = 0; place < names.length; place++) {
            wins += plain[2 * place + 1] + others[place].wins();
        }
        return wins;
    }

    void addPlainWin(String exchange, long chargedNanoUsd, long feesNanoUsd) {
        int place = open(exchange);
        plain[2 * place] += chargedNanoUsd;
        plain[2 * place + 1]++;
        if (feesNanoUsd != 0) {
            plainFees = place < plainFees.length ? plainFees : Arrays.copyOf(plainFees, place + 1);
            plainFees[place] += feesNanoUsd;
        }
    }

    void add(String exchange, Totals more) {
        int place = open(exchange);
        others[place] = others[place].plus(more);
    }

    /** Reads what a win will change. See {@link Lookahead}. */
    long touch() {
        return (long) names.length + plain.length;
    }

    private Totals at(int place) {
        return others[place].plus(new Totals(plain[2 * place], 0, 0, 0, plain[2 * place + 1], 0)
                .withFees(BigInteger.valueOf(place < plainFees.length ? plainFees[place] : 0)));
    }

    private int placeOf(String exchange) {
        int place = names.length - 1;
        while (place >= 0 && !names[place].equals(exchange)) {
            place--;
        }
        return place;
    }

    private int open(String exchange) {
        int place = placeOf(exchange);
        if (place < 0) {
            place = names.length;
            names = Arrays.copyOf(names, place + 1);
            plain = Arrays.copyOf(plain, 2 * place + 2);
            others = Arrays.copyOf(others, place + 1);
            names[place] = exchange.intern();
            others[place] = Totals.NONE;
        }
        return place;
    }
}
