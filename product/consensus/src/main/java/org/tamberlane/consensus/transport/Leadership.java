package org.tamberlane.consensus.transport;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/** What one shard's followers tell its leader about its office. Its appenders share it. Safe for any thread. */
public final class Leadership {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** Time enough for the others to elect a leader, if they can. */
    private static final Duration VACANCY = Duration.ofMillis(1500);

    /** Only answers to calls from {@code firstCallId} on count, so no pause or delay can make an old one look new. */
    private record Question(long term, long firstCallId, Set<RaftPeerId> ayes, CompletableFuture<Void> confirmed) {}

    private record Resignation(long term, long sinceNanos, Duration rest) {}

    private final RaftServer.Division division;
    private final Set<Appender> appenders = ConcurrentHashMap.newKeySet();
    private final Queue<Question> questions = new ConcurrentLinkedQueue<>();
    private final Map<RaftPeerId, CompletableFuture<Void>> heldBack = new ConcurrentHashMap<>();
    private final AtomicLong nextCallId = new AtomicLong();
    private final AtomicLong appliedElsewhere = new AtomicLong(RaftLog.INVALID_LOG_INDEX);
    private volatile Resignation resignation = new Resignation(-1, System.nanoTime(), Duration.ZERO);

    Leadership(RaftServer.Division division) {
        this.division = division;
    }

    /**
     * Completes once a majority has answered messages sent after this call, which shows that no later leader had
     * committed anything before it. Call it before taking a read index. A replica that does not lead has nothing to
     * confirm: it gets its index from the leader, or from an entry that it commits after this call.
     */
    public CompletableFuture<Void> confirmIfLeading() {
        if (!division.getInfo().isLeader()) {
            return CompletableFuture.completedFuture(null);
        }
        var confirmed = new CompletableFuture<Void>();
        var question = new Question(
                division.getInfo().getCurrentTerm(), nextCallId.get(), ConcurrentHashMap.newKeySet(), confirmed);
        questions.add(question);
        var _ = confirmed
                .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> questions.remove(question));
        count(question, division.getId());
        appenders.forEach(Appender::triggerHeartbeat);
        return confirmed;
    }

    /** The last entry that any follower is known to have applied. It asks again, for the next call. */
    public long askAppliedIndex() {
        appenders.forEach(Appender::triggerHeartbeat);
        return appliedElsewhere.get();
    }

    /** Sends nothing more as the leader of this term, and leaves elections to the others for a while. */
    public void resign(long term, Duration rest) {
        resignation = new Resignation(term, System.nanoTime(), rest);
    }

    /** Keeps a newcomer from its vote until it is {@link #release}d, and completes the future once it is whole. */
    public void holdBack(RaftPeerId newcomer, CompletableFuture<Void> whole) {
        heldBack.putIfAbsent(newcomer, whole);
    }

    public void release(RaftPeerId newcomer, CompletableFuture<Void> whole) {
        heldBack.remove(newcomer, whole);
    }

    /** Takes word that a newcomer is whole, and says whether it may vote. */
    boolean admit(RaftPeerId newcomer) {
        CompletableFuture<Void> whole = heldBack.get(newcomer);
        if (whole != null) {
            whole.complete(null);
        }
        return whole == null;
    }

    boolean hasResigned(long term) {
        return term <= resignation.term;
    }

    /** A replica that applies again does not rest while the office stays empty: no other may be able to win. */
    boolean isResting(Duration leaderSilence) {
        Resignation last = resignation;
        Duration rested = Duration.ofNanos(System.nanoTime() - last.sinceNanos);
        boolean vacant = rested.compareTo(VACANCY) >= 0 && leaderSilence.compareTo(VACANCY) >= 0;
        return rested.compareTo(last.rest) < 0 && !(vacant && hasAppliedAll());
    }

    private boolean hasAppliedAll() {
        return division.getInfo().getLastAppliedIndex() >= division.getRaftLog().getLastCommittedIndex();
    }

    void join(Appender appender) {
        appenders.add(appender);
    }

    /** If that is because the office has ended, the reads that wait fail. */
    void leave(Appender appender) {
        appenders.remove(appender);
        questions.forEach(question -> count(question, division.getId()));
    }

    /** The last entry that a majority of the newest list of members has on disk. */
    long keptIndex() {
        RaftConfiguration members = division.getRaftConf();
        Stream<Long> matched = appenders.stream()
                .filter(appender -> appender.isRunning() && Voters.includes(members, appender.getFollowerId()))
                .map(appender -> appender.getFollower().getMatchIndex());
        return Stream.concat(Stream.of(division.getRaftLog().getFlushIndex()), matched)
                .sorted(Comparator.reverseOrder())
                .skip(members.getCurrentPeers().size() / 2)
                .findFirst()
                .orElse(RaftLog.INVALID_LOG_INDEX);
    }

    /** During a change of members, has the appenders send what they have held back. */
    void wakeIfChanging() {
        if (!division.getRaftConf().getPreviousPeers().isEmpty()) {
            appenders.forEach(Appender::notifyLogAppender);
        }
    }

    long nextCallId() {
        return nextCallId.get();
    }

    long takeCallId() {
        return nextCallId.getAndIncrement();
    }

    /** Takes the answer of a follower that still follows the leader of this term. */
    void hear(RaftPeerId follower, long term, AppendEntriesReplyProto reply) {
        if (reply.getIsHearbeat()) {
            appliedElsewhere.accumulateAndGet(Messages.appliedIndex(reply), Math::max);
        }
        for (Question question : questions) {
            if (question.term == term && reply.getServerReply().getCallId() >= question.firstCallId) {
                count(question, follower);
            }
        }
    }

    private void count(Question question, RaftPeerId aye) {
        question.ayes.add(aye);
        if (!division.getInfo().isLeader() || division.getInfo().getCurrentTerm() != question.term) {
            question.confirmed.completeExceptionally(new IOException("this replica no longer leads"));
        } else if (isMajority(question.ayes, division.getRaftConf())) {
            question.confirmed.complete(null);
        }
    }

    /** During a change of members, of both the old and the new. */
    static boolean isMajority(Set<RaftPeerId> ayes, RaftConfiguration members) {
        return isMajority(ayes, members.getCurrentPeers())
                && (members.getPreviousPeers().isEmpty() || isMajority(ayes, members.getPreviousPeers()));
    }

    private static boolean isMajority(Set<RaftPeerId> ayes, Collection<RaftPeer> voters) {
        return voters.stream().map(RaftPeer::getId).filter(ayes::contains).count() > voters.size() / 2;
    }
}
