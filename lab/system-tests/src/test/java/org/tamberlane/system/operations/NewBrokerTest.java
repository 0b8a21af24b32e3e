package org.tamberlane.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.audit.Audit;
import org.tamberlane.audit.check.Finding.Verdict;
import org.tamberlane.audit.check.Report;
import org.tamberlane.audit.check.Rule;
import org.tamberlane.bench.rig.Metrics;
import org.tamberlane.cluster.LocalCluster;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.exchange.campaigns.AdminClient;
import org.tamberlane.exchange.campaigns.Campaigns;
import org.tamberlane.exchange.play.Exchange;
import org.tamberlane.exchange.play.Phase;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.play.Target;
import org.tamberlane.exchange.workload.Workload;
import org.tamberlane.exchange.workload.WorkloadSpec;
import org.tamberlane.node.config.Yaml;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

/** Under load, a broker that no running node has heard of is listed, and then takes the place of the only other. */
class NewBrokerTest {
    private static final int BIDDERS = 2;
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final String LEASES = "tamberlane_broker_bidder_leases";

    @Test
    void biddersAndTheLedgerTakeUpANewBrokerAndLeaveAnUnlistedOne() throws Exception {
        var spec = TestCluster.spec().regions(1).brokers(2).bidders(BIDDERS);
        try (TestCluster cluster = TestCluster.up("new-broker", spec)) {
            LocalCluster nodes = cluster.nodes();
            Node old = nodes.file().withRole("broker").getFirst();
            Node added = nodes.file().withRole("broker").getLast();
            JsonNode both = Yaml.read(nodes.fleetFile());
            nodes.down();
            list(nodes, both, 0);
            String[] others = nodes.file().nodes().stream()
                    .map(Node::name)
                    .filter(name -> !name.equals(added.name()))
                    .toArray(String[]::new);
            List.of(others).forEach(nodes::start);
            nodes.awaitReady(others);
            assertThat(status(nodes)).contains(old.name()).doesNotContain(added.name());

            WorkloadSpec workload = WorkloadSpec.standard(1)
                    .with("campaigns", 2000)
                    .with("win_share", 0.2)
                    .with("max_notice_delay_seconds", 2);
            Path record = nodes.dir().resolve("record");
            var campaigns = new Campaigns(AdminClient.of(nodes.file()));
            campaigns.load(new Workload(workload).campaigns(), workload);
            campaigns.saveTo(record);
            Phase load = Phase.of(400, Duration.ofMinutes(5));
            try (Exchange exchange =
                    Exchange.start(new Plan(workload, Target.of(nodes.file()), record, List.of(load)))) {
                exchange.sleepUntil(Duration.ofSeconds(3));
                Yaml.write(nodes.fleetFile(), both);
                nodes.start(added.name());
                nodes.awaitReady(added.name());
                TestCluster.await(
                        "the ledger to name it", PATIENCE, () -> status(nodes).contains(added.name()));

                list(nodes, both, 1);
                TestCluster.await(
                        "the bidders to move and hang up",
                        PATIENCE,
                        () -> Metrics.sum(added, LEASES) == BIDDERS
                                && Metrics.sum(old, LEASES) == 0
                                && Metrics.sum(old, "tamberlane_broker_links", "\"bidder\"") == 0);
                nodes.stop(old.name());
                Thread.sleep(Duration.ofSeconds(3));
                exchange.stop();
                exchange.await();
            }

            double bids = ofBidders(nodes, "tamberlane_bidder_bids_total", "");
            double refused = ofBidders(nodes, "tamberlane_bidder_no_bids_total", "\"no_permit\"");
            System.out.printf("%.0f bids were made, and %.0f requests had no permit.%n", bids, refused);
            assertThat(refused).isLessThan(bids / 1_000);
            Report report = Audit.run(nodes.file(), record);
            assertThat(report.violated()).as("%s", report).isFalse();
            assertThat(List.of(Rule.WITHIN_BUDGET, Rule.WINS_CHARGED_ONCE, Rule.BIDS_MATCH))
                    .as("%s", report)
                    .allMatch(rule -> report.finding(rule).verdict() == Verdict.HELD);
        }
    }

    /** Lists only that one of the fleet's brokers. */
    private static void list(LocalCluster nodes, JsonNode fleet, int broker) throws IOException {
        JsonNode copy = fleet.deepCopy();
        ((ArrayNode) copy.get("brokers")).removeAll().add(fleet.get("brokers").get(broker));
        Yaml.write(nodes.fleetFile(), copy);
    }

    private static String status(LocalCluster nodes) throws Exception {
        String url = nodes.file().withRole("ledger").getFirst().adminUrl() + "/v1/nodes";
        return Http.get(url, "Authorization", "Bearer " + nodes.file().adminToken())
                .body();
    }

    private static double ofBidders(LocalCluster nodes, String metric, String label) throws IOException {
        double sum = 0;
        for (Node bidder : nodes.file().withRole("bidder")) {
            sum += Metrics.sum(bidder, metric, label);
        }
        return sum;
    }
}
