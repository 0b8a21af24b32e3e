package org.tamberlane.consensus.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.ReadIndexReplyProto;
import org.apache.ratis.proto.RaftProtos.ReadIndexRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.Elections;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.consensus.gate.Bystanders;
import org.tamberlane.consensus.gate.Candidacy;
import org.tamberlane.consensus.gate.Departure;
import org.tamberlane.consensus.gate.Floor;
import org.tamberlane.consensus.gate.Gate;
import org.tamberlane.consensus.gate.LostVote;
import org.tamberlane.consensus.gate.Poll;
import org.tamberlane.consensus.gate.Position;
import org.tamberlane.consensus.gate.Testimony;
import org.tamberlane.consensus.storage.DiskWaits;
import org.tamberlane.consensus.storage.PromiseFiles;
import org.tamberlane.consensus.storage.Replacements.Replacement;
import org.tamberlane.consensus.storage.ShardFolder;

/** Passes one shard's Raft messages through its {@link Gate}, and makes each promise durable before it leaves. */
public final class ShardGuard {
    private static final Logger LOG = LoggerFactory.getLogger(ShardGuard.class);
    private static final int MOST_UNAPPLIED_ENTRIES = 100;

    /** Less than a round, so that a candidate whose log hangs loses, and does not go on to the next term. */
    private static final Duration LAST_WRITE = Duration.ofMillis(300);

    private final RaftServer.Division division;
    private final ShardFolder folder;
    private final BooleanSupplier stateIsWhole;
    private final BooleanSupplier stateIsUsable;
    private final Strain strain;
    private final Consumer<Throwable> onFailure;
    private final Gate gate;
    private final Candidacy candidacy = new Candidacy();
    private final DiskWaits disk = new DiskWaits();
    private final PromiseFiles files;
    private final Elections elections;
    private final Voters voters;
    private final Bystanders bystanders;
    private final Departure departure;
    private final Supplier<List<String>> peersWithADisk;
    private final VoteRehearsal rehearsal;
    private final Poll poll;
    private final LogWrites writes;
    private final SnapshotIntake snapshots;
    private final VoteRequests voteRequests;
    private final Leadership leadership;
    /** Appends share it; a fence takes it alone, so that no append slips between the fence and the testimony. */
    private final ReadWriteLock appending = new ReentrantReadWriteLock();

    private volatile long appendedNanos = System.nanoTime();

    /** The last append that left the Raft thread. It is done once Ratis has taken it. */
    private CompletableFuture<?> handedOn = CompletableFuture.completedFuture(null);

    /** By the node that leaves. The leader's fleet file may no longer list it, so it is also told when it next asks. */
    private final Map<String, Replacement> untold = new ConcurrentHashMap<>();

    /** Null unless the replica has lost its vote, and no fence covers that yet. */
    private volatile @Nullable LostVote lostVote;

    /** The last entry that this replica knew to be committed, if its log was short of that at the start. */
    private final Position lostCommitted;

    /** What a poll has found, if that is short of {@link #lostCommitted} too. */
    private volatile @Nullable Floor floorShortOfLoss;

    private volatile boolean heardLeader;
    private volatile boolean isBeingReplaced;
    private volatile Shunned shunned = new Shunned(-1, 0);

    private record Shunned(long term, long untilNanos) {}

    /** @param peersWithADisk the other listed nodes, but for those that are known to belong to no ledger yet */
    public ShardGuard(
            RaftServer.Division division,
            Elections elections,
            ShardFolder folder,
            int members,
            Supplier<List<String>> peersWithADisk,
            BooleanSupplier stateIsWhole,
            BooleanSupplier stateIsUsable,
            BooleanSupplier isCutOff,
            Strain strain,
            Consumer<Throwable> onFailure)
            throws IOException {
        this.division = division;
        this.folder = folder;
        this.strain = strain;
        this.onFailure = onFailure;
        this.stateIsWhole = stateIsWhole;
        this.stateIsUsable = stateIsUsable;
        this.poll = new Poll(division.getId().toString(), peersWithADisk, System.nanoTime());
        this.files = new PromiseFiles(
                folder, division.getRaftStorage().getMetadataFile().getMetadata(), disk, onFailure);
        files.installIn(division);
        new StretchedTimeouts(
                        division.properties(), division.getInfo(), strain, isCutOff, files::lastSync, files::slowSync)
                .installIn(division);
        this.rehearsal = new VoteRehearsal(division);
        this.elections = elections;
        this.voters = new Voters(division);
        this.bystanders = new Bystanders(division.getId().toString());
        this.departure = new Departure(division.getId().toString());
        this.peersWithADisk = peersWithADisk;
        this.gate = new Gate(files);
        this.isBeingReplaced = folder.replacements().hasOwn();
        // A mark of damage past the commit mark has no term, and may be of an entry that never committed.
        this.lostCommitted = position(folder.lostMark()
                .read()
                .filter(mark -> mark.getTerm() > 0 && !lastPosition().reaches(position(mark)))
                .orElse(null));
        this.lostVote = folder.hasLostVote() ? new LostVote() : null;
        this.writes = new LogWrites(division);
        this.snapshots = new SnapshotIntake(division, writes, appending.writeLock(), folder.incoming());
        this.voteRequests = new VoteRequests(division);
        this.leadership = new Leadership(division);
        if (members == 1 && !gate.isWitness()) {
            throw new IOException("The only replica has no log: found a cluster, or restore a backup");
        }
        advance();
        elections.begin(this::mayStand);
    }

    public Gate.Stage stage() {
        Gate.Stage stage = gate.stage();
        return stage == Gate.Stage.OPEN && !stateIsUsable.getAsBoolean() ? Gate.Stage.CATCHING_UP : stage;
    }

    public boolean isPolling() {
        return gate.isPolling();
    }

    public boolean isGateOpen() {
        return gate.isOpen();
    }

    /** Takes an operator's word that this disk was not rolled back. An empty log can't be vouched for, and a cut one only once the peers have no better. */
    public void vouch() throws IOException {
        if (!gate.isWitness()) {
            throw new IOException("This node has no log of its own to vouch for");
        }
        Optional<TermIndex> lost = folder.lostMark().read();
        Floor accepted = Floor.NONE;
        if (lost.isPresent() && lost.get().getIndex() > lastPosition().index()) {
            accepted = floorShortOfLoss;
            if (accepted == null) {
                throw new IOException("This node's log is damaged, and has lost committed entries after entry "
                        + lastPosition().index() + ". Start the missing nodes, or restore a backup");
            }
        }
        gate.learn(accepted);
        advance();
    }

    /** True while much that is committed remains to be applied. A leader would keep the shard waiting until then. */
    public boolean isReplaying() {
        return division.getRaftLog().getLastCommittedIndex()
                        - division.getInfo().getLastAppliedIndex()
                > MOST_UNAPPLIED_ENTRIES;
    }

    /** How long the last entries from a leader took to reach this replica's disk. */
    public Duration lastWrite() {
        return writes.last();
    }

    /** Whether entries or votes have long waited for the disk in vain. This never waits. */
    public boolean diskHangs() {
        return disk.hangs(System.nanoTime());
    }

    /** How long ago a leader last sent anything. */
    public Duration leaderSilence() {
        return Duration.ofNanos(System.nanoTime() - appendedNanos);
    }

    /** The {@link #leaderSilence} that this node's own {@link Strain} can't explain. It may be negative. */
    public Duration overdueSilence() {
        return leaderSilence().minus(strain.slack());
    }

    public boolean isStrained() {
        return strain.slack().isPositive();
    }

    boolean lacksLeader() {
        return !division.getInfo().isLeader()
                && leaderSilence().toMillis() >= division.properties().minRpcTimeoutMs();
    }

    /** Calls an election at once, with no pre-vote, by acting as if the leader had asked for it. */
    public void standInFor(RaftPeerId leader) throws IOException {
        onHandOver(
                Messages.handOver(leader, division.getId(), folder.groupId(), lastPosition()),
                division.getRaftServer());
    }

    /** Refuses the entries of a term, and of earlier ones, for a while. To Raft that is only a loss of messages. */
    public void shun(long term, Duration time) {
        shunned = new Shunned(term, System.nanoTime() + time.toNanos());
    }

    /** Makes a prepared disk count as an empty one. */
    public void disown() throws IOException {
        folder.unmarkWitness();
        gate.disown();
    }

    public String pollProgress() {
        return isSoleWitness()
                ? "is the only member by its own log, and needs the listed nodes %s to show that they know no better"
                        .formatted(awaitedBystanders())
                : poll.progress();
    }

    /** The members, if a leader has said that this replica is not among them. */
    public Optional<List<String>> membersAfterDeparture() {
        return departure.members();
    }

    /** Whether this replica was a member when it heard that its replacement had begun. */
    public boolean isBeingReplaced() {
        return isBeingReplaced;
    }

    public boolean hasDeparted() {
        return departure.isComplete();
    }

    public void note(Replacement begun) throws IOException {
        folder.replacements().note(begun);
        untold.put(begun.leaving(), begun);
        // An empty disk under the old name may hear of it late, and is waiting to join again.
        if (begun.leaving().equals(division.getId().toString()) && gate.isWitness()) {
            folder.replacements().noteOwn();
            isBeingReplaced = true;
        }
    }

    public Leadership leadership() {
        return leadership;
    }

    ShardFolder folder() {
        return folder;
    }

    Poll.Question question() {
        poll.heardLeaderAt(appendedNanos);
        return gate.stage() == Gate.Stage.OPEN ? Poll.Question.NO_FENCE : poll.question(System.nanoTime());
    }

    /** Takes a peer's answer to a probe. */
    void hear(String peer, Poll.Question question, RequestVoteReplyProto answer) throws IOException {
        noteReplacementIn(answer);
        Testimony testimony = Messages.testimony(answer);
        bystanders.hear(peer, testimony);
        LostVote lost = lostVote;
        if (lost != null) {
            lost.hear(peer, testimony);
        }
        if (answer.getServerReply().getSuccess()) {
            poll.hear(peer, question, testimony);
        } else {
            poll.hearNonWitness(peer, question);
        }
        if (lacksLeader()) {
            departure.hear(testimony, lastPosition(), System.nanoTime());
        } else {
            departure.cancel();
        }
        advance();
    }

    /** Moves the gate on, as far as what is known by now allows. */
    public void advance() throws IOException {
        fenceLostVote();
        if (gate.isWitness() && gate.stage() == Gate.Stage.OPEN) {
            return;
        }
        Optional<Floor> floor = isSoleWitness() && awaitedBystanders().isEmpty()
                ? Optional.of(Floor.NONE)
                : poll.floor().map(this::raisedToLoss);
        if (floor.isPresent()) {
            gate.learn(floor.get());
        }
        gate.advance(lastPosition(), stateIsWhole.getAsBoolean());
    }

    /** If the peers have lost a committed entry too, only an operator may let the shard go on without it. */
    private Floor raisedToLoss(Floor polled) {
        if (polled.last().reaches(lostCommitted)) {
            floorShortOfLoss = null;
            return polled;
        }
        if (floorShortOfLoss == null) {
            LOG.error(
                    "{}: entry {} was committed, and neither this node nor any peer that answers has it. Start the missing nodes,"
                            + " or go on without it by `ledger vouch` at each node",
                    folder.groupId(),
                    lostCommitted.index());
        }
        floorShortOfLoss = polled;
        return new Floor(polled.term(), lostCommitted);
    }

    /** A floor brings its own fence. */
    private void fenceLostVote() throws IOException {
        LostVote lost = lostVote;
        if (lost == null) {
            return;
        }
        if (gate.isPolling()) {
            Set<String> peers = new HashSet<>(peersWithADisk.get());
            voters.lists().forEach(peers::addAll);
            peers.remove(division.getId().toString());
            OptionalLong term = lost.latestTerm(peers);
            if (term.isEmpty()) {
                return;
            }
            gate.fence(term.getAsLong());
        }
        folder.unmarkVoteLost();
        lostVote = null;
    }

    RequestVoteReplyProto onVoteRequest(RequestVoteRequestProto request, RaftServer server) throws IOException {
        files.requireSound();
        if (Messages.isProbe(request)) {
            return testify(request);
        }
        long electionTerm = request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
        if (!gate.mayVote(electionTerm, Messages.position(request.getCandidateLastEntry()))) {
            return Messages.refusal(request, gate.fenceTerm());
        }
        if (request.getPreVote() && !division.getInfo().isLeader()) {
            return voteRequests.answerPreVote(request, lastPosition(), overdueSilence());
        }
        disk.begin(System.nanoTime());
        try {
            RequestVoteReplyProto reply = !request.getPreVote() && voteRequests.isBetweenStrangers(request)
                    ? elections.vote(request)
                    : server.requestVote(request);
            files.syncVote();
            return reply;
        } finally {
            disk.end(System.nanoTime());
        }
    }

    /**
     * Called on the Raft thread, which all shards share, so whatever may wait leaves it. Heartbeats also come while a
     * snapshot keeps the shard locked. Entries wait if they end a candidacy or a term, and those behind keep their order.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The nested futures are flattened.
    CompletableFuture<AppendEntriesReplyProto> onAppend(AppendEntriesRequestProto request, RaftServer server) {
        Supplier<CompletableFuture<AppendEntriesReplyProto>> appender = () -> {
            try {
                return append(request, server);
            } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
            }
        };
        if (request.getEntriesCount() == 0) {
            return CompletableFuture.supplyAsync(appender, Thread::startVirtualThread)
                    .thenCompose(Function.identity())
                    .thenApply(reply ->
                            Messages.withProgress(reply, division.getInfo().getLastAppliedIndex(), isWhole()));
        }
        if (handedOn.isDone()
                && division.getInfo().isFollower()
                && division.getInfo().getCurrentTerm() == request.getLeaderTerm()) {
            return appender.get();
        }
        var taken = handedOn.handleAsync((_, _) -> appender.get(), Thread::startVirtualThread);
        handedOn = taken;
        return taken.thenCompose(Function.identity());
    }

    CompletableFuture<ReadIndexReplyProto> onReadIndex(ReadIndexRequestProto request, RaftServer server)
            throws IOException {
        CompletableFuture<Void> confirmed = leadership.confirmIfLeading();
        return server.readIndexAsync(request)
                .thenCompose(
                        reply -> confirmed.handle((_, failure) -> failure == null ? reply : Messages.withdrawn(reply)));
    }

    private CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request, RaftServer server)
            throws IOException {
        requireFloor();
        requireNoRival(request);
        Shunned refused = shunned;
        if (request.getLeaderTerm() <= refused.term && System.nanoTime() - refused.untilNanos < 0) {
            throw new IOException("This replica has given up on the leader of term " + refused.term);
        }
        appending.readLock().lock();
        try {
            if (!gate.mayFollow(request.getLeaderTerm())) {
                return CompletableFuture.completedFuture(Messages.notLeader(request, gate.fenceTerm()));
            }
            appendedNanos = System.nanoTime();
            heardLeader = true;
            departure.cancel();
            var answer = server.appendEntriesAsync(Messages.committingOnlyWhatMatches(request));
            if (request.getEntriesCount() == 0) {
                return answer.thenApply(reply -> durably(reply, true));
            }
            disk.begin(System.nanoTime());
            return writes.onceSynced(request.getLeaderTerm(), answer)
                    .thenApply(reply -> durably(reply, false))
                    .whenComplete((_, _) -> disk.end(System.nanoTime()));
        } finally {
            appending.readLock().unlock();
        }
    }

    InstallSnapshotReplyProto onSnapshot(InstallSnapshotRequestProto request, RaftServer server) throws IOException {
        requireFloor();
        if (!gate.mayFollow(request.getLeaderTerm())) {
            throw new IOException("Term " + request.getLeaderTerm() + " is over");
        }
        if (request.getSnapshotChunk().getDone()) {
            voters.noteSnapshot(request);
        }
        InstallSnapshotReplyProto reply;
        try {
            reply = snapshots.take(request, server);
        } catch (IOException e) {
            if (division.getStateMachine().getLifeCycleState() == LifeCycle.State.PAUSED) {
                // Ratis has begun to swap the snapshots' folders, and only a start sorts those out.
                onFailure.accept(e);
            }
            files.checkDisk();
            throw e;
        }
        if (request.getSnapshotChunk().getDone()) {
            files.syncNames();
            files.syncLogNames();
        }
        return reply;
    }

    StartLeaderElectionReplyProto onHandOver(StartLeaderElectionRequestProto request, RaftServer server)
            throws IOException {
        if (!isFitToLead()) {
            throw new IOException("This replica has not caught up");
        }
        return server.startLeaderElection(request);
    }

    /**
     * Hides two things from Ratis. A leader tells a candidate that has left to close the shard, though permits may still need
     * the node. And it would not count the vote of an empty log, which the gate makes safe and a ledger of two can't do without.
     */
    RequestVoteReplyProto askForVote(RequestVoteRequestProto request, Peer peer) throws IOException {
        return canvass(request, peer).toBuilder()
                .clearShouldShutdown()
                .clearLastEntry()
                .build();
    }

    /** Ratis would close the shard of a candidate that is no member, and asks nobody, so not the gate, for one that is alone. */
    private boolean mayStand() {
        return voters.isMemberAt(lastPosition()) && (isWhole() || !voters.isAlone());
    }

    /** Whether it counts as a copy of all that the shard has committed. */
    public boolean isWhole() {
        return gate.isOpen() && stateIsWhole.getAsBoolean();
    }

    /** Whether, besides, its disk says so, and would at the next start. This never waits. */
    public boolean isWholeWitness() {
        return isWhole() && gate.isWitness();
    }

    private boolean isSoleWitness() {
        return gate.isWitness() && !heardLeader && voters.isAlone();
    }

    private List<String> awaitedBystanders() {
        return bystanders.awaited(peersWithADisk.get(), lastPosition());
    }

    private RequestVoteReplyProto canvass(RequestVoteRequestProto request, Peer peer) throws IOException {
        RequestVoteReplyProto refusal = Messages.refusal(request, gate.fenceTerm());
        long electionTerm = request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
        // A candidate votes for itself, so it is held to the voter's rule too.
        if (!isFitToLead() || !gate.mayVote(electionTerm, Messages.position(request.getCandidateLastEntry()))) {
            return refusal;
        }
        if (request.getPreVote()) {
            return isTooSoonToStand()
                    ? refusal
                    : voteRequests.await(voteRequests.ask(request, peer)).orElse(refusal);
        }
        if (files.wasVoteSlow()) {
            RequestVoteReplyProto uncounted = askOnceSynced(request, peer).orElse(refusal);
            if (!uncounted.getServerReply().getSuccess()) {
                return uncounted;
            }
            RaftPeerId voter = RaftPeerId.valueOf(request.getServerRequest().getReplyId());
            if (!voteRequests.await(rehearsal.add(electionTerm, voter)).orElse(false)) {
                return refusal;
            }
        }
        candidacy.ask(electionTerm, System.nanoTime());
        RequestVoteReplyProto reply = askOnceSynced(request, peer).orElse(refusal);
        return candidacy.mayCount(electionTerm, System.nanoTime()) ? reply : refusal;
    }

    /** Ratis drew its time-out some time ago, perhaps before the replica knew itself or its disk to be slow. */
    private boolean isTooSoonToStand() {
        long shortestMillis = division.properties().minRpcTimeoutMs();
        boolean leaderMayBeSlow = heardLeader && overdueSilence().toMillis() < shortestMillis;
        boolean electionMayGoOn =
                files.slowSync().isPositive() && files.sinceVote().toMillis() < shortestMillis;
        return leaderMayBeSlow || electionMayGoOn;
    }

    private Optional<RequestVoteReplyProto> askOnceSynced(RequestVoteRequestProto request, Peer peer)
            throws IOException {
        // A leader counts itself by the flush index, which is too high while a truncation waits.
        if (!writes.awaitAll(LAST_WRITE)) {
            return Optional.empty();
        }
        Future<RequestVoteReplyProto> answer = voteRequests.ask(request, peer);
        // Its own vote must be durable before any other counts, but the voters can sync theirs meanwhile.
        files.syncVote();
        return voteRequests.await(answer);
    }

    /** With no leader since it started, the others are probably replaying too, and the election need not wait. */
    public boolean isFitToLead() {
        return stage() == Gate.Stage.OPEN && !(heardLeader && isReplaying()) && !leadership.isResting(leaderSilence());
    }

    private RequestVoteReplyProto testify(RequestVoteRequestProto probe) throws IOException {
        noteReplacementIn(probe);
        if (Messages.fenceTerm(probe) > gate.fenceTerm()) {
            appending.writeLock().lock();
            try {
                gate.fence(Messages.fenceTerm(probe));
            } finally {
                appending.writeLock().unlock();
            }
        }
        Position last = lastPosition();
        long term = division.getInfo().getCurrentTerm();
        boolean leads = division.getInfo().isLeader() && division.getInfo().getCurrentTerm() == term;
        Optional<Testimony> sworn =
                lostVote == null ? gate.testify(Math.max(term, last.term()), last, leads) : Optional.empty();
        Testimony log = sworn.orElse(new Testimony(0, last, false)).withMembers(voters.lists());
        RequestVoteReplyProto answer = Messages.answer(probe, log, sworn.isPresent(), isWhole() && !diskHangs());
        Replacement begun =
                untold.remove(probe.getServerRequest().getRequestorId().toStringUtf8());
        return begun == null ? answer : Messages.withReplacement(answer, begun);
    }

    private void noteReplacementIn(Message message) throws IOException {
        Optional<Replacement> begun = Messages.replacement(message);
        if (begun.isPresent()) {
            note(begun.get());
        }
    }

    /** The answer to a heartbeat promises nothing, and a leader whose heartbeats waited for slow disks would step down. */
    private AppendEntriesReplyProto durably(AppendEntriesReplyProto reply, boolean isHeartbeat) {
        try {
            if (!isHeartbeat) {
                files.syncLogNames();
            }
            files.requireSound();
            advance();
            return reply;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A sole member whose fleet file lists nobody else has no peer to poll. Only the real leader can show that both are old. */
    private void requireNoRival(AppendEntriesRequestProto request) throws IOException {
        if (division.getInfo().isLeader()
                && request.getLeaderTerm() >= division.getInfo().getCurrentTerm()
                && division.getRaftConf().getAllPeers().size() == 1) {
            var failure = new IOException("This node's disk makes it the ledger's only member, but "
                    + request.getServerRequest().getRequestorId().toStringUtf8()
                    + " leads it. Give this node the present fleet file and an empty data folder");
            onFailure.accept(failure);
            throw failure;
        }
    }

    private void requireFloor() throws IOException {
        files.requireSound();
        if (gate.stage() == Gate.Stage.POLLING) {
            throw new IOException("This replica is still polling its peers");
        }
    }

    private Position lastPosition() {
        Position logged = position(division.getRaftLog().getLastEntryTermIndex());
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        Position saved = position(snapshot == null ? null : snapshot.getTermIndex());
        return logged.reaches(saved) ? logged : saved;
    }

    private static Position position(@Nullable TermIndex entry) {
        return entry == null ? Position.EMPTY : new Position(entry.getTerm(), entry.getIndex());
    }
}
