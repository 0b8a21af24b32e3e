package org.tamberlane.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.tamberlane.cluster.relay.Cut;
import org.tamberlane.cluster.relay.Route;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.Ports;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.NodeConfig;
import org.tamberlane.node.config.RegionConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.config.Yaml;

/**
 * Lays a cluster's links through its relay, in the fleet file and the plan. Each link gets a port of its own there, so
 * that the relay can tell one caller from another. Nothing is written before {@link #save}.
 */
final class Wiring {
    /** @param from a node, or a region, which stands for its nodes that were started by hand */
    record Link(String from, String fromRegion, NodeConfig to, Address target) {
        /** A bidder's look-up has 3 ms, so it passes the relay only once it is to be cut. */
        boolean isLookUp() {
            return to.role() == Role.PROFILES;
        }

        boolean isFromRegion() {
            return from.equals(fromRegion);
        }

        boolean isAmong(Collection<Cut> cuts) {
            return cuts.contains(new Cut(from, to.name())) || cuts.contains(new Cut(to.name(), from));
        }
    }

    private final Path dir;
    private final Ports ports;
    private final ObjectNode fleetYaml;
    private final FleetConfig fleet;
    private final Plan plan;
    private final List<Route> routes;

    Wiring(Path dir, Ports ports) {
        this.dir = dir;
        this.ports = ports;
        fleetYaml = (ObjectNode) Yaml.read(dir.resolve(Blueprint.FLEET_FILE));
        fleet = FleetConfig.read(dir.resolve(Blueprint.FLEET_FILE));
        plan = Plan.read(dir);
        routes = new ArrayList<>(plan.routes());
    }

    /** All that the cluster's nodes dial. */
    List<Link> links(ClusterFile cluster) {
        List<Link> links = new ArrayList<>();
        fleet.ledgers()
                .forEach(ledger ->
                        links.addAll(linksToLedger(cluster, ledger, ledger.linkAddress(), ledger.raftAddress())));
        fleet.brokers()
                .forEach(broker -> links.addAll(linksTo(cluster, broker, broker.linkAddress(), Wiring::isBidder)));
        for (RegionConfig region : fleet.regions()) {
            if (region.profileStore() == null) {
                fleet.profilesIn(region.name())
                        .ifPresent(store -> cluster.nodes().stream()
                                .filter(node -> isBidder(node) && node.region().equals(region.name()))
                                .forEach(bidder ->
                                        links.add(new Link(bidder.name(), region.name(), store, store.linkAddress()))));
            }
        }
        return links;
    }

    /** Whether the fleet file gives the caller an address of its own for the link. */
    boolean isLaid(Link link) {
        RegionConfig region = fleet.region(link.fromRegion);
        return (link.isFromRegion() ? region.routes() : region.routesByNode().getOrDefault(link.from, Map.of()))
                .containsKey(link.target);
    }

    void lay(Link link) {
        List<String> regions = fleet.regions().stream().map(RegionConfig::name).toList();
        int from = regions.indexOf(link.fromRegion);
        int to = regions.indexOf(link.to.region());
        RoundTrip rtt = RoundTrip.parse(Objects.requireNonNull(plan.options().get("--rtt")));
        int roundTripMillis = from == to ? 0 : rtt.millisBetween(from, to, regions.size());
        var route = new Route(link.from, link.to.name(), ports.take(), link.target.port(), roundTripMillis);
        routes.add(route);
        JsonNode region = fleetYaml.path("regions").get(from);
        ObjectNode into = link.isFromRegion()
                ? region.withObjectProperty("routes")
                : region.withObjectProperty("node_routes").withObjectProperty(link.from);
        into.put(link.target.toString(), new Address(Blueprint.HOST, route.port()).toString());
    }

    /**
     * Lays the links of ledger nodes that have been listed by hand, and have never run. The others already dial the
     * listed ports, and would go on trying those beside the relay's. So the new nodes get other ports.
     */
    void layNewLedgers(ClusterFile cluster, Collection<String> names) {
        for (Link link : links(cluster)) {
            if (names.contains(link.from) && !names.contains(link.to.name())) {
                lay(link);
            }
        }
        for (int index = 0; index < fleet.ledgers().size(); index++) {
            NodeConfig ledger = fleet.ledgers().get(index);
            if (names.contains(ledger.name())) {
                var link = new Address(Blueprint.HOST, ports.take());
                var raft = new Address(Blueprint.HOST, ports.take());
                ((ObjectNode) fleetYaml.path("ledgers").get(index))
                        .put("link_port", link.port())
                        .put("raft_port", raft.port());
                linksToLedger(cluster, ledger, link, raft).forEach(this::lay);
            }
        }
    }

    /** @param listen has the relay take up the plan, before any node is sent there */
    void save(Runnable listen) throws IOException {
        new Plan(plan.version(), plan.options(), plan.launches(), plan.relayPort(), routes).write(dir);
        listen.run();
        Yaml.write(dir.resolve(Blueprint.FLEET_FILE), fleetYaml);
    }

    private List<Link> linksToLedger(ClusterFile cluster, NodeConfig ledger, Address link, Address raft) {
        List<Link> links = linksTo(cluster, ledger, link, node -> !isBidder(node));
        links.addAll(linksTo(cluster, ledger, raft, node -> node.role().equals(Role.LEDGER.toString())));
        return links;
    }

    private List<Link> linksTo(ClusterFile cluster, NodeConfig to, Address target, Predicate<ClusterFile.Node> dials) {
        List<Link> links = new ArrayList<>();
        for (ClusterFile.Node from : cluster.nodes()) {
            if (dials.test(from) && !from.name().equals(to.name())) {
                links.add(new Link(from.name(), from.region(), to, target));
            }
        }
        for (RegionConfig region : fleet.regions()) {
            if (!region.name().equals(to.region())) {
                links.add(new Link(region.name(), region.name(), to, target));
            }
        }
        return links;
    }

    private static boolean isBidder(ClusterFile.Node node) {
        return node.role().equals(Role.BIDDER.toString());
    }
}
