package org.tamberlane.system.faults;

import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tamberlane.bench.rig.Metrics;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.exchange.play.Exchange;
import org.tamberlane.exchange.play.Phase;
import org.tamberlane.node.config.Role;
import org.tamberlane.system.TestCluster;

@Tag("processors-16")
class OverloadFaultsTest {
    /** Makes each win cost the ledger many times as much, so that one machine can bring more than it commits. */
    private static final String INTERPRETED_BOOKS = Stream.of(
                    "org.tamberlane.books.*",
                    "org.tamberlane.escrow.*",
                    "java.util.*",
                    "java.lang.String*",
                    "org.roaringbitmap.*")
            .map(classes -> " -XX:CompileCommand=exclude," + classes + "::*")
            .collect(joining("", "-XX:CompileCommand=quiet", ""));

    private static final int WINS_PER_SECOND = 40_000;
    private static final int SECONDS = 30;

    @Test
    void moreWinsThanTheLedgerCanCommit() throws Exception {
        assumeTrue(Runtime.getRuntime().availableProcessors() >= 8, "the bidders need processors to outrun the ledger");
        try (FaultRun run = FaultRun.start(
                "win-overload",
                TestCluster.spec().javaOptions(Role.LEDGER, INTERPRETED_BOOKS),
                workload -> workload.with("campaigns", 200)
                        .with("bid_on_everything", true)
                        .with("win_share", 1))) {
            double leastShare = 1;
            try (Exchange overload = run.addLoad(Phase.of(WINS_PER_SECOND, ofSeconds(SECONDS)))) {
                for (int second = 5; second <= SECONDS; second += 5) {
                    double savedBefore = mean(run, "notices_total", "kind=\"win\",outcome=\"saved\"");
                    overload.sleepUntil(ofSeconds(second));
                    assertThat(mean(run, "notices_total", "kind=\"win\",outcome=\"saved\""))
                            .as("wins saved by second %d", second)
                            .isGreaterThan(savedBefore);
                    leastShare = Math.min(leastShare, mean(run, "bid_share", ""));
                    run.cut();
                }
                TestCluster.await(
                        "full bidding and empty spools",
                        ofSeconds(60),
                        () -> mean(run, "spool_bytes", "") == 0 && mean(run, "bid_share", "") == 1);
                overload.await();
            }

            assertThat(leastShare)
                    .as("the share of bids, which shows that the ledger was behind")
                    .isLessThan(0.9);
            assertThat(mean(run, "notices_total", "kind=\"win\",outcome=\"unsaved\""))
                    .isZero();
            run.auditWithoutFault();
        }
    }

    private static double mean(FaultRun run, String metric, String labels) throws IOException {
        List<Node> bidders = run.nodes.file().withRole("bidder");
        double sum = 0;
        for (Node bidder : bidders) {
            sum += Metrics.sum(bidder, "tamberlane_bidder_" + metric, labels);
        }
        return sum / bidders.size();
    }
}
