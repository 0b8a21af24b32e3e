package org.tamberlane.ledger.shard;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.escrow.Terms;

/** Reads this machine's clocks. On Linux, {@link System#nanoTime} counts from the boot, in every process alike. */
public final class MachineClock {
    /** Fault tests name another file, to play a boot. */
    private static final Path BOOT_ID =
            Path.of(System.getProperty("tamberlane.boot-id-file", "/proc/sys/kernel/random/boot_id"));

    private final long boot;

    public MachineClock() {
        try {
            boot = UUID.fromString(Files.readString(BOOT_ID).strip()).getLeastSignificantBits();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public ClockReading read() {
        // In this order a pause between the two looks like a leap ahead, which is ignored.
        long monotonicMillis = Math.floorDiv(System.nanoTime(), Terms.NANOS_PER_MILLI);
        return new ClockReading(System.currentTimeMillis(), boot, monotonicMillis);
    }
}
