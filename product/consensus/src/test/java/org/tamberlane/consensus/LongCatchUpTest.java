package org.tamberlane.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.tamberlane.consensus.TestCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.tamberlane.consensus.storage.ShardFolder;

/** Replica e has an empty disk, and gets a snapshot of 32 MB at half a megabyte a second. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("cluster")
class LongCatchUpTest {
    private static final String[] OTHERS = {"a", "b", "c", "d"};

    private TestCluster cluster;
    private SlowLink toNewcomer;
    private SlowLink toLeader;

    @BeforeEach
    void beginTheSnapshot(@TempDir Path folder) throws Exception {
        cluster = new TestCluster(folder);
        cluster.snapshotEveryBytes = 4 << 20;
        for (String name : OTHERS) {
            Replica.prepare(cluster.disk(name), name, "no numbers, and padding");
            Replica.seed(cluster.disk(name), 0, 1, out -> out.write(new byte[32 << 20]));
            Replica.found(cluster.disk(name), 1);
        }
        toNewcomer = new SlowLink(cluster.members.get("e"));
        toNewcomer.isSlow = true;
        String ownAddress = cluster.members.put("e", toNewcomer.address());
        cluster.start(OTHERS);
        cluster.commit(1, 4);
        cluster.assertNothingLost();
        String leader = cluster.leader();
        toLeader = new SlowLink(cluster.members.get(leader));
        cluster.members.put(leader, toLeader.address());
        cluster.members.put("e", ownAddress);
        cluster.start("e");
        await().atMost(PATIENCE).until(() -> toNewcomer.transfers.get() > 0);
    }

    @AfterEach
    void stop() throws IOException {
        toNewcomer.close();
        toLeader.close();
        cluster.close();
    }

    @Test
    void probesThatWaitBehindASnapshotDoNotStartItAgain() throws Exception {
        long term = cluster.log("a").term();
        // A rest of 10 s, and two probes that time out.
        Thread.sleep(Duration.ofSeconds(19));
        toNewcomer.isSlow = false;
        cluster.assertNothingLost();

        long elections = cluster.log("a").term() - term;
        assertThat(toNewcomer.transfers).hasValueLessThanOrEqualTo(1 + (int) elections);
    }

    @Test
    void aLeaderThatIsHeardIsNotFencedOffThoughItAnswersNoPoll() throws Exception {
        List<Long> fences = fences();
        toLeader.close();
        // A poll is made afresh after 10 s.
        Thread.sleep(Duration.ofSeconds(14));

        assertThat(fences()).isEqualTo(fences);
    }

    @Test
    void theLogAfterASnapshotIsKeptWhileThatIsOnItsWay() throws Exception {
        long term = cluster.log("a").term();
        // Only whole files of 16 MB are trimmed.
        for (int snapshots = 1; snapshots <= 7; snapshots++) {
            int checks = cluster.state(cluster.leader()).checks.get();
            await().atMost(PATIENCE).pollInSameThread().until(() -> {
                cluster.commit(4, 1 << 20);
                return cluster.state(cluster.leader()).checks.get() > checks;
            });
        }
        toNewcomer.isSlow = false;

        cluster.assertNothingLost();
        assertThat(cluster.state("e").restores())
                .isLessThanOrEqualTo(1 + (int) (cluster.log("a").term() - term));
    }

    private List<Long> fences() throws IOException {
        List<Long> terms = new ArrayList<>();
        for (String name : OTHERS) {
            terms.add(new ShardFolder(cluster.disk(name), 0).fenceTerm());
        }
        return terms;
    }
}
