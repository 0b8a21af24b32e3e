package org.tamberlane.ledger.shard;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.books.command.TimeCommand;

/** The time of a restore, from which new lease and bid ids count on. A minority of wrong clocks can't move it. */
final class RestoreClock {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreClock.class);

    private static final long AGREEING_MILLIS = Duration.ofMinutes(1).toMillis();

    private boolean hasWarned;

    /** Empty until a majority of the members agree, or all have reported. */
    OptionalLong read(List<TimeCommand.WallTime> reports, int members) {
        long[] times = reports.stream()
                .mapToLong(TimeCommand.WallTime::wallMillis)
                .sorted()
                .toArray();
        boolean majorityAgrees = IntStream.range(members / 2, times.length)
                .anyMatch(last -> times[last] - times[last - members / 2] <= AGREEING_MILLIS);
        if (majorityAgrees || (times.length >= members && members > 0)) {
            return OptionalLong.of(times[times.length / 2]);
        }
        if (times.length > members / 2 && !hasWarned) {
            hasWarned = true;
            LOG.warn(
                    "The restore waits for the other ledger nodes, or until these clocks agree: {}",
                    reports.stream()
                            .map(each -> each.replica() + " " + Instant.ofEpochMilli(each.wallMillis()))
                            .toList());
        }
        return OptionalLong.empty();
    }
}
