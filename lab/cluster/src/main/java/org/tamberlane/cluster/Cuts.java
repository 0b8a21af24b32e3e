package org.tamberlane.cluster;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.tamberlane.cluster.relay.Cut;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.UserError;

/** Translates between the nodes, roles and regions that users name, and the relay's cuts. */
record Cuts(ClusterFile cluster) {
    /** Each side is a comma-separated list of node names, roles or regions. */
    Set<Cut> between(String sideA, String sideB, boolean oneWay) {
        return between(select(sideA), select(sideB), oneWay);
    }

    Set<Cut> around(String region) {
        if (!cluster.regions().contains(region)) {
            throw new UserError("there is no region named " + region + "; the regions are " + cluster.regions());
        }
        return between(select(region), outside(region), false);
    }

    /** What follows a node's state in {@code cluster status}. */
    String describe(ClusterFile.Node node, Set<Cut> cuts) {
        List<String> unheard = cluster.nodes().stream()
                .map(ClusterFile.Node::name)
                .filter(other -> cuts.contains(new Cut(other, node.name())))
                .toList();
        if (unheard.isEmpty()) {
            return "";
        }
        return unheard.equals(outside(node.region()).stream()
                        .map(ClusterFile.Node::name)
                        .toList())
                ? ", cut off"
                : ", hears nothing from " + String.join(" ", unheard);
    }

    private Set<Cut> between(List<ClusterFile.Node> sideA, List<ClusterFile.Node> sideB, boolean oneWay) {
        Set<Cut> cuts = new HashSet<>();
        for (String from : routeEnds(sideA)) {
            for (String to : routeEnds(sideB)) {
                if (!from.equals(to)) {
                    cuts.add(new Cut(from, to));
                    if (!oneWay) {
                        cuts.add(new Cut(to, from));
                    }
                }
            }
        }
        return cuts;
    }

    /** A region's own routes serve nodes that were added by hand, and are cut when the whole region is. */
    private List<String> routeEnds(List<ClusterFile.Node> side) {
        List<String> wholeRegions = cluster.regions().stream()
                .filter(region -> side.containsAll(select(region)))
                .toList();
        return Stream.concat(side.stream().map(ClusterFile.Node::name), wholeRegions.stream())
                .toList();
    }

    private List<ClusterFile.Node> select(String side) {
        return Stream.of(side.split(",", -1))
                .map(String::strip)
                .flatMap(name -> named(name).stream())
                .toList();
    }

    private List<ClusterFile.Node> named(String name) {
        List<ClusterFile.Node> found = cluster.nodes().stream()
                .filter(node -> List.of(node.name(), node.role(), node.region()).contains(name))
                .toList();
        if (found.isEmpty()) {
            throw new UserError(
                    "'" + name + "' is not a node (see cluster status), a role (ledger, broker, bidder, profiles)"
                            + " or a region (" + String.join(", ", cluster.regions()) + ")");
        }
        return found;
    }

    private List<ClusterFile.Node> outside(String region) {
        return cluster.nodes().stream()
                .filter(node -> !node.region().equals(region))
                .toList();
    }
}
