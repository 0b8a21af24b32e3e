package org.tamberlane.bench;

import java.io.IOException;
import java.time.Duration;
import org.tamberlane.bench.fleet.FleetRun;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Rig;
import org.tamberlane.bench.rig.ServerOptions;
import org.tamberlane.cluster.ClusterSpec;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.workload.Workload;
import org.tamberlane.exchange.workload.WorkloadSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tamberlane bench-fleet}. */
@Command(
        name = "bench-fleet",
        sortOptions = false,
        showDefaultValues = true,
        description =
                "Runs the links of hundreds of bidders in one process, against real brokers and ledger nodes, and prints what those cost. Exits 0 only if the ledger has exactly the wins that were sent.")
public final class FleetBenchCommand extends ConsoleCommand {
    private static final int MOST_BIDDERS = 2_000;

    @Option(names = "--bidders", paramLabel = "N", description = "In all. Each takes about 25 MB, and 8 open files.")
    private int bidders = 600;

    @Option(names = "--regions", paramLabel = "N", description = "Each has two brokers.")
    private int regions = 4;

    @Option(names = "--rate", paramLabel = "N", description = "The requests a second that each one stands for.")
    private int rate = 2_000;

    @Option(names = "--warm-up", paramLabel = "D", description = "After every bidder is ready.")
    private Duration warmUp = Duration.ofSeconds(30);

    @Option(names = "--duration", paramLabel = "D", description = "Measured, after the warm-up.")
    private Duration duration = Duration.ofSeconds(20);

    @Option(
            names = "--slow-brokers",
            paramLabel = "D",
            description = "Before the kill, lets every broker run for only half of this time.")
    private Duration slowdown = Duration.ZERO;

    @Mixin
    private ServerOptions servers;

    @Override
    boolean run(Console console) throws IOException, InterruptedException {
        if (bidders < 1 || bidders > MOST_BIDDERS || rate < 1 || duration.toSeconds() < 1) {
            throw new UserError(
                    "--bidders must be from 1 to " + MOST_BIDDERS + ", --rate above 0, and --duration at least 1s");
        }
        ClusterSpec.Builder cluster = servers.cluster().regions(regions).brokers(2);
        Rig rig = Rig.up("bench-fleet", cluster.build(), console);
        WorkloadSpec workload = WorkloadSpec.standard(1);
        rig.load(new Workload(workload).campaigns(), workload);
        boolean exact = new FleetRun(rig, console, workload, bidders, rate).measure(warmUp, duration, slowdown);
        if (exact) {
            rig.discard();
        }
        return exact;
    }
}
