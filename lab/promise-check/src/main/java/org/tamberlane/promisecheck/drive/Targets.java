package org.tamberlane.promisecheck.drive;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tamberlane.promisecheck.cluster.Node;

/** The nodes and the budget cuts that were drawn for one fault. The leader is the first shard's. */
record Targets(List<Node> ledgers, Node leader, Node bidder, Node broker, Cuts cuts) {
    List<Node> followers() {
        return only(ledgers, node -> !node.equals(leader));
    }

    /**
     * Where to send a file while the leader is cut off from this follower. The leader comes first, but can't be the only one:
     * the follower may lead another shard, and a node that has lost any shard's leader refuses files.
     */
    List<Node> leaderAndAllBut(Node follower) {
        return Stream.concat(Stream.of(leader), followers().stream().filter(node -> !node.equals(follower)))
                .toList();
    }

    /** A region with one ledger node, which is not the leader. */
    String minorRegion() {
        return only(followers(), node -> outside(node.region(), ledgers).size() == ledgers.size() - 1)
                .getFirst()
                .region();
    }

    static List<Node> insideFirst(String region, List<Node> nodes) {
        return Stream.concat(
                        only(nodes, node -> node.region().equals(region)).stream(), outside(region, nodes).stream())
                .toList();
    }

    static List<Node> outside(String region, List<Node> nodes) {
        return only(nodes, node -> !node.region().equals(region));
    }

    static List<Node> only(List<Node> nodes, Predicate<Node> wanted) {
        return nodes.stream().filter(wanted).toList();
    }
}
