package org.tamberlane.bench.rig;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tamberlane.audit.Audit;
import org.tamberlane.audit.check.Report;
import org.tamberlane.audit.witness.Witness;
import org.tamberlane.cluster.ClusterSpec;
import org.tamberlane.cluster.LocalCluster;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.campaigns.AdminClient;
import org.tamberlane.exchange.campaigns.Campaigns;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.workload.Campaign;
import org.tamberlane.exchange.workload.WorkloadSpec;

/** A cluster in a temporary folder, and the record of all that is played against it. */
public final class Rig {
    private static final Duration INDEXING_LIMIT = Duration.ofMinutes(5);

    private final Path dir;
    private final LocalCluster cluster;
    private final Console console;
    private final Thread onExit;

    private Rig(Path dir, LocalCluster cluster, Console console) {
        this.dir = dir;
        this.cluster = cluster;
        this.console = console;
        this.onExit = new Thread(() -> {
            cluster.killAll();
            console.out().println("The cluster is stopped. Its logs, its data and the record are in " + dir);
            console.out().flush();
        });
        Runtime.getRuntime().addShutdownHook(onExit);
    }

    /** Unless it is {@link #discard}ed or {@link #keep}t, the cluster ends with this process and its folder stays. */
    public static Rig up(String name, ClusterSpec spec, Console console) throws IOException {
        return up(name, spec, Map.of(), console);
    }

    public static Rig up(String name, ClusterSpec spec, Map<String, String> environment, Console console)
            throws IOException {
        console.step(
                "Starting %d ledger nodes, %d brokers and %d bidders in %d regions, with a win window of %d s",
                spec.ledgers(),
                spec.regions() * spec.brokers(),
                spec.regions() * spec.bidders(),
                spec.regions(),
                spec.winWindow().toSeconds());
        Path dir = Files.createTempDirectory("tamberlane-" + name + "-");
        return new Rig(dir, LocalCluster.up(dir, spec, environment), console);
    }

    public LocalCluster cluster() {
        return cluster;
    }

    public Path record() {
        return dir.resolve("record");
    }

    public AdminClient admin() {
        return AdminClient.of(cluster.file());
    }

    /** Of some shard. */
    public ClusterFile.Node leader() throws IOException {
        for (ClusterFile.Node node : cluster.file().withRole("ledger")) {
            if (cluster.process(node.name()).isPresent() && Metrics.sum(node, "tamberlane_ledger_leader") > 0) {
                return node;
            }
        }
        throw new UserError("no shard had a leader");
    }

    /** The size of the win log on one ledger node, over all shards. */
    public long winLogBytes() throws IOException {
        Path data = Path.of(cluster.file().withRole("ledger").getFirst().dataDir());
        long bytes = 0;
        try (DirectoryStream<Path> shards = Files.newDirectoryStream(data, "wins-*")) {
            for (Path shard : shards) {
                try (Stream<Path> files = Files.list(shard)) {
                    bytes += files.mapToLong(file -> file.toFile().length()).sum();
                }
            }
        }
        return bytes;
    }

    public Witness witness() {
        return new Witness(Audit.adminApi(cluster.file()), record());
    }

    /** Returns once every bidder knows them all, with the time that the admin API took. */
    public Duration load(List<Campaign> campaigns, WorkloadSpec workload) throws IOException, InterruptedException {
        console.step("Loading %,d campaigns", campaigns.size());
        var store = new Campaigns(admin());
        Duration importing = store.load(campaigns, workload);
        store.saveTo(record());
        Instant limit = Instant.now().plus(INDEXING_LIMIT);
        for (ClusterFile.Node bidder : cluster.file().withRole("bidder")) {
            while (Metrics.sum(bidder, "tamberlane_bidder_campaigns") < campaigns.size()) {
                if (Instant.now().isAfter(limit)) {
                    throw new UserError(
                            bidder.name() + " did not get all campaigns; see " + cluster.logOf(bidder.name()));
                }
                Thread.sleep(200);
            }
        }
        cluster.awaitReady();
        return importing;
    }

    public Trial play(Plan plan, Trial.Script script) throws IOException, InterruptedException {
        return Trial.run(plan, this::servers, script);
    }

    public Report audit(boolean withDelivery) throws IOException {
        console.step("Auditing");
        ClusterFile file = cluster.file();
        return withDelivery
                ? Audit.run(file, record())
                : Audit.of(file).judgePromises(List.of(record()), Audit.adminApi(file));
    }

    /** Leaves the cluster running after this process. */
    public void keep() {
        Runtime.getRuntime().removeShutdownHook(onExit);
    }

    public void discard() throws IOException {
        cluster.killAll();
        Runtime.getRuntime().removeShutdownHook(onExit);
        delete(dir);
    }

    public static void delete(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        }
    }

    private List<Meter.Server> servers() {
        return cluster.file().nodes().stream()
                .map(node -> new Meter.Server(node.role(), node.pid()))
                .toList();
    }
}
