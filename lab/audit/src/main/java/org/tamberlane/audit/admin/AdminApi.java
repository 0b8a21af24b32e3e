package org.tamberlane.audit.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.tamberlane.exchange.Json;
import org.tamberlane.exchange.campaigns.AdminClient;

/** The admin calls that an audit makes. */
public record AdminApi(AdminClient client) implements Ledger {
    private static final int WINS_PER_BATCH = 2_000;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration PING_TIMEOUT = Duration.ofMillis(500);
    private static final Duration BULK_TIMEOUT = Duration.ofMinutes(1);

    /** Tries one address only, so that the caller knows when the attempt that succeeded was sent. */
    public void patch(String campaign, String mergePatch) throws IOException {
        patch(campaign, mergePatch, UUID.randomUUID());
    }

    /** One attempt of several, of which only one is to be applied. */
    public void patch(String campaign, String mergePatch, UUID key) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder()
                .header("Idempotency-Key", key.toString())
                .header("Content-Type", "application/merge-patch+json")
                .method("PATCH", HttpRequest.BodyPublishers.ofString(mergePatch));
        client.send(request.timeout(CALL_TIMEOUT), (GroupTerms.isName(campaign) ? "/v1/" : "/v1/campaigns/") + campaign)
                .close();
    }

    /** Tries one address only. */
    public void patchAll(String jsonLines) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder()
                .header("Content-Type", "application/x-ndjson")
                .method("PATCH", HttpRequest.BodyPublishers.ofString(jsonLines));
        client.send(request.timeout(BULK_TIMEOUT), "/v1/campaigns").close();
    }

    /** Tries one address only. */
    public Spend spend(String campaign) throws IOException {
        try (InputStream body =
                client.send(HttpRequest.newBuilder().timeout(CALL_TIMEOUT), "/v1/campaigns/" + campaign + "/spend")) {
            return Spend.from(Json.MAPPER.readTree(body));
        }
    }

    @Override
    public List<Spend> spend(LocalDate from, LocalDate to) throws IOException {
        List<Spend> days = new ArrayList<>();
        forEachLine("/v1/spend?from=" + from + "&to=" + to, line -> days.add(Spend.from(line)));
        return days;
    }

    @Override
    public void forEachWin(Consumer<WinLine> reader) throws IOException {
        try (var text = new BufferedReader(new InputStreamReader(client.get("/v1/wins"), UTF_8))) {
            text.lines()
                    .gather(Gatherers.windowFixed(WINS_PER_BATCH))
                    .gather(Gatherers.mapConcurrent(Runtime.getRuntime().availableProcessors(), AdminApi::parseWins))
                    .forEachOrdered(wins -> wins.forEach(reader));
        } catch (UncheckedIOException failure) {
            throw new IOException(failure.getMessage(), failure);
        }
    }

    @Override
    public void forEachEvent(Consumer<EventLine> reader) throws IOException {
        forEachLine("/v1/events", line -> reader.accept(EventLine.from(line)));
    }

    @Override
    public List<FleetNode> nodes() throws IOException {
        try (InputStream body = client.get("/v1/nodes")) {
            return Json.MAPPER
                    .readTree(body)
                    .required("nodes")
                    .valueStream()
                    .map(node -> new FleetNode(
                            node.required("name").asText(),
                            node.required("role").asText(),
                            node.required("region").asText()))
                    // They hold no money, so their faults excuse nothing.
                    .filter(node -> !node.role().equals("profiles"))
                    .toList();
        }
    }

    /** Fails, and moves on to the next node, unless this one is up and running. */
    public void ping() throws IOException {
        client.send(HttpRequest.newBuilder().timeout(PING_TIMEOUT), "/healthz").close();
    }

    private static List<WinLine> parseWins(List<String> lines) {
        try {
            List<WinLine> wins = new ArrayList<>(lines.size());
            for (String line : lines) {
                wins.add(WinLine.from(Json.MAPPER.readTree(line)));
            }
            return wins;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void forEachLine(String path, Consumer<JsonNode> reader) throws IOException {
        try (MappingIterator<JsonNode> lines =
                Json.MAPPER.readerFor(JsonNode.class).readValues(client.get(path))) {
            while (lines.hasNextValue()) {
                reader.accept(lines.nextValue());
            }
        }
    }
}
