package org.tamberlane.admin.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.shard.Position;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.command.Subcommand;
import org.tamberlane.command.UserError;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tamberlane bidding}. */
@Command(
        name = "bidding",
        description = "The stop switch, for everything, a region or an exchange. Wins are still taken.")
public final class BiddingCommand extends AdminCommand implements Subcommand {
    @Parameters(
            paramLabel = "ACTION",
            arity = "0..1",
            description = "stop, start, status (the default), or drain, which sends a region's clients away.")
    private String action = "status";

    @Option(names = "--region", paramLabel = "NAME", description = "Only this region's switch.")
    private @Nullable String region;

    @Option(names = "--exchange", paramLabel = "NAME", description = "Only this exchange's switch.")
    private @Nullable String exchange;

    @Override
    protected void run(AdminClient client) throws InterruptedException {
        try (InputStream answer = switch (action) {
            case "status" -> client.sendToAny("/v1/bidding", _ -> {}, true).body();
            case "stop", "start" -> turn(client, "enabled", action.equals("start"));
            case "drain" -> drain(client);
            default -> throw new UserError("the action must be stop, start, drain or status, not " + action);
        }) {
            print(Json.MAPPER.readTree(answer));
        } catch (IOException e) {
            throw AdminClient.brokeOff(e);
        }
    }

    private InputStream drain(AdminClient client) throws InterruptedException {
        if (region == null || exchange != null) {
            throw new UserError("drain needs --region, and takes no --exchange");
        }
        return turn(client, "drain", true);
    }

    private InputStream turn(AdminClient client, String field, boolean value) throws InterruptedException {
        String body = Json.MAPPER
                .createObjectNode()
                .put(field, value)
                .put("exchange", exchange)
                .put("region", region)
                .toString();
        Future<?> warning = warnUnlessConfirmed("The switch");
        try {
            // A stop loosens nothing, so it waits for no read.
            Optional<String> fence = action.equals("start") ? client.position() : Optional.empty();
            Consumer<HttpRequest.Builder> put = request -> {
                request.header("Content-Type", "application/json").PUT(BodyPublishers.ofString(body));
                fence.ifPresent(position -> request.header(Position.FENCE_HEADER, position));
            };
            return client.sendToAny("/v1/bidding", put, true).body();
        } finally {
            warning.cancel(false);
        }
    }

    private void print(JsonNode state) {
        PrintWriter out = out();
        out.println(state.path("enabled").asBoolean() ? "Bidding is on." : "Bidding is stopped everywhere.");
        state.path("stopped_regions").forEach(name -> out.println("Stopped in region " + name.asText() + "."));
        state.path("stopped_exchanges").forEach(name -> out.println("Stopped for exchange " + name.asText() + "."));
        state.path("drained_regions").forEach(name -> out.println("Region " + name.asText() + " is drained."));
        if (state.path("shards_differ").asBoolean()) {
            out.println("Some shards have not stopped, and their campaigns may be bidding. Stop or start again.");
        }
    }
}
