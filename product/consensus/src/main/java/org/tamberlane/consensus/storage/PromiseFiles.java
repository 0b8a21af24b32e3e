package org.tamberlane.consensus.storage;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;
import java.util.function.Consumer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.apache.ratis.thirdparty.com.google.common.collect.Comparators;
import org.jspecify.annotations.Nullable;
import org.tamberlane.consensus.gate.Gate;

/**
 * Writes what one shard's replica promises beside its log: its term and vote, the gate's marks, and the names of files.
 * Ratis changes its memory first and carries on if the write fails, and a sync that has failed proves nothing when it is
 * repeated. So one failure stops the replica, and no answer leaves it meanwhile. Safe for any thread.
 */
public final class PromiseFiles implements Gate.Disk, RaftStorageMetadataFile {
    /** A vote takes two syncs and a round trip, and lapses after 1.5 s. */
    private static final Duration SLOW_SYNC = Duration.ofMillis(500);

    private final ShardFolder folder;
    private final DiskWaits waits;
    private final Consumer<Throwable> onFailure;
    private volatile RaftStorageMetadata saved;
    private volatile @Nullable IOException failure;
    private volatile Duration lastVote = Duration.ZERO;
    private volatile long votedNanos = System.nanoTime();

    /** The last vote whose file's name is known to be durable. */
    private volatile @Nullable RaftStorageMetadata named;

    private final Object naming = new Object();

    private interface Write {
        void run() throws IOException;
    }

    public PromiseFiles(ShardFolder folder, RaftStorageMetadata saved, DiskWaits waits, Consumer<Throwable> onFailure) {
        this.folder = folder;
        this.saved = saved;
        this.waits = waits;
        this.onFailure = onFailure;
    }

    /** Has Ratis save its terms and votes through this, for which it has no setting. */
    public void installIn(RaftServer.Division division) throws IOException {
        try {
            Field field = division.getRaftLog().getClass().getDeclaredField("storage");
            field.setAccessible(true);
            field.set(division.getRaftLog(), new Storage(division.getRaftStorage(), this));
        } catch (ReflectiveOperationException e) {
            throw new IOException("This version of Ratis saves its votes in another way", e);
        }
    }

    /** Throws if any write has failed. */
    public void requireSound() throws IOException {
        if (failure != null) {
            throw new IOException("This replica has stopped, as its disk failed", failure);
        }
    }

    @Override
    public RaftStorageMetadata getMetadata() {
        return saved;
    }

    /** Ratis's candidate saves outside the lock that a voter takes, so it may bring what a vote has since overtaken. */
    @Override
    public synchronized void persist(RaftStorageMetadata next) throws IOException {
        boolean hasVote = !next.getVotedFor().toByteString().isEmpty();
        boolean isNewVote = next.getTerm() == saved.getTerm() && hasVote && !next.equals(saved);
        if (next.getTerm() > saved.getTerm() || isNewVote) {
            long startNanos = System.nanoTime();
            waits.begin(startNanos);
            try {
                write(() -> folder.voteFile().write(next));
                votedNanos = System.nanoTime();
                lastVote = Duration.ofNanos(votedNanos - startNanos);
                saved = next;
            } finally {
                waits.end(System.nanoTime());
            }
        }
    }

    /**
     * How long a sync of the log's folder takes. Until the last vote has had its own, its file's stands in: a candidate
     * draws its round before that sync, and a round that is too short interrupts it.
     */
    public Duration lastSync() {
        return saved.equals(named) ? folder.lastSync() : Comparators.max(lastVote, folder.lastSync());
    }

    /** How long a sync takes if both of the last vote's are so slow that votes may lapse, and otherwise zero. */
    public Duration slowSync() {
        Duration shorter = Comparators.min(lastVote, lastSync());
        return shorter.compareTo(SLOW_SYNC) >= 0 ? shorter : Duration.ZERO;
    }

    /** Unlike {@link #slowSync}, this stays the same throughout a candidate's term. */
    public boolean wasVoteSlow() {
        return lastVote.compareTo(SLOW_SYNC) >= 0;
    }

    /** How long ago the last term or vote was saved. */
    public Duration sinceVote() {
        return Duration.ofNanos(System.nanoTime() - votedNanos);
    }

    /** Makes the last vote durable. That costs one sync, however many ask for it. */
    public void syncVote() throws IOException {
        synchronized (naming) {
            if (!saved.equals(named)) {
                syncLogNames();
            }
        }
        requireSound();
    }

    /** Makes new log segments and the last vote durable. */
    public void syncLogNames() throws IOException {
        try {
            RaftStorageMetadata covered = saved;
            folder.syncLogNames();
            named = covered;
        } catch (ClosedByInterruptException e) {
            // The end of a round interrupts a candidate's threads. The next call syncs again.
            throw e;
        } catch (IOException e) {
            throw stop(e);
        }
        requireSound();
    }

    public void syncNames() throws IOException {
        write(folder::syncNames);
    }

    /** After a failure that the disk may or may not have caused. */
    public void checkDisk() throws IOException {
        write(() -> {
            if (!folder.diskWorks()) {
                throw new IOException("the disk is full or takes no writes");
            }
        });
    }

    @Override
    public boolean isWitness() throws IOException {
        return folder.isWitness();
    }

    @Override
    public void markWitness() throws IOException {
        write(folder::markWitness);
    }

    @Override
    public long fenceTerm() throws IOException {
        return folder.fenceTerm();
    }

    @Override
    public void saveFenceTerm(long term) throws IOException {
        write(() -> folder.saveFenceTerm(term));
    }

    private void write(Write write) throws IOException {
        requireSound();
        try {
            write.run();
        } catch (IOException e) {
            throw stop(e);
        }
    }

    private IOException stop(IOException cause) {
        var stopped = new IOException("Can't save Raft's state: " + cause, cause);
        failure = stopped;
        onFailure.accept(stopped);
        return stopped;
    }

    private record Storage(RaftStorage real, RaftStorageMetadataFile getMetadataFile) implements RaftStorage {
        @Override
        public void initialize() throws IOException {
            real.initialize();
        }

        @Override
        public RaftStorageDirectory getStorageDir() {
            return real.getStorageDir();
        }

        @Override
        public CorruptionPolicy getLogCorruptionPolicy() {
            return real.getLogCorruptionPolicy();
        }

        @Override
        public void close() throws IOException {
            real.close();
        }
    }
}
