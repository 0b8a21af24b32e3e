package org.tamberlane.bidder.user;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Rations the look-ups of users whose profiles are large, such as an emulator with thousands of wins. Their answers would fill the
 * link to the store, and make everybody's late. Each has a rate of bytes, and all together have one. A look-up is charged as it is
 * asked, at the size of the last answer.
 *
 * <p>Any thread may use it. A race, or a user who takes another's place, only lets a look-up more through.
 */
final class LargeProfiles {
    private static final int LARGE_BYTES = 4 << 10;
    private static final int PLACES = 4096;

    /** So much may be asked at once, which leaves room for the usual profiles in a line's answer. */
    private static final long BURST_BYTES = 128 << 10;

    // 12.5 MB a second for one user, and 20 for all.
    private static final long OWN_NANOS_PER_BYTE = 80;
    private static final long SHARED_NANOS_PER_BYTE = 50;

    /** Many bidders may have the same user, and each learns from a late answer that the store is short of time. */
    private static final long LATE_ANSWER_COSTS = 16;

    private final AtomicLongArray users = new AtomicLongArray(PLACES);
    private final AtomicLongArray sizes = new AtomicLongArray(PLACES);

    /** When the bytes asked so far will have been paid for. The last place is that of all users. */
    private final AtomicLongArray paidNanos = new AtomicLongArray(PLACES + 1);

    /** Spares a fleet with no such user a cache miss for each id. */
    private volatile boolean hasAny;

    void noteAnswer(long user, int bytes, boolean isLate) {
        if (bytes < LARGE_BYTES && !hasAny) {
            return;
        }
        int place = placeOf(user);
        if (users.get(place) == user) {
            sizes.set(place, bytes < LARGE_BYTES ? 0 : bytes);
            if (isLate) {
                charge(place, LATE_ANSWER_COSTS * bytes * OWN_NANOS_PER_BYTE, System.nanoTime());
            }
        } else if (bytes >= LARGE_BYTES) {
            long nowNanos = System.nanoTime();
            if (!hasAny) {
                paidNanos.set(PLACES, nowNanos);
                hasAny = true;
            }
            paidNanos.set(place, nowNanos + bytes * OWN_NANOS_PER_BYTE);
            sizes.set(place, bytes);
            users.set(place, user);
        }
    }

    boolean mayAsk(long user, long nowNanos) {
        int place = placeOf(user);
        return sizeOf(user) == 0
                || (paidNanos.get(place) - nowNanos < BURST_BYTES * OWN_NANOS_PER_BYTE
                        && paidNanos.get(PLACES) - nowNanos < BURST_BYTES * SHARED_NANOS_PER_BYTE);
    }

    /** For each request, even if its question has the user already, since reading the profile costs too. */
    void charge(long user) {
        long bytes = sizeOf(user);
        if (bytes > 0) {
            long nowNanos = System.nanoTime();
            charge(placeOf(user), bytes * OWN_NANOS_PER_BYTE, nowNanos);
            charge(PLACES, bytes * SHARED_NANOS_PER_BYTE, nowNanos);
        }
    }

    private void charge(int place, long nanos, long nowNanos) {
        paidNanos.set(place, nowNanos + Math.max(0, paidNanos.get(place) - nowNanos) + nanos);
    }

    /** Zero unless it is known to be large. */
    private long sizeOf(long user) {
        return hasAny && users.get(placeOf(user)) == user ? sizes.get(placeOf(user)) : 0;
    }

    private static int placeOf(long user) {
        return (int) HashCommon.mix(user) & (PLACES - 1);
    }
}
