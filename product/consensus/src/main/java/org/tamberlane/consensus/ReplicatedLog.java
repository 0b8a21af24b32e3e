package org.tamberlane.consensus;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.consensus.gate.Gate;
import org.tamberlane.consensus.gate.Lineage;
import org.tamberlane.consensus.storage.Replacements.Replacement;
import org.tamberlane.consensus.storage.ReplicatedState;
import org.tamberlane.consensus.transport.ShardGuard;
import org.tamberlane.consensus.transport.Voters;

/** One shard's log, as one replica sees it. Safe for any thread. */
public final class ReplicatedLog<R> {
    public static final int MAX_ENTRY_BYTES = 12 << 20;

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration HAND_OVER_TIMEOUT = Duration.ofMillis(1500);

    /**
     * An entry that lists the members.
     *
     * @param index negative if the log has none, and the names are the fleet file's
     * @param isJoint whether the former members count too
     */
    public record MemberList(long index, List<String> names, boolean isJoint) {}

    private record Members(RaftConfiguration configuration, MemberList list) {}

    private volatile @Nullable Members members;
    private final RaftServer.Division division;
    private final ShardMachine<R> machine;
    private final ShardGuard guard;
    private final Lineage lineage;
    private final String self;
    private final Roster roster;
    private final ClientId clientId = ClientId.randomId();

    ReplicatedLog(
            RaftServer.Division division,
            ShardMachine<R> machine,
            ShardGuard guard,
            Lineage lineage,
            String self,
            Roster roster) {
        this.division = division;
        this.machine = machine;
        this.guard = guard;
        this.lineage = lineage;
        this.self = self;
        this.roster = roster;
    }

    /** The term in which this replica leads, once it has applied all that earlier leaders committed. */
    public OptionalLong leadingTerm() {
        DivisionInfo info = division.getInfo();
        long term = info.getCurrentTerm();
        return info.isLeaderReady() && machine.getLastAppliedTermIndex().getTerm() == term
                ? OptionalLong.of(term)
                : OptionalLong.empty();
    }

    /** The term in which this replica has won the election. It can append only once {@link #leadingTerm} says so. */
    public OptionalLong electedTerm() {
        DivisionInfo info = division.getInfo();
        long term = info.getCurrentTerm();
        return info.isLeader() && info.getCurrentTerm() == term ? OptionalLong.of(term) : OptionalLong.empty();
    }

    /**
     * Appends an entry that counts only if it commits in {@code term}. One thread's entries keep their order. The result
     * comes on the applying thread, once a majority has the entry on disk. After a failure it may still commit.
     */
    public CompletableFuture<R> append(long term, byte[] entry) {
        long callId = CallId.getAndIncrement();
        CompletableFuture<R> result = machine.expect(callId);
        Thread caller = Thread.currentThread();
        var _ = submit(callId, RaftClientRequest.writeRequestType(), ShardMachine.entry(term, entry))
                .whenComplete((_, _) -> {
                    if (Thread.currentThread().equals(caller) || result.isDone()) {
                        machine.abandon(callId);
                    } else {
                        // A leader that steps down holds Ratis's lock here, and the caller's callback may be stuck.
                        Thread.startVirtualThread(() -> machine.abandon(callId));
                    }
                });
        return result;
    }

    /** Completes when this replica has applied everything that was acknowledged anywhere before the call. */
    public CompletableFuture<Void> awaitCurrent() {
        // Ratis lets a lone leader answer before its first commit, when it knows only part of its log to be committed.
        if (guard.stage() != Gate.Stage.OPEN
                || (members().size() == 1 && leadingTerm().isEmpty())) {
            return CompletableFuture.failedFuture(new IOException("this replica has not caught up"));
        }
        CompletableFuture<Void> confirmed = guard.leadership().confirmIfLeading();
        return submit(CallId.getAndIncrement(), RaftClientRequest.readRequestType(), Message.EMPTY)
                .thenCompose(ReplicatedLog::succeeded)
                .thenCompose(_ -> confirmed)
                .orTimeout(READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** On the leader, asks a follower to take over. */
    public void handOver(String successor) throws IOException {
        check(division.getRaftServer()
                .transferLeadership(new TransferLeadershipRequest(
                        clientId,
                        division.getId(),
                        groupId(),
                        CallId.getAndIncrement(),
                        RaftPeerId.valueOf(successor),
                        HAND_OVER_TIMEOUT.toMillis())));
    }

    /** Falls silent as the leader of a term, which needs neither the disk nor a lock, and leaves elections to the others for a while. */
    public void resign(long term, Duration rest) {
        guard.leadership().resign(term, rest);
    }

    /** On the leader. Returns when new members have caught up and vote. A leader that is to leave only hands over, and throws. */
    public void changeMembers(Set<String> before, Set<String> after) throws IOException, InterruptedException {
        new MemberChange(self, this, guard, roster).run(before, after);
    }

    /** On any replica. Throws if {@link #changeMembers} would be refused now, for want of a majority that is whole. */
    public void requireMajorityOf(Set<String> after) throws IOException, InterruptedException {
        List<String> joining =
                after.stream().filter(name -> !members().contains(name)).toList();
        var _ = new MemberChange(self, this, guard, roster).requireMajorityOf(after, joining);
    }

    void configure(SetConfigurationRequest.Arguments change) throws IOException {
        check(division.getRaftServer()
                .setConfiguration(new SetConfigurationRequest(
                        clientId, division.getId(), groupId(), CallId.getAndIncrement(), change)));
    }

    /** Whether this replica has applied a change that took that node's vote. */
    public boolean hasRemoved(String name) throws IOException {
        return machine.replacements().hasRemoved(name);
    }

    /** The log will show only an addition and a removal. The note tells a repeat from a slip, and the old node to exit. */
    public void announce(String leaving, String joining) throws IOException {
        var replacement = new Replacement(leaving, joining);
        guard.note(replacement);
        roster.probers().forEach(prober -> prober.tell(guard, replacement));
    }

    /** Whether this replica knows that the one's replacement by the other was begun. */
    public boolean hasReplaced(String leaving, String joining) throws IOException {
        return machine.replacements().has(leaving, joining);
    }

    /** Ends the wait for peers on an operator's word that this disk was not rolled back. */
    public void vouch() throws IOException {
        guard.vouch();
        lineage.vouch();
    }

    /** Calls an election now, for a leader that seems to be lost. If it is not, that costs a change of leader. */
    public void standInFor(String leader) throws IOException {
        guard.standInFor(RaftPeerId.valueOf(leader));
    }

    /** Has a listener called, on one of Raft's threads, whenever this replica learns of a new leader. It must not block. */
    public void onNewLeader(Runnable listener) {
        machine.onNewLeader(listener);
    }

    /** How long ago this replica last heard from a leader. */
    public Duration leaderSilence() {
        return guard.leaderSilence();
    }

    /** As much of that as this node's own lack of processor time can't explain. It may be negative. */
    public Duration overdueSilence() {
        return guard.overdueSilence();
    }

    /** Whether this node has lately been short of processor time. */
    public boolean isStrained() {
        return guard.isStrained();
    }

    /** Takes nothing from a term's leader for a while. */
    public void shun(long term, Duration time) {
        guard.shun(term, time);
    }

    public boolean isFitToLead() {
        return guard.isFitToLead();
    }

    public Gate.Stage stage() {
        return guard.stage();
    }

    /** The replicas in reach, and this one, that don't count as a copy of the shard yet. A peer's word may be 2 s old. */
    public List<String> refilling() {
        return Stream.concat(
                        Stream.of(self).filter(_ -> !guard.isWhole()),
                        roster.namesWhere(peer -> peer.isReachable() && peer.lacksPartOf(guard)).stream())
                .sorted()
                .toList();
    }

    /** False until this replica is shown to have all that the shard had committed at its start. This never waits. */
    public boolean isWhole() {
        return guard.isWholeWitness();
    }

    /** Whether the stage is the first. This never waits for the disk. */
    public boolean isPolling() {
        return guard.isPolling();
    }

    /** Until then {@link #members} may be long past, or just the nodes of the fleet file. This never waits. */
    public boolean hasCaughtUp() {
        return guard.isGateOpen();
    }

    /** Whether entries or votes have long waited for the disk in vain. This never waits. */
    public boolean diskHangs() {
        return guard.diskHangs() || machine.syncHangs(durableIndex());
    }

    public boolean isReplaying() {
        return guard.isReplaying();
    }

    public String pollProgress() {
        return guard.pollProgress()
                + lineage.obstacle().map(why -> ", and " + why).orElse("");
    }

    public long lastIndex() {
        return division.getRaftLog().getNextIndex() - 1;
    }

    /** How long the last entries that this replica was sent took to reach its disk. */
    public Duration lastWrite() {
        return guard.lastWrite();
    }

    /** The last entry on this replica's own disk. */
    public long durableIndex() {
        return division.getRaftLog().getFlushIndex();
    }

    /** On the leader, the last entry that a majority has on disk without counting this replica. Otherwise -1. */
    public long durableElsewhereIndex() {
        long[] matched = division.getInfo().getFollowerMatchIndices();
        int majority = members().size() / 2 + 1;
        if (matched == null || matched.length < majority) {
            return -1;
        }
        return LongStream.of(matched).sorted().toArray()[matched.length - majority];
    }

    public long committedIndex() {
        return division.getRaftLog().getLastCommittedIndex();
    }

    public long appliedIndex() {
        return division.getInfo().getLastAppliedIndex();
    }

    /** Null before the first entry. */
    public @Nullable Thread applyingThread() {
        return machine.applyingThread();
    }

    /** On the leader, the last entry that a follower is known to have applied. It asks again, for the next call. */
    public long appliedElsewhereIndex() {
        return guard.leadership().askAppliedIndex();
    }

    public LogStatus status() {
        return new LogStatus(guard.stage(), term(), leader(), committedIndex(), appliedIndex(), members());
    }

    /** Unlike {@link #status}, this, {@link #leader} and {@link #members} never wait for the disk. */
    public long term() {
        return division.getInfo().getCurrentTerm();
    }

    public @Nullable String leader() {
        RaftPeerId leader = division.getInfo().getLeaderId();
        return leader == null ? null : leader.toString();
    }

    public List<String> members() {
        return guard.membersAfterDeparture().orElseGet(() -> lastMemberList().names);
    }

    /** As {@link ReplicatedState#epoch}. */
    public OptionalLong epoch() {
        return machine.epoch();
    }

    public MemberList lastMemberList() {
        RaftConfiguration now = division.getRaftConf();
        Members known = members;
        if (known == null || !known.configuration.equals(now)) {
            known = new Members(
                    now,
                    new MemberList(
                            now.getLogEntryIndex(),
                            Voters.namesOf(now.getCurrentPeers()),
                            !now.getPreviousPeers().isEmpty()));
            members = known;
        }
        return known.list;
    }

    RaftServer.Division division() {
        return division;
    }

    boolean isAlive() {
        return division.getInfo().isAlive();
    }

    private CompletableFuture<RaftClientReply> submit(long callId, RaftClientRequest.Type type, Message message) {
        try {
            // Called on the division, since the server would pass it through a pool of threads and lose the order.
            return ((RaftClientAsynchronousProtocol) division)
                    .submitClientRequestAsync(RaftClientRequest.newBuilder()
                            .setClientId(clientId)
                            .setServerId(division.getId())
                            .setGroupId(groupId())
                            .setCallId(callId)
                            .setType(type)
                            .setMessage(message)
                            .build());
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private RaftGroupId groupId() {
        return division.getMemberId().getGroupId();
    }

    private static CompletableFuture<Void> succeeded(RaftClientReply reply) {
        return reply.isSuccess()
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(reply.getException());
    }

    private static void check(RaftClientReply reply) throws IOException {
        if (!reply.isSuccess()) {
            throw new IOException(String.valueOf(reply.getException()), reply.getException());
        }
    }
}
