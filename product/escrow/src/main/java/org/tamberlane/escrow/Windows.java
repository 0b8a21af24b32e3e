package org.tamberlane.escrow;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Billing windows, each of which is a small number. Money for a window longer than the win window is leased in accounts of
 * its own, so that no other money waits for it.
 *
 * <p>Such an account's generation names its window, so every report, grant, token and claim does too. Its bids' stamps
 * lead the permit's by the window's length, so periods, claims and the horizon run from the window's end.
 */
public final class Windows {
    /** The win window. */
    public static final int ORDINARY = 0;
    /** All windows are below this. A higher one is longer. */
    public static final int COUNT = 256;
    /** Ordinary generations lie below this, and the others have it set. */
    public static final int LONG_GENERATION = 1 << 30;

    private static final int SERIAL_BITS = 22;
    private static final int SERIALS = (1 << SERIAL_BITS) - 1;
    /** Steps of 5 s up to 5 minutes, of a minute up to an hour, and then of 10 minutes. This is part of the format. */
    private static final int[] SECONDS = IntStream.range(0, COUNT)
            .map(window -> window <= 60 ? 5 * window : window <= 115 ? 60 * (window - 55) : 600 * (window - 109))
            .toArray();
    /** Each window in use costs a campaign an account at every holder, so bidders round up to these. */
    private static final int[] CLASS_SECONDS = {60, 600, 3_600, 10_800, 21_600, 86_400};

    private Windows() {}

    /** The window to bid in, where a bill can take longer than the win window. Both lengths are at most a day. */
    public static int covering(int seconds, int mostSeconds) {
        return placeOf(Math.min(CLASS_SECONDS[placeOf(seconds, CLASS_SECONDS)], mostSeconds), SECONDS);
    }

    /** How far its stamps lead, which is zero for the ordinary one. The win window follows that. */
    public static long leadMillis(int window) {
        return 1_000L * SECONDS[window];
    }

    public static boolean isLong(int generation) {
        return generation >= LONG_GENERATION;
    }

    /** The window of a generation's bids. */
    public static int of(int generation) {
        return isLong(generation) ? (generation - LONG_GENERATION) >>> SERIAL_BITS : ORDINARY;
    }

    /** The stamp of a generation's bid under a permit with this one. */
    public static long stampMillis(int generation, long permitStampMillis) {
        return permitStampMillis + leadMillis(of(generation));
    }

    /** The reverse of {@link #stampMillis}. */
    public static long permitStampMillis(int generation, long stampMillis) {
        return stampMillis - leadMillis(of(generation));
    }

    /** The generation of a long window under a listing's serial. */
    public static int generation(int window, int serial) {
        return LONG_GENERATION | window << SERIAL_BITS | (serial & SERIALS);
    }

    public static int nextSerial(int serial) {
        return (serial + 1) & SERIALS;
    }

    /** Whether a long window's generation came after those with this serial. Serials wrap around. */
    public static boolean isAfter(int generation, int serial) {
        return (generation - serial) << (Integer.SIZE - SERIAL_BITS) > 0;
    }

    private static int placeOf(int seconds, int[] sorted) {
        int place = Arrays.binarySearch(sorted, seconds);
        return place >= 0 ? place : -place - 1;
    }
}
