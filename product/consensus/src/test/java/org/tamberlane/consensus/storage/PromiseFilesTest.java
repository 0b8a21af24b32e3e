package org.tamberlane.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PromiseFilesTest {
    private static final Duration SLOW = Duration.ofMillis(600);

    private final DiskWaits waits = new DiskWaits();
    private Path log;
    private PromiseFiles files;

    @BeforeEach
    void open(@TempDir Path disk) throws IOException {
        var folder = new ShardFolder(disk, 0);
        log = Files.createDirectories(folder.voteFile().file().getParent());
        files = new PromiseFiles(folder, RaftStorageMetadata.getDefault(), waits, _ -> {});
    }

    @Test
    void aCandidateKnowsThatItsDiskIsSlowBeforeItsFirstRound() throws Exception {
        saveSlowly(vote(1));

        assertThat(files.slowSync()).isGreaterThanOrEqualTo(SLOW);
    }

    @Test
    void aRoundThatEndsDuringTheFoldersSyncLeavesTheDiskSlow() throws Exception {
        saveSlowly(vote(1));

        Thread.currentThread().interrupt();
        assertThatThrownBy(files::syncVote).isInstanceOf(ClosedByInterruptException.class);
        assertThat(Thread.interrupted()).isTrue();

        assertThat(files.slowSync()).isGreaterThanOrEqualTo(SLOW);
    }

    @Test
    void aVoteThatIsAskedForAgainNeedsNoSync() throws IOException {
        files.persist(vote(1));
        files.syncVote();
        takeFolderAway();

        files.persist(vote(1));
        files.syncVote();

        assertThat(files.getMetadata()).isEqualTo(vote(1));
    }

    @Test
    void eachNewVoteNeedsOne() throws IOException {
        files.persist(vote(1));
        files.syncVote();
        files.persist(vote(2));
        takeFolderAway();

        assertThatThrownBy(files::syncVote).hasCauseInstanceOf(NoSuchFileException.class);
    }

    @Test
    void soDoesTheVoteThatAStartFinds() throws IOException {
        takeFolderAway();

        assertThatThrownBy(files::syncVote).hasCauseInstanceOf(NoSuchFileException.class);
    }

    private void takeFolderAway() throws IOException {
        Files.move(log, log.resolveSibling("aside"));
    }

    /** A save is timed from before it reports to {@link #waits}, whose lock can thus stand in for a slow disk. */
    private void saveSlowly(RaftStorageMetadata vote) throws Exception {
        var saving = new FutureTask<Void>(() -> {
            files.persist(vote);
            return null;
        });
        synchronized (waits) {
            Thread saver = Thread.ofPlatform().start(saving);
            await().until(() -> saver.getState() == Thread.State.BLOCKED);
            Thread.sleep(SLOW);
        }
        saving.get();
    }

    private static RaftStorageMetadata vote(long term) {
        return RaftStorageMetadata.valueOf(term, RaftPeerId.valueOf("a"));
    }
}
