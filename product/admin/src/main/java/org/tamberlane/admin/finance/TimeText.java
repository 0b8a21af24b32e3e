package org.tamberlane.admin.finance;

import java.time.Instant;

/** Gives the text of {@link Instant#toString}, but works out the date and hour only when they change. One thread. */
final class TimeText {
    private static final int HOUR_MILLIS = 3_600_000;

    private long hour = Long.MIN_VALUE;
    private char[] text = {};

    String of(long epochMillis) {
        if (Math.floorDiv(epochMillis, HOUR_MILLIS) != hour) {
            hour = Math.floorDiv(epochMillis, HOUR_MILLIS);
            text = Instant.ofEpochSecond(hour * 3_600, 1_000_000).toString().toCharArray();
        }
        int millis = Math.floorMod(epochMillis, HOUR_MILLIS);
        if (millis % 1_000 == 0) {
            return Instant.ofEpochMilli(epochMillis).toString(); // It has no fraction.
        }
        int minutesAt = text.length - "mm:ss.SSSZ".length();
        put(millis / 60_000, minutesAt, 2);
        put(millis / 1_000 % 60, minutesAt + 3, 2);
        put(millis % 1_000, minutesAt + 6, 3);
        return new String(text);
    }

    private void put(int number, int at, int digits) {
        for (int i = at + digits - 1, rest = number; i >= at; i--, rest /= 10) {
            text[i] = (char) ('0' + rest % 10);
        }
    }
}
