package org.tamberlane.ledger.cli;

import java.io.IOException;
import java.time.Duration;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.admin.cli.AdminCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "replace",
        description = {
            "Gives one ledger node's vote to a node with another name, once that has caught up. Safe to repeat.",
            "First put NEW in place of OLD in the fleet file, restart the other ledger nodes one by one, and start NEW."
        })
public final class ReplaceCommand extends AdminCommand {
    @Parameters(index = "0", paramLabel = "OLD", description = "The member that leaves.")
    private String leaving;

    @Parameters(index = "1", paramLabel = "NEW", description = "The node that joins.")
    private String joining;

    @Override
    protected void run(AdminClient client) throws IOException, InterruptedException {
        client.post(AdminClient.path("/v1/ledger/replace", "old", leaving, "new", joining), Duration.ofHours(1));
        out().println(joining + " has replaced " + leaving + " in every shard.");
    }
}
