package org.tamberlane.audit.summary;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.tamberlane.audit.witness.Event;

/** Spells the audit's times, which are nanoseconds since the epoch. */
public final class Times {
    public static final long SECOND = 1_000_000_000L;

    private Times() {}

    public static String instant(long epochNanos) {
        return epochNanos == Event.NEVER
                ? "never"
                : Instant.EPOCH
                        .plusNanos(epochNanos)
                        .truncatedTo(ChronoUnit.MILLIS)
                        .toString();
    }

    public static String span(long nanos) {
        return nanos < SECOND
                ? String.format(Locale.ROOT, "%.1f ms", nanos / 1e6)
                : String.format(Locale.ROOT, "%.1f s", nanos / 1e9);
    }
}
