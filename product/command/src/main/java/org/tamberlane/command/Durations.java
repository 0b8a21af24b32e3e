package org.tamberlane.command;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations as users write them: {@code 80ms}, {@code 1.5s}, {@code 5m}, {@code 1h}, {@code 30d}. */
public final class Durations {
    private static final Pattern FORM = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9})?) ?(ms|s|m|h|d)");
    private static final Map<String, Long> MILLIS_BY_UNIT =
            Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

    private Durations() {}

    /** Reads a whole number of milliseconds. Only zero may come without a unit. */
    public static Duration parse(String text) {
        if (text.equals("0")) {
            return Duration.ZERO;
        }
        Matcher match = FORM.matcher(text.strip().toLowerCase(Locale.ROOT));
        if (!match.matches()) {
            throw new UserError("'" + text + "' is not a duration; write it like 80ms, 300s, 5m, 1h or 30d");
        }
        BigDecimal millis = new BigDecimal(match.group(1))
                .multiply(BigDecimal.valueOf(MILLIS_BY_UNIT.getOrDefault(match.group(2), 0L)));
        if (millis.stripTrailingZeros().scale() > 0) {
            throw new UserError("'" + text + "' is not a whole number of milliseconds");
        }
        return Duration.ofMillis(millis.longValueExact());
    }

    public static String format(Duration duration) {
        return duration.toMillisPart() == 0 ? duration.toSeconds() + "s" : duration.toMillis() + "ms";
    }
}
