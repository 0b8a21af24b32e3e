package org.tamberlane.ledger.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.admin.cli.AdminCommand;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.command.UserError;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "lead",
        description = {
            "Moves every shard's leader to a region, and keeps that preference until `ledger lead --any`. Safe to repeat.",
            "While that region's nodes are down, cut off, lagging or refilling, others lead."
        })
public final class LeadCommand extends AdminCommand {
    private static final Duration RETRY = Duration.ofMillis(250);

    @Parameters(arity = "0..1", paramLabel = "REGION", description = "A region with a member of the ledger.")
    private @Nullable String region;

    @Option(names = "--any", description = "Lets the leaders settle in the region with the most ledger nodes again.")
    private boolean any;

    @Option(names = "--wait", paramLabel = "SECONDS", description = "How long to wait for the move. Default: 60.")
    private int waitSeconds = 60;

    @Override
    protected void run(AdminClient client) throws IOException, InterruptedException {
        if (any == (region != null)) {
            throw new UserError("name a region, or pass --any");
        }
        if (region == null) {
            var _ = choose(client, "any", "true");
            out().println("No region is preferred.");
            return;
        }
        long limitNanos = System.nanoTime() + Duration.ofSeconds(waitSeconds).toNanos();
        List<Integer> elsewhere = ledElsewhere(choose(client, "region", region));
        while (!elsewhere.isEmpty()) {
            if (System.nanoTime() - limitNanos >= 0) {
                throw new UserError(
                        ("the preference is saved, but %s does not lead the shards %s yet. It will once a node"
                                        + " there keeps up; see `ledger members`")
                                .formatted(region, elsewhere));
            }
            Thread.sleep(RETRY);
            elsewhere = ledElsewhere(client.getRows("/v1/ledger/members").getFirst());
        }
        out().println("Every shard is led from " + region + ".");
    }

    private static JsonNode choose(AdminClient client, String name, String value)
            throws IOException, InterruptedException {
        try (InputStream view = client.send(
                AdminClient.path("/v1/ledger/lead", name, value),
                request -> request.POST(HttpRequest.BodyPublishers.noBody()))) {
            return Json.MAPPER.readTree(view);
        }
    }

    private List<Integer> ledElsewhere(JsonNode view) {
        return view.path("shards")
                .valueStream()
                .filter(shard -> !view.path("regions")
                        .path(shard.path("leader").asText(""))
                        .asText()
                        .equals(region))
                .map(shard -> shard.path("shard").asInt())
                .toList();
    }
}
