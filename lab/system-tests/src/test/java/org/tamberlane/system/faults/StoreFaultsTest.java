package org.tamberlane.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.audit.check.Rule;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Recording;
import org.tamberlane.exchange.workload.Workload;
import org.tamberlane.system.TestCluster;
import org.tamberlane.system.users.ValkeyServer;

/** Every campaign is capped, and the same few users come to a region with Valkey and to one whose node is its own store. */
class StoreFaultsTest {
    private static final Duration FAULT = Duration.ofSeconds(4);

    @TempDir
    Path dir;

    @Test
    void noCapIsLiftedAndNoBidIsLate() throws Exception {
        try (var store = new ValkeyServer(dir).start();
                var run = FaultRun.start(
                        "store-faults",
                        TestCluster.spec().regions(2).profiles(List.of(store.address())),
                        workload -> workload.with("users", 1_000).with("frequency_cap", 1))) {
            store.signal("STOP");
            run.nodes.kill("us-west-profiles-1");
            run.cut();
            Thread.sleep(FAULT);
            store.signal("CONT");
            run.nodes.start("us-west-profiles-1");
            run.recover();

            for (String node : List.of("us-east-profiles-1", "us-west-profiles-1")) {
                run.nodes.cut(node, "ledger", false);
                Thread.sleep(FAULT);
                run.nodes.heal();
                run.recover();
            }

            store.cli("save");
            store.cli("flushall");
            run.nodes.pause("us-west-profiles-1");
            Thread.sleep(FAULT);
            run.nodes.resume("us-west-profiles-1");
            store.kill();
            Thread.sleep(FAULT);
            store.restart();
            run.recover();
            long mendedMicros = 1_000 * System.currentTimeMillis();

            run.auditWithoutFault(Rule.CAPS_HOLD);
            Set<String> capped = new HashSet<>();
            Set<String> bidders = new HashSet<>();
            Recording record = Recording.open(run.nodes.dir().resolve("record"));
            new Workload(record.parts().getFirst().workload())
                    .campaigns()
                    .forEach(campaign -> capped.add(campaign.id()));
            record.replay((_, event) -> {
                if (event instanceof Answer answer
                        && answer.sentMicros() > mendedMicros
                        && answer.bids().stream().anyMatch(bid -> capped.contains(bid.campaign()))) {
                    bidders.add(answer.bidder().name());
                }
            });
            assertThat(bidders).as("the bidders that make capped bids again").hasSize(2);
        }
    }
}
