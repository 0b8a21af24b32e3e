package org.tamberlane.admin.finance;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Instant;
import java.time.LocalDate;

/** Spells times as {@link Instant} does, several times faster if most fall on one day. For one thread. */
final class TimeText {
    private static final int MILLIS_PER_DAY = 86_400_000;
    private static final String MIDNIGHT = "T00:00:00.000Z";

    private long epochDay = Long.MIN_VALUE;
    private byte[] text = {};

    String of(long epochMillis) {
        long day = Math.floorDiv(epochMillis, MILLIS_PER_DAY);
        int millis = Math.floorMod(epochMillis, MILLIS_PER_DAY);
        if (millis % 1000 == 0) {
            return Instant.ofEpochMilli(epochMillis).toString();
        }
        if (day != epochDay) {
            epochDay = day;
            text = (LocalDate.ofEpochDay(day) + MIDNIGHT).getBytes(US_ASCII);
        }
        int hourAt = text.length - MIDNIGHT.length() + 1;
        putDigits(hourAt, 2, millis / 3_600_000);
        putDigits(hourAt + 3, 2, millis / 60_000 % 60);
        putDigits(hourAt + 6, 2, millis / 1000 % 60);
        putDigits(hourAt + 9, 3, millis % 1000);
        return new String(text, US_ASCII);
    }

    private void putDigits(int start, int count, int value) {
        for (int at = start + count - 1, rest = value; at >= start; at--, rest /= 10) {
            text[at] = (byte) ('0' + rest % 10);
        }
    }
}
