package org.tamberlane.ledger.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.admin.cli.AdminCommand;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.command.UserError;
import org.tamberlane.ledger.shard.HostedShard;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "confirm-time",
        description = {
            "Sets the ledger's time by its nodes' clocks, after the whole ledger was down for long or the clocks were corrected.",
            "Check them first, with `ledger members`: each date that this opens has a budget of its own. Safe to repeat."
        })
public final class ConfirmTimeCommand extends AdminCommand {
    private static final Duration MOST_SKEW = Duration.ofMinutes(1);
    private static final Duration RETRY = Duration.ofMillis(250);
    private static final int TRIES = 120;

    @Option(names = "--back", description = "Also accepts clocks that are behind the ledger's time, which was false.")
    private boolean back;

    @Override
    protected void run(AdminClient client) throws IOException, InterruptedException {
        if (back) {
            awaitShards(client).forEach(ConfirmTimeCommand::refuseSlowClocks);
        }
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

    /** A shard that is starting, or has yet to hear its clocks, does not show whether it will wait. */
    private static JsonNode awaitShards(AdminClient client) throws InterruptedException {
        for (int triesLeft = TRIES; ; triesLeft--) {
            JsonNode shards = client.getRows("/v1/ledger/members").getFirst().path("shards");
            Optional<String> obstacle = shards.valueStream()
                    .map(shard -> shard.path("state").asText())
                    .filter(state -> !state.equals("ready") && !state.equals(HostedShard.AWAITS_TIME))
                    .findFirst();
            if (obstacle.isEmpty() && (triesLeft == 0 || shards.valueStream().allMatch(shard -> shard.has("clocks")))) {
                return shards;
            }
            if (triesLeft == 0) {
                throw new UserError("the time was not changed, since " + obstacle.orElseThrow());
            }
            Thread.sleep(RETRY);
        }
    }

    /** A shard that waits can't tell its own false date from slow clocks. This machine's clock is one more witness. */
    private static void refuseSlowClocks(JsonNode shard) {
        if (!shard.path("state").asText().equals(HostedShard.AWAITS_TIME) || !shard.has("clocks")) {
            return;
        }
        Instant clocks = Instant.parse(shard.path("clocks").asText());
        Instant time = Instant.parse(shard.path("time").asText());
        Instant here = Instant.now();
        if (clocks.isBefore(time) && clocks.plus(MOST_SKEW).isBefore(here)) {
            throw new UserError(
                    ("shard %s has reached %s. The ledger nodes' clocks show %s, and this machine's shows %s. Going back"
                                    + " to a slow clock would open a past day's budget, so correct the wrong clock first")
                            .formatted(shard.path("shard"), time, clocks, here));
        }
    }
}
