package org.tamberlane.simulator.scenario;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRows;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.simulator.check.Tally;
import org.tamberlane.simulator.world.Observer;

/** Writes the archive of logs that {@code ReleasedLogTest} replays. {@code lab/samples/make.py} runs it on a release's classes. */
public final class SampleLogs implements Observer {
    private static final List<Scenario> SCENARIOS = List.of(
            Scenario.FAULTS,
            Scenario.GROUPS,
            Scenario.LATE_BILLS,
            Scenario.PRICES,
            Scenario.MODELS,
            Scenario.BILLING_WINDOWS,
            Scenario.CHANGED_LONG_WINDOWS,
            Scenario.RESTORES,
            Scenario.LONG_RESTORES,
            Scenario.RATES,
            Scenario.MULTIPLIERS,
            Scenario.LATE_EDITS,
            Scenario.GAPS,
            Scenario.WRONG_DATE,
            Scenario.ODD_MIDNIGHT,
            Scenario.WINDOWS,
            Scenario.FINAL_DAYS,
            Scenario.SPOOLS,
            Scenario.CLICKS,
            Scenario.FEES,
            Scenario.FEES_IN_LONG_WINDOWS,
            Scenario.FEES_IN_GROUPS,
            Scenario.FEES_BILLED_LATE,
            Scenario.FEES_OF_FINAL_DAYS,
            Scenario.FEES_RESTORED,
            Scenario.FEES_MULTIPLIED);

    private static final int SEEDS = 12;
    private static final int LOGS_PER_SCENARIO = 2;
    private static final int MOST_BYTES = 900_000;
    private static final int SNAPSHOTS = 4;

    @SuppressWarnings("ArrayRecordComponent")
    private record Entry(byte[] bytes, long ledgerMillis) {}

    private final List<Entry> entries = new ArrayList<>();
    private @Nullable Books live;

    private SampleLogs() {}

    public static void main(String[] arguments) throws IOException {
        try (var zip = new ZipOutputStream(Files.newOutputStream(Path.of(arguments[0])))) {
            for (Scenario scenario : SCENARIOS) {
                for (int seed = 0, taken = 0; seed < SEEDS && taken < LOGS_PER_SCENARIO; seed++) {
                    byte[] log = new SampleLogs().run(scenario, seed);
                    if (log != null && log.length <= MOST_BYTES) {
                        String name = scenario.name().toLowerCase(Locale.ROOT) + "-" + seed;
                        zip.putNextEntry(new ZipEntry(name));
                        zip.write(log);
                        System.out.println(name + ": " + log.length + " bytes");
                        taken++;
                    }
                }
            }
        }
    }

    @Override
    public void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        if (shard == 0) {
            long ledgerMillis = books.state().timeline().ledgerMillis();
            if (entry.stream().anyMatch(EpochCommand.Restore.class::isInstance)) {
                // What followed the backup is lost.
                entries.removeIf(earlier -> earlier.ledgerMillis > ledgerMillis);
            }
            entries.add(new Entry(CommandCodec.encode(entry), ledgerMillis));
            live = books;
        }
    }

    /** The first shard's entries, snapshots and win rows. Null if it has no wins, or its entries are not all of its story. */
    private byte @Nullable [] run(Scenario scenario, long seed) throws IOException {
        var plan = new Simulation.Plan(scenario, List.of(), 0);
        Script script = scenario.script(new Script.Setup(plan, new Dice(seed), new Tally(), _ -> {}));
        script.world.observe(this);
        script.world.awaitLedger();
        script.play();

        var out = new WireWriter()
                .list(entries, (item, entry) -> item.bytes(entry.bytes))
                .number(SNAPSHOTS);
        var books = new Books();
        var rows = new WireWriter();
        for (int part = 1, applied = 0; part <= SNAPSHOTS; part++) {
            for (; applied < entries.size() * part / SNAPSHOTS; applied++) {
                books.apply(entries.get(applied).bytes, row -> WinRows.write(rows, List.of(row), Format.NEWEST));
            }
            out.number(applied).bytes(snapshot(books));
        }
        boolean isWhole = live != null && Arrays.equals(snapshot(books), snapshot(live));
        return isWhole && rows.size() > 0 ? out.bytes(rows.toBytes()).toBytes() : null;
    }

    private static byte[] snapshot(Books books) throws IOException {
        var bytes = new ByteArrayOutputStream();
        books.capture().writeTo(bytes);
        return bytes.toByteArray();
    }
}
