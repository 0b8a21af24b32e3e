package org.tamberlane.exchange.net;

import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** The clock by which the kernel stamps packets, and by which records from several machines merge. */
public final class WallClock {
    private WallClock() {}

    public static long micros() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
    }

    public static void sleepUntil(long micros) throws InterruptedException {
        TimeUnit.MICROSECONDS.sleep(micros - micros());
    }
}
