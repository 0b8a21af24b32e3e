package org.tamberlane.bench.rig;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.tamberlane.command.ClusterFile;

/** Reads a node's {@code /metrics}. */
public final class Metrics {
    private static final int PATIENCE_MILLIS = 30_000;

    private Metrics() {}

    /** The requests that these bidders have declined for want of time. */
    public static double shed(List<ClusterFile.Node> bidders) throws IOException {
        String noBids = "tamberlane_bidder_no_bids_total";
        double shed = 0;
        for (ClusterFile.Node bidder : bidders) {
            shed += sum(bidder, noBids, "reason=\"overload\"") + sum(bidder, noBids, "reason=\"deadline\"");
        }
        return shed;
    }

    /** The sum of a metric's samples, over all labels. */
    public static double sum(ClusterFile.Node node, String name) throws IOException {
        return sum(node, name, "");
    }

    /** The sum of those that have a label such as {@code reason="overload"}. */
    public static double sum(ClusterFile.Node node, String name, String label) throws IOException {
        URLConnection connection = URI.create(node.url() + "/metrics").toURL().openConnection();
        connection.setReadTimeout(PATIENCE_MILLIS);
        try (InputStream body = connection.getInputStream()) {
            return new String(body.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                    .filter(line -> line.contains(label))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                    .sum();
        }
    }
}
