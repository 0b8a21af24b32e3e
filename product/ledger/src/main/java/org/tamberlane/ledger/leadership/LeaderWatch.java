package org.tamberlane.ledger.leadership;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.consensus.LogStatus;
import org.tamberlane.consensus.ReplicatedLog;
import org.tamberlane.ledger.link.PeerCall;
import org.tamberlane.ledger.link.Peers;
import org.tamberlane.node.Node;
import org.tamberlane.node.Watcher;
import org.tamberlane.node.config.LedgerConfig;

/**
 * Replaces a lost leader before the brokers' permits run out, which Raft's own time-out is too slow for. A follower
 * that stops hearing the leader tells the others, and the one that their {@link LeaderSuspicions} choose calls an election. A
 * mistake costs only a change of leader, and if nobody is chosen the time-out still applies.
 */
public final class LeaderWatch {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderWatch.class);

    /** Twice the longest that a leader leaves between messages. */
    private static final Duration SILENCE = Duration.ofMillis(250);

    /** A dead process's links break at once. This lets its last entries arrive. */
    private static final Duration SILENCE_WITHOUT_LINK = Duration.ofMillis(50);

    /** Long enough for the furthest follower to miss the leader too, and to be heard. */
    private static final Duration CONFERRING = Duration.ofMillis(150);

    /** A newer leader is not suspected for silence alone. If all nodes stall often, leadership must not go round. */
    private static final Duration SETTLING_IN = Duration.ofSeconds(10);

    /** About as long as a candidate's request can take to arrive. */
    private static final Duration ELECTION = Duration.ofMillis(400);

    /** A candidate that takes longer to save its own vote lets the next in line stand. */
    private static final Duration SAVING = Duration.ofMillis(500);

    private static final Duration REPEAT = Duration.ofMillis(50);

    private final Node<LedgerConfig> node;
    private final int shard;
    private final ReplicatedLog<?> log;
    private final Peers peers;
    private final LeaderSuspicions suspicions = new LeaderSuspicions();
    private final Semaphore brokenLinks = new Semaphore(0);
    private final Thread thread;
    private final AtomicReference<@Nullable Question> undecided = new AtomicReference<>();
    private volatile long newLeaderNanos = System.nanoTime();

    /** Who should follow the leader of a term? */
    private record Question(long term, List<String> line) {}

    public LeaderWatch(Node<LedgerConfig> node, int shard, ReplicatedLog<?> log, Peers peers) {
        this.node = node;
        this.shard = shard;
        this.log = log;
        this.peers = peers;
        log.onNewLeader(() -> newLeaderNanos = System.nanoTime());
        peers.onDisconnect(_ -> brokenLinks.release());
        this.thread = Watcher.start("leader-watch-" + shard, this::watch);
    }

    /** Takes the body of another follower's {@link PeerCall.Kind#SUSPICION}. */
    public void hear(byte[] suspicion) {
        hear(LeaderSuspicion.decode(suspicion));
    }

    public void close() {
        thread.interrupt();
    }

    private void watch() throws InterruptedException {
        while (true) {
            LogStatus status = log.status();
            String leader = status.leader();
            Duration patience = SILENCE;
            if (leader != null && !leader.equals(node.self().name())) {
                patience = patienceLeftWith(leader);
                if (!patience.isPositive()) {
                    suspicion(leader, status);
                }
            }
            var _ = brokenLinks.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private Duration patienceLeftWith(String leader) {
        if (!peers.connected().contains(leader)) {
            return SILENCE_WITHOUT_LINK.minus(log.leaderSilence());
        }
        return SILENCE.plusNanos(Math.max(0, newLeaderNanos + SETTLING_IN.toNanos() - System.nanoTime()))
                .minus(log.overdueSilence());
    }

    /** Returns when the leader is heard again, or its term is over. */
    private void suspicion(String leader, LogStatus status) throws InterruptedException {
        String self = node.self().name();
        List<String> line = LeaderHandOver.line(node.fleet().ledgers(), leader, status.members());
        long startNanos = System.nanoTime();
        undecided.set(new Question(status.term(), line));
        for (Duration suspected = Duration.ZERO;
                log.status().term() == status.term() && log.leaderSilence().compareTo(suspected) > 0;
                suspected = Duration.ofNanos(System.nanoTime() - startNanos)) {
            var suspicion = new LeaderSuspicion(self, status.term(), log.lastIndex(), log.isFitToLead());
            tell(line, suspicion);
            if (suspected.compareTo(CONFERRING) >= 0
                    && suspicions
                            .successor(status.term(), line, System.nanoTime())
                            .equals(Optional.of(self))) {
                standInFor(leader, line, suspicion);
            }
            Thread.sleep(REPEAT);
        }
        undecided.set(null);
    }

    /** A leader that woke now would lengthen the voters' logs, so its successor would lose and leave no leader at all. */
    private void hear(LeaderSuspicion suspicion) {
        suspicions.hear(suspicion, System.nanoTime());
        Question question = undecided.get();
        if (question != null
                && suspicions
                        .successor(question.term, question.line, System.nanoTime())
                        .isPresent()
                && undecided.compareAndSet(question, null)) {
            log.shun(question.term, ELECTION);
        }
    }

    private void tell(List<String> followers, LeaderSuspicion suspicion) {
        hear(suspicion);
        for (String follower : followers) {
            if (!follower.equals(suspicion.replica())) {
                var _ = peers.tell(follower, PeerCall.Kind.SUSPICION, shard, suspicion.encode());
            }
        }
    }

    private void standInFor(String leader, List<String> line, LeaderSuspicion suspicion) throws InterruptedException {
        LOG.info("Most replicas have lost {}; standing for shard {}", leader, shard);
        // If its suspicion lapsed before its request arrived, the next in line would stand too.
        try {
            repeatWhileSaving(() -> tell(line, suspicion), () -> {
                log.standInFor(leader);
                return null;
            });
        } catch (IOException e) {
            LOG.info("Not standing for shard {}: {}", shard, e.getMessage());
            return;
        }
        for (long left = ELECTION.dividedBy(REPEAT); left > 0 && log.status().leader() == null; left--) {
            tell(line, suspicion);
            Thread.sleep(REPEAT);
        }
    }

    /** Returns when the vote is saved. Only a refusal to stand is an IOException: Ratis wraps the disk's. */
    static void repeatWhileSaving(Runnable telling, Callable<?> saving) throws IOException, InterruptedException {
        var saved = new FutureTask<>(saving);
        Thread saver = Thread.startVirtualThread(saved);
        for (long left = SAVING.dividedBy(REPEAT); left > 0 && !saver.join(REPEAT); left--) {
            telling.run();
        }
        try {
            saved.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException refusal) {
                throw refusal;
            }
            throw new IllegalStateException("This replica could not stand for election", e.getCause());
        }
    }
}
