package org.tamberlane.ledger.cli;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.admin.cli.AdminCommand;
import org.tamberlane.campaign.json.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "confirm-time",
        description = {
            "Sets the ledger's time by its nodes' clocks, after the whole ledger was down for long or the clocks were corrected.",
            "Check them first, with `ledger members`: each date that this opens has a budget of its own. Safe to repeat."
        })
public final class ConfirmTimeCommand extends AdminCommand {
    @Option(names = "--back", description = "Also accepts clocks that are behind the ledger's time, which was false.")
    private boolean back;

    @Override
    protected void run(AdminClient client) throws IOException, InterruptedException {
        try (InputStream view = client.send(
                AdminClient.path("/v1/ledger/confirm-time", "back", String.valueOf(back)),
                request -> request.POST(HttpRequest.BodyPublishers.noBody()))) {
            out().println("The ledger's time is now "
                    + Json.MAPPER
                            .readTree(view)
                            .path("shards")
                            .path(0)
                            .path("time")
                            .asText() + ".");
        }
    }
}
