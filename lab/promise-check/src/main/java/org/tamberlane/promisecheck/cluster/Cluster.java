package org.tamberlane.promisecheck.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.promisecheck.history.History;

/** A local cluster, worked only through {@code bin/tamberlane cluster}, cluster.json and signals. */
public record Cluster(Path dir) {
    private static final ObjectMapper JSON = new ObjectMapper();

    public void command(String... arguments) throws IOException, InterruptedException {
        var line = new ArrayList<>(List.of("bin/tamberlane", "cluster"));
        line.addAll(List.of(arguments));
        line.addAll(List.of("--dir", dir.toString()));
        run(line);
    }

    public List<Node> nodes() throws IOException {
        return file().path("nodes").valueStream().map(Node::new).toList();
    }

    public List<Node> nodes(String role) throws IOException {
        return nodes().stream().filter(node -> node.role().equals(role)).toList();
    }

    public String adminToken() throws IOException {
        return file().path("admin_token").asText();
    }

    /** Signals these nodes at once. It skips a pid that no longer belongs to this cluster. */
    public void signal(String signal, List<Node> nodes) throws IOException, InterruptedException {
        List<String> pids = nodes.stream()
                .filter(this::isRunning)
                .map(node -> Long.toString(node.pid()))
                .toList();
        if (!pids.isEmpty()) {
            run(List.of("bash", "-c", "kill -" + signal + " " + String.join(" ", pids)));
        }
    }

    public void kill(List<Node> nodes) throws IOException, InterruptedException {
        signal("KILL", nodes);
        while (nodes.stream().anyMatch(this::isRunning)) {
            Thread.sleep(10);
        }
    }

    public void awaitReady() throws IOException, InterruptedException {
        long giveUp = History.now() + 90 * History.SECOND;
        for (Node node : nodes()) {
            while (!isReady(node)) {
                if (History.now() > giveUp) {
                    throw new IOException(node.name() + " was not ready 90 s after the fault ended");
                }
                Thread.sleep(200);
            }
        }
    }

    public void run(List<String> line) throws IOException, InterruptedException {
        Path log = dir.resolveSibling("commands.log");
        Process process = new ProcessBuilder(line)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log.toFile()))
                .start();
        if (process.waitFor() != 0) {
            throw new IOException(String.join(" ", line) + " failed; see " + log);
        }
    }

    private boolean isRunning(Node node) {
        return ProcessHandle.of(node.pid())
                .flatMap(process -> process.info().commandLine())
                .filter(line -> line.contains(dir.toString()))
                .isPresent();
    }

    private static boolean isReady(Node node) {
        try {
            var call = (HttpURLConnection)
                    URI.create(node.url() + "/readyz").toURL().openConnection();
            call.setConnectTimeout(2000);
            call.setReadTimeout(2000);
            return call.getResponseCode() == 200;
        } catch (IOException down) {
            return false;
        }
    }

    private JsonNode file() throws IOException {
        return JSON.readTree(dir.resolve("cluster.json").toFile());
    }
}
