package org.tamberlane.system.faults;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.tamberlane.audit.check.Rule.MONEY_RETURNS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.audit.witness.Event.Fault.Kind;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.system.TestCluster;
import org.tamberlane.system.faults.FaultRun.Mend;

/** Each run is audited against every replica, so a mended one must have the whole win log. */
class DiskFaultsTest {
    @Test
    void replicaReturnsWithAnEmptyOrAnOldDisk() throws Exception {
        try (FaultRun run = FaultRun.start("empty-and-old-disk")) {
            Node wiped = run.cluster.leader();
            Mend restart = run.kill(wiped);
            TestCluster.delete(Path.of(wiped.dataDir()));
            restart.mend();

            Node replica = run.follower();
            Path copy = run.nodes.dir().resolve("old-disk");
            restart = run.kill(replica);
            Disks.copy(Path.of(replica.dataDir()), copy);
            restart.mend();
            run.recover();

            restart = run.kill(replica);
            Disks.copy(copy, Path.of(replica.dataDir()));
            restart.mend();
            run.audit();
        }
    }

    /** The three that hold the latest wins die. One comes back rolled back, and with the two that lag is a majority. */
    @Test
    void oldDiskAndTwoLaggingReplicasElectNobody() throws Exception {
        try (FaultRun run = FaultRun.start("old-disk-majority")) {
            List<Node> ledgers = run.nodes.file().withRole("ledger");
            Node rolledBack = ledgers.get(2);
            Path copy = run.nodes.dir().resolve("old-disk");
            Mend restart = run.kill(rolledBack);
            Disks.copy(Path.of(rolledBack.dataDir()), copy);
            restart.mend();
            Mend restoreLagging = run.kill(ledgers.subList(0, 2));
            Thread.sleep(ofSeconds(10));
            Mend restoreRest = run.kill(ledgers.subList(2, 5));
            Disks.copy(copy, Path.of(rolledBack.dataDir()));

            ledgers.subList(0, 3).forEach(node -> run.nodes.start(node.name()));
            Thread.sleep(ofSeconds(15));
            assertThat(ledgers).noneMatch(node -> run.nodes.isReady(node.name()));
            restoreRest.mend();
            restoreLagging.mend();
            run.audit();
        }
    }

    @Test
    void replicaReturnsWithACorruptLogSnapshotOrWinLog() throws Exception {
        try (FaultRun run = FaultRun.start("corrupt-files")) {
            for (String files : List.of("log_[a-z0-9_-]+", "snapshot\\.[0-9_]+", ".*\\.wins")) {
                Node replica = run.follower();
                Path disk = Path.of(replica.dataDir());
                TestCluster.await(
                        files,
                        Duration.ofMinutes(2),
                        () -> !Disks.find(disk, files).isEmpty());
                Mend restart = run.kill(replica);
                for (Path file : Disks.find(disk, files)) {
                    Disks.corrupt(file);
                }
                restart.mend();
                run.recover();
            }
            run.audit();
        }
    }

    /** The bidder's disk fills while its region is cut off, which is when it has notices to keep. */
    @Test
    void diskFills() throws Exception {
        assumeTrue(Files.exists(Disks.PRLIMIT), "needs util-linux's prlimit");
        try (FaultRun run = FaultRun.start("full-disk")) {
            fill(run, run.follower()).after(ofSeconds(6));
            run.recover();
            fill(run, run.cluster.leader()).after(ofSeconds(10));
            run.recover();

            Node bidder = run.node("bidder", 2);
            Mend free = fill(run, bidder);
            run.partition(bidder.region()).after(ofSeconds(10));
            free.after(ofSeconds(2));
            run.audit(MONEY_RETURNS);
        }
    }

    /** A node may exit when it cannot write; as under systemd, it is then started again. */
    private static Mend fill(FaultRun run, Node node) throws Exception {
        Runnable noted = run.note(Kind.FULL_DISK, node);
        ProcessHandle process = run.nodes.process(node.name()).orElseThrow();
        Disks.limitFileSize(process, "0");
        run.cut();
        return () -> {
            if (run.nodes.process(node.name()).isPresent()) {
                Disks.limitFileSize(process, "unlimited");
            }
            TestCluster.await(node + " to recover", ofSeconds(90), () -> {
                run.nodes.start(node.name());
                return run.nodes.isReady(node.name());
            });
            noted.run();
        };
    }
}
