package org.tamberlane.system.faults;

import static java.time.Duration.ofMillis;
import static org.tamberlane.audit.check.Rule.MONEY_RETURNS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.system.TestCluster;
import org.tamberlane.system.faults.FaultRun.Mend;

class MixedFaultsTest {
    /** Two shards and two brokers a region. Each round overlaps a freeze, a kill and a partition, drawn from the seed. */
    @Test
    void faultsOverlap() throws Exception {
        Random random = new Random(FaultRun.SEED);
        try (FaultRun run =
                FaultRun.start("mixed", TestCluster.spec().shards(2).brokers(2), UnaryOperator.identity())) {
            for (int round = 0; round < 4; round++) {
                List<Node> nodes = new ArrayList<>(run.nodes.file().nodes());
                Collections.shuffle(nodes, random);
                Mend thaw = run.freeze(nodes.get(0), nodes.get(1));
                Thread.sleep(random.nextInt(2000));
                Mend restart = run.kill(nodes.get(2), nodes.get(3));
                Thread.sleep(random.nextInt(2000));
                Mend heal = run.partition(nodes.get(4).region());
                thaw.after(ofMillis(random.nextInt(6000)));
                heal.after(ofMillis(random.nextInt(6000)));
                restart.mend();
                run.recover();
            }
            run.audit(MONEY_RETURNS);
        }
    }
}
