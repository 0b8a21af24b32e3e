package org.tamberlane.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.Elections;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageImpl;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.consensus.storage.DiskWaits;
import org.tamberlane.consensus.storage.Durable;
import org.tamberlane.consensus.storage.Lookups;
import org.tamberlane.consensus.storage.Replacements;
import org.tamberlane.consensus.storage.ReplicatedState;
import org.tamberlane.consensus.storage.ShardFolder;
import org.tamberlane.consensus.storage.SnapshotFiles;

/**
 * Presents a {@link ReplicatedState} to Ratis. Entries are applied on Ratis's thread, and snapshots are written on
 * another. An entry starts with the term that it was made for, and is void in any other.
 */
final class ShardMachine<R> extends BaseStateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(ShardMachine.class);

    /** Ratis closes a shard first and says why afterwards, if at all. */
    static final String RAFT_STOPPED = "Raft stopped, because of an error logged above";

    private static final long MARK_NANOS = Duration.ofSeconds(2).toNanos();

    private final ReplicatedState<R> state;
    private final ShardFolder folder;
    private final SnapshotFiles snapshots;
    private final SnapshotSchedule schedule;
    private final BooleanSupplier anyShardWritesSnapshot;
    private final EpochCheck epochCheck;
    private final Consumer<Throwable> onFailure;
    private final Map<Long, CompletableFuture<R>> resultsByCallId = new ConcurrentHashMap<>();
    private final List<Runnable> leaderListeners = new CopyOnWriteArrayList<>();
    private final Object publishing = new Object();
    private long markedNanos = System.nanoTime();
    private volatile @Nullable Thread snapshotWriter;
    private volatile @Nullable Thread applying;
    private volatile boolean areMembersProtected;
    private volatile boolean installing;

    /** Ratis tells of no sync's end, so each counts until the next begins. */
    private final DiskWaits syncs = new DiskWaits();

    private volatile long syncingIndex = Long.MIN_VALUE;
    private volatile @Nullable RaftStorageImpl storage;
    private volatile @Nullable Elections elections;

    /** Hears the state's epoch after each change, before that counts as applied, and may refuse it. */
    interface EpochCheck {
        void accept(long epoch) throws IOException;
    }

    ShardMachine(
            ReplicatedState<R> state,
            ShardFolder folder,
            long snapshotEveryBytes,
            BooleanSupplier anyShardWritesSnapshot,
            EpochCheck epochCheck,
            Consumer<Throwable> onFailure) {
        this.anyShardWritesSnapshot = anyShardWritesSnapshot;
        this.epochCheck = epochCheck;
        this.state = state;
        this.folder = folder;
        this.snapshots = new SnapshotFiles(folder);
        this.schedule = new SnapshotSchedule(snapshotEveryBytes, System.nanoTime());
        this.onFailure = onFailure;
    }

    static Message entry(long term, byte[] payload) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + payload.length);
        return Message.valueOf(
                UnsafeByteOperations.unsafeWrap(bytes.putLong(term).put(payload).array()));
    }

    CompletableFuture<R> expect(long callId) {
        CompletableFuture<R> result = new CompletableFuture<>();
        resultsByCallId.put(callId, result);
        return result;
    }

    /** Fails the call, unless its entry was applied. */
    void abandon(long callId) {
        CompletableFuture<R> result = resultsByCallId.remove(callId);
        if (result != null) {
            result.completeExceptionally(new IOException("this replica no longer leads; the entry may yet commit"));
        }
    }

    void onNewLeader(Runnable listener) {
        leaderListeners.add(listener);
    }

    @Nullable
    Thread applyingThread() {
        return applying;
    }

    OptionalLong epoch() {
        return state.epoch();
    }

    Elections elections() {
        return Objects.requireNonNull(elections);
    }

    Replacements replacements() {
        return folder.replacements();
    }

    /** Whether a sync of the log, which has come this far, has long been under way. */
    boolean syncHangs(long flushIndex) {
        return syncingIndex > flushIndex && syncs.hangs(System.nanoTime());
    }

    boolean isWhole() {
        return !installing && state.isWhole();
    }

    boolean isUsable() {
        return !installing && state.isUsable();
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage) throws IOException {
        super.initialize(server, groupId, storage);
        this.storage = (RaftStorageImpl) storage;
        elections = new Elections(server.getDivision(groupId));
        snapshots.init(storage);
        // A killed process leaves writes in the page cache, and Ratis counts all that it finds as synced.
        Durable.syncTree(storage.getStorageDir().getCurrentDir().toPath());
        Durable.syncTree(folder.snapshots());
        folder.syncNames();
        load();
    }

    /** Ratis calls this before each sync of the log. It never syncs the name of a new segment. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        if (syncingIndex != Long.MIN_VALUE) {
            syncs.end(System.nanoTime());
        }
        syncs.begin(System.nanoTime());
        syncingIndex = index;
        try {
            folder.syncLogNames();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        applying = Thread.currentThread();
        LogEntryProto entry = transaction.getLogEntry();
        ByteString bytes = entry.getStateMachineLogEntry().getLogData();
        try {
            if (bytes.asReadOnlyByteBuffer().getLong() == entry.getTerm()) {
                R result = state.apply(bytes.substring(Long.BYTES).toByteArray());
                epochCheck.accept(state.epoch().orElse(0));
                protectMembers();
                answer(transaction.getClientRequest(), result);
            }
        } catch (ReplicatedState.NeverUsableException _) {
            // Ratis stops only once it has applied all that is committed. Nothing is served or saved from such a state.
            updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
            return CompletableFuture.completedFuture(Message.EMPTY);
        } catch (IOException | InterruptedException | RuntimeException e) {
            onFailure.accept(e);
            throw new IllegalStateException("Could not apply entry " + entry.getIndex(), e);
        }
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        maybeMarkCommitted();
        maybeSnapshot(bytes.size());
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    /** Ratis calls this between receiving a snapshot and moving it into place, and syncs none of it. */
    @Override
    public void pause() {
        synchronized (publishing) {
            installing = true;
        }
        try {
            if (Lookups.exists(folder.incoming())) {
                Durable.syncTree(folder.incoming());
            }
        } catch (IOException e) {
            onFailure.accept(e);
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void reinitialize() throws IOException {
        awaitSnapshotWriter();
        try {
            load();
            epochCheck.accept(state.epoch().orElse(0));
        } catch (IOException e) {
            onFailure.accept(e);
            throw e;
        }
        installing = false;
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
        return installing ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
        leaderListeners.forEach(Runnable::run);
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
        // Ratis has just saved the members, and only logs a failure. Once the log is trimmed, they are nowhere else.
        RaftConfiguration saved = Objects.requireNonNull(storage).readRaftConfiguration();
        if (saved == null || saved.getLogEntryIndex() < index) {
            onFailure.accept(new IOException("Can't save Raft's state: the members at entry " + index));
        }
        try {
            folder.membersFile().refresh();
        } catch (IOException e) {
            onFailure.accept(new IOException("Can't save Raft's state: the copy of the members: " + e, e));
        }
        try {
            folder.replacements().note(names(members.getOldPeersList()), names(members.getPeersList()));
        } catch (IOException e) {
            LOG.warn("Could not note the change of members at entry {}", index, e);
        }
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
        onFailure.accept(cause);
    }

    @Override
    public void notifyServerShutdown(RoleInfoProto role, boolean allServer) {
        onFailure.accept(new IOException(RAFT_STOPPED));
    }

    @Override
    public void close() throws IOException {
        awaitSnapshotWriter();
    }

    private static Set<String> names(List<RaftPeerProto> peers) {
        return peers.stream().map(peer -> peer.getId().toStringUtf8()).collect(Collectors.toSet());
    }

    private void answer(@Nullable RaftClientRequest request, R result) {
        CompletableFuture<R> waiting = request == null ? null : resultsByCallId.remove(request.getCallId());
        if (waiting != null) {
            waiting.complete(result);
        }
    }

    private void load() throws IOException {
        SingleFileSnapshotInfo latest = snapshots.findLatest().orElse(null);
        schedule.restart();
        if (latest == null && installing) {
            throw new IOException("The leader's snapshot is not in " + folder.snapshots());
        }
        if (latest == null) {
            state.reset();
            return;
        }
        // A start has just checked it.
        if (installing) {
            snapshots.verify(latest);
        }
        schedule.sized(Files.size(latest.getFile().getPath()));
        try (InputStream in = snapshots.open(latest)) {
            state.restore(in);
        } catch (IOException | RuntimeException e) {
            throw new UnreadableSnapshotException(latest.getFile().getPath(), e);
        }
        setLastAppliedTermIndex(latest.getTermIndex());
        protectMembers();
    }

    private void protectMembers() throws IOException {
        if (!areMembersProtected && state.mayCopyMembers()) {
            folder.membersFile().protect();
            areMembersProtected = true;
        }
    }

    private void maybeMarkCommitted() {
        if (System.nanoTime() - markedNanos >= MARK_NANOS) {
            markedNanos = System.nanoTime();
            TermIndex applied = getLastAppliedTermIndex();
            // On another thread, as a slow disk must not hold up the entries.
            Thread.startVirtualThread(() -> {
                try {
                    folder.commitMark().write(applied);
                } catch (IOException e) {
                    LOG.debug("Could not mark entry {}", applied, e);
                }
            });
        }
    }

    boolean isWritingSnapshot() {
        Thread writer = snapshotWriter;
        return writer != null && writer.isAlive();
    }

    private void maybeSnapshot(int appliedBytes) {
        schedule.applied(appliedBytes);
        boolean isWanted = snapshots.isRenewalWanted();
        if (!isWritingSnapshot()
                && state.isUsable()
                && schedule.isDue(isWanted, System.nanoTime())
                && (isWanted || !schedule.waitsForAnother(anyShardWritesSnapshot.getAsBoolean(), System.nanoTime()))) {
            schedule.restart();
            TermIndex through = getLastAppliedTermIndex();
            ReplicatedState.Snapshot snapshot = state.beginSnapshot();
            snapshotWriter = Thread.ofPlatform().name("snapshot").daemon().start(() -> save(snapshot, through));
        }
    }

    private void save(ReplicatedState.Snapshot snapshot, TermIndex through) {
        try {
            long startNanos = System.nanoTime();
            MD5Hash checksum = snapshots.write(snapshot);
            boolean readsBack = readsBack();
            schedule.sized(Files.size(folder.unfinishedSnapshot()));
            schedule.written(startNanos, System.nanoTime());
            SingleFileSnapshotInfo previous = snapshots.getLatestSnapshot();
            synchronized (publishing) {
                if (installing || !readsBack) {
                    return;
                }
                snapshots.publish(through, checksum);
            }
            // The log since the previous snapshot stays, so that a follower just behind needs no snapshot.
            if (previous != null) {
                var _ = getServer()
                        .join()
                        .getDivision(getGroupId())
                        .getRaftLog()
                        .purge(snapshots.logKeeper().trimTo(previous.getIndex(), System.nanoTime()));
            }
        } catch (IOException | RuntimeException e) {
            onFailure.accept(e);
        }
    }

    /** If not, the last snapshot and the log after it stay, and the replica can still start from those. */
    private boolean readsBack() {
        try (InputStream in = snapshots.openUnfinished()) {
            state.check(in);
            return true;
        } catch (IOException | RuntimeException e) {
            LOG.error("A new snapshot does not read back, so it is dropped, and the log grows until one does", e);
            return false;
        }
    }

    private void awaitSnapshotWriter() throws IOException {
        try {
            if (snapshotWriter != null) {
                snapshotWriter.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("Interrupted while a snapshot was being written", e);
        }
    }

    /** The file is as it was written, so it is not damaged, but the state can't make sense of it. */
    private static final class UnreadableSnapshotException extends IOException {
        UnreadableSnapshotException(Path file, Exception cause) {
            super("Can't read " + file + ": " + cause.getMessage(), cause);
        }
    }
}
