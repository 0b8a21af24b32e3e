package org.tamberlane.system.faults;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.tamberlane.audit.check.Rule.MONEY_RETURNS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.system.TestCluster;
import org.tamberlane.system.faults.FaultRun.Mend;

class ClockFaultsTest {
    /** Two replicas of five are a day ahead, the most that a median survives. The audit checks each win's day. */
    @Test
    void wallClocksWrongByADay() throws Exception {
        Optional<Path> library = Stream.of("x86_64", "aarch64")
                .map(processor -> Path.of("/usr/lib", processor + "-linux-gnu", "faketime", "libfaketimeMT.so.1"))
                .filter(Files::exists)
                .findFirst();
        assumeTrue(library.isPresent(), "needs Debian's libfaketime");
        try (FaultRun run = FaultRun.start("wrong-clocks")) {
            restartWithClock(
                    run, library.get(), "+1d", run.node("bidder", 0), run.node("broker", 1), run.node("ledger", 0));
            restartWithClock(
                    run, library.get(), "-1d", run.node("bidder", 1), run.node("broker", 2), run.node("ledger", 1));
            restartWithClock(run, library.get(), "+1d", run.node("ledger", 2));
            run.recover();
            run.kill(run.node("ledger", 3), run.node("ledger", 4)).after(ofSeconds(10));
            run.recover();
            run.cut();
            run.audit(MONEY_RETURNS);
        }
    }

    private static void restartWithClock(FaultRun run, Path library, String offset, Node... nodes) throws Exception {
        Map<String, String> environment = Map.of(
                "LD_PRELOAD",
                library.toString(),
                "FAKETIME",
                offset,
                "FAKETIME_DONT_FAKE_MONOTONIC",
                "1",
                "FAKETIME_FORCE_MONOTONIC_FIX",
                "0");
        Mend awaitReady = run.kill(nodes);
        for (Node node : nodes) {
            TestCluster.Output started = run.cluster.tamberlane(environment, "cluster", "start", node.name());
            assertThat(started.exitCode()).as(started.text()).isZero();
        }
        awaitReady.mend();
    }
}
