package org.tamberlane.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.tamberlane.cluster.ClusterSpec;
import org.tamberlane.cluster.LocalCluster;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.node.config.Role;

/**
 * A cluster of real processes for one test. Its folder, {@code target/clusters/NAME}, stays for inspection until the
 * next run. One cluster is up at a time for each four processors, or {@code -Dtamberlane.clusters=N}.
 */
public final class TestCluster implements AutoCloseable {
    private static final Semaphore ROOM = new Semaphore(
            Integer.getInteger(
                    "tamberlane.clusters", Math.max(1, Runtime.getRuntime().availableProcessors() / 4)),
            true);
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    /** Light loads gain nothing from the optimising compiler, which would take most of the processors. */
    private static final String JAVA_OPTIONS = "-XX:TieredStopAtLevel=1";

    private static final String FREQUENT_SNAPSHOTS = " -Dtamberlane.snapshot-every-bytes=500000";

    private static final LocalTime EARLIEST_START = LocalTime.of(0, 0, 5);
    private static final LocalTime LATEST_START = LocalTime.of(23, 54);

    private interface Starter {
        LocalCluster start(Path dir) throws IOException, InterruptedException;
    }

    /** What a command printed, on both streams. */
    public record Output(int exitCode, String text) {}

    private final LocalCluster nodes;

    private TestCluster(LocalCluster nodes) {
        this.nodes = nodes;
    }

    /** The default four regions, with a 10 s win window and frequent snapshots. */
    public static ClusterSpec.Builder spec() {
        return ClusterSpec.builder()
                .statesGdpr()
                .winWindow(Duration.ofSeconds(10))
                .bidderThreads(1)
                .javaOptions(Role.BIDDER, JAVA_OPTIONS)
                .javaOptions(Role.PROFILES, JAVA_OPTIONS)
                .javaOptions(Role.BROKER, JAVA_OPTIONS)
                .javaOptions(Role.LEDGER, JAVA_OPTIONS + FREQUENT_SNAPSHOTS);
    }

    /** Waits for room on the machine, and returns once the cluster is ready. */
    public static TestCluster up(String name, ClusterSpec.Builder spec) throws IOException, InterruptedException {
        return up(name, dir -> LocalCluster.up(dir, spec.build()));
    }

    /** As {@link #up}, by the {@code cluster up} of the build that the environment selects. */
    public static TestCluster up(String name, Map<String, String> version, String... options)
            throws IOException, InterruptedException {
        return up(name, dir -> {
            Map<String, String> light = Map.of("TAMBERLANE_JAVA_OPTS", JAVA_OPTIONS + FREQUENT_SNAPSHOTS);
            Map<String, String> environment = new HashMap<>(version);
            environment.putAll(light);
            List<String> arguments = new ArrayList<>(List.of("cluster", "up", "--dir", dir.toString()));
            arguments.addAll(List.of(options));
            Output output = run(environment, arguments);
            assertThat(output.exitCode()).as(output.text()).isZero();
            return LocalCluster.up(dir, spec().build(), light);
        });
    }

    private static TestCluster up(String name, Starter starter) throws IOException, InterruptedException {
        Path dir = Path.of("target", "clusters", name).toAbsolutePath();
        delete(dir);
        ROOM.acquire();
        try {
            keepClearOfMidnight();
            return new TestCluster(starter.start(dir).killOnExit());
        } catch (RuntimeException | IOException | AssertionError failure) {
            ROOM.release();
            throw failure;
        }
    }

    /** Waits for the next day if this one could end during a test, and so renew the budgets and empty today's spend. */
    static void keepClearOfMidnight() throws InterruptedException {
        while (isNearMidnight(LocalTime.now(ZoneOffset.UTC))) {
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    private static boolean isNearMidnight(LocalTime time) {
        return time.isAfter(LATEST_START) || time.isBefore(EARLIEST_START);
    }

    public LocalCluster nodes() {
        return nodes;
    }

    /** Runs {@code bin/tamberlane} with these arguments and this cluster's {@code --dir}. */
    public Output tamberlane(String... arguments) throws IOException, InterruptedException {
        return tamberlane(Map.of(), arguments);
    }

    public Output tamberlane(Map<String, String> environment, String... arguments)
            throws IOException, InterruptedException {
        List<String> withDir = new ArrayList<>(List.of(arguments));
        withDir.addAll(List.of("--dir", nodes.dir().toString()));
        return run(environment, withDir);
    }

    /** As {@link #tamberlane(String...)}, for a command that must exit 0. */
    public String succeed(String... arguments) throws IOException, InterruptedException {
        Output output = tamberlane(arguments);
        assertThat(output.exitCode()).as(output.text()).isZero();
        return output.text();
    }

    /** Runs {@code bin/tamberlane} with these arguments alone. */
    public static Output run(String... arguments) throws IOException, InterruptedException {
        return run(Map.of(), List.of(arguments));
    }

    private static Output run(Map<String, String> environment, List<String> arguments)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("../../bin/tamberlane"));
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("TAMBERLANE_CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().putAll(environment);
        Process process = builder.start();
        String text = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new Output(process.waitFor(), text);
    }

    /** The ledger node that leads the first shard, once one does. */
    public Node leader() throws Exception {
        List<Node> leaders = new ArrayList<>();
        await("a single leader", Duration.ofSeconds(60), () -> {
            leaders.clear();
            nodes.file().withRole("ledger").stream().filter(TestCluster::leads).forEach(leaders::add);
            return leaders.size() == 1;
        });
        return leaders.getFirst();
    }

    public static void await(String what, Duration limit, Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + limit.toNanos();
        while (!condition.call()) {
            if (System.nanoTime() - deadline > 0) {
                throw new AssertionError("waited " + limit.toSeconds() + " s in vain for " + what);
            }
            Thread.sleep(200);
        }
    }

    public static void delete(Path folder) throws IOException {
        if (Files.exists(folder)) {
            try (Stream<Path> files = Files.walk(folder)) {
                for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(file);
                }
            }
        }
    }

    @Override
    public void close() {
        try {
            nodes.killAll();
        } finally {
            ROOM.release();
        }
    }

    private static boolean leads(Node ledger) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(ledger.url() + "/metrics"))
                .timeout(Duration.ofSeconds(2))
                .build();
        return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .thenApply(metrics -> metrics.body().contains("tamberlane_ledger_leader{shard=\"0\"} 1"))
                .exceptionally(_ -> false)
                .join();
    }
}
