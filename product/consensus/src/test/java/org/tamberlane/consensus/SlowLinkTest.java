package org.tamberlane.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.tamberlane.consensus.TestCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Replica e gets the log over a link that holds up the leader's probes. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("cluster")
class SlowLinkTest {
    private static final Duration TWO_PROBES = Duration.ofSeconds(9);

    private TestCluster cluster;
    private SlowLink link;
    private long firstTerm;
    private long firstBytes;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        cluster = new TestCluster(folder).found();
        link = new SlowLink(cluster.members.get("e"));
        String ownAddress = cluster.members.put("e", link.address());
        cluster.start("a", "b", "c", "d");
        cluster.commit(1, 4);
        cluster.members.put("e", ownAddress);
        cluster.start("e");
        cluster.assertNothingLost();
        firstTerm = cluster.log("a").term();
        firstBytes = link.bytes.get();
    }

    @AfterEach
    void stop() throws IOException {
        link.close();
        cluster.close();
    }

    /** It is too small to count as a transfer, so only the bytes that arrive keep its connection. */
    @Test
    void anEntryIsSentOnceHoweverLongItTakesToCross() throws Exception {
        int bytes = 240 << 10;
        link.pieceMillis = 1_000;
        link.isSlow = true;
        cluster.commit(1, bytes);

        assertSentOnceAfterTwoProbes(bytes);
    }

    @Test
    void aStretchOfLogOutlastsAStallOfTheLink() throws Exception {
        int bytes = 3 << 20;
        link.isSlow = true;
        cluster.commit(24, bytes / 24);
        await().atMost(PATIENCE).until(() -> link.bytes.get() - firstBytes >= bytes);
        link.stall();

        assertSentOnceAfterTwoProbes(bytes);
    }

    @Test
    void aSilentConnectionIsReplaced() {
        link.stall();
        cluster.commit(1, 4);
        cluster.doubt("e");

        cluster.assertNothingLost();
    }

    private void assertSentOnceAfterTwoProbes(long bytes) throws InterruptedException {
        cluster.doubt("e");
        Thread.sleep(TWO_PROBES);
        link.resume();
        cluster.assertNothingLost();

        long elections = cluster.log("a").term() - firstTerm;
        assertThat(link.bytes.get() - firstBytes).isLessThan((1 + elections) * bytes + bytes / 2);
    }
}
