package org.tamberlane.system.faults;

import static java.time.Duration.ofSeconds;
import static org.tamberlane.audit.check.Rule.DEFERRED_NOTICES_SAVED;
import static org.tamberlane.audit.check.Rule.MONEY_RETURNS;

import org.junit.jupiter.api.Test;

class CrashFaultsTest {
    @Test
    void eachRoleKilled() throws Exception {
        try (FaultRun run = FaultRun.start("kill-each-role")) {
            run.kill(run.node("bidder", 0)).mend();
            run.recover();
            run.kill(run.node("broker", 1)).after(ofSeconds(12));
            run.recover();
            run.kill(run.follower()).mend();
            run.recover();
            run.kill(run.cluster.leader()).after(ofSeconds(5));
            run.recover();
            run.audit(MONEY_RETURNS);
        }
    }

    @Test
    void everyProcessKilledAtOnce() throws Exception {
        try (FaultRun run = FaultRun.start("kill-all")) {
            run.kill(run.nodes.file().nodes()).mend();
            run.recover();
            run.kill(run.nodes.file().withRole("ledger")).after(ofSeconds(12));
            run.audit(MONEY_RETURNS, DEFERRED_NOTICES_SAVED);
        }
    }
}
