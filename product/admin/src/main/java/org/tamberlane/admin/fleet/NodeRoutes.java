package org.tamberlane.admin.fleet;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tamberlane.admin.fleet.FleetBoard.Heard;
import org.tamberlane.admin.fleet.FleetBoard.Second;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.RegionConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.status.Traffic;

/** The fleet as this node sees it. These calls need no leader, so they answer during an outage too. */
public record NodeRoutes(
        Shards shards,
        FleetBoard board,
        Supplier<FleetView> view,
        Supplier<List<String>> leaders,
        Supplier<FleetConfig> fleet) {
    private static final int AVERAGED_SECONDS = 3;

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/nodes", this::nodes).in(Lane.STATUS),
                Route.get("/v1/traffic", this::traffic).in(Lane.STATUS));
    }

    private void nodes(Call call) throws IOException {
        FleetView now = view.get();
        ObjectNode json =
                Json.MAPPER.createObjectNode().put("seen_from", now.self()).put("cut_off", now.isCutOff());
        ObjectNode regions = json.putObject("regions");
        List<Stops> stops = shards.all().stream()
                .map(shard -> shard.read(books -> books.reports().stops()))
                .toList();
        for (FleetView.Region region : now.regions(stops)) {
            regions.putObject(region.name())
                    .put("state", Json.name(region.state()))
                    .put("detail", region.detail());
        }
        // A node that is cut off knows only who used to lead.
        List<String> leaderByShard = now.isCutOff() ? List.of() : leaders.get();
        ArrayNode nodes = json.putArray("nodes");
        for (FleetView.Node node : now.nodes()) {
            ObjectNode described = nodes.addObject()
                    .put("name", node.name())
                    .put("role", Json.name(node.role()))
                    .put("region", node.region())
                    .put("state", Json.name(node.state()));
            now.heard(node.name()).ifPresent(heard -> describe(heard, described));
            if (node.role() == Role.LEDGER) {
                IntStream.range(0, leaderByShard.size())
                        .filter(shard -> leaderByShard.get(shard).equals(node.name()))
                        .forEach(described.putArray("leads_shards")::add);
            }
        }
        call.reply().json(200, json);
    }

    private static void describe(Heard heard, ObjectNode json) {
        if (heard.isSilent()) {
            json.put("silent_seconds", heard.silentSeconds());
            return;
        }
        if (!heard.report().version().isEmpty()) {
            json.put("version", heard.report().version());
        }
        heard.report().problems().forEach(json.putArray("problems")::add);
        if (heard.report().role() == Role.BIDDER) {
            json.set("traffic", describe(heard.report().traffic()));
        }
    }

    private void traffic(Call call) throws IOException {
        List<Second> history = board.history();
        List<String> names =
                fleet.get().regions().stream().map(RegionConfig::name).toList();
        ObjectNode json = Json.MAPPER.createObjectNode();
        List<String> unknown = history.isEmpty() ? names : history.getLast().unknownRegions();
        List<String> known =
                names.stream().filter(name -> !unknown.contains(name)).toList();
        json.set("fleet", describe(history, second -> second.sumOf(known)));
        unknown.forEach(json.putArray("unknown_regions")::add);
        ObjectNode regions = json.putObject("regions");
        names.forEach(name -> regions.set(name, describe(history, second -> second.sumOf(List.of(name)))));
        call.reply().json(200, json);
    }

    /** What is not known is null. */
    private static ObjectNode describe(List<Second> history, Function<Second, Optional<Traffic>> part) {
        List<Optional<Traffic>> seconds = history.stream().map(part).toList();
        List<Traffic> latest = seconds.reversed().stream()
                .limit(AVERAGED_SECONDS)
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .toList();
        ObjectNode json = describe(latest.stream()
                .reduce(Traffic.NONE, Traffic::plus)
                .map(count -> Math.round((double) count / Math.max(1, latest.size()))));
        if (latest.isEmpty()) {
            List.of("requests", "bids", "wins", "p50_ms", "p99_ms").forEach(json::putNull);
        }
        ObjectNode series = json.putObject("history");
        addSeries(series, "requests", seconds, Traffic::requests);
        addSeries(series, "bids", seconds, Traffic::bids);
        addSeries(series, "wins", seconds, Traffic::wins);
        addSeries(series, "p99_ms", seconds, second -> millis(second, 0.99));
        return json;
    }

    private static void addSeries(
            ObjectNode series, String name, List<Optional<Traffic>> seconds, Function<Traffic, Number> figure) {
        ArrayNode values = series.putArray(name);
        seconds.forEach(second -> values.addPOJO(second.map(figure).orElse(null)));
    }

    private static ObjectNode describe(Traffic traffic) {
        ObjectNode json = Json.MAPPER
                .createObjectNode()
                .put("requests", traffic.requests())
                .put("bids", traffic.bids())
                .put("wins", traffic.wins())
                .put("p50_ms", millis(traffic, 0.5))
                .put("p99_ms", millis(traffic, 0.99));
        traffic.noBidsByReason().forEach(json.putObject("no_bids")::put);
        return json;
    }

    private static double millis(Traffic traffic, double share) {
        return traffic.quantileMicros(share) / 1000.0;
    }
}
