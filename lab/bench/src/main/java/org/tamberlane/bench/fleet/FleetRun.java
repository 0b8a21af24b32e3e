package org.tamberlane.bench.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.tamberlane.audit.Audit;
import org.tamberlane.audit.admin.Spend;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Meter;
import org.tamberlane.bench.rig.Metrics;
import org.tamberlane.bench.rig.Rig;
import org.tamberlane.bench.rig.Traffic;
import org.tamberlane.bidder.fleet.Uplink;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.UserError;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.wallet.FundingState;
import org.tamberlane.escrow.wallet.Permit;
import org.tamberlane.exchange.workload.Campaign;
import org.tamberlane.exchange.workload.Workload;
import org.tamberlane.exchange.workload.WorkloadSpec;
import org.tamberlane.node.config.BidderConfig;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.link.Links;
import org.tamberlane.node.tls.NodeCertificate;

/** Puts many played bidders in the place of a cluster's own, and measures its brokers and its ledger. */
public final class FleetRun {
    private static final int BIDDERS_PER_THREAD = 10;
    private static final long PLAY_MILLIS = 25;
    private static final long FEW_BIDS = 2;
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final Duration AFTER_FAULT = Duration.ofSeconds(15);

    /** A slow broker stands still for longer than a bidder waits for an answer, and for less than a permit lasts. */
    private static final Duration SLOW_PAUSE = Duration.ofMillis(600);

    private record Reading(
            long nanos,
            long due,
            long withoutPermit,
            long bids,
            long wins,
            Map<String, Long> cpuMillisByRole,
            Traffic traffic) {}

    private interface Period {
        void pass() throws InterruptedException;
    }

    private final Rig rig;
    private final Console console;
    private final WorkloadSpec workload;
    private final Set<String> affordableIds;

    /** Their numbers, as the first bidder hears them. */
    private final Set<Integer> affordable = new ConcurrentSkipListSet<>();

    private final int size;
    private final int rate;
    private final PlayedBidder.Counts counts = new PlayedBidder.Counts();
    private final List<Uplink> uplinks = new ArrayList<>();
    private volatile int rateNow;

    /** Each of the {@code size} bidders stands for {@code rate} requests a second. */
    public FleetRun(Rig rig, Console console, WorkloadSpec workload, int size, int rate) {
        this.rig = rig;
        this.console = console;
        this.workload = workload;
        this.size = size;
        this.affordableIds = new Workload(workload)
                .campaigns().stream()
                        .filter(campaign -> campaign.budgetNanoUsd() / campaign.priceNanoUsd() >= FEW_BIDS * size)
                        .map(Campaign::id)
                        .collect(Collectors.toSet());
        this.rate = rate;
    }

    /** Returns whether the ledger has exactly the wins that were sent. */
    public boolean measure(Duration warmUp, Duration duration, Duration slowdown)
            throws IOException, InterruptedException {
        LocalDate firstDay = LocalDate.now(ZoneOffset.UTC).minusDays(1);
        nodes("bidder").forEach(node -> rig.cluster().stop(node.name()));
        console.step("Starting %,d played bidders at once", size);
        double leasesBefore = leasesOpened(nodes("broker"));
        Reading idle = read();
        Set<Uplink> funded = new HashSet<>();
        long startNanos = System.nanoTime();
        startBidders();
        awaitAll("ready", Uplink::isUpToDate);
        console.figure("All ready after", "%.1f s", (System.nanoTime() - startNanos) / 1e9);
        awaitAll("funded", uplink -> funded.contains(uplink) || (isFunded(uplink) && funded.add(uplink)));
        Reading started = read();
        console.figure(
                "All funded after",
                "%.1f s for the %,d campaigns that can afford it, with %.2f leases a bidder; brokers took %.1f CPU-s, and the ledger %.1f",
                (started.nanos - startNanos) / 1e9,
                affordable.size(),
                (leasesOpened(nodes("broker")) - leasesBefore) / size,
                cpuSeconds("broker", idle, started),
                cpuSeconds("ledger", idle, started));

        console.step("Bidding as for %,d requests a second", (long) size * rate);
        rateNow = rate;
        Thread.sleep(warmUp);
        counts.winMillis().reset();
        Reading before = read();
        Thread.sleep(duration);
        Reading after = read();
        print(before, after);

        if (slowdown.isPositive()) {
            slowEveryBroker(slowdown);
        }
        loseABroker();
        rateNow = 0;
        Thread.sleep(2 * PLAY_MILLIS);
        awaitAll(
                "rid of their notices",
                uplink -> uplink.committers().getFirst().noticesInMemory() == 0 && uplink.spoolBytes() == 0);
        List<Spend> spend = Audit.adminApi(rig.cluster().file()).spend(firstDay, firstDay.plusDays(3));
        long wins = spend.stream().mapToLong(Spend::wins).sum();
        boolean exact = wins == counts.wins().sum();
        console.check(
                "Charged once",
                exact,
                "%,d wins of %,d sent",
                wins,
                counts.wins().sum());
        return exact;
    }

    private void startBidders() throws IOException {
        FleetConfig fleet = FleetConfig.read(rig.cluster().fleetFile());
        List<String> regions = rig.cluster().file().regions();
        var threads = new ArrayList<Links>();
        while (threads.size() < Math.ceilDiv(size, BIDDERS_PER_THREAD)) {
            threads.add(new Links(new NodeCertificate(fleet.tls(), Role.BIDDER, List.of())));
        }
        for (int number = 0; number < size; number++) {
            String name = "played-" + number;
            Path data = Files.createDirectories(fleet.dataDir().resolve(name));
            var self = new BidderConfig(name, regions.get(number % regions.size()), "", 0, 0, 1, data);
            Links links = threads.get(number % threads.size());
            var bidder = new PlayedBidder(
                    self, fleet, links, workload, counts, number == 0 ? this::noteIfAffordable : _ -> {});
            uplinks.add(bidder.uplink());
            var _ = links.thread()
                    .scheduleWithFixedDelay(() -> bidder.play(rateNow), 0, PLAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Whether it could bid for every campaign that can afford a few bids at every bidder. */
    private boolean isFunded(Uplink uplink) {
        Permit permit = uplink.wallets().getFirst().permit();
        return permit.isValid(System.nanoTime())
                && affordable.stream().allMatch(campaign -> permit.fundingState(campaign) == FundingState.FUNDED);
    }

    private static double leasesOpened(List<ClusterFile.Node> brokers) throws IOException {
        double sum = 0;
        for (ClusterFile.Node broker : brokers) {
            sum += Metrics.sum(broker, "tamberlane_broker_opened_leases_total");
        }
        return sum;
    }

    private static double cpuSeconds(String role, Reading before, Reading after) {
        return (after.cpuMillisByRole.getOrDefault(role, 0L) - before.cpuMillisByRole.getOrDefault(role, 0L)) / 1e3;
    }

    private void noteIfAffordable(Definition definition) {
        if (affordableIds.contains(
                CampaignCodec.decodeOutline(definition.offer()).id())) {
            affordable.add(definition.campaign());
        }
    }

    private void loseABroker() throws IOException, InterruptedException {
        List<ClusterFile.Node> brokers = nodes("broker");
        ClusterFile.Node lost = brokers.getFirst();
        console.step(
                "Killing %s, which has %.0f leases", lost.name(), Metrics.sum(lost, "tamberlane_broker_bidder_leases"));
        watch("In the next " + AFTER_FAULT.toSeconds() + " s", brokers.subList(1, brokers.size()), () -> {
            rig.cluster().kill(lost.name());
            Thread.sleep(AFTER_FAULT);
        });
    }

    /** They take turns, so that a bidder whose broker stands still may find another that answers. */
    private void slowEveryBroker(Duration slowdown) throws IOException, InterruptedException {
        List<ClusterFile.Node> brokers = nodes("broker");
        console.step("Slowing every broker for %d s", slowdown.toSeconds());
        watch("Meanwhile", brokers, () -> {
            long untilNanos = System.nanoTime() + slowdown.toNanos();
            for (int turn = 0; System.nanoTime() - untilNanos < 0; turn++) {
                List<String> paused = IntStream.iterate(turn % 2, i -> i < brokers.size(), i -> i + 2)
                        .mapToObj(i -> brokers.get(i).name())
                        .toList();
                try {
                    paused.forEach(rig.cluster()::pause);
                    Thread.sleep(SLOW_PAUSE);
                } finally {
                    paused.forEach(rig.cluster()::resume);
                }
            }
        });
        watch("In the " + AFTER_FAULT.toSeconds() + " s after that", brokers, () -> Thread.sleep(AFTER_FAULT));
    }

    private void watch(String label, List<ClusterFile.Node> brokers, Period period)
            throws IOException, InterruptedException {
        double leasesBefore = leasesOpened(brokers);
        Reading before = read();
        period.pass();
        Reading after = read();
        long due = after.due - before.due;
        console.figure(
                label,
                "%.2f%% of bids had no permit, and %.1f%% were made; %.0f leases were opened",
                100.0 * (after.withoutPermit - before.withoutPermit) / due,
                100.0 * (after.bids - before.bids) / due,
                leasesOpened(brokers) - leasesBefore);
    }

    private void awaitAll(String state, Predicate<Uplink> isSo) throws InterruptedException {
        long untilNanos = System.nanoTime() + PATIENCE.toNanos();
        while (!uplinks.stream().allMatch(isSo)) {
            if (System.nanoTime() - untilNanos > 0) {
                throw new UserError(uplinks.stream().filter(isSo.negate()).count() + " bidders are not " + state);
            }
            Thread.sleep(200);
        }
    }

    private List<ClusterFile.Node> nodes(String role) {
        return rig.cluster().file().withRole(role);
    }

    private Reading read() {
        Map<String, Long> cpuMillisByRole = rig.cluster().file().nodes().stream()
                .collect(Collectors.groupingBy(ClusterFile.Node::role, Collectors.summingLong(this::cpuMillis)));
        return new Reading(
                System.nanoTime(),
                counts.due().sum(),
                counts.withoutPermit().sum(),
                counts.bids().sum(),
                counts.winsAnswered().sum(),
                cpuMillisByRole,
                Traffic.soFar(rig.cluster()));
    }

    private long cpuMillis(ClusterFile.Node node) {
        return rig.cluster()
                .process(node.name())
                .flatMap(process -> process.info().totalCpuDuration())
                .orElse(Duration.ZERO)
                .toMillis();
    }

    private void print(Reading before, Reading after) {
        double seconds = (after.nanos - before.nanos) / 1e9;
        double due = (double) Math.max(1, after.due - before.due);
        console.figure(
                "Each second",
                "%,.0f bids (%.1f%% of those due, %.2f%% without a permit), %,.0f wins acknowledged",
                (after.bids - before.bids) / seconds,
                100 * (after.bids - before.bids) / due,
                100 * (after.withoutPermit - before.withoutPermit) / due,
                (after.wins - before.wins) / seconds);
        Histogram winMillis = counts.winMillis().getIntervalHistogram();
        console.figure(
                "Win notices",
                "p50 %d ms, p99 %d ms",
                winMillis.getValueAtPercentile(50),
                winMillis.getValueAtPercentile(99));
        for (String role : List.of("broker", "ledger")) {

            long mostBytes = nodes(role).stream()
                    .mapToLong(node -> Meter.residentBytes(node.pid()))
                    .max()
                    .orElseThrow();
            console.figure(
                    "All " + role + " nodes",
                    "%.2f cores; %,d MB in the largest",
                    cpuSeconds(role, before, after) / seconds,
                    mostBytes / 1_000_000);
        }
        console.figure(
                "Between regions",
                "%.2f MB/s",
                after.traffic.since(before.traffic).betweenRegions() / 1e6 / seconds);
    }
}
