package org.tamberlane.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.tamberlane.cluster.relay.Relay;
import org.tamberlane.cluster.relay.RelayControl;
import org.tamberlane.command.ClusterDir;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.Subcommand;
import org.tamberlane.command.UserError;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** {@code tamberlane cluster}. */
@Command(name = "cluster", description = "Runs a cluster on this machine, with a process for each node.")
public final class ClusterCommand implements Subcommand {
    private static final String SAMPLE_REQUEST = """
            {"id":"1","tmax":200,"imp":[{"id":"1","banner":{"w":300,"h":250}}],\
            "site":{"domain":"example.com"},"device":{"geo":{"country":"USA"}}}""";
    private static final String STATUS_ROW = "%-20s %-8s %-23s %s%n";

    @Spec
    private CommandSpec spec;

    @Command(
            name = "up",
            description = "Starts a cluster and waits until it is ready. A folder used before keeps its data.")
    void up(@Mixin ClusterDir dir, @Mixin ClusterSpec.Builder options) {
        ClusterSpec shape = options.build();
        if (Files.exists(dir.path().resolve(ClusterFile.NAME))) {
            requireSameShape(LocalCluster.open(dir.path()), shape);
        }
        spec.commandLine().getErr().println("Starting the cluster in " + dir.path() + "...");
        LocalCluster cluster = LocalCluster.up(dir.path(), shape);
        printStatus(cluster);
        ClusterFile file = cluster.file();
        Map<String, String> bidUrls =
                Objects.requireNonNull(file.withRole("bidder").getFirst().bidUrls());
        out().printf(
                        """

                The admin API is at %s, and its token is in %s.
                Ask for a bid (the answer is 204 until a campaign matches):

                curl -si %s'%s' -H 'Content-Type: application/json' -d '%s'
                """,
                        file.withRole("ledger").getFirst().adminUrl(),
                        cluster.dir().resolve(ClusterFile.NAME),
                        file.caFile() == null ? "" : "--cacert '" + file.caFile() + "' ",
                        bidUrls.get("default"),
                        SAMPLE_REQUEST);
    }

    @Command(name = "start", description = "Starts a node that is not running, and does not wait for it to catch up.")
    void start(
            @Parameters(paramLabel = "NAME", description = "As in cluster status.") String name,
            @Mixin ClusterDir dir) {
        LocalCluster cluster = LocalCluster.open(dir.path());
        String outcome =
                cluster.start(name) ? "Started %s as process %d.%n" : "%s is already running, as process %d.%n";
        out().print(outcome.formatted(name, cluster.file().node(name).pid()));
        out().flush();
    }

    @Command(name = "stop", description = "Drains one node and waits for it to exit.")
    void stop(
            @Parameters(paramLabel = "NAME", description = "As in cluster status.") String name,
            @Mixin ClusterDir dir) {
        LocalCluster.open(dir.path()).stop(name);
        out().println("Stopped " + name + ".");
    }

    @Command(name = "status", description = "Shows the nodes.")
    void status(@Mixin ClusterDir dir) {
        printStatus(LocalCluster.open(dir.path()));
    }

    @Command(
            name = "partition",
            description = "Silently drops traffic between a region and the others. Exchanges still reach it.")
    void partition(
            @Parameters(paramLabel = "REGION", description = "Such as us-east.") String region, @Mixin ClusterDir dir) {
        LocalCluster.open(dir.path()).partition(region);
        out().println(region + " is cut off.");
    }

    @Command(name = "cut", description = "Silently drops traffic between two sets of nodes, until heal.")
    void cut(
            @Parameters(
                            index = "0",
                            paramLabel = "A",
                            description = "Node names, roles or regions, separated by commas.")
                    String sideA,
            @Parameters(index = "1", paramLabel = "B", description = "The same.") String sideB,
            @Option(names = "--one-way", description = "Drops only what A sends to B.") boolean oneWay,
            @Mixin ClusterDir dir) {
        LocalCluster.open(dir.path()).cut(sideA, sideB, oneWay);
        out().println((oneWay ? "Nothing passes from %s to %s." : "Nothing passes between %s and %s.")
                .formatted(sideA, sideB));
    }

    @Command(name = "heal", description = "Ends every partition and cut.")
    void heal(@Mixin ClusterDir dir) {
        LocalCluster.open(dir.path()).heal();
        out().println("All regions are connected.");
    }

    @Command(name = "down", description = "Stops every node and keeps the data.")
    void down(@Mixin ClusterDir dir) {
        LocalCluster.open(dir.path()).down();
        out().println("Stopped. The data stays in " + dir.path() + ".");
    }

    @Command(name = "relay", hidden = true, description = "Carries traffic between nodes. Started by cluster up.")
    void relay(@Mixin ClusterDir dir) throws IOException {
        Plan plan = Plan.read(dir.path());
        try (Relay relay = new Relay(plan.routes())) {
            new RelayControl(plan.relayPort())
                    .serve(relay, () -> Plan.read(dir.path()).routes());
        }
    }

    private void requireSameShape(LocalCluster cluster, ClusterSpec asked) {
        ParseResult given = spec.commandLine().getParseResult().subcommand();
        Blueprint.optionsOf(asked).forEach((option, value) -> {
            String existing = cluster.plan().options().getOrDefault(option, "");
            if (given.hasMatchedOption(option) && !value.equals(existing)) {
                throw new UserError("the cluster in " + cluster.dir() + " was made "
                        + (existing.isEmpty() ? "without " + option : "with " + option + " " + existing)
                        + "; leave the option out, or choose another --dir");
            }
        });
    }

    private void printStatus(LocalCluster cluster) {

        out().printf(STATUS_ROW, "NODE", "PID", "URL", "STATE");
        for (ClusterFile.Node node : cluster.file().nodes()) {
            Optional<ProcessHandle> process = cluster.process(node.name());
            String state = process.isEmpty()
                    ? "stopped"
                    : Probe.whyNotReady(node)
                            .map(why -> "unready (" + why + ")")
                            .orElse("ready");
            out().printf(
                            STATUS_ROW,
                            node.name(),
                            process.isEmpty() ? "-" : node.pid(),
                            node.url(),
                            state + cluster.describeCuts(node));
        }
    }

    private PrintWriter out() {
        return spec.commandLine().getOut();
    }
}
