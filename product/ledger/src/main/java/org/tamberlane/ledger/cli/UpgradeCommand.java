package org.tamberlane.ledger.cli;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.admin.cli.AdminCommand;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.command.UserError;
import org.tamberlane.escrow.wire.Format;
import picocli.CommandLine.Command;

@Command(
        name = "upgrade",
        description = {
            "Moves every shard to the newest format, once all nodes run a version that knows it. Safe to repeat.",
            "Until then any node can go back to the earlier version. Afterwards none can."
        })
public final class UpgradeCommand extends AdminCommand {
    @Override
    protected void run(AdminClient client) throws IOException, InterruptedException {
        try (InputStream view =
                client.send("/v1/ledger/upgrade", request -> request.POST(HttpRequest.BodyPublishers.noBody()))) {
            int format = Json.MAPPER.readTree(view).path("newest_format").asInt();
            if (format < Format.NEWEST) {
                throw new UserError(
                        "the ledger is only at format " + format + ", and not " + Format.NEWEST
                                + ", as the node that answered runs an older release than this command; upgrade the nodes first");
            }
            out().println("Every shard is at format " + format + ".");
        }
    }
}
