package org.tamberlane.bench.ledger;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tamberlane.audit.Audit;
import org.tamberlane.audit.admin.Spend;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Metrics;
import org.tamberlane.bench.rig.Rig;
import org.tamberlane.bench.rig.Traffic;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.link.Links;
import org.tamberlane.node.tls.NodeCertificate;

/** Puts eight played brokers in the place of a cluster's own, beside each shard's leader, and measures the ledger. */
public final class LedgerRun {
    private static final int BROKERS = 8;
    private static final int MOST_WAITING = 400_000;
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration CUT_GAP = Duration.ofSeconds(1);

    /** The notices are those of a second. */
    public record Load(int shards, int campaigns, int wins, int losses) {}

    private record Reading(
            long nanos,
            long wins,
            long losses,
            long winWaitMillis,
            List<Duration> cpu,
            long winLogBytes,
            Traffic traffic) {}

    private final Rig rig;
    private final Console console;
    private final Load load;
    private final PlayedBroker.Acknowledged acknowledged = new PlayedBroker.Acknowledged();
    private final List<PlayedBroker> brokers = new ArrayList<>();
    private final List<Links> links = new ArrayList<>();

    public LedgerRun(Rig rig, Console console, Load load) {
        this.rig = rig;
        this.console = console;
        this.load = load;
    }

    /** Returns whether the ledger's spend is exactly the wins that it acknowledged. */
    public boolean measure(Duration warmUp, Duration duration) throws IOException, InterruptedException {
        LocalDate firstDay = LocalDate.now(ZoneOffset.UTC);
        rig.cluster().file().nodes().stream()
                .filter(node -> !node.role().equals("ledger"))
                .forEach(node -> rig.cluster().kill(node.name()));
        console.step("Loading %,d campaigns", load.campaigns);
        String campaigns =
                IntStream.range(0, load.campaigns).mapToObj(LedgerRun::campaign).collect(Collectors.joining());
        rig.admin().write("POST", "/v1/campaigns", campaigns);
        List<String> leaders = new ArrayList<>();
        while (leaders.size() < load.shards) {
            leaders.add(leaderOf(leaders.size()));
        }
        console.step("Offering %,d wins and %,d losses a second", load.wins, load.losses);
        startBrokers(leaders);
        Thread.sleep(warmUp);
        Reading before = read();
        Duration slowestCut = cutFor(duration);
        print(before, read());
        console.figure(
                "Slowest cut", "%.2f s, until it was confirmed and every broker had it", slowestCut.toMillis() / 1e3);
        stopBrokers();
        List<Spend> spend = Audit.adminApi(rig.cluster().file()).spend(firstDay, LocalDate.now(ZoneOffset.UTC));
        long wins = spend.stream().mapToLong(Spend::wins).sum();
        boolean exact = wins == acknowledged.wins().sum()
                && spend.stream().mapToLong(Spend::charged).sum()
                        == acknowledged.nanoUsd().sum();
        console.check(
                "Charged once",
                exact,
                "%,d wins of %,d acknowledged",
                wins,
                acknowledged.wins().sum());
        return exact;
    }

    /** Cuts the budget of one of the quietest campaigns to nothing each second, and returns the longest that took. */
    private Duration cutFor(Duration duration) throws IOException, InterruptedException {
        long slowestNanos = 0;
        long untilNanos = System.nanoTime() + duration.toNanos();
        for (int number = load.campaigns - 1; System.nanoTime() - untilNanos < 0; number--) {
            long sentNanos = System.nanoTime();
            if (number > load.campaigns * 9L / 10) {
                long recalls = acknowledged.recalls().sum() + BROKERS;
                cut("campaign-" + number);
                while (acknowledged.recalls().sum() < recalls && System.nanoTime() - sentNanos < PATIENCE.toNanos()) {
                    Thread.sleep(10);
                }
                slowestNanos = Math.max(slowestNanos, System.nanoTime() - sentNanos);
            }
            Thread.sleep(CUT_GAP.minusNanos(System.nanoTime() - sentNanos));
        }
        return Duration.ofNanos(slowestNanos);
    }

    private void cut(String id) throws IOException {
        var request = HttpRequest.newBuilder()
                .timeout(PATIENCE)
                .header("Content-Type", "application/json")
                .method("PATCH", HttpRequest.BodyPublishers.ofString("{\"daily_budget\": \"0\"}"));
        rig.admin().sendAnywhere(request, "/v1/campaigns/" + id).close();
    }

    private static String campaign(int number) {
        return """
            {"id": "campaign-%d", "advertiser": "advertiser-%d", "daily_budget": "2000000", "bid_cpm": "%d.%02d", "pacing": "asap", \
            "creatives": [{"id": "banner-0", "type": "banner", "sizes": ["300x250"], "markup": "m", "domain": "a.example"}]}
            """.formatted(number, number / 20, 1 + number % 7, number * 37 % 100);
    }

    private void startBrokers(List<String> leaders) {
        FleetConfig fleet = FleetConfig.read(rig.cluster().fleetFile());
        for (int broker = 0; broker < BROKERS; broker++) {
            links.add(new Links(new NodeCertificate(fleet.tls(), Role.BROKER, List.of())));
        }
        int parts = BROKERS * load.shards;
        int mostWaiting = Math.max(MOST_WAITING, load.wins + load.losses);
        for (int shard = 0; shard < load.shards; shard++) {
            var share = new PlayedBroker.Share(
                    shard, (double) load.wins / parts, (double) load.losses / parts, mostWaiting / parts);
            for (Links own : links) {
                var broker = new PlayedBroker(share, acknowledged);
                brokers.add(broker);
                own.dial(fleet.ledger(leaders.get(shard)).linkAddress(), broker);
                var _ = own.thread()
                        .scheduleWithFixedDelay(broker::tick, 0, PlayedBroker.TICK_MILLIS, TimeUnit.MILLISECONDS);
            }
        }
    }

    private void stopBrokers() throws InterruptedException {
        brokers.forEach(PlayedBroker::stop);
        long untilNanos = System.nanoTime() + PATIENCE.toNanos();
        do {
            Thread.sleep(200);
        } while (!brokers.stream().allMatch(PlayedBroker::isAnswered) && System.nanoTime() - untilNanos < 0);
        links.forEach(Links::close);
    }

    /** A leader elsewhere hands over to the region with two replicas after half a minute, so this waits for that. */
    private String leaderOf(int shard) throws IOException, InterruptedException {
        for (long until = System.nanoTime() + PATIENCE.toNanos(); System.nanoTime() - until < 0; Thread.sleep(200)) {
            for (ClusterFile.Node node : ledgers()) {
                boolean atHome = ledgers().stream()
                                .filter(each -> each.region().equals(node.region()))
                                .count()
                        > 1;
                if (atHome && Metrics.sum(node, "tamberlane_ledger_leader", "shard=\"" + shard + "\"") > 0) {
                    return node.name();
                }
            }
        }
        throw new UserError("shard " + shard + " has no leader in its home region");
    }

    private List<ClusterFile.Node> ledgers() {
        return rig.cluster().file().withRole("ledger");
    }

    private Reading read() throws IOException {
        List<Duration> cpu = ledgers().stream()
                .map(node -> rig.cluster()
                        .process(node.name())
                        .flatMap(process -> process.info().totalCpuDuration())
                        .orElseThrow())
                .toList();
        return new Reading(
                System.nanoTime(),
                acknowledged.wins().sum(),
                acknowledged.losses().sum(),
                acknowledged.winWaitMillis().sum(),
                cpu,
                rig.winLogBytes(),
                Traffic.soFar(rig.cluster()));
    }

    private void print(Reading before, Reading after) {
        double seconds = (after.nanos - before.nanos) / 1e9;
        double wins = Math.max(1, after.wins - before.wins);
        double[] cores = IntStream.range(0, after.cpu.size())
                .mapToDouble(
                        node -> after.cpu.get(node).minus(before.cpu.get(node)).toMillis() / 1e3 / seconds)
                .sorted()
                .toArray();
        console.figure(
                "Acknowledged",
                "%,.0f wins and %,.0f losses a second",
                wins / seconds,
                (after.losses - before.losses) / seconds);
        console.figure("A win's mean wait", "%.0f ms", (after.winWaitMillis - before.winWaitMillis) / wins);
        console.figure(
                "Ledger CPU",
                "%.2f cores, %.2f in the busiest node",
                Arrays.stream(cores).sum(),
                cores[cores.length - 1]);
        console.figure("Win log", "%.1f bytes a win", (after.winLogBytes - before.winLogBytes) / wins);
        console.figure(
                "Between regions",
                "%.2f MB/s",
                after.traffic.since(before.traffic).betweenRegions() / 1e6 / seconds);
    }
}
