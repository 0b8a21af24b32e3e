package org.tamberlane.admin.fleet;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.tamberlane.admin.fleet.FleetBoard.Heard;
import org.tamberlane.admin.users.StoreBoard;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.NodeConfig;
import org.tamberlane.node.config.RegionConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.status.NodeReport;

/** What this ledger node knows of the fleet at one moment, and what it does not know. */
public final class FleetView {
    /** How a node is. */
    enum NodeState {
        READY,
        UNREADY,
        /** A bidder that is unready only because its region is drained. */
        DRAINED,
        /** A bidder that was told to stop, and has. None is listed in the fleet file, so it may be gone for good. */
        LEFT,
        /** Another ledger node, which answers this one. */
        UP,
        SILENT,
        /** Not heard from, but it is this node that is cut off. */
        UNKNOWN
    }

    /** How a region is. */
    public enum RegionState {
        HEALTHY,
        DEGRADED,
        DRAINED,
        STOPPED,
        NOT_BIDDING,
        UNKNOWN
    }

    public record Region(String name, RegionState state, String detail) {}

    record Node(String name, Role role, String region, NodeState state) {
        boolean isWell() {
            return state == NodeState.READY || state == NodeState.UP || state == NodeState.DRAINED;
        }

        boolean servesBids() {
            return role == Role.BROKER || role == Role.BIDDER;
        }

        boolean isHeard() {
            return state != NodeState.SILENT && state != NodeState.UNKNOWN && state != NodeState.LEFT;
        }
    }

    private final FleetConfig fleet;
    private final NodeReport self;
    private final Set<String> reachable;
    private final Map<String, Heard> heardByName;
    private final List<Node> profiles;

    public FleetView(FleetConfig fleet, Replicas replicas, FleetBoard board, StoreBoard stores) {
        this.fleet = fleet;
        this.self = replicas.self().get();
        this.reachable = Set.copyOf(replicas.reachable().get());
        this.heardByName = board.heardByName();
        this.profiles = fleet.profiles().stream()
                .map(node -> new Node(
                        node.name(),
                        node.role(),
                        node.region(),
                        stores.isServing(node.region()) ? NodeState.READY : unheard()))
                .toList();
    }

    /** Without a majority of the ledger nodes in reach, silence says more about this node than about the others. */
    boolean isCutOff() {
        return 2 * (reachable.size() + 1) <= fleet.ledgers().size();
    }

    /** The regions whose bidders may be doing anything, for all that this node can tell. */
    public List<String> unknownRegions() {
        List<Node> nodes = nodes();
        return regionNames().filter(name -> !isKnown(inRegion(nodes, name))).toList();
    }

    /** {@code stops} has each shard's switches. */
    public List<Region> regions(List<Stops> stops) {
        List<Node> nodes = nodes();
        return regionNames()
                .map(name -> region(name, inRegion(nodes, name), stops))
                .toList();
    }

    /** Ledger nodes, brokers, bidders and then profiles nodes. */
    List<Node> nodes() {
        Stream<Node> bidders = heardByName.values().stream()
                .map(Heard::report)
                .filter(report -> report.role() == Role.BIDDER)
                .sorted(Comparator.comparing(NodeReport::name))
                .map(report -> new Node(report.name(), report.role(), report.region(), state(report.name())));
        return Stream.concat(
                        Stream.<NodeConfig>concat(fleet.ledgers().stream(), fleet.brokers().stream())
                                .map(node -> new Node(node.name(), node.role(), node.region(), state(node.name()))),
                        Stream.concat(bidders, profiles.stream()))
                .toList();
    }

    /** A node's latest report, however old. */
    Optional<Heard> heard(String name) {
        return Optional.ofNullable(name.equals(self.name()) ? new Heard(self, 0, true) : heardByName.get(name));
    }

    String self() {
        return self.name();
    }

    private NodeState state(String name) {
        if (reachable.contains(name)) {
            return NodeState.UP;
        }
        return heard(name).map(this::state).orElse(unheard());
    }

    private NodeState state(Heard heard) {
        NodeReport report = heard.report();
        if (heard.isSilent()) {
            return report.role() == Role.BIDDER && report.isLeaving() && !isCutOff() ? NodeState.LEFT : unheard();
        }
        if (report.problems().isEmpty()) {
            return NodeState.READY;
        }
        return report.problems().stream().allMatch(NodeReport::isPlanned) ? NodeState.DRAINED : NodeState.UNREADY;
    }

    private NodeState unheard() {
        return isCutOff() ? NodeState.UNKNOWN : NodeState.SILENT;
    }

    private Region region(String name, List<Node> nodes, List<Stops> stops) {
        List<Node> bidders = inRole(nodes, Role.BIDDER);
        long stoppedShards =
                stops.stream().filter(each -> isStopped(name, each)).count();
        long troubled = nodes.stream()
                .filter(node -> !node.isWell() && node.state() != NodeState.LEFT)
                .count();
        if (!isKnown(nodes)) {
            return new Region(
                    name,
                    RegionState.UNKNOWN,
                    isCutOff()
                            ? "This node is cut off, so it can't tell."
                            : "Its brokers and bidders are down, or cut off from this node.");
        } else if (stoppedShards == stops.size()) {
            return new Region(name, RegionState.STOPPED, "The stop switch has stopped it.");
        } else if (servesBids(nodes) && bidders.stream().noneMatch(bidder -> bidder.isWell() || isBidding(bidder))) {
            boolean heard = bidders.stream().anyMatch(Node::isHeard);
            return new Region(name, RegionState.NOT_BIDDING, heard ? "No bidder is ready." : "No bidder is reporting.");
        } else if (troubled > 0) {
            String verb = troubled == 1 ? "is" : "are";
            String effect = inRole(nodes, Role.PROFILES).stream().allMatch(Node::isWell)
                    ? ""
                    : " Campaigns with caps or audiences need its profiles node.";
            return new Region(
                    name,
                    RegionState.DEGRADED,
                    "%d of %d nodes %s not ready.%s".formatted(troubled, nodes.size(), verb, effect));
        } else if (stoppedShards > 0) {
            return new Region(name, RegionState.DEGRADED, "The stop switch has stopped it for some campaigns.");
        } else if (bidders.stream().anyMatch(bidder -> bidder.state() == NodeState.DRAINED)) {
            return new Region(
                    name, RegionState.DRAINED, "Its bidders send their clients away, and bid on what still arrives.");
        }
        return new Region(name, RegionState.HEALTHY, "All of its nodes are ready.");
    }

    /** One that is not ready, as just after its start, still bids on the requests that reach it. */
    private boolean isBidding(Node bidder) {
        return bidder.isHeard()
                && heard(bidder.name())
                        .filter(heard ->
                                !heard.wasReady() && heard.report().traffic().bids() > 0)
                        .isPresent();
    }

    private boolean isStopped(String region, Stops stops) {
        return fleet.exchanges().stream().allMatch(exchange -> stops.stops(region, exchange.name()));
    }

    /** A broker that reports no bidders has none, unless they have moved to brokers that this node can't hear. */
    private boolean isKnown(List<Node> nodes) {
        List<Node> bidders = inRole(nodes, Role.BIDDER);
        if (!servesBids(nodes)) {
            return nodes.stream().noneMatch(node -> node.state() == NodeState.UNKNOWN);
        }
        return isCutOff()
                ? !bidders.isEmpty() && bidders.stream().allMatch(Node::isHeard)
                : nodes.stream().anyMatch(node -> node.servesBids() && node.isHeard());
    }

    /** A region may hold only a ledger node, to break ties. */
    private static boolean servesBids(List<Node> nodes) {
        return nodes.stream().anyMatch(Node::servesBids);
    }

    private Stream<String> regionNames() {
        return fleet.regions().stream().map(RegionConfig::name);
    }

    private static List<Node> inRegion(List<Node> nodes, String region) {
        return nodes.stream().filter(node -> node.region().equals(region)).toList();
    }

    private static List<Node> inRole(List<Node> nodes, Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }
}
