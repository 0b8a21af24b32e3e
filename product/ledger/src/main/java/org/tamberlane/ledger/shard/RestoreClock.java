package org.tamberlane.ledger.shard;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Command;

/** The time of a restore, from which new lease and bid ids count on. One wrong clock can't move the median of three. */
final class RestoreClock {
    private static final int ENOUGH_REPLICAS = 3;

    /** Replicas report each second. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

    private @Nullable Long firstAskedNanos;

    /** Empty while more reports are worth waiting for. */
    OptionalLong read(List<Command.WallTime> reports, int members, long ownMillis, long nowNanos) {
        if (firstAskedNanos == null) {
            firstAskedNanos = nowNanos;
        }
        if (reports.size() < Math.min(members, ENOUGH_REPLICAS) && nowNanos - firstAskedNanos < PATIENCE_NANOS) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(reports.stream()
                .mapToLong(Command.WallTime::wallMillis)
                .sorted()
                .skip(reports.size() / 2)
                .findFirst()
                .orElse(ownMillis));
    }
}
