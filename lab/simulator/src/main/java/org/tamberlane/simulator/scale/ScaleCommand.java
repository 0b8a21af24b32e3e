package org.tamberlane.simulator.scale;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.tamberlane.books.Books;
import org.tamberlane.books.snapshot.Snapshot;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.Windows;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Measures what one shard's books cost under {@link ShardLoad}, without Raft, disks or sockets. */
@CommandLine.Command(name = "scale", description = "Measure the CPU, heap and snapshots of one shard's books.")
public final class ScaleCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--campaigns", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int campaigns = 40_000;

    @Option(names = "--wins", paramLabel = "N", description = "Wins a second. Default: ${DEFAULT-VALUE}.")
    private int winsPerSecond = 20_000;

    @Option(names = "--losses", paramLabel = "N", description = "Final losses a second. Default: none.")
    private int lossesPerSecond;

    @Option(
            names = "--window-minutes",
            paramLabel = "N",
            description = "Every bid's billing window, for which the heap grows too. Default: the win window.")
    private int windowMinutes;

    @Option(
            names = "--minutes",
            paramLabel = "N",
            description = "Of ledger time; the heap grows for 60. Default: ${DEFAULT-VALUE}.")
    private int minutes = 6;

    private long lateWins;

    @Override
    public Integer call() throws IOException {
        if (campaigns < 1 || winsPerSecond < ShardLoad.ENTRIES_PER_SECOND || minutes < 1) {
            throw new CommandLine.ParameterException(
                    spec.commandLine(), "--campaigns and --minutes must be at least 1, and --wins at least 50");
        }
        if (lossesPerSecond < 0 || windowMinutes < 0 || windowMinutes > 1_440) {
            throw new CommandLine.ParameterException(
                    spec.commandLine(), "--losses must not be negative, and --window-minutes must be from 0 to 1440");
        }
        PrintWriter out = spec.commandLine().getOut();
        var books = new Books();
        var load = new ShardLoad(
                books,
                campaigns,
                winsPerSecond,
                lossesPerSecond,
                Windows.covering(60 * windowMinutes, 60 * windowMinutes));
        load.setUp();
        out.printf(Locale.ROOT, "%,d campaigns leased out: %,d MB of heap%n", campaigns, heapMegabytes());
        for (int minute = 1; minute <= minutes; minute++) {
            long totalNanos = 0;
            long longestNanos = 0;
            for (int i = 0; i < 60 * ShardLoad.ENTRIES_PER_SECOND; i++) {
                byte[] entry = load.nextEntry();
                long start = cpuNanos();
                books.apply(entry, win -> lateWins += win.timing() == WinRow.Timing.IN_WINDOW ? 0 : 1);
                long nanos = cpuNanos() - start;
                totalNanos += nanos;
                longestNanos = Math.max(longestNanos, nanos);
            }
            out.printf(
                    Locale.ROOT,
                    "minute %d: %.2f of a core, longest entry %d ms of CPU, %,d MB of heap%n",
                    minute,
                    totalNanos / 60e9,
                    longestNanos / 1_000_000,
                    heapMegabytes());
        }
        long start = cpuNanos();
        Snapshot snapshot = books.capture();
        long captured = cpuNanos();
        snapshot.writeTo(OutputStream.nullOutputStream());
        out.printf(
                Locale.ROOT,
                "snapshot: %d ms of CPU to capture, %d ms to write%n",
                (captured - start) / 1_000_000,
                (cpuNanos() - captured) / 1_000_000);
        long expected = 60L * minutes * (winsPerSecond - winsPerSecond % ShardLoad.ENTRIES_PER_SECOND);
        out.printf(
                Locale.ROOT, "%,d of %,d wins saved, %,d late%n", books.state().winCount(), expected, lateWins);
        return books.state().winCount() == expected && lateWins == 0 ? 0 : 1;
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long heapMegabytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000;
    }
}
