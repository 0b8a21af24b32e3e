package org.tamberlane.consensus.storage;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps the log for followers that catch up from a snapshot. A large one can take longer to send and load than the leader
 * takes to write two more, and the follower would then need another for ever. Safe for any thread.
 */
public final class LogKeeper {
    /** A follower says nothing while it loads its snapshot. */
    private static final long SILENCE_NANOS = Duration.ofMinutes(2).toNanos();

    /** A follower that never gains on the leader must not fill its disk. */
    private static final int MOST_TRIMS_PUT_OFF = 16;

    private record Need(long afterIndex, long heardNanos) {}

    private final Map<String, Need> needByFollower = new HashMap<>();
    private int trimsPutOff;

    /** A follower that is catching up has just been heard, and needs the entries after this one. */
    public synchronized void keepAfter(String follower, long index, long nowNanos) {
        needByFollower.put(follower, new Need(index, nowNanos));
    }

    /** How far to trim a log that is otherwise not needed up to this entry. */
    public synchronized long trimTo(long index, long nowNanos) {
        needByFollower.values().removeIf(need -> nowNanos - need.heardNanos > SILENCE_NANOS);
        long needed =
                needByFollower.values().stream().mapToLong(Need::afterIndex).reduce(index, Math::min);
        trimsPutOff = needed < index && trimsPutOff < MOST_TRIMS_PUT_OFF ? trimsPutOff + 1 : 0;
        return trimsPutOff > 0 ? needed : index;
    }

    /** The follower has caught up. */
    public synchronized void release(String follower) {
        needByFollower.remove(follower);
    }
}
