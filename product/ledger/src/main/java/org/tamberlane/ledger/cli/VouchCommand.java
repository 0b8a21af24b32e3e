package org.tamberlane.ledger.cli;

import java.io.IOException;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.admin.cli.AdminCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "vouch",
        description = {
            "Lets a restarted ledger node rejoin although too few of its peers are up to check its log.",
            "You promise that its disk is the one it last ran on, and not an older copy. If that is wrong, acknowledged wins can be lost."
        })
public final class VouchCommand extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The waiting node. With --url, give that node's own.")
    private String name;

    @Override
    protected void run(AdminClient client) throws IOException, InterruptedException {
        client.post(AdminClient.path("/v1/ledger/vouch", "node", name), AdminClient.ANSWER_LIMIT);
        out().println(name + " now trusts its own log.");
    }
}
