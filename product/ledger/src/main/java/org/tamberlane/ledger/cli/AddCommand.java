package org.tamberlane.ledger.cli;

import java.io.IOException;
import org.tamberlane.admin.cli.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "add",
        description = {
            "Gives a vote to one more ledger node, once it has caught up. Safe to repeat.",
            "First list it in every node's fleet file, and start it on an empty disk."
        })
public final class AddCommand extends MemberCommand {
    @Parameters(paramLabel = "NAME", description = "The node.")
    private String node;

    @Override
    protected void run(AdminClient client) throws IOException, InterruptedException {
        change(client, AdminClient.path("/v1/ledger/add", "node", node), node);
        out().println(node + " votes in every shard.");
    }
}
