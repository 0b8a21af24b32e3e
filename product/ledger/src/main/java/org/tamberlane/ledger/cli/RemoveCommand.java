package org.tamberlane.ledger.cli;

import java.io.IOException;
import org.tamberlane.admin.cli.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "remove",
        description = {"Takes the vote from a ledger node, which may be down or lead. Safe to repeat."})
public final class RemoveCommand extends MemberCommand {
    @Parameters(paramLabel = "NAME", description = "The node.")
    private String node;

    @Override
    protected void run(AdminClient client) throws IOException, InterruptedException {
        change(client, AdminClient.path("/v1/ledger/remove", "node", node), node);
        out().println(node + " votes in no shard. Take it out of the fleet file, and stop it in 10 s or later.");
    }
}
