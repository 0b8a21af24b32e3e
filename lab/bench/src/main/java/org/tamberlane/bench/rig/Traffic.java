package org.tamberlane.bench.rig;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.tamberlane.cluster.LocalCluster;
import org.tamberlane.cluster.relay.Route;
import org.tamberlane.command.ClusterFile;

/** The bytes that nodes have sent each other, both ways together, with their TLS but without TCP's headers. */
public record Traffic(ClusterFile cluster, Map<Route, Long> bytes) {

    public static Traffic soFar(LocalCluster cluster) {
        return new Traffic(cluster.file(), cluster.traffic());
    }

    public Traffic since(Traffic earlier) {
        var more = new HashMap<>(bytes);
        earlier.bytes.forEach((route, count) -> more.merge(route, -count, Long::sum));
        return new Traffic(cluster, more);
    }

    public long betweenRegions() {
        return bytes.entrySet().stream()
                .filter(route -> route.getKey().roundTripMillis() > 0)
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    /** By the roles at the two ends: {@code bidder-broker}, {@code broker-ledger} and so on. */
    public Map<String, Long> byRoles() {
        var sums = new TreeMap<String, Long>();
        bytes.forEach((route, count) -> sums.merge(role(route.from()) + "-" + role(route.to()), count, Long::sum));
        return sums;
    }

    /** Some routes belong to a whole region. */
    private String role(String name) {
        return cluster.regions().contains(name) ? "any" : cluster.node(name).role();
    }
}
