package org.tamberlane.bench.scenario;

import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tamberlane.cluster.ClusterSpec;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.cli.WorkloadOptions;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.workload.WorkloadSpec;
import org.tamberlane.node.config.Role;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code bench} is to run, as a picocli mixin. */
public final class BenchOptions {
    private static final Map<String, Scenario> SCENARIOS = new LinkedHashMap<>();

    static {
        SCENARIOS.put("steady", new Steady());
    }

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            completionCandidates = Names.class,
            description = "${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}")
    private String scenario = "steady";

    @Mixin
    private WorkloadOptions workload;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Requests a second. Default: 3,125 for each core, at most 100,000.")
    @Nullable
    Double rate;

    @Option(
            names = "--duration",
            paramLabel = "D",
            defaultValue = "25s",
            description = "Measured, after the warm-up. Default: ${DEFAULT-VALUE}")
    private Duration duration;

    @Option(names = "--connections", paramLabel = "N", description = "To each bidder. Default: ${DEFAULT-VALUE}")
    int connections = Plan.DEFAULT_CONNECTIONS;

    @Option(names = "--win-window", paramLabel = "D", defaultValue = "10s", description = "Default: ${DEFAULT-VALUE}")
    private Duration winWindow;

    @Option(
            names = "--bidders",
            paramLabel = "N",
            description = "In each of the four regions. Default: ${DEFAULT-VALUE}")
    private int bidders = 1;

    @Option(names = "--bidder-threads", paramLabel = "N", description = "Default: as in `cluster up`.")
    private @Nullable Integer bidderThreads;

    @Option(names = "--shards", paramLabel = "N", description = "Default: as in `cluster up`.")
    private @Nullable Integer shards;

    @Option(
            names = "--java-options",
            paramLabel = "ROLE=OPTIONS",
            description = "Further JVM options for a role's nodes, such as a profiler's.")
    private Map<Role, String> javaOptions = new LinkedHashMap<>();

    static final class Names implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return SCENARIOS.keySet().iterator();
        }
    }

    /** Checks the options too, so that a mistake shows before a cluster is started. */
    public Scenario scenario() {
        if (duration.toSeconds() < 1 || connections < 1 || (rate != null && !(rate >= 1))) {
            throw new UserError("--duration must be at least 1s, and --rate and --connections at least 1");
        }
        Scenario named = SCENARIOS.get(scenario);
        if (named == null) {
            throw new UserError("there is no scenario named " + scenario + "; there are " + SCENARIOS.keySet());
        }
        return named;
    }

    public WorkloadSpec workload() {
        return workload.spec();
    }

    public ClusterSpec cluster() {
        ClusterSpec.Builder cluster = ClusterSpec.builder().winWindow(winWindow).bidders(bidders);
        if (bidderThreads != null) {
            cluster.bidderThreads(bidderThreads);
        }
        if (shards != null) {
            cluster.shards(shards);
        }
        javaOptions.forEach(cluster::javaOptions);
        return cluster.build();
    }

    double rate() {
        return rate != null
                ? rate
                : Math.min(100_000, 3_125 * Runtime.getRuntime().availableProcessors());
    }

    int seconds() {
        return (int) duration.toSeconds();
    }
}
