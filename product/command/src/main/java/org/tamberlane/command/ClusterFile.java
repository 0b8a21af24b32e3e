package org.tamberlane.command;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * {@code DIR/cluster.json}: how tools and scripts find the nodes of a local cluster.
 *
 * @param caFile the certificate to trust, if the bidders speak HTTPS
 */
public record ClusterFile(
        String adminToken,
        long leaseSeconds,
        long winWindowSeconds,
        @Nullable String caFile,
        List<Node> nodes) {
    public static final String NAME = "cluster.json";

    private static final ObjectMapper JSON = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    /**
     * One process.
     *
     * @param role {@code ledger}, {@code broker}, {@code bidder} or {@code profiles}
     * @param pid that of its latest start, whether or not it still runs
     * @param adminUrl for ledger nodes only
     * @param bidUrls by exchange name, for bidders only
     */
    public record Node(
            String name,
            String role,
            String region,
            long pid,
            String dataDir,
            String url,
            @Nullable String adminUrl,
            @Nullable Map<String, String> bidUrls,
            @Nullable String auctionLogDir) {

        public Node withPid(long newPid) {
            return new Node(name, role, region, newPid, dataDir, url, adminUrl, bidUrls, auctionLogDir);
        }

        /** Leaves out the bid URLs, which hold keys. */
        @Override
        public String toString() {
            return name;
        }
    }

    public static ClusterFile read(Path dir) {
        Path file = dir.resolve(NAME);
        if (!Files.exists(file)) {
            throw new UserError(
                    "there is no cluster in " + dir + "; start one with: tamberlane cluster up --dir " + dir);
        }
        try {
            return JSON.readValue(file.toFile(), ClusterFile.class);
        } catch (IOException e) {
            throw new UserError(file + " is not a readable cluster file", e);
        }
    }

    /** Replaces the file in one step, so that a reader never sees half of it. Only its owner can read it. */
    public void write(Path dir) {
        try {
            Path draft = Files.createTempFile(dir, NAME, ".tmp");
            JSON.writerWithDefaultPrettyPrinter().writeValue(draft.toFile(), this);
            Files.move(draft, dir.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public ClusterFile withNodes(List<Node> others) {
        return new ClusterFile(adminToken, leaseSeconds, winWindowSeconds, caFile, others);
    }

    public List<Node> withRole(String role) {
        return nodes.stream().filter(node -> node.role().equals(role)).toList();
    }

    public Node node(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new UserError("there is no node named " + name + "; the nodes are " + nodes));
    }

    public List<String> regions() {
        return nodes.stream().map(Node::region).distinct().toList();
    }

    /** Leaves out the admin token. */
    @Override
    public String toString() {
        return "cluster of " + nodes;
    }
}
