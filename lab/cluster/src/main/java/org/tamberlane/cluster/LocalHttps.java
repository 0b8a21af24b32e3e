package org.tamberlane.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.node.config.Yaml;

/** Puts the bidders of a cluster that is not running on HTTPS. */
public final class LocalHttps {
    /** Within the cluster's folder. The pair is good for loopback. */
    public static final String CERT_FILE = "secrets/node.pem";

    public static final String KEY_FILE = "secrets/node.key";

    private LocalHttps() {}

    /** Edits the fleet file, and returns what {@code cluster.json} must now hold. */
    static ClusterFile enable(Path dir, ClusterFile file) throws IOException {
        var fleet = (ObjectNode) Yaml.read(dir.resolve(Blueprint.FLEET_FILE));
        fleet.putObject("bid_https").put("cert_file", CERT_FILE).put("key_file", KEY_FILE);
        for (JsonNode region : fleet.path("regions")) {
            ((ObjectNode) region)
                    .put("notice_url", secure(region.path("notice_url").asText()));
        }
        Yaml.write(dir.resolve(Blueprint.FLEET_FILE), fleet);
        return new ClusterFile(
                file.adminToken(),
                file.leaseSeconds(),
                file.winWindowSeconds(),
                dir.resolve("secrets/ca.pem").toString(),
                file.nodes().stream().map(LocalHttps::secure).toList());
    }

    private static ClusterFile.Node secure(ClusterFile.Node node) {
        if (node.bidUrls() == null) {
            return node;
        }
        var urls = new LinkedHashMap<>(node.bidUrls());
        urls.replaceAll((_, url) -> secure(url));
        return new ClusterFile.Node(
                node.name(),
                node.role(),
                node.region(),
                node.pid(),
                node.dataDir(),
                node.url(),
                node.adminUrl(),
                urls,
                node.auctionLogDir());
    }

    private static String secure(String url) {
        return url.replaceFirst("^http:", "https:");
    }
}
