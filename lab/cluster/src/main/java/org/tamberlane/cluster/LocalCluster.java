package org.tamberlane.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.tamberlane.cluster.relay.Cut;
import org.tamberlane.cluster.relay.Route;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.Ports;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.LedgerConfig;

/**
 * A cluster on loopback, with a process for each node, started by the production commands. All that is known about it
 * is in its folder, so any process can open it.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration READY_LIMIT = Duration.ofMinutes(3);
    private static final Duration STOP_LIMIT = Duration.ofSeconds(30);
    private static final Duration RELOAD_LIMIT = Duration.ofSeconds(15);
    private static final int LOG_LINES_SHOWN = 15;

    private final Path dir;
    private final Plan plan;
    private final RelayProcess relay;

    private Map<String, String> environment = Map.of();

    private interface Change<T> {
        T make() throws IOException;
    }

    private LocalCluster(Path dir) {
        this.dir = dir;
        this.plan = Plan.read(dir);
        this.relay = new RelayProcess(dir, plan, logOf("relay"));
    }

    /** Starts a cluster and returns once it is ready. A folder that already holds one keeps its shape and its data. */
    public static LocalCluster up(Path dir, ClusterSpec spec) {
        return up(dir, spec, Map.of());
    }

    /** Every node that the returned object starts gets these variables. */
    public static LocalCluster up(Path dir, ClusterSpec spec, Map<String, String> environment) {
        boolean isNew = !Files.exists(dir.resolve(ClusterFile.NAME));
        if (isNew) {
            Founder.found(dir, spec);
        }
        LocalCluster cluster = open(dir);
        cluster.environment = environment;
        var _ = cluster.locked(cluster::takeUpListedLedgers);
        cluster.startAll(isNew);
        return cluster;
    }

    public static LocalCluster open(Path dir) {
        ClusterFile.read(dir);
        try {
            return new LocalCluster(dir.toRealPath());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Path dir() {
        return dir;
    }

    /** {@code cluster.json} as it is now. */
    public ClusterFile file() {
        return ClusterFile.read(dir);
    }

    public Path fleetFile() {
        return dir.resolve(Blueprint.FLEET_FILE);
    }

    public Path logOf(String name) {
        return dir.resolve("logs").resolve(name + ".log");
    }

    /** The node's process, if it is running. */
    public Optional<ProcessHandle> process(String name) {
        return processOf(file().node(name));
    }

    /** Starts a node on whatever its data folder holds, and does not wait for it. False if it was running. */
    public boolean start(String name) {
        return start(name, Map.of());
    }

    /** As {@link #start(String)}, with more variables in its environment, such as another build's class path. */
    public boolean start(String name, Map<String, String> variables) {
        return locked(() -> {
            ClusterFile file = file();
            if (file.nodes().stream().noneMatch(each -> each.name().equals(name))) {
                file = takeUpListedLedgers();
            }
            ClusterFile.Node node = file.node(name);
            relay.start();
            if (processOf(node).isPresent()) {
                return false;
            }
            Founder.addMissingCredentials(fleetFile());
            String javaOptions = SharedMachine.javaOptions(node.role()) + " "
                    + launchOf(node).javaOptions();
            Map<String, String> withVariables = new HashMap<>(environment);
            withVariables.putAll(variables);
            long pid = OtherBuild.of(plan)
                    .map(other -> Processes.start(
                            other.launcher(), argumentsOf(node), javaOptions, withVariables, logOf(name)))
                    .orElseGet(() -> Processes.start(argumentsOf(node), javaOptions, withVariables, logOf(name)));
            List<ClusterFile.Node> nodes = file.nodes().stream()
                    .map(each -> each.equals(node) ? node.withPid(pid) : each)
                    .toList();
            file.withNodes(nodes).write(dir);
            return true;
        });
    }

    /** Keeps other threads and processes from changing the cluster's files meanwhile. */
    private synchronized <T> T locked(Change<T> change) {
        try (FileChannel lock = FileChannel.open(
                        dir.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lock.lock()) {
            return change.make();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sends SIGKILL, and waits for the process to end. */
    public void kill(String name) {
        killAll(List.of(file().node(name)));
    }

    /** Sends SIGTERM, and waits for the node to drain and exit. A bidder is never killed, as it may wait for its wins' sake. */
    public void stop(String name) {
        List<ClusterFile.Node> node = List.of(file().node(name));
        if (node.getFirst().role().equals("bidder")) {
            terminate(node);
            while (!awaitExit(node)) {}
        } else {
            stopAll(node);
        }
    }

    /** Returns once the node can answer nothing more. */
    public void pause(String name) {
        Processes.freeze(running(name));
    }

    public void resume(String name) {
        Processes.signal(running(name), "CONT");
    }

    /** Keeps every thread of a role's running nodes on some processors, given as {@code taskset} lists them. */
    public void confine(String role, String cpus) throws IOException, InterruptedException {
        for (ClusterFile.Node node : file().withRole(role)) {
            Process taskset = new ProcessBuilder("taskset", "-acp", cpus, String.valueOf(node.pid()))
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
            String complaint = new String(taskset.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
            if (taskset.waitFor() != 0) {
                throw new IOException(complaint.strip());
            }
        }
    }

    public boolean isReady(String name) {
        return Probe.whyNotReady(file().node(name)).isEmpty();
    }

    /** Waits until these nodes are ready, or all of them if none is named. */
    public void awaitReady(String... names) {
        ClusterFile file = file();
        List<ClusterFile.Node> waiting = new ArrayList<>(
                names.length == 0
                        ? file.nodes()
                        : List.of(names).stream().map(file::node).toList());
        boolean ready = Processes.await(READY_LIMIT, () -> {
            waiting.forEach(this::requireRunning);
            // Asking one node at a time leaves a small machine's processors to the nodes.
            while (!waiting.isEmpty() && Probe.whyNotUp(waiting.getFirst()).isEmpty()) {
                waiting.removeFirst();
            }
            return waiting.isEmpty();
        });
        if (!ready) {
            throw new UserError(
                    "not ready after " + READY_LIMIT.toSeconds() + " s; the logs are in " + dir.resolve("logs")
                            + waiting.stream()
                                    .map(node -> "\n  " + node.name() + ": "
                                            + Probe.whyNotUp(node).orElse("ready"))
                                    .collect(Collectors.joining()));
        }
    }

    /** Silently drops traffic between this region and all others, beside any region that is already cut off. */
    public void partition(String region) {
        cut(cuts().around(region));
    }

    /**
     * Silently drops traffic between two sides, or only from the first to the second, beside any earlier cuts. Each side
     * is a comma-separated list of node names, roles or regions.
     */
    public void cut(String sideA, String sideB, boolean oneWay) {
        cut(cuts().between(sideA, sideB, oneWay));
    }

    /** Cuts nothing unless every link between the two sides passes through the relay. */
    private void cut(Set<Cut> wanted) {
        locked(() -> layLookUpsAmong(wanted)).forEach(this::awaitUse);
        relay.cut(wanted);
    }

    private List<Wiring.Link> layLookUpsAmong(Set<Cut> wanted) throws IOException {
        var wiring = new Wiring(dir, new Ports());
        List<Wiring.Link> links = wiring.links(file()).stream()
                .filter(link -> link.isAmong(wanted))
                .toList();
        List<Wiring.Link> direct =
                links.stream().filter(link -> !wiring.isLaid(link)).toList();
        for (Wiring.Link link : direct) {
            if (!link.isLookUp()) {
                throw new UserError("%s dials %s past the relay, as %s has no route for it to %s. Nothing was cut"
                        .formatted(link.from(), link.to().name(), fleetFile(), link.target()));
            }
        }
        if (!direct.isEmpty()) {
            direct.forEach(wiring::lay);
            wiring.save(relay::replan);
        }
        return links.stream().filter(Wiring.Link::isLookUp).toList();
    }

    /** A bidder drops its direct link to the store before it dials the relay. */
    private void awaitUse(Wiring.Link lookUp) {
        boolean isInUse = Processes.await(
                RELOAD_LIMIT,
                () -> process(lookUp.from()).isEmpty()
                        || traffic().keySet().stream()
                                .anyMatch(route -> route.from().equals(lookUp.from())
                                        && route.to().equals(lookUp.to().name())));
        if (!isInUse) {
            throw new UserError("%s has not taken up its route to %s, and may be frozen. Nothing was cut"
                    .formatted(lookUp.from(), lookUp.to().name()));
        }
    }

    public void heal() {
        relay.heal();
    }

    /** The bytes that have passed along each route that is in use, both ways together, since the cluster started. */
    public Map<Route, Long> traffic() {
        Map<Integer, Long> byPort = relay.traffic();
        return Plan.read(dir).routes().stream()
                .filter(route -> byPort.containsKey(route.port()))
                .collect(Collectors.toMap(route -> route, route -> byPort.getOrDefault(route.port(), 0L)));
    }

    /** What the present cuts keep from a node, as the end of its line in {@code cluster status}. */
    String describeCuts(ClusterFile.Node node) {
        return cuts().describe(node, relay.cuts());
    }

    private Cuts cuts() {
        return new Cuts(file());
    }

    /** Stops every node and keeps the data. Bidders go first and the ledger last, so each can return what it holds. */
    public void down() {
        if (relay.isRunning()) {
            relay.heal();
        }
        ClusterFile file = file();
        for (String role : List.of("bidder", "profiles", "broker", "ledger")) {
            stopAll(file.withRole(role));
        }
        relay.kill();
    }

    /** Ends every process at once. For a cluster whose data is of no more use. */
    public void killAll() {
        killAll(file().nodes());
        relay.kill();
    }

    /** Makes sure that the cluster does not outlive this process, even after Ctrl-C. */
    public LocalCluster killOnExit() {
        Runtime.getRuntime().addShutdownHook(new Thread(this::killIfPresent));
        return this;
    }

    @Override
    public void close() {
        down();
    }

    Plan plan() {
        return plan;
    }

    /** If the cluster does not become ready, the nodes that this call started are ended again. */
    private void startAll(boolean isNew) {
        List<ClusterFile.Node> stopped = file().nodes().stream()
                .filter(node -> processOf(node).isEmpty())
                .toList();
        Runnable undo = stopped.size() == file().nodes().size()
                ? this::killIfPresent
                : () -> stopped.forEach(node -> kill(node.name()));
        Thread onInterrupt = new Thread(undo);
        Runtime.getRuntime().addShutdownHook(onInterrupt);
        try {
            stopped.forEach(node -> start(node.name()));
            confirmTime(isNew);
            awaitReady();
        } catch (RuntimeException e) {
            undo.run();
            throw e;
        } finally {
            Runtime.getRuntime().removeShutdownHook(onInterrupt);
        }
    }

    /** A new cluster's nodes may have other clocks than this process, which prepared them. */
    private void confirmTime(boolean isNew) {
        ClusterFile file = file();
        var _ = Processes.await(READY_LIMIT, () -> {
            file.nodes().forEach(this::requireRunning);
            return file.withRole("ledger").stream()
                    .anyMatch(ledger -> Probe.confirmTime(ledger, file.adminToken(), isNew));
        });
    }

    private synchronized void killIfPresent() {
        if (Files.exists(dir.resolve(ClusterFile.NAME))) {
            killAll();
        }
    }

    private void terminate(List<ClusterFile.Node> nodes) {
        nodes.forEach(node -> processOf(node).ifPresent(process -> {
            process.destroy();
            Processes.signal(process, "CONT");
        }));
    }

    private void stopAll(List<ClusterFile.Node> nodes) {
        terminate(nodes);
        if (!awaitExit(nodes)) {
            killAll(nodes);
        }
    }

    private void killAll(List<ClusterFile.Node> nodes) {
        nodes.forEach(node -> processOf(node).ifPresent(ProcessHandle::destroyForcibly));
        if (!awaitExit(nodes)) {
            throw new UserError("some of these still run after SIGKILL: " + nodes);
        }
    }

    private boolean awaitExit(List<ClusterFile.Node> nodes) {
        return Processes.await(
                STOP_LIMIT,
                () -> nodes.stream().allMatch(node -> processOf(node).isEmpty()));
    }

    private void requireRunning(ClusterFile.Node node) {
        // A process shows no arguments for the moment of an exec.
        if (Processes.await(Duration.ofSeconds(1), () -> processOf(node).isPresent())) {
            return;
        }
        try {
            List<String> log = Files.exists(logOf(node.name())) ? Files.readAllLines(logOf(node.name())) : List.of();
            throw new UserError(node.name() + " is not running. The end of " + logOf(node.name()) + ":\n"
                    + String.join("\n", log.subList(Math.max(0, log.size() - LOG_LINES_SHOWN), log.size())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ProcessHandle running(String name) {
        return process(name).orElseThrow(() -> new UserError(name + " is not running"));
    }

    private Optional<ProcessHandle> processOf(ClusterFile.Node node) {
        return Processes.find(node.pid(), argumentsOf(node));
    }

    private List<String> argumentsOf(ClusterFile.Node node) {
        List<String> arguments =
                new ArrayList<>(List.of(node.role(), "--config", fleetFile().toString(), "--name", node.name()));
        arguments.addAll(launchOf(node).arguments());
        return arguments;
    }

    private Plan.Launch launchOf(ClusterFile.Node node) {
        return plan.launches().getOrDefault(node.name(), new Plan.Launch(List.of(), ""));
    }

    /** Takes in the ledger nodes that have been added to the fleet file, and drops the stopped ones that have left it. */
    private ClusterFile takeUpListedLedgers() throws IOException {
        ClusterFile file = file();
        Map<String, LedgerConfig> added = new LinkedHashMap<>();
        FleetConfig.read(fleetFile()).ledgers().forEach(ledger -> added.put(ledger.name(), ledger));
        List<ClusterFile.Node> nodes = new ArrayList<>(file.nodes());
        for (ClusterFile.Node known : file.withRole("ledger")) {
            if (added.remove(known.name()) == null && processOf(known).isEmpty()) {
                nodes.remove(known);
            }
        }
        for (LedgerConfig ledger : added.values()) {
            String url = "http://" + new Address(ledger.host(), ledger.httpPort());
            nodes.add(new ClusterFile.Node(
                    ledger.name(),
                    "ledger",
                    ledger.region(),
                    0,
                    ledger.dataDir().toString(),
                    url,
                    url,
                    null,
                    null));
        }
        ClusterFile next = file.withNodes(nodes);
        List<String> fresh = added.values().stream()
                .filter(ledger -> ledger.host().equals(Blueprint.HOST) && !Files.exists(ledger.dataDir()))
                .map(LedgerConfig::name)
                .toList();
        if (!fresh.isEmpty()) {
            relay.start();
            var wiring = new Wiring(dir, new Ports());
            wiring.layNewLedgers(next, fresh);
            wiring.save(relay::replan);
        }
        next.write(dir);
        return next;
    }
}
