package org.tamberlane.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.tamberlane.audit.Audit;
import org.tamberlane.audit.admin.AdminApi;
import org.tamberlane.audit.check.Finding.Verdict;
import org.tamberlane.audit.check.Report;
import org.tamberlane.audit.check.Rule;
import org.tamberlane.audit.witness.Event.Fault.Kind;
import org.tamberlane.audit.witness.Event.Fault.Scope;
import org.tamberlane.audit.witness.Witness;
import org.tamberlane.bench.outage.Sentinels;
import org.tamberlane.cluster.ClusterSpec;
import org.tamberlane.cluster.LocalCluster;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.command.Durations;
import org.tamberlane.exchange.campaigns.AdminClient;
import org.tamberlane.exchange.campaigns.Campaigns;
import org.tamberlane.exchange.play.Exchange;
import org.tamberlane.exchange.play.Phase;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.play.Target;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Recording;
import org.tamberlane.exchange.workload.Campaign;
import org.tamberlane.exchange.workload.CampaignClass;
import org.tamberlane.exchange.workload.Workload;
import org.tamberlane.exchange.workload.WorkloadSpec;
import org.tamberlane.system.TestCluster;

/** A four-region cluster under steady load. Each fault is noted for the audit, and a budget is cut during it. */
final class FaultRun implements AutoCloseable {
    static final Duration WIN_WINDOW = Durations.parse(System.getProperty("tamberlane.win-window", "10s"));

    static final long SEED = Long.getLong("tamberlane.seed", 1);
    private static final int REQUESTS_PER_SECOND = Runtime.getRuntime().availableProcessors() < 4 ? 400 : 1000;
    private static final Duration WARM_UP = Duration.ofSeconds(8);

    private static final Duration RECOVERY = Duration.ofSeconds(8);

    /** Ends a fault. */
    interface Mend {
        void mend() throws Exception;

        default void after(Duration wait) throws Exception {
            Thread.sleep(wait);
            mend();
        }
    }

    final TestCluster cluster;
    final LocalCluster nodes;

    private final Path record;
    private final Witness witness;
    private final Probes probes;
    private final Exchange exchange;

    private FaultRun(TestCluster cluster, int shards, WorkloadSpec workload) throws IOException, InterruptedException {
        this.cluster = cluster;
        nodes = cluster.nodes();
        record = nodes.dir().resolve("record");
        AdminClient admin = AdminClient.of(nodes.file());
        admin.write("POST", "/v1/campaigns", Probes.jsonLines() + Sentinels.jsonLines(shards));
        new Campaigns(admin).load(new Workload(workload).campaigns(), workload);
        new Campaigns(admin).saveTo(record);
        witness = new Witness(Audit.adminApi(nodes.file()), record);
        probes = new Probes(witness);
        Phase load = Phase.of(REQUESTS_PER_SECOND, WIN_WINDOW.multipliedBy(3).plusMinutes(15));
        exchange = Exchange.start(new Plan(workload, Target.of(nodes.file()), record, List.of(load)));
        exchange.sleepUntil(WARM_UP);
    }

    static FaultRun start(String name) throws IOException, InterruptedException {
        return start(name, TestCluster.spec(), UnaryOperator.identity());
    }

    static FaultRun start(String name, ClusterSpec.Builder spec, UnaryOperator<WorkloadSpec> changes)
            throws IOException, InterruptedException {
        WorkloadSpec workload = WorkloadSpec.standard(SEED)
                .with("campaigns", 2000)
                .with("win_share", 0.2)
                .with("never_retried_share", 0.5)
                .with("max_notice_delay_seconds", Math.min(30, WIN_WINDOW.toSeconds() / 2));
        TestCluster cluster = TestCluster.up(name, spec.winWindow(WIN_WINDOW));
        try {
            return new FaultRun(cluster, spec.build().shards(), changes.apply(workload));
        } catch (IOException | InterruptedException | RuntimeException failure) {
            cluster.close();
            throw failure;
        }
    }

    Node node(String role, int number) {
        return nodes.file().withRole(role).get(number);
    }

    Node follower() throws Exception {
        String leader = cluster.leader().name();
        return nodes.file().withRole("ledger").stream()
                .filter(ledger -> !ledger.name().equals(leader))
                .findFirst()
                .orElseThrow();
    }

    /** Mending starts the nodes again on their data folders, and waits until they are ready. */
    Mend kill(Node... victims) {
        return kill(List.of(victims));
    }

    Mend kill(List<Node> victims) {
        List<Runnable> noted =
                victims.stream().map(node -> note(Kind.KILL, node)).toList();
        List<ProcessHandle> processes = victims.stream()
                .map(node -> nodes.process(node.name()).orElseThrow(() -> new AssertionError(node + " had died")))
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        cut();
        victims.forEach(node -> nodes.kill(node.name()));
        return () -> {
            victims.forEach(node -> nodes.start(node.name()));
            nodes.awaitReady(victims.stream().map(Node::name).toArray(String[]::new));
            noted.forEach(Runnable::run);
        };
    }

    Mend freeze(Node... victims) {
        List<Runnable> noted = new ArrayList<>();
        for (Node node : victims) {
            noted.add(note(Kind.FREEZE, node));
            nodes.pause(node.name());
        }
        cut();
        return () -> {
            List.of(victims).forEach(node -> nodes.resume(node.name()));
            noted.forEach(Runnable::run);
        };
    }

    Mend partition(String region) {
        Runnable noted = witness.fault(Kind.PARTITION, Scope.REGION, region);
        nodes.partition(region);
        cut();
        return () -> {
            nodes.heal();
            noted.run();
        };
    }

    /** Each side lists nodes, roles or regions. */
    Mend sever(String from, String to, boolean oneWay) {
        Runnable noted = witness.fault(Kind.CUT, Scope.NAMED, from + "/" + to);
        nodes.cut(from, to, oneWay);
        cut();
        return () -> {
            nodes.heal();
            noted.run();
        };
    }

    /** Notes a fault that the test injects itself. Run the result when it is over. */
    Runnable note(Kind kind, Node node) {
        Scope scope = switch (node.role()) {
            case "ledger" -> Scope.LEDGER;
            case "broker" -> Scope.BROKER;
            default -> Scope.BIDDER;
        };
        return witness.fault(kind, scope, node.name());
    }

    /** Lowers an order's or an advertiser's daily budget, and returns once that is acknowledged. */
    void cutGroup(String name, long nanoUsd) throws IOException, InterruptedException {
        witness.setBudget(name, nanoUsd);
    }

    String busiestAdvertiser() {
        return new Workload(exchange.part().workload())
                .campaigns().stream()
                        .filter(campaign -> campaign.kind() == CampaignClass.HOT)
                        .findFirst()
                        .orElseThrow()
                        .advertiser();
    }

    void cut() {
        probes.cutOne();
    }

    /** Plays more of the same workload beside the steady load, with room for many notices to wait. */
    Exchange addLoad(Phase phase) throws IOException {
        return Exchange.start(new Plan(exchange.part().workload(), Target.of(nodes.file()), record, List.of(phase))
                .generator(1)
                .noticeConnections(200, 128));
    }

    /** Waits until every node is ready, and then lets the load run for a moment. */
    void recover() throws InterruptedException {
        nodes.awaitReady();
        Thread.sleep(Duration.ofSeconds(3));
    }

    /**
     * Ends the run. Nothing may be violated by the books of any running replica, every running bidder must be bidding
     * again, and the rules named must have been put to the test, as must the rule on gaps and all promises but the fourth.
     */
    void audit(Rule... exercised) throws Exception {
        auditWithoutFault(
                Stream.concat(Stream.of(exercised), Stream.of(Rule.NO_GAP)).toArray(Rule[]::new));
    }

    /** The same for a run in which no fault was noted. Gaps are judged only from the first fault on. */
    void auditWithoutFault(Rule... exercised) throws Exception {
        Thread.sleep(RECOVERY);
        pauseWorkloadAndAwaitItsMoney();
        probes.awaitMoneyBack(WIN_WINDOW.plusSeconds(60));
        exchange.stop();
        exchange.await();
        witness.close();

        ClusterFile file = nodes.file();
        List<Rule> rules = new ArrayList<>(List.of(exercised));
        rules.addAll(List.of(Rule.NO_LATE_BID, Rule.WITHIN_BUDGET, Rule.WINS_CHARGED_ONCE, Rule.CUTS_TAKE_HOLD));
        for (Node replica : running("ledger")) {
            Report report = Audit.of(file)
                    .judge(
                            List.of(record),
                            new AdminApi(new AdminClient(List.of(URI.create(replica.adminUrl())), file.adminToken())));
            Files.writeString(nodes.dir().resolve("audit.txt"), report.toString());
            String description = "the audit of " + nodes.dir() + " against " + replica + ":\n" + report;
            // It sets each worst time beside its limit, which shows a near miss before it becomes a failure.
            System.out.println(description);
            assertThat(report.violated()).as("%s", description).isFalse();
            assertThat(rules)
                    .as("%s", description)
                    .allMatch(rule -> report.finding(rule).verdict() == Verdict.HELD);
        }
        assertThat(biddersBiddingAtTheEnd())
                .containsExactlyInAnyOrderElementsOf(
                        running("bidder").stream().map(Node::name).toList());
    }

    @Override
    public void close() throws IOException {
        try (cluster) {
            exchange.stop();
            witness.close();
        }
    }

    /** Whatever the faults did to leases, every nano-dollar must end charged or free. */
    private void pauseWorkloadAndAwaitItsMoney() throws Exception {
        List<String> campaigns = new Workload(exchange.part().workload())
                .campaigns().stream().map(Campaign::id).toList();
        witness.pauseAll(campaigns);

        AdminApi admin = Audit.adminApi(nodes.file());
        LocalDate today = LocalDate.now(ZoneOffset.UTC);
        Set<String> paused = Set.copyOf(campaigns);
        Duration promised = WIN_WINDOW.plusSeconds(
                nodes.file().leaseSeconds() + 30 + exchange.part().workload().longWindowSeconds());
        TestCluster.await("paused campaigns to hold nothing", promised, () -> {
            Thread.sleep(Duration.ofSeconds(1));
            return admin.spend(today.minusDays(1), today.plusDays(1)).stream()
                    .noneMatch(spend -> spend.held() > 0 && paused.contains(spend.campaign()));
        });
    }

    private List<Node> running(String role) {
        List<Node> expected = nodes.file().withRole(role).stream()
                .filter(node -> !witness.isStricken(node.name()))
                .toList();
        assertThat(expected).allMatch(node -> nodes.process(node.name()).isPresent(), "is still running");
        return expected;
    }

    private List<String> biddersBiddingAtTheEnd() throws IOException {
        Map<String, Long> lastBidMicros = new HashMap<>();
        long[] endMicros = {0};
        Recording.open(record).replay((_, event) -> {
            if (event instanceof Answer answer) {
                endMicros[0] = Math.max(endMicros[0], answer.dueMicros());
                answer.bids().forEach(_ -> lastBidMicros.put(answer.bidder().name(), answer.dueMicros()));
            }
        });
        lastBidMicros.values().removeIf(micros -> micros < endMicros[0] - 3_000_000);
        return List.copyOf(lastBidMicros.keySet());
    }
}
