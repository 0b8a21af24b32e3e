package org.tamberlane.consensus.storage;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Optional;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard's snapshots, each beside its checksum. One becomes visible only when both are on disk. */
public final class SnapshotFiles extends SimpleStateMachineStorage {
    private static final int BUFFER_BYTES = 1 << 18;
    private static final SnapshotRetentionPolicy KEEP_TWO = new SnapshotRetentionPolicy() {
        @Override
        public int getNumSnapshotsRetained() {
            return 2;
        }
    };

    private static final Logger LOG = LoggerFactory.getLogger(SnapshotFiles.class);
    private static final long RENEWAL_NANOS = Duration.ofSeconds(5).toNanos();

    private final ShardFolder folder;
    private final LogKeeper logKeeper = new LogKeeper();
    private volatile boolean renewalIsWanted;
    private long nextRenewalNanos = System.nanoTime();

    public SnapshotFiles(ShardFolder folder) {
        this.folder = folder;
    }

    /** Takes up the newest snapshot on the disk. Ratis's own method takes a folder that it can't read for an empty one. */
    public Optional<SingleFileSnapshotInfo> findLatest() throws IOException {
        return SnapshotFile.list(folder.snapshots()).stream()
                .findFirst()
                .map(newest -> updateLatestSnapshot(new SingleFileSnapshotInfo(
                        new FileInfo(newest.file(), newest.checksum().orElse(null)), newest.through())));
    }

    /** Until there is a snapshot, each reader lists the folder. Ratis fails at one who found nothing just before the first. */
    @Override
    public @Nullable SingleFileSnapshotInfo updateLatestSnapshot(@Nullable SingleFileSnapshotInfo found) {
        return found == null ? null : super.updateLatestSnapshot(found);
    }

    /** Asks for a new snapshot, since a follower needs a file that is damaged. */
    public synchronized void renew(String why) {
        if (System.nanoTime() - nextRenewalNanos >= 0) {
            nextRenewalNanos = System.nanoTime() + RENEWAL_NANOS;
            LOG.error("Taking a new snapshot, since {}", why);
            renewalIsWanted = true;
        }
    }

    public LogKeeper logKeeper() {
        return logKeeper;
    }

    public boolean isRenewalWanted() {
        return renewalIsWanted;
    }

    /** Writes a snapshot to the side, for {@link #publish}, and returns its checksum. */
    public MD5Hash write(ReplicatedState.Snapshot snapshot) throws IOException {
        renewalIsWanted = false;
        MessageDigest digest = MD5FileUtil.newMD5();
        try (OutputStream out = new BufferedOutputStream(
                new DigestOutputStream(Files.newOutputStream(folder.unfinishedSnapshot()), digest), BUFFER_BYTES)) {
            snapshot.writeTo(out);
        }
        Durable.sync(folder.unfinishedSnapshot());
        return MD5Hash.newInstance(digest.digest());
    }

    /** Opens what {@link #write} wrote. */
    public InputStream openUnfinished() throws IOException {
        return new BufferedInputStream(Files.newInputStream(folder.unfinishedSnapshot()), BUFFER_BYTES);
    }

    public void publish(TermIndex through, MD5Hash checksum) throws IOException {
        Path file = folder.snapshots().resolve(getSnapshotFileName(through.getTerm(), through.getIndex()));
        MD5FileUtil.saveMD5File(file.toFile(), checksum);
        Durable.sync(folder.snapshots());
        Files.move(folder.unfinishedSnapshot(), file, StandardCopyOption.ATOMIC_MOVE);
        Durable.sync(folder.snapshots());
        updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(file, checksum), through));
        setAsideUnchecked(file);
        cleanupOldSnapshots(KEEP_TWO);
    }

    /** Ratis fails at any checksum file that it can't parse. Without that snapshot, the log or the peers make up for it. */
    private void setAsideUnchecked(Path newest) throws IOException {
        for (SnapshotFile snapshot : SnapshotFile.list(folder.snapshots())) {
            if (snapshot.checksum().isEmpty()) {
                if (snapshot.file().equals(newest)) {
                    // The log must not be trimmed for it.
                    throw new CorruptedFileException(newest.toFile(), "its checksum does not read back");
                }
                Path aside = folder.damaged().take(snapshot.files());
                LOG.error("The checksum of {} is damaged, so both are now in {}", snapshot.file(), aside);
            }
        }
    }

    public void verify(SingleFileSnapshotInfo snapshot) throws IOException {
        Path file = snapshot.getFile().getPath();
        if (!SnapshotFile.checksumOf(file).equals(snapshot.getFile().getFileDigest())) {
            throw new CorruptedFileException(file.toFile(), "it does not match its checksum");
        }
    }

    public InputStream open(SingleFileSnapshotInfo snapshot) throws IOException {
        return new BufferedInputStream(Files.newInputStream(snapshot.getFile().getPath()), BUFFER_BYTES);
    }
}
