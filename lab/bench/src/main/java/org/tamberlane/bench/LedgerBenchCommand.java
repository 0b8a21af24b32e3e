package org.tamberlane.bench;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.tamberlane.bench.ledger.LedgerRun;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Rig;
import org.tamberlane.bench.rig.ServerOptions;
import org.tamberlane.cluster.ClusterSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tamberlane bench-ledger}. */
@Command(
        name = "bench-ledger",
        sortOptions = false,
        showDefaultValues = true,
        description =
                "Plays a whole fleet's brokers against five ledger nodes, and prints what their leases and notices cost. Exits 0 only if the ledger has charged exactly the wins that it acknowledged.")
public final class LedgerBenchCommand extends ConsoleCommand {
    @Option(
            names = "--wins",
            paramLabel = "N",
            description = "Offered a second. Less is sent while a second's notices wait, and at least 400,000.")
    private int wins = 20_000;

    @Option(names = "--losses", paramLabel = "N", description = "Final losses a second.")
    private int losses = 85_000;

    @Option(names = "--campaigns", paramLabel = "N")
    private int campaigns = 40_000;

    @Option(names = "--shards", paramLabel = "N")
    private int shards = 1;

    @Option(names = "--warm-up", paramLabel = "D")
    private Duration warmUp = Duration.ofSeconds(30);

    @Option(names = "--duration", paramLabel = "D", description = "Measured, after the warm-up.")
    private Duration duration = Duration.ofSeconds(20);

    @Option(
            names = "--ledger-cpus",
            paramLabel = "LIST",
            description = "Confines the ledger nodes to these processors, such as 0-11.")
    private @Nullable String ledgerCpus;

    @Mixin
    private ServerOptions servers;

    @Override
    boolean run(Console console) throws IOException, InterruptedException {
        ClusterSpec.Builder cluster = servers.cluster().shards(shards);
        Rig rig = Rig.up("bench-ledger", cluster.build(), console);
        if (ledgerCpus != null) {
            rig.cluster().confine("ledger", ledgerCpus);
        }
        boolean exact = new LedgerRun(rig, console, new LedgerRun.Load(shards, campaigns, wins, losses))
                .measure(warmUp, duration);
        if (exact) {
            rig.discard();
        }
        return exact;
    }
}
