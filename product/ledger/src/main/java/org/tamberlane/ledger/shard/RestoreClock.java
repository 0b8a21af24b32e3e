package org.tamberlane.ledger.shard;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Command;

/** The time of a restore, from which new lease and bid ids count on. A minority of wrong clocks can't move it. */
final class RestoreClock {
    /** Replicas report each second. */
    private static final long AGREEING_MILLIS = 5_000;

    /** For a replica that may settle a disagreement. It may also never start. */
    private static final long PATIENCE_NANOS = Duration.ofMinutes(1).toNanos();

    private @Nullable Long firstAskedNanos;

    /** Empty while more reports are worth waiting for. */
    OptionalLong read(List<Command.WallTime> reports, int members, long ownMillis, long nowNanos) {
        if (firstAskedNanos == null) {
            firstAskedNanos = nowNanos;
        }
        long[] times = reports.stream()
                .mapToLong(Command.WallTime::wallMillis)
                .sorted()
                .toArray();
        boolean majorityAgrees = IntStream.range(members / 2, times.length)
                .anyMatch(last -> times[last] - times[last - members / 2] <= AGREEING_MILLIS);
        if (!majorityAgrees && times.length < members && nowNanos - firstAskedNanos < PATIENCE_NANOS) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(times.length == 0 ? ownMillis : times[times.length / 2]);
    }
}
