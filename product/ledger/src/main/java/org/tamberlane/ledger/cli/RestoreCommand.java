package org.tamberlane.ledger.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.tamberlane.ledger.backup.Backup;
import org.tamberlane.ledger.backup.Manifest;
import org.tamberlane.ledger.folder.DataDir;
import org.tamberlane.node.NodeOptions;
import org.tamberlane.node.config.FleetConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = {
            "Prepares a node's empty data folder to found a cluster from a backup, in place of init.",
            "Stop the whole fleet first, and run it on each ledger node with the same file."
        })
public final class RestoreCommand extends FoundingCommand {
    private static final String BEHIND_THE_BACKUP = """

            This machine's clock is behind the backup. Check every ledger node's clock against a true one before you go on.
            If any is slow, correct it and restore again. Confirming a slow clock would open a past day's budget.""";

    @Parameters(paramLabel = "BACKUP", description = "A file that ledger backup saved.")
    private Path file;

    @Override
    String prepare(NodeOptions node) throws IOException {
        FleetConfig fleet = node.readConfig();
        Manifest manifest = Backup.restore(
                file, node.name(), new DataDir(fleet.ledger(node.name()).dataDir()), fleet.shards());
        Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        return """
                %s is ready to found a cluster from %s.
                Lost: every win and edit from %s to %s. Budgets will look that much less spent.
                The ledger's time counts on from the second of those. If that is wrong, correct the clock and restore again.
                A campaign that was paused or cut in that time is as it was before, so make those edits again first.
                Bidding will be stopped until you run: tamberlane bidding start
                Even then, the backup's campaigns get no money until the restored ledger has run for a win window and 25 s,
                since bids from before the restore may still win. Then run: tamberlane ledger settle""".formatted(node.name(), file, manifest.takenAt(), now)
                + (now.isBefore(manifest.takenAt()) ? BEHIND_THE_BACKUP : "");
    }
}
