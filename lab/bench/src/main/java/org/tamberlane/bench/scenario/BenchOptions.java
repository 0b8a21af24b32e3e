package org.tamberlane.bench.scenario;

import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tamberlane.audit.witness.Event.Fault;
import org.tamberlane.bench.outage.Cuts;
import org.tamberlane.bench.outage.Faults;
import org.tamberlane.bench.rig.ServerOptions;
import org.tamberlane.cluster.ClusterSpec;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.cli.WireOptions;
import org.tamberlane.exchange.cli.WorkloadOptions;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.workload.WorkloadSpec;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code bench} is to run, as a picocli mixin. */
public final class BenchOptions {
    private static final Map<String, Scenario> SCENARIOS = new LinkedHashMap<>();

    static {
        SCENARIOS.put("steady", new Steady());
        SCENARIOS.put("peak", new Peak());
        SCENARIOS.put("throughput", new Throughput());
        SCENARIOS.put("capacity", new LatencyCurve());
        SCENARIOS.put("latency", new Latency());
        SCENARIOS.put("step", new LoadStep());
        SCENARIOS.put("failover", new Failover());
        SCENARIOS.put("overload", new Overload());
        SCENARIOS.put("overload-limit", new OverloadLimit());
        SCENARIOS.put("leader-kill", new LeaderLoss(Fault.Kind.KILL));
        SCENARIOS.put("leader-freeze", new LeaderLoss(Fault.Kind.FREEZE));
        SCENARIOS.put("wins", new WinStorm());
        SCENARIOS.put("win-overload", new WinOverload());
        SCENARIOS.put("repeat-flood", new RepeatFlood());
        SCENARIOS.put("fresh-bidder", new FreshBidder());
        SCENARIOS.put("admin", new AdminTimings());
        SCENARIOS.put("patches", new Patches());
        SCENARIOS.put("reprice", new Reprice());
        SCENARIOS.put("priced", Featured.PRICED);
        SCENARIOS.put("model-swaps", Featured.MODEL_SWAPS);
        SCENARIOS.put("full", Featured.FULL);
        SCENARIOS.put("leader-no-brokers", new Outage(Faults::leaderLosesBrokers));
        SCENARIOS.put("leader-region-off", new Outage(Faults::leadersRegionCutOff));
        SCENARIOS.put("region-heals", new Outage(Faults::farRegionHeals));
        SCENARIOS.put("leader-deaf", new Outage(Faults::leaderHearsNothing));
        SCENARIOS.put("regions-apart", new Outage(Faults::twoRegionsApart));
        SCENARIOS.put("leader-slow-disk", new Outage(Faults::leadersDiskSlow, true));
        SCENARIOS.put("brokers-restart", new Outage(Faults.restart("broker", 2)));
        SCENARIOS.put("ledgers-restart", new Outage(Faults.restart("ledger", 5)));
        SCENARIOS.put("cut", new Outage(Cuts::healthy));
        SCENARIOS.put("cut-leader-lost", new Outage(Cuts::asTheLeaderVanishes));
        SCENARIOS.put("cut-restarting", new Outage(Cuts.atARestartingNode(false)));
        SCENARIOS.put("cut-empty-disk", new Outage(Cuts.atARestartingNode(true)));
        SCENARIOS.put("cut-isolated", new Outage(Cuts::atACutOffNode));
        SCENARIOS.put("cut-contended", new Outage(Cuts::whileThePriceIsPatched));
        SCENARIOS.put("midnight", new Midnight());
    }

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            split = ",",
            defaultValue = "steady",
            completionCandidates = Names.class,
            description = "${COMPLETION-CANDIDATES}. Several run in turn on one cluster. Default: ${DEFAULT-VALUE}")
    private List<String> scenarioNames;

    @Mixin
    private WorkloadOptions workload;

    @Mixin
    WireOptions wire;

    @Option(
            names = "--ledger-cpus",
            paramLabel = "LIST",
            description = "In win-overload, confines the ledger nodes to these processors, such as 0-1.")
    @Nullable
    String ledgerCpus;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Requests a second. Default: 3,125 for each core, at most 100,000.")
    private @Nullable Double rate;

    @Option(
            names = "--capacity",
            paramLabel = "N",
            description = "One bidder's, in requests a second. Default: search for it.")
    @Nullable
    Double capacity;

    @Option(
            names = "--share",
            paramLabel = "SHARE",
            description = "Of capacity, in the latency scenario. Default: ${DEFAULT-VALUE}")
    double share = 0.7;

    @Option(
            names = "--duration",
            paramLabel = "D",
            defaultValue = "25s",
            description = "Measured, after the warm-up. Default: ${DEFAULT-VALUE}")
    private Duration duration;

    @Option(names = "--runs", paramLabel = "N", description = "Of each fault or cut. Default: ${DEFAULT-VALUE}")
    int runs = 3;

    @Option(names = "--connections", paramLabel = "N", description = "To each bidder. Default: ${DEFAULT-VALUE}")
    int connections = Plan.DEFAULT_CONNECTIONS;

    @Option(names = "--one-bidder", description = "Sends all requests to one bidder, at a quarter of the default rate.")
    boolean oneBidder;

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

    @Mixin
    private ServerOptions servers;

    static final class Names implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return SCENARIOS.keySet().iterator();
        }
    }

    /** Checks the options too, so that a mistake shows before a cluster is started. */
    public Map<String, Scenario> scenarios() {
        if (duration.toSeconds() < 1
                || connections < 1
                || runs < 1
                || !(rate() >= 1 && share > 0 && (capacity == null || capacity >= 1))) {
            throw new UserError(
                    "--duration must be at least 1s, and --rate, --capacity, --share, --runs and --connections above 0");
        }
        wire.check();
        var chosen = new LinkedHashMap<String, Scenario>();
        for (String name : scenarioNames) {
            Scenario named = SCENARIOS.get(name);
            if (named == null) {
                throw new UserError("there is no scenario named " + name + "; there are " + SCENARIOS.keySet());
            }
            chosen.put(name, named);
        }
        if (chosen.values().stream()
                        .map(each -> each.adapt(workload()).bidOnEverything())
                        .distinct()
                        .count()
                != 1) {
            throw new UserError(
                    "scenarios in a row share their campaigns, so wins needs --bid-on-everything beside others");
        }
        if (chosen.containsKey("midnight") && chosen.size() > 1) {
            throw new UserError("midnight shifts the nodes' clocks, so it runs alone");
        }
        if (chosen.containsKey("full") && chosen.size() > 1) {
            throw new UserError("full needs profiles nodes and an auction log, so it runs alone");
        }
        return chosen;
    }

    public WorkloadSpec workload() {
        return workload.spec();
    }

    public ClusterSpec cluster() {
        ClusterSpec.Builder cluster = servers.cluster()
                .statesGdpr()
                .winWindow(winWindow)
                .bidders(bidders)
                .https(wire.https());
        if (bidderThreads != null) {
            cluster.bidderThreads(bidderThreads);
        }
        if (shards != null) {
            cluster.shards(shards);
        }
        scenarios().values().forEach(scenario -> scenario.adapt(cluster));
        return cluster.build();
    }

    double rate() {
        return rateOr(Math.min(100_000, 3_125 * Runtime.getRuntime().availableProcessors()) / (oneBidder ? 4.0 : 1));
    }

    double rateOr(double otherwise) {
        return rate != null ? rate : otherwise;
    }

    int seconds() {
        return (int) duration.toSeconds();
    }
}
