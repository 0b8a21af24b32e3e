package org.tamberlane.system.faults;

import static java.time.Duration.ofSeconds;

import org.junit.jupiter.api.Test;
import org.tamberlane.system.TestCluster;

class GroupFaultsTest {
    /** Every campaign is under an order and an advertiser whose budgets are a few bids, on two shards. */
    @Test
    void noGroupIsOverspentWhenTheNodeThatMovesSharesDiesAndARegionIsCutOff() throws Exception {
        try (FaultRun run = FaultRun.start(
                "groups",
                TestCluster.spec().shards(2),
                workload -> workload.with("campaigns", 300).with("group_budget_share", 0.0001))) {
            FaultRun.Mend restart = run.kill(run.cluster.leader(), run.node("bidder", 1));
            run.cutGroup("advertisers/" + run.busiestAdvertiser(), 0);
            restart.after(ofSeconds(2));
            run.partition(run.cluster.leader().region()).after(ofSeconds(6));
            run.audit();
        }
    }
}
