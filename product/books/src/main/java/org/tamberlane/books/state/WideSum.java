package org.tamberlane.books.state;

import java.math.BigInteger;

/** A sum of amounts over campaigns, which may pass what a {@code long} holds. Adding to it allocates nothing. */
final class WideSum {
    private long low;
    private long high;

    void add(long amount) {
        long before = low;
        low += amount;
        high += (amount >> (Long.SIZE - 1)) + (Long.compareUnsigned(low, before) < 0 ? 1 : 0);
    }

    /** The sum, which must not be negative, or this much if it is more. */
    long upTo(long most) {
        return high == 0 && low >= 0 ? Math.min(low, most) : most;
    }

    BigInteger value() {
        return BigInteger.valueOf(high).shiftLeft(Long.SIZE).add(new BigInteger(Long.toUnsignedString(low)));
    }
}
