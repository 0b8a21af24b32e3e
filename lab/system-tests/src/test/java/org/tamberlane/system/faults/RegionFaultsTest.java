package org.tamberlane.system.faults;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.audit.check.Rule.DEFERRED_NOTICES_SAVED;
import static org.tamberlane.audit.check.Rule.LATE_NOTICES_SAVED;
import static org.tamberlane.audit.check.Rule.MONEY_RETURNS;
import static org.tamberlane.system.faults.FaultRun.WIN_WINDOW;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.system.TestCluster;
import org.tamberlane.system.faults.FaultRun.Mend;

class RegionFaultsTest {
    @Test
    void regionsPartitionedBriefly() throws Exception {
        try (FaultRun run = FaultRun.start("partition-briefly")) {
            for (Duration length : List.of(ofSeconds(1), ofSeconds(4), ofSeconds(15))) {
                run.partition(run.cluster.leader().region()).after(length);
                run.recover();
            }
            String leaders = run.cluster.leader().region();
            String other = run.nodes.file().regions().stream()
                    .filter(region -> !region.equals(leaders))
                    .findFirst()
                    .orElseThrow();
            run.partition(other).after(ofSeconds(8));
            run.audit(MONEY_RETURNS, DEFERRED_NOTICES_SAVED);
        }
    }

    /** The exchange never retries, and some of its notices are late of their own accord. */
    @Test
    void regionPartitionedForLongerThanTheWindow() throws Exception {
        try (FaultRun run = FaultRun.start(
                "partition-for-long",
                TestCluster.spec(),
                workload -> workload.with("never_retried_share", 1)
                        .with("overdue_share", 0.02)
                        .with("overdue_seconds", WIN_WINDOW.toSeconds() + 25))) {
            Mend heal = run.partition(run.cluster.leader().region());
            Thread.sleep(ofSeconds(20));
            run.cut();
            heal.after(WIN_WINDOW.plusSeconds(20));
            run.audit(MONEY_RETURNS, DEFERRED_NOTICES_SAVED, LATE_NOTICES_SAVED);
        }
    }

    @Test
    void regionWithTwoReplicasLostForGood() throws Exception {
        try (FaultRun run = FaultRun.start("region-lost")) {
            run.kill(regionWithTwoReplicas(run));
            Thread.sleep(ofSeconds(10));
            run.cut();
            run.audit(MONEY_RETURNS);
        }
    }

    /** The replica cannot tell its disk from an old copy, and too few peers are up to vouch for it. */
    @Test
    void replicaRestartedWhileARegionIsDownWaitsForIt() throws Exception {
        try (FaultRun run = FaultRun.start("restart-without-region")) {
            List<Node> region = regionWithTwoReplicas(run);
            Mend restoreRegion = run.kill(region);
            Thread.sleep(ofSeconds(8));
            Node replica = run.nodes.file().withRole("ledger").stream()
                    .filter(node -> !node.region().equals(region.getFirst().region()))
                    .findFirst()
                    .orElseThrow();
            Mend restoreReplica = run.kill(replica);
            run.nodes.start(replica.name());
            Thread.sleep(ofSeconds(15));
            assertThat(run.nodes.isReady(replica.name()))
                    .as("ready with two peers of four")
                    .isFalse();
            restoreRegion.mend();
            restoreReplica.mend();
            run.audit(MONEY_RETURNS);
        }
    }

    private static List<Node> regionWithTwoReplicas(FaultRun run) {
        List<String> regions =
                run.nodes.file().withRole("ledger").stream().map(Node::region).toList();
        return run.nodes.file().nodes().stream()
                .filter(node -> regions.indexOf(node.region()) != regions.lastIndexOf(node.region()))
                .toList();
    }
}
