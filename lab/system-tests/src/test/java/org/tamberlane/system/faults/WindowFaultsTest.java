package org.tamberlane.system.faults;

import static java.time.Duration.ofSeconds;
import static org.tamberlane.audit.check.Rule.MONEY_RETURNS;

import org.junit.jupiter.api.Test;
import org.tamberlane.system.TestCluster;

class WindowFaultsTest {
    /** A third of the requests are billed up to 55 s late, long after the nodes that bid on them have died. */
    @Test
    void nodesAreLostUnderMixedBillingWindows() throws Exception {
        try (FaultRun run = FaultRun.start(
                "windows",
                TestCluster.spec(),
                workload -> workload.with("long_window_share", 0.33).with("long_window_seconds", 55))) {
            run.kill(run.node("bidder", 0), run.node("broker", 1), run.cluster.leader())
                    .after(ofSeconds(12));
            run.recover();
            run.partition(run.node("bidder", 2).region()).after(ofSeconds(12));
            run.recover();
            run.audit(MONEY_RETURNS);
        }
    }
}
