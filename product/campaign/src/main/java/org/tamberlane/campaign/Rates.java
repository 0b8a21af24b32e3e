package org.tamberlane.campaign;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** What other currencies are worth, in trillionths of a dollar for one unit. Immutable. */
public final class Rates {
    public static final Rates NONE = new Rates(Map.of());
    public static final int DECIMALS = 12;
    public static final long OF_DOLLAR = 1_000_000_000_000L;
    public static final long MISSING = 0;

    /** A larger result counts as this, which no price or budget reaches. */
    public static final long LARGEST = Long.MAX_VALUE / 4;

    private final int[] currencies;
    private final long[] picoUsd;

    public Rates(Map<Integer, Long> picoUsdByCurrency) {
        var sorted = new TreeMap<>(picoUsdByCurrency);
        currencies = sorted.keySet().stream().mapToInt(each -> each).toArray();
        picoUsd = sorted.values().stream().mapToLong(each -> each).toArray();
    }

    /** Of one of {@link Currencies}, or {@link #MISSING}. */
    public long of(int currency) {
        if (currency == Currencies.USD) {
            return OF_DOLLAR;
        }
        int place = Arrays.binarySearch(currencies, currency);
        return place < 0 ? MISSING : picoUsd[place];
    }

    /** {@code amount * times / over}, exactly and rounded down. None is negative. It makes no garbage for any real price. */
    public static long scaleDown(long amount, long times, long over) {
        double product = (double) amount * (double) times;
        if (product / (double) over >= (double) LARGEST) {
            return LARGEST;
        }
        if (product >= 0x1p110) {
            return BigInteger.valueOf(amount)
                    .multiply(BigInteger.valueOf(times))
                    .divide(BigInteger.valueOf(over))
                    .longValueExact();
        }
        // The estimate is right to 50 bits, so its remainder fits a long, and the products may overflow on the way.
        long estimate = (long) (product / (double) over);
        return estimate + Math.floorDiv(amount * times - estimate * over, over);
    }

    /** As {@link #scaleDown}, rounded up. */
    public static long scaleUp(long amount, long times, long over) {
        long down = scaleDown(amount, times, over);
        return down >= LARGEST || down * over == amount * times ? down : down + 1;
    }
}
