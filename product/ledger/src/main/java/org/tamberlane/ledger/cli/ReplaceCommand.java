package org.tamberlane.ledger.cli;

import java.io.IOException;
import org.tamberlane.admin.cli.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "replace",
        description = {
            "Gives one ledger node's vote to a node with another name, once that has caught up. Safe to repeat.",
            "First list NEW in every node's fleet file, and start it on an empty disk."
        })
public final class ReplaceCommand extends MemberCommand {

    @Parameters(index = "0", paramLabel = "OLD", description = "The member that leaves.")
    private String leaving;

    @Parameters(index = "1", paramLabel = "NEW", description = "The node that joins.")
    private String joining;

    @Override
    protected void run(AdminClient client) throws IOException, InterruptedException {
        change(client, AdminClient.path("/v1/ledger/replace", "old", leaving, "new", joining), joining);
        out().println(joining + " has replaced " + leaving + " in every shard.");
    }
}
