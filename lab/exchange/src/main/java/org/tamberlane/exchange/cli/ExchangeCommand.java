package org.tamberlane.exchange.cli;

import static org.tamberlane.exchange.summary.Tally.Count.BIDS;
import static org.tamberlane.exchange.summary.Tally.Count.FAILED;
import static org.tamberlane.exchange.summary.Tally.Count.LATE;
import static org.tamberlane.exchange.summary.Tally.Count.NOT_SENT;
import static org.tamberlane.exchange.summary.Tally.Count.ON_TIME;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS;
import static org.tamberlane.exchange.summary.Tally.Count.WINS;
import static org.tamberlane.exchange.summary.Tally.Count.WINS_ACKNOWLEDGED;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.AdminOptions;
import org.tamberlane.command.Subcommand;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.campaigns.AdminClient;
import org.tamberlane.exchange.campaigns.Campaigns;
import org.tamberlane.exchange.campaigns.FeatureEdits;
import org.tamberlane.exchange.openrtb.ExchangeRates;
import org.tamberlane.exchange.play.Exchange;
import org.tamberlane.exchange.play.Phase;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.play.Target;
import org.tamberlane.exchange.summary.Series;
import org.tamberlane.exchange.summary.Tally;
import org.tamberlane.exchange.workload.Features;
import org.tamberlane.exchange.workload.Workload;
import org.tamberlane.exchange.workload.WorkloadSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tamberlane exchange}. */
@Command(
        name = "exchange",
        sortOptions = false,
        description = "Plays the exchanges against a running cluster and records what they saw.")
public final class ExchangeCommand implements Subcommand, Callable<Integer> {
    private static final Duration CAMPAIGNS_SPREADING = Duration.ofSeconds(3);

    @Option(
            names = "--rate",
            paramLabel = "N",
            defaultValue = "1000",
            description = "Requests a second. Default: ${DEFAULT-VALUE}")
    private double rate;

    @Option(names = "--duration", paramLabel = "D", defaultValue = "30s", description = "Default: ${DEFAULT-VALUE}")
    private Duration duration;

    @Option(
            names = "--record",
            paramLabel = "PATH",
            required = true,
            description = "The record's folder. A run is added to any that it holds.")
    private Path record;

    @Option(
            names = "--then",
            paramLabel = "PHASE",
            description =
                    "A further phase: rate=N,duration=D and any of avoid=REGION, new-connections=N and replays=N (repeated win notices a second).")
    private List<String> laterPhases = new ArrayList<>();

    @Option(
            names = "--load",
            negatable = true,
            description = "Whether to write the workload's campaigns first. Default: only if the cluster has none.")
    private @Nullable Boolean load;

    @Option(
            names = "--all-features",
            description =
                    "Gives the campaigns that it loads modifiers, models and caps, as `bench --scenario full` does.")
    private boolean allFeatures;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "To each bidder, for requests. Default: ${DEFAULT-VALUE}")
    private int connections = Plan.DEFAULT_CONNECTIONS;

    @Option(
            names = "--notice-connections",
            paramLabel = "N",
            description = "To each bidder, at most. Default: ${DEFAULT-VALUE}")
    private int noticeConnections = Plan.DEFAULT_NOTICE_CONNECTIONS;

    @Option(
            names = "--notice-pipeline",
            paramLabel = "N",
            description = "Notices on a connection at a time. Default: ${DEFAULT-VALUE}")
    private int noticePipeline = 1;

    @Option(
            names = "--drain",
            paramLabel = "D",
            defaultValue = "30s",
            description = "How long to keep retrying notices at the end. Default: ${DEFAULT-VALUE}")
    private Duration drain;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Default: one for each 20,000 plain requests a second, and more for TLS and gzip.")
    private @Nullable Integer threads;

    @Option(
            names = "--generator",
            paramLabel = "N",
            description = "A different number for each process whose record will be merged.")
    private @Nullable Integer generator;

    @Option(names = "--origin", paramLabel = "0-3", description = "Plays only the traffic of one part of the world.")
    private @Nullable Integer origin;

    @Option(
            names = "--start-at",
            paramLabel = "TIME",
            description = "Waits until then (RFC 3339, UTC), so that several generators start together.")
    private @Nullable Instant startAt;

    @Option(
            names = "--rates",
            split = ",",
            paramLabel = "EUR=1.08",
            description = "Also takes bids in these currencies. List each rate that is in force during the run.")
    private List<String> rates = new ArrayList<>();

    @Option(names = "--no-admin", description = "Calls no admin API: loads no campaigns, and saves none for the audit.")
    private boolean noAdmin;

    @Mixin
    private WorkloadOptions workloadOptions;

    @Mixin
    private WireOptions wireOptions;

    @Mixin
    private TargetOptions targetOptions;

    @Mixin
    private AdminOptions adminOptions;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws InterruptedException {
        PrintWriter out = command.commandLine().getOut();
        WorkloadSpec spec = workloadOptions.spec();
        Plan plan = plan(spec);
        try {
            if (!noAdmin) {
                prepareCampaigns(spec, out);
            }
            if (startAt != null) {
                Thread.sleep(Duration.between(Instant.now(), startAt));
            }
            return play(plan, out);
        } catch (IOException e) {
            throw new UserError(String.valueOf(e instanceof FileSystemException ? e : e.getMessage()), e);
        }
    }

    private Plan plan(WorkloadSpec spec) {
        var phases = new ArrayList<>(List.of(Phase.of(rate, duration)));
        laterPhases.forEach(text -> phases.add(Phase.parse(text)));
        wireOptions.check();
        Plan plan = wireOptions
                .applyTo(new Plan(spec, targets(), record, phases).rates(ExchangeRates.parse(rates)))
                .connections(connections)
                .noticeConnections(noticeConnections, noticePipeline)
                .drain(drain);
        if (threads != null) {
            plan.threads(threads);
        }
        if (generator != null) {
            plan.generator(generator);
        }
        return origin == null ? plan : plan.origin(origin);
    }

    /** Each bidder's URL says whether it speaks TLS, so {@code --https} has only to insist. */
    private List<Target> targets() {
        List<Target> named = targetOptions.targets(adminOptions.caFile());
        List<Target> targets = named.isEmpty() ? Target.of(adminOptions.dir().read()) : named;
        if (wireOptions.https() && targets.stream().anyMatch(target -> target.tls() == null)) {
            throw new UserError(
                    named.isEmpty()
                            ? "--https needs a cluster that was made with `cluster up --https`"
                            : "--https needs every --bid-url and --notice-url to start with https://");
        }
        return targets;
    }

    private void prepareCampaigns(WorkloadSpec spec, PrintWriter out) throws IOException, InterruptedException {
        AdminClient admin = AdminClient.of(adminOptions);
        var campaigns = new Campaigns(admin);
        if (load == null ? campaigns.isEmpty() : load) {
            out.printf(Locale.ROOT, "Loading %,d campaigns%n", spec.campaigns());
            campaigns.load(new Workload(spec).campaigns(), spec);
            if (allFeatures) {
                new FeatureEdits(admin, new Features(new Workload(spec))).apply(true);
            }
            Thread.sleep(CAMPAIGNS_SPREADING);
        }
        campaigns.saveTo(record);
    }

    /** After Ctrl-C, the record is still complete. */
    private static void finish(Exchange exchange, PrintWriter out) {
        exchange.stop();
        try {
            exchange.await();
        } catch (IOException | InterruptedException e) {
            out.println("The record is incomplete: " + e.getMessage());
        }
    }

    private int play(Plan plan, PrintWriter out) throws IOException, InterruptedException {
        Exchange exchange = Exchange.start(plan);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> finish(exchange, out)));
        Duration cpu = exchange.await();
        Series series = Series.read(record, exchange.part());
        Files.writeString(Series.file(record, exchange.part()), series.csv(_ -> Map.of()));
        Tally total = series.total();
        out.printf(
                Locale.ROOT,
                """
                Requests   %,d: %,d answered in time, %,d late, %,d failed, %,d not sent
                Latency    %s, from when each request was due
                Bids       %,d, of which %,d won; %,d wins acknowledged, p99 %.0f ms
                Generator  %,.0f requests per CPU-second
                """,
                total.get(REQUESTS),
                total.get(ON_TIME),
                total.get(LATE),
                total.get(FAILED),
                total.get(NOT_SENT),
                total.latencies(),
                total.get(BIDS),
                total.get(WINS),
                total.get(WINS_ACKNOWLEDGED),
                total.winMillis(99),
                total.sent() * 1e9 / cpu.toNanos());
        if (total.get(REQUESTS) > 0 && total.get(ON_TIME) + total.get(LATE) == 0) {
            throw new UserError("no request got a 200 or 204; are the bidders up, and the URLs and keys right?");
        }
        return 0;
    }
}
