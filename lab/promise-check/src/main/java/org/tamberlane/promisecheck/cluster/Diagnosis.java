package org.tamberlane.promisecheck.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a failed run says of its cluster. It is brief, since CI keeps only the start of a failure, and no log. */
public record Diagnosis(Cluster cluster, Admin admin) {
    private static final int WARNINGS_OF_A_LOG = 2;
    private static final int WARNING_CHARACTERS = 200;

    /** Each shard's leader as the ledger nodes see it, and why any node is not ready. */
    public String state() throws IOException, InterruptedException {
        Map<String, List<String>> nodesByView = new LinkedHashMap<>();
        for (Node ledger : cluster.nodes("ledger")) {
            nodesByView.computeIfAbsent(view(ledger), _ -> new ArrayList<>()).add(ledger.name());
        }
        String views = nodesByView.entrySet().stream()
                .map(view -> view.getKey() + (nodesByView.size() == 1 ? "" : " at " + view.getValue()))
                .collect(joining("; "));
        List<String> unready = cluster.nodes().stream()
                .flatMap(node -> Cluster.whyNotReady(node).map(why -> node.name() + " " + why).stream())
                .toList();
        return "Leaders: " + views + ". Not ready: " + unready;
    }

    /** The ledger nodes' come first. */
    public static List<String> lastWarnings(Cluster cluster) throws IOException {
        List<String> last = new ArrayList<>();
        for (Node node : cluster.nodes()) {
            byte[] log = Files.readAllBytes(cluster.dir().resolve("logs", node.name() + ".log"));
            List<String> warnings = new String(log, UTF_8)
                    .lines()
                    .filter(line -> line.contains(" WARN ") || line.contains(" ERROR "))
                    .toList();
            warnings.stream()
                    .skip(Math.max(0, warnings.size() - WARNINGS_OF_A_LOG))
                    .map(line -> node.name() + " " + line.substring(0, Math.min(line.length(), WARNING_CHARACTERS)))
                    .forEach(last::add);
        }
        return last;
    }

    private String view(Node ledger) throws InterruptedException {
        try {
            return admin.shards(ledger)
                    .valueStream()
                    .map(shard -> shard.path("leader").asText() + " in term " + shard.path("term"))
                    .collect(joining(", "));
        } catch (IOException down) {
            return "unknown (" + down.getMessage() + ")";
        }
    }
}
