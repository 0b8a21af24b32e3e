package org.tamberlane.ledger.cli;

import java.io.IOException;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.admin.cli.AdminCommand;
import org.tamberlane.command.UserError;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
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

    @Option(
            names = "--accept-loss",
            description = "Required. You accept that acknowledged wins are lost for good if you are wrong.")
    private boolean acceptsLoss;

    @Override
    protected void run(AdminClient client) throws IOException, InterruptedException {
        if (!acceptsLoss) {
            throw new UserError("""
                    no node can tell whether %s has all that it acknowledged: an old copy of its disk looks the same.
                    If it lacks anything, vouching loses those wins and edits for good. Starting one of the missing
                    ledger nodes is safe. If none can be started, repeat this with --accept-loss.""".formatted(name));
        }
        // So that a copy of the call which arrives late vouches for no later start, whose disk may be another.
        String start = client.getRows(AdminClient.path("/v1/ledger/members", "node", name))
                .getFirst()
                .path("start")
                .asText();
        client.post(AdminClient.path("/v1/ledger/vouch", "node", name, "start", start), AdminClient.ANSWER_LIMIT);
        out().println(name + " now trusts its own log.");
    }
}
