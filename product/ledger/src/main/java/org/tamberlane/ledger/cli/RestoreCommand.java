package org.tamberlane.ledger.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import org.tamberlane.ledger.DataDir;
import org.tamberlane.ledger.backup.Backup;
import org.tamberlane.ledger.backup.Manifest;
import org.tamberlane.node.NodeOptions;
import org.tamberlane.node.config.FleetConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "restore",
        description = {
            "Prepares a node's empty data folder to found a cluster from a backup, in place of init.",
            "Stop the whole fleet first, and run it on each ledger node with the same file."
        })
public final class RestoreCommand implements Callable<Integer> {
    @Parameters(paramLabel = "BACKUP", description = "A file that ledger backup saved.")
    private Path file;

    @Mixin
    private NodeOptions options;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        FleetConfig fleet = options.readConfig();
        Manifest manifest =
                Backup.restore(file, new DataDir(fleet.ledger(options.name()).dataDir()), fleet.shards());
        spec.commandLine()
                .getOut()
                .printf(
                        """
                %s is ready to found a cluster from %s.
                Lost: every win and edit from %s to %s. Budgets will look that much less spent.
                Bidding will be stopped until you run: tamberlane bidding start
                """,
                        options.name(), file, manifest.takenAt(), Instant.now().truncatedTo(ChronoUnit.MILLIS));
        return 0;
    }
}
