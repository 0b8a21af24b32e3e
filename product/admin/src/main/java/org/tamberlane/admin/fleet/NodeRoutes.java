package org.tamberlane.admin.fleet;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tamberlane.admin.fleet.FleetBoard.Heard;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Route;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.NodeConfig;
import org.tamberlane.node.config.RegionConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.status.NodeReport;
import org.tamberlane.status.Traffic;

/** The fleet as this node sees it. These calls need no leader, so they answer during an outage too. */
public record NodeRoutes(FleetBoard board, Replicas replicas, Supplier<FleetConfig> fleet) {
    private static final int AVERAGED_SECONDS = 3;

    public List<Route> routes() {
        return List.of(Route.get("/v1/nodes", this::nodes), Route.get("/v1/traffic", this::traffic));
    }

    private void nodes(Call call) throws IOException {
        NodeReport self = replicas.self().get();
        List<String> reachable = replicas.reachable().get();
        List<String> leaders = replicas.leaders().get();
        ObjectNode json = Json.MAPPER.createObjectNode().put("seen_from", self.name());
        ArrayNode nodes = json.putArray("nodes");
        for (NodeConfig ledger : fleet.get().ledgers()) {
            ObjectNode node = ledger.name().equals(self.name())
                    ? describe(new Heard(self, 0))
                    : describe(ledger, reachable.contains(ledger.name()) ? "up" : "silent");
            IntStream.range(0, leaders.size())
                    .filter(shard -> leaders.get(shard).equals(ledger.name()))
                    .forEach(node.putArray("leads_shards")::add);
            nodes.add(node);
        }
        Map<String, Heard> heardByName = board.heardByName();
        for (NodeConfig broker : fleet.get().brokers()) {
            Heard heard = heardByName.get(broker.name());
            nodes.add(heard == null ? describe(broker, "silent") : describe(heard));
        }
        heardByName.values().stream()
                .filter(heard -> heard.report().role() == Role.BIDDER)
                .sorted(Comparator.comparing(heard -> heard.report().name()))
                .forEach(heard -> nodes.add(describe(heard)));
        call.reply().json(200, json);
    }

    private static ObjectNode describe(NodeConfig node, String state) {
        return describe(node.name(), node.role(), node.region(), state);
    }

    private static ObjectNode describe(String name, Role role, String region, String state) {
        return Json.MAPPER
                .createObjectNode()
                .put("name", name)
                .put("role", Json.name(role))
                .put("region", region)
                .put("state", state);
    }

    private static ObjectNode describe(Heard heard) {
        NodeReport report = heard.report();
        if (heard.isSilent()) {
            return describe(report.name(), report.role(), report.region(), "silent")
                    .put("silent_seconds", heard.silentSeconds());
        }
        ObjectNode json = describe(
                report.name(), report.role(), report.region(), report.problems().isEmpty() ? "ready" : "unready");
        report.problems().forEach(json.putArray("problems")::add);
        return report.role() == Role.BIDDER ? json.set("traffic", describe(report.traffic())) : json;
    }

    private void traffic(Call call) throws IOException {
        List<Map<String, Traffic>> history = board.history();
        ObjectNode json = Json.MAPPER.createObjectNode();
        json.set("fleet", describe(history, second -> second.values().stream().reduce(Traffic.NONE, Traffic::plus)));
        ObjectNode regions = json.putObject("regions");
        for (RegionConfig region : fleet.get().regions()) {
            regions.set(region.name(), describe(history, second -> second.getOrDefault(region.name(), Traffic.NONE)));
        }
        call.reply().json(200, json);
    }

    private static ObjectNode describe(
            List<Map<String, Traffic>> history, Function<Map<String, Traffic>, Traffic> part) {
        List<Traffic> seconds = history.stream().map(part).toList();
        List<Traffic> latest = seconds.subList(Math.max(0, seconds.size() - AVERAGED_SECONDS), seconds.size());
        ObjectNode json = describe(latest.stream()
                .reduce(Traffic.NONE, Traffic::plus)
                .map(count -> Math.round((double) count / Math.max(1, latest.size()))));
        ObjectNode series = json.putObject("history");
        seconds.stream().map(Traffic::requests).forEach(series.putArray("requests")::add);
        seconds.stream().map(Traffic::bids).forEach(series.putArray("bids")::add);
        seconds.stream().map(Traffic::wins).forEach(series.putArray("wins")::add);
        seconds.stream().map(second -> millis(second, 0.99)).forEach(series.putArray("p99_ms")::add);
        return json;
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
