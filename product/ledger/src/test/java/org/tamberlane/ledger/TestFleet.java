package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.tamberlane.command.Ports;
import org.tamberlane.ledger.blocks.BlockLog;
import org.tamberlane.ledger.cli.LedgerCommand;
import org.tamberlane.ledger.shard.HostedShard;
import org.tamberlane.node.Node;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.LedgerConfig;
import org.tamberlane.node.setup.Credentials;
import picocli.CommandLine;

/** Ledger nodes of two shards in this process, driven through their commands and the admin API. */
final class TestFleet implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(90);
    static final int SHARDS = 2;

    private static final long SNAPSHOT_EVERY_BYTES = 2 << 20;
    private static final Ports PORTS = new Ports();

    long longGapBytes = BlockLog.LONG_GAP_BYTES;

    private final Path file;
    private final Map<String, String> portsByName = new HashMap<>();
    private final Map<String, Running> runningByName = new HashMap<>();
    private final Map<String, Throwable> failures = new ConcurrentHashMap<>();
    private final HttpClient http = HttpClient.newHttpClient();

    private record Running(Node<LedgerConfig> node, Ledger ledger) {}

    TestFleet(Path folder, String... names) throws IOException {
        file = folder.resolve("fleet.yaml");
        describe(names);
        Credentials.createMissing(config());
    }

    /** Writes the fleet file with these ledger nodes. Those named so are in the region "far". */
    void describe(String... names) throws IOException {
        String ledgers = Stream.of(names)
                .map(name -> "{name: %s, region: %s, host: 127.0.0.1, %s}"
                        .formatted(
                                name,
                                name.startsWith("far-") ? "far" : "r",
                                portsByName.computeIfAbsent(
                                        name,
                                        _ -> "http_port: %d, link_port: %d, raft_port: %d"
                                                .formatted(PORTS.take(), PORTS.take(), PORTS.take()))))
                .collect(Collectors.joining(", "));
        boolean hasFar = ledgers.contains("region: far");
        Files.writeString(file, """
                version: 1
                shards: %d
                data_dir: data
                tls: {ca_file: ca.pem, cert_file: node.pem, key_file: node.key}
                regions: [{name: r, notice_url: "http://127.0.0.1"}%s]
                ledgers: [%s]
                brokers: [{name: broker, region: r, host: 127.0.0.1}%s]
                exchanges: [{name: default, key_files: [exchange.key]}]
                signing: {sign_with: 1, keys: [{id: 1, file: signing.key}]}
                admin_tokens: [{name: operator, role: operate, file: admin.token}]
                """.formatted(
                        SHARDS,
                        hasFar ? ", {name: far, notice_url: \"http://127.0.0.1\"}" : "",
                        ledgers,
                        hasFar ? ", {name: far-broker, region: far, host: 127.0.0.2}" : ""));
    }

    FleetConfig config() {
        return FleetConfig.read(file);
    }

    /** Runs {@code tamberlane ledger ...} on one node's folder, and returns what it prints. */
    String onDisk(String name, String... arguments) throws Exception {
        return run(arguments, "--config", file.toString(), "--name", name);
    }

    /** Runs {@code tamberlane ledger ...} against one node's admin API, and returns what it prints. */
    String through(String name, String... arguments) throws Exception {
        return run(arguments, "--url", url(name), "--token", token());
    }

    void start(String... names) throws IOException {
        for (String name : names) {
            Node<LedgerConfig> node = new Node<>(file, config(), config().ledger(name));
            runningByName.put(
                    name,
                    new Running(
                            node,
                            new Ledger(
                                    node,
                                    SNAPSHOT_EVERY_BYTES,
                                    longGapBytes,
                                    cause -> failures.putIfAbsent(name, cause))));
            node.serve();
        }
    }

    void awaitReady(String... names) {
        for (String name : names) {
            await().atMost(PATIENCE).ignoreExceptions().untilAsserted(() -> call(name, "GET", "/readyz", ""));
        }
    }

    void stop(String... names) throws IOException {
        for (String name : names) {
            Running running = runningByName.remove(name);
            if (names.length == 1) {
                running.ledger().drain();
            } else {
                running.ledger().close();
            }
            running.node().close();
        }
    }

    HostedShard shard(String name, int shard) {
        return runningByName.get(name).ledger().shard(shard);
    }

    /** Ends a node that has failed, as its process would end, and returns the cause. */
    Throwable awaitFailure(String name) throws IOException {
        await().atMost(PATIENCE).until(() -> failures.containsKey(name));
        Running running = runningByName.remove(name);
        running.ledger().close();
        running.node().close();
        return failures.remove(name);
    }

    void wipe(String... names) throws IOException {
        for (String name : names) {
            FileUtils.deleteFully(config().ledger(name).dataDir());
        }
    }

    /** The JSON values in a successful answer. */
    List<JsonNode> json(String name, String method, String path, String body, String... headers) throws Exception {
        return new ObjectMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(call(name, method, path, body, headers))
                .readAll();
    }

    @Override
    public void close() throws IOException {
        stop(runningByName.keySet().toArray(String[]::new));
        http.close();
        assertThat(failures).isEmpty();
    }

    String call(String name, String method, String path, String body, String... headers) throws Exception {
        HttpResponse<String> response = http.send(
                HttpRequest.newBuilder(URI.create(url(name) + path))
                        .version(HttpClient.Version.HTTP_1_1)
                        .headers(Stream.concat(Stream.of("Authorization", "Bearer " + token()), Stream.of(headers))
                                .toArray(String[]::new))
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response::body).isBetween(200, 201);
        return response.body();
    }

    private String url(String name) {
        return "http://127.0.0.1:" + config().ledger(name).httpPort();
    }

    private String token() {
        return config().adminTokens().getFirst().secret().text();
    }

    private static String run(String[] arguments, String... options) throws Exception {
        StringWriter out = new StringWriter();
        List<Exception> thrown = new ArrayList<>();
        new CommandLine(new LedgerCommand())
                .setOut(new PrintWriter(out))
                .setExecutionExceptionHandler((exception, _, _) -> thrown.add(exception) ? 1 : 0)
                .execute(Stream.of(arguments, options).flatMap(Stream::of).toArray(String[]::new));
        if (!thrown.isEmpty()) {
            throw thrown.getFirst();
        }
        return out.toString();
    }
}
