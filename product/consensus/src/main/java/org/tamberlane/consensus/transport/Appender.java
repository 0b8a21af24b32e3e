package org.tamberlane.consensus.transport;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.consensus.storage.SnapshotFiles;

/**
 * Sends a leader's log to one follower. Ratis decides what is committed, and this only tells it what the follower has.
 * Every appender runs on the Raft thread, so an entry wakes that once and each answer wakes it once. Only reading old
 * entries and sending a snapshot take another thread. Unlike Ratis's own, it goes back for a follower that has lost
 * entries that it once acknowledged.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Appender extends LogAppenderBase {
    private static final Logger LOG = LoggerFactory.getLogger(Appender.class);
    private static final int MOST_ENTRIES_AT_ONCE = 16;
    private static final int MOST_APPENDS_UNANSWERED = 128;

    /** Unless one entry is larger. The answers then show that a slow link works. */
    private static final int MOST_BYTES_AT_ONCE = 1 << 20;

    /** With this much on its way, a stalled connection is given longer. */
    private static final int TRANSFER_BYTES = 256 << 10;

    /** With the largest append, less than a follower queues for its disk, so that its Raft thread never waits. */
    private static final int MOST_BYTES_UNANSWERED = 32 << 20;

    /** This near its end, the log is in memory. */
    private static final int FRESH_ENTRIES = 2;

    private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

    private static final long HOLD_BACK_NANOS = Duration.ofMillis(1).toNanos();

    private record Sent(long firstIndex, int bytes, long nanos) {}

    private final Peer peer;
    private final ScheduledExecutorService thread;
    private final FollowerInfo follower;
    private final AppendEntriesRequestProto blank;
    private final Leadership leadership;
    private final Heartbeats heartbeats;
    private final Deque<Sent> unanswered = new ArrayDeque<>();
    private volatile boolean started;
    private volatile boolean stopped;
    private volatile boolean heartbeatIsWanted;

    /** The last entry of the snapshot that the follower is catching up from. */
    private volatile @Nullable TermIndex sentSnapshot;

    private long unansweredBytes;
    private @Nullable Streams streams;
    private Future<?> timer = CompletableFuture.completedFuture(null);
    private long retryNanos = System.nanoTime();
    private boolean isBusyElsewhere;
    private boolean hasSentSnapshot;

    /** A newcomer's word that it is whole counts once it has applied this entry. */
    private long admissionIndex;

    /** After a failure only heartbeats go out until one is answered, and after a refusal one append at a time. */
    private int mostAppends = 1;

    Appender(
            RaftServer.Division server,
            LeaderState leader,
            FollowerInfo follower,
            Leadership leadership,
            Peer peer,
            ScheduledExecutorService thread,
            Strain strain) {
        super(server, leader, follower);
        this.heartbeats = new Heartbeats(strain, System.nanoTime());
        this.follower = follower;
        this.leadership = leadership;
        this.peer = peer;
        this.thread = thread;
        this.admissionIndex = server.getRaftLog().getLastCommittedIndex();
        this.blank = Messages.blankAppend(
                server.getMemberId(), follower.getId(), server.getInfo().getCurrentTerm());
    }

    @Override
    public void start() {
        if (!isJoining() && getServer().getRaftConf().getPeer(follower.getId()) == null) {
            // A leader that was elected during a removal would keep this appender, and so could never add the node
            // again.
            getLeaderState().restart(this);
            return;
        }
        started = true;
        leadership.join(this);
        thread.execute(this::run);
    }

    @Override
    public boolean isRunning() {
        return started
                && !stopped
                && !leadership.hasResigned(blank.getLeaderTerm())
                && getServer().getInfo().getCurrentTerm() == blank.getLeaderTerm();
    }

    /** Ratis waits for this while it holds a lock that the Raft thread may want, so it must not wait for that thread. */
    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        stopped = true;
        thread.execute(() -> {
            closeStreams();
            leadership.leave(this);
        });
        return CompletableFuture.completedFuture(LifeCycle.State.CLOSED);
    }

    /** The log may lack that snapshot's last entry, and Ratis then knows only the newest snapshot's. */
    @Override
    public @Nullable TermIndex getPrevious(long nextIndex) {
        TermIndex sent = sentSnapshot;
        return sent != null && sent.getIndex() == nextIndex - 1 ? sent : super.getPrevious(nextIndex);
    }

    @Override
    public long getCallId() {
        return leadership.nextCallId();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return Comparator.naturalOrder();
    }

    @Override
    public void triggerHeartbeat() {
        if (!heartbeatIsWanted) {
            heartbeatIsWanted = true;
            thread.execute(this::run);
        }
    }

    @Override
    public void notifyLogAppender() {
        if (hasAppendEntries()) {
            thread.execute(this::run);
        }
    }

    /** Sends whatever is due, and returns. */
    @Override
    public void run() {
        timer.cancel(false);
        if (!isRunning()) {
            return;
        }
        long nowNanos = System.nanoTime();
        try {
            if (nowNanos - retryNanos >= 0) {
                sendEntries(nowNanos);
                if (heartbeatWaitNanos(nowNanos) <= 0) {
                    sendHeartbeat();
                }
            }
        } catch (IOException | RuntimeException e) {
            fail(e);
        }
        long waitNanos = Math.max(retryNanos - nowNanos, heartbeatWaitNanos(nowNanos));
        if (isLeaving() && sendableEnd() < getRaftLog().getNextIndex()) {
            waitNanos = Math.min(waitNanos, HOLD_BACK_NANOS);
        }
        timer = thread.schedule(this::run, waitNanos, TimeUnit.NANOSECONDS);
    }

    private long heartbeatWaitNanos(long nowNanos) {
        long ageNanos = unanswered.isEmpty() ? 0 : nowNanos - unanswered.getFirst().nanos;
        // Only the answer to a heartbeat says whether a newcomer is whole, so entries don't stand in for those.
        return heartbeats.waitNanos(heartbeatIsWanted, isJoining() ? Long.MAX_VALUE : ageNanos, nowNanos);
    }

    /** Ratis gives no vote to a newcomer that has not "attempted a snapshot", which here stands for being whole. */
    private boolean isJoining() {
        return getLeaderState().isFollowerBootstrapping(follower) && !follower.hasAttemptedToInstallSnapshot();
    }

    private boolean isLeaving() {
        RaftConfiguration members = getServer().getRaftConf();
        return !members.getPreviousPeers().isEmpty() && !Voters.includes(members, follower.getId());
    }

    /** A member that is leaving can't stand for election. If a crash left it the longest log, nobody could win one. */
    private long sendableEnd() {
        return isLeaving() ? leadership.keptIndex() + 1 : getRaftLog().getNextIndex();
    }

    /** For a newcomer, Ratis's own answer would also admit it. */
    private @Nullable SnapshotInfo neededSnapshot(long next) {
        if (!isJoining()) {
            return shouldInstallSnapshot();
        }
        boolean isTrimmed = next < getRaftLog().getStartIndex() || (next > 0 && getPrevious(next) == null);
        return !hasSentSnapshot || isTrimmed ? getServer().getStateMachine().getLatestSnapshot() : null;
    }

    private void sendEntries(long nowNanos) throws IOException {
        while (isRunning()
                && !isBusyElsewhere
                && unanswered.size() < mostAppends
                && unansweredBytes < MOST_BYTES_UNANSWERED
                && !heartbeats.isUnheard(nowNanos)) {
            long next = follower.getNextIndex();
            long behind = sendableEnd() - next;
            SnapshotInfo snapshot = neededSnapshot(next);
            if (snapshot != null) {
                sendSnapshot(snapshot);
            } else if (behind > FRESH_ENTRIES) {
                elsewhere(() -> readOldFrom(next), this::send);
            } else if (behind > 0) {
                send(readFrom(next));
            } else {
                return;
            }
        }
    }

    private void sendSnapshot(SnapshotInfo snapshot) {
        LOG.info("Sending {} a snapshot up to entry {}", follower.getId(), snapshot.getIndex());
        sentSnapshot = snapshot.getTermIndex();
        Callable<Long> sending = () -> {
            try {
                snapshotFiles().verify((SingleFileSnapshotInfo) snapshot);
            } catch (IOException e) {
                snapshotFiles().renew("the last one is damaged: " + e);
                throw e;
            }
            SnapshotSender.send(snapshot, this, peer, () -> keepLogAfter(snapshot.getIndex()));
            return snapshot.getIndex();
        };
        elsewhere(sending, index -> {
            follower.setSnapshotIndex(index);
            hasSentSnapshot = true;
            admissionIndex = Math.max(admissionIndex, index);
        });
    }

    private SnapshotFiles snapshotFiles() {
        return (SnapshotFiles) getServer().getStateMachine().getStateMachineStorage();
    }

    /** New snapshots trim a damaged file off the log, and the follower then gets one of those. */
    private AppendEntriesRequestProto.Builder readOldFrom(long first) throws IOException {
        try {
            return readFrom(first);
        } catch (IOException e) {
            if (isRunning() && first >= getRaftLog().getStartIndex()) {
                snapshotFiles().renew("entry " + first + " can't be read: " + e);
            }
            throw e;
        }
    }

    private AppendEntriesRequestProto.Builder readFrom(long first) throws IOException {
        RaftLog log = getRaftLog();
        TermIndex previous = getPrevious(first);
        AppendEntriesRequestProto.Builder append = following(previous);
        long bytes = 0;
        for (long index = first, end = Math.min(sendableEnd(), first + MOST_ENTRIES_AT_ONCE); index < end; ) {
            LogEntryProto entry = log.get(index++);
            bytes += entry == null ? 0 : entry.getSerializedSize();
            if (entry == null || (bytes > MOST_BYTES_AT_ONCE && append.getEntriesCount() > 0)) {
                break;
            }
            append.addEntries(entry);
        }
        if (append.getEntriesCount() == 0 || (previous == null && first > 0)) {
            throw new IOException("the log no longer goes back to entry " + first);
        }
        return append;
    }

    /** It names an entry that the follower is known to have, since it may arrive before those on their way. */
    private void sendHeartbeat() {
        heartbeatIsWanted = false;
        if (getLeaderState().isFollowerBootstrapping(follower)) {
            // Otherwise only an idle leader looks whether a new member has fallen silent.
            getLeaderState().onFollowerSuccessAppendEntries(follower);
        }
        long matched = follower.getMatchIndex();
        send(following(matched < 0 || isBusyElsewhere ? null : getPrevious(matched + 1)));
    }

    private AppendEntriesRequestProto.Builder following(@Nullable TermIndex previous) {
        return previous == null ? blank.toBuilder() : blank.toBuilder().setPreviousLog(previous.toProto());
    }

    private void send(AppendEntriesRequestProto.Builder append) {
        AppendEntriesRequestProto request = append.setServerRequest(
                        blank.getServerRequest().toBuilder().setCallId(leadership.takeCallId()))
                .setLeaderCommit(getRaftLog().getLastCommittedIndex())
                .setInitializing(getLeaderState().isFollowerBootstrapping(follower))
                .build();
        // Only now, since what was read after the term ended may be another leader's.
        if (!isRunning()) {
            return;
        }
        if (streams == null) {
            streams = new Streams();
        }
        long nowNanos = System.nanoTime();
        List<LogEntryProto> entries = request.getEntriesList();
        heartbeats.onSent(entries.isEmpty(), nowNanos);
        if (!entries.isEmpty()) {
            unanswered.add(new Sent(entries.getFirst().getIndex(), request.getSerializedSize(), nowNanos));
            setUnansweredBytes(unansweredBytes + request.getSerializedSize());
            follower.setNextIndex(entries.getLast().getIndex() + 1);
        }
        (entries.isEmpty() ? streams.beats : streams.entries).sendMessage(Messages.committingOnlyWhatMatches(request));
    }

    private void hear(AppendEntriesReplyProto reply) {
        heartbeats.onHeard();
        keepLogWhileCatchingUp();
        long firstIndex = reply.getIsHearbeat() ? RaftLog.INVALID_LOG_INDEX : unanswered.getFirst().firstIndex;
        if (reply.getResult() != AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
            // Ratis ignores a newcomer's later term, so such a refusal must count as silence for the change to end.
            follower.updateLastRpcResponseTime();
            leadership.hear(follower.getId(), blank.getLeaderTerm(), reply);
        }
        switch (reply.getResult()) {
            case SUCCESS -> accept(reply);
            case INCONSISTENCY -> goBack(firstIndex, reply.getNextIndex());
            case NOT_LEADER, UNRECOGNIZED -> {
                onFollowerTerm(reply.getTerm());
                fail(new IOException("it is in term " + reply.getTerm()));
            }
        }
    }

    private void keepLogWhileCatchingUp() {
        TermIndex sent = sentSnapshot;
        if (sent == null) {
            return;
        }
        long has = Math.max(sent.getIndex(), follower.getMatchIndex());
        if (has > sent.getIndex()
                && has + MOST_APPENDS_UNANSWERED > getRaftLog().getNextIndex()) {
            sentSnapshot = null;
            snapshotFiles().logKeeper().release(follower.getId().toString());
        } else {
            keepLogAfter(has);
        }
    }

    private void keepLogAfter(long index) {
        snapshotFiles().logKeeper().keepAfter(follower.getId().toString(), index, System.nanoTime());
    }

    private void accept(AppendEntriesReplyProto reply) {
        mostAppends = Math.max(mostAppends, reply.getIsHearbeat() ? 1 : MOST_APPENDS_UNANSWERED);
        if (!reply.getIsHearbeat()) {
            setUnansweredBytes(unansweredBytes - unanswered.remove().bytes);
            follower.updateMatchIndex(reply.getMatchIndex());
            // Before the joint list commits, as Ratis then stops sending to the member that leaves.
            leadership.wakeIfChanging();
        } else if (isJoining()
                && Messages.isFromWholeReplica(reply)
                && Messages.appliedIndex(reply) >= admissionIndex
                && leadership.admit(follower.getId())) {
            follower.setAttemptedToInstallSnapshot();
        }
        long matched = follower.getMatchIndex();
        // This wakes a thread, which has nothing to do unless it can commit, hand over or admit a member.
        if (getLeaderState().isFollowerBootstrapping(follower)
                || (!reply.getIsHearbeat()
                        && (matched > getRaftLog().getLastCommittedIndex()
                                || matched + 1 == getRaftLog().getNextIndex()))) {
            getLeaderState().onFollowerSuccessAppendEntries(follower);
        }
    }

    private void goBack(long refusedIndex, long wantedIndex) {
        closeStreams();
        mostAppends = 1;
        if (wantedIndex <= follower.getMatchIndex()) {
            // The only public way to lower the match index. Nothing is known to match: an old disk may also diverge.
            follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
        follower.setNextIndex(Math.min(
                getNextIndexForInconsistency(refusedIndex, wantedIndex),
                getRaftLog().getNextIndex()));
    }

    private void fail(Throwable cause) {
        LOG.debug("Could not append to {}", follower.getId(), cause);
        closeStreams();
        mostAppends = 0;
        retryNanos = System.nanoTime() + RETRY_NANOS;
    }

    /** Drops the appends on their way, and their answers. A follower would refuse each, and be sent it again. */
    private void closeStreams() {
        Streams closing = streams;
        streams = null;
        if (closing != null) {
            closing.entries.cancel("starting afresh", null);
            closing.beats.cancel("starting afresh", null);
        }
        if (!unanswered.isEmpty()) {
            follower.setNextIndex(unanswered.getFirst().firstIndex);
        }
        unanswered.clear();
        setUnansweredBytes(0);
    }

    private void setUnansweredBytes(long bytes) {
        peer.setTransferring(this, bytes >= TRANSFER_BYTES);
        unansweredBytes = bytes;
    }

    /** Sends no entries until the work is done. Entries that it has read are dropped if the follower's place has moved. */
    private <T> void elsewhere(Callable<T> work, Consumer<T> then) {
        long next = follower.getNextIndex();
        isBusyElsewhere = true;
        var task = new FutureTask<>(work);
        Thread.startVirtualThread(() -> {
            task.run();
            thread.execute(() -> {
                isBusyElsewhere = false;
                if (task.state() != Future.State.SUCCESS) {
                    fail(task.exceptionNow());
                } else if (isRunning() && follower.getNextIndex() == next) {
                    then.accept(task.resultNow());
                }
                run();
            });
        });
    }

    /** One call for entries and one for heartbeats, which end together. */
    private final class Streams {
        final ClientCall<AppendEntriesRequestProto, AppendEntriesReplyProto> entries = open(peer.main());
        final ClientCall<AppendEntriesRequestProto, AppendEntriesReplyProto> beats = open(peer.heartbeats());

        private ClientCall<AppendEntriesRequestProto, AppendEntriesReplyProto> open(Channel channel) {
            var call = channel.newCall(RaftServerProtocolServiceGrpc.getAppendEntriesMethod(), CallOptions.DEFAULT);
            call.start(
                    new ClientCall.Listener<>() {
                        @Override
                        public void onMessage(AppendEntriesReplyProto reply) {
                            step(() -> hear(reply));
                        }

                        @Override
                        public void onClose(Status status, Metadata trailers) {
                            step(() -> fail(status.asException()));
                        }
                    },
                    new Metadata());
            call.request(Integer.MAX_VALUE);
            return call;
        }

        /** Queued even on the Raft thread, since gRPC may call back from within one of the appender's own calls. */
        private void step(Runnable step) {
            thread.execute(() -> {
                if (equals(streams) && isRunning()) {
                    step.run();
                    run();
                }
            });
        }
    }
}
