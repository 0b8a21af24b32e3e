package org.tamberlane.system.faults;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.tamberlane.audit.check.Rule.MONEY_RETURNS;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.system.faults.FaultRun.Mend;

class FreezeFaultsTest {
    /** Under a deadline, under a permit, and over a permit. */
    @Test
    void eachRoleFrozenBriefly() throws Exception {
        try (FaultRun run = FaultRun.start("freeze-briefly")) {
            for (Duration pause : List.of(ofMillis(50), ofMillis(700), ofSeconds(3))) {
                for (Node node : List.of(run.node("bidder", 0), run.node("broker", 1), run.follower())) {
                    run.freeze(node).after(pause);
                    Thread.sleep(ofSeconds(1));
                }
                run.freeze(run.cluster.leader()).after(pause);
                run.recover();
            }
            run.audit(MONEY_RETURNS);
        }
    }

    /** Over a lease, and then over the minute after which Ratis would shut itself down. */
    @Test
    void eachRoleFrozenForLong() throws Exception {
        try (FaultRun run = FaultRun.start("freeze-for-long")) {
            for (Duration pause : List.of(ofSeconds(12), ofSeconds(90))) {
                Mend thaw =
                        run.freeze(run.node("bidder", 0), run.node("broker", 1), run.follower(), run.cluster.leader());
                Thread.sleep(pause.dividedBy(2));
                run.cut();
                thaw.after(pause.dividedBy(2));
                run.recover();
            }
            run.audit(MONEY_RETURNS);
        }
    }
}
