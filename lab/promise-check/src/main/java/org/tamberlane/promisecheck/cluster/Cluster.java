package org.tamberlane.promisecheck.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import org.tamberlane.promisecheck.history.History;

/** A local cluster, worked only through {@code bin/tamberlane cluster}, cluster.json and signals. */
public record Cluster(Path dir) {
    private static final ObjectMapper JSON = new ObjectMapper();

    public void command(String... arguments) throws IOException, InterruptedException {
        command(Map.of(), arguments);
    }

    /** Starts a node, under its own wall clock if it has been given one. */
    public void start(Node node) throws IOException, InterruptedException {
        command(new WallClocks(this).environment(node), "start", node.name());
    }

    /** Kills these nodes, and starts them with these JVM options. */
    public void restart(List<Node> nodes, String javaOptions) throws IOException, InterruptedException {
        kill(nodes);
        for (Node node : nodes) {
            command(Map.of("TAMBERLANE_JAVA_OPTS", javaOptions), "start", node.name());
        }
        awaitReady();
    }

    /** Changes the fleet file, and waits until every ledger node has that window in force. */
    public void setWinWindow(long seconds) throws IOException, InterruptedException {
        Path file = dir.resolve("fleet.yaml");
        Path next = Files.writeString(dir.resolve("fleet.next"), withWinWindow(Files.readString(file), seconds));
        Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
        long giveUp = History.now() + 30 * History.SECOND;
        for (Node ledger : nodes("ledger")) {
            while (series(ledger, "tamberlane_ledger_win_window_seconds")
                            .map(value -> Math.abs(value - seconds))
                            .max()
                            .orElse(1)
                    > 0) {
                if (History.now() > giveUp) {
                    throw new IOException(ledger.name() + " had not taken the new win_window after 30 s");
                }
                Thread.sleep(200);
            }
        }
    }

    public static String withWinWindow(String fleetFile, long seconds) {
        return fleetFile.replaceFirst("(win_window\"?:) *[\"\\w]+", "$1 \"" + seconds + "s\"");
    }

    /** Kills a node, and runs it on an edited copy of the fleet file. The caller ends the process. */
    public Process restartWithOwnFile(Node node, UnaryOperator<String> edit) throws IOException, InterruptedException {
        Path shared = dir.resolve("fleet.yaml");
        Path own =
                Files.writeString(dir.resolve("fleet-" + node.name() + ".yaml"), edit.apply(Files.readString(shared)));
        String line = Files.readString(Path.of("/proc/" + node.pid() + "/cmdline"));
        if (!line.contains(shared.toString()) || Files.mismatch(shared, own) < 0) {
            throw new IOException(node.name() + " could not be given another fleet file");
        }
        kill(List.of(node));
        List<String> words =
                List.of(line.replace(shared.toString(), own.toString()).split("\0"));
        var command = new ArrayList<>(words.subList(words.indexOf(node.role()), words.size()));
        command.addFirst("bin/tamberlane");
        return launch(command, Map.of());
    }

    /** The sum of a gauge's series, or 0 if the node does not answer. */
    public static double gauge(Node node, String name) {
        return series(node, name).sum();
    }

    private static DoubleStream series(Node node, String name) {
        try (var text = get(node, "/metrics").getInputStream()) {
            return new String(text.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(name))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))));
        } catch (IOException down) {
            return DoubleStream.empty();
        }
    }

    void command(Map<String, String> environment, String... arguments) throws IOException, InterruptedException {
        var line = new ArrayList<>(List.of("bin/tamberlane", "cluster"));
        line.addAll(List.of(arguments));
        line.addAll(List.of("--dir", dir.toString()));
        run(line, environment);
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
        awaitExit(nodes);
    }

    public void awaitExit(List<Node> nodes) throws InterruptedException {
        while (nodes.stream().anyMatch(this::isRunning)) {
            Thread.sleep(10);
        }
    }

    public void awaitReady() throws IOException, InterruptedException {
        long giveUp = History.now() + 90 * History.SECOND;
        for (Node node : nodes()) {
            awaitReady(node, giveUp);
        }
    }

    static void awaitReady(Node node, long giveUp) throws IOException, InterruptedException {
        while (whyNotReady(node).isPresent()) {
            if (History.now() > giveUp) {
                throw new IOException(node.name() + " was not ready 90 s after the fault ended");
            }
            Thread.sleep(200);
        }
    }

    public void run(List<String> line) throws IOException, InterruptedException {
        run(line, Map.of());
    }

    private void run(List<String> line, Map<String, String> environment) throws IOException, InterruptedException {
        if (launch(line, environment).waitFor() != 0) {
            throw new IOException(String.join(" ", line) + " failed; see " + log());
        }
    }

    Process launch(List<String> line, Map<String, String> environment) throws IOException {
        var builder =
                new ProcessBuilder(line).redirectErrorStream(true).redirectOutput(Redirect.appendTo(log().toFile()));
        builder.environment().putAll(environment);
        return builder.start();
    }

    private Path log() {
        return dir.resolveSibling("commands.log");
    }

    private boolean isRunning(Node node) {
        return ProcessHandle.of(node.pid())
                .flatMap(process -> process.info().commandLine())
                .filter(line -> line.contains(dir.toString()))
                .isPresent();
    }

    /** What a node that is not ready says of itself. */
    static Optional<String> whyNotReady(Node node) {
        try {
            HttpURLConnection call = get(node, "/readyz");
            if (call.getResponseCode() == 200) {
                return Optional.empty();
            }
            try (InputStream body = Objects.requireNonNullElse(call.getErrorStream(), InputStream.nullInputStream())) {
                return Optional.of(new String(body.readAllBytes(), UTF_8)
                        .lines()
                        .filter(line -> !line.endsWith(": ready"))
                        .collect(Collectors.joining(", ")));
            }
        } catch (IOException down) {
            return Optional.of(down.toString());
        }
    }

    private static HttpURLConnection get(Node node, String path) throws IOException {
        var call = (HttpURLConnection) URI.create(node.url() + path).toURL().openConnection();
        call.setConnectTimeout(2000);
        call.setReadTimeout(5000);
        return call;
    }

    private JsonNode file() throws IOException {
        return JSON.readTree(dir.resolve("cluster.json").toFile());
    }
}
