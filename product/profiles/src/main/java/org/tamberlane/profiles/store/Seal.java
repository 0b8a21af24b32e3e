package org.tamberlane.profiles.store;

import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Says that a store has every win but the last moments'. It runs out unless it is renewed, and no profile is believed without it.
 *
 * @param fingerprint of the key under which its users were hashed
 * @param catalogDigest names the lists that its profiles are whole for
 * @param wallMillis the books' time when it was made, or zero if they awaited the time
 * @param mayLackErasures a restore may have undone some, so its profiles may only hold bids back
 * @param madeNanos on its maker's monotonic clock
 * @param hasPartialCaps that catalog names caps that lack wins, so none can be judged without it
 */
public record Seal(
        long fingerprint,
        long catalogDigest,
        long wallMillis,
        boolean mayLackErasures,
        long madeNanos,
        boolean hasPartialCaps) {
    /** No profile is believed that could lack a win which was committed longer ago. */
    public static final Duration LIFE = Duration.ofSeconds(2);

    private static final int BYTES = 4 * Long.BYTES + 2;

    public Seal(long fingerprint, long catalogDigest, long wallMillis, boolean mayLackErasures, long madeNanos) {
        this(fingerprint, catalogDigest, wallMillis, mayLackErasures, madeNanos, false);
    }

    public Seal(long fingerprint, long catalogDigest, long wallMillis, boolean mayLackErasures) {
        this(fingerprint, catalogDigest, wallMillis, mayLackErasures, 0);
    }

    /** What holds for the profiles under both. If they differ about lists, it names none. */
    public Seal and(Seal other) {
        Seal earlier = wallMillis <= other.wallMillis ? this : other;
        return catalogDigest == other.catalogDigest && mayLackErasures == other.mayLackErasures
                ? earlier
                : new Seal(fingerprint, 0, earlier.wallMillis, true, 0, hasPartialCaps || other.hasPartialCaps);
    }

    byte[] encode() {
        return ByteBuffer.allocate(BYTES)
                .putLong(fingerprint)
                .putLong(catalogDigest)
                .putLong(wallMillis)
                .put((byte) (mayLackErasures ? 1 : 0))
                .putLong(madeNanos)
                .put((byte) (hasPartialCaps ? 1 : 0))
                .array();
    }

    /** A seal of format 8 lacks the last byte. Null for anything shorter. */
    static @Nullable Seal decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return bytes.length < BYTES - 1
                ? null
                : new Seal(
                        in.getLong(),
                        in.getLong(),
                        in.getLong(),
                        in.get() != 0,
                        in.getLong(),
                        in.hasRemaining() && in.get() != 0);
    }
}
