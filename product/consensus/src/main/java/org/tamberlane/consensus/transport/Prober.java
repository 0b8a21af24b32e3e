package org.tamberlane.consensus.transport;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.consensus.gate.Gate;
import org.tamberlane.consensus.gate.Poll;
import org.tamberlane.consensus.storage.Replacements.Replacement;
import org.tamberlane.node.Watcher;

/**
 * Asks one peer for its testimony, on a thread of its own. It goes on after the gates open: an election must find the
 * connection made.
 */
public final class Prober implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Prober.class);
    private static final Duration WHILE_POLLING = Duration.ofMillis(150);
    private static final Duration WHILE_UNREACHABLE = Duration.ofMillis(500);
    private static final Duration WHILE_LACKING = Duration.ofSeconds(2);
    private static final Duration AT_REST = Duration.ofSeconds(10);

    /** Several round trips to the furthest replica. */
    private static final Duration SILENCE = Duration.ofMillis(500);

    /** Longer than most elections. A shard whose leader has been silent for so long may have removed this node. */
    private static final Duration FORSAKEN = Duration.ofMillis(1500);

    private static final int TIMEOUTS_BEFORE_REDIAL = 2;

    private final RaftPeerId self;
    private final RaftPeerId peer;
    private final Collection<ShardGuard> guards;
    private final Peer connections;
    private final Semaphore doubts = new Semaphore(0);
    private final Map<ShardGuard, CompletableFuture<Boolean>> inquiries = new ConcurrentHashMap<>();
    private final Map<ShardGuard, Replacement> news = new ConcurrentHashMap<>();
    private final Set<ShardGuard> lacking = ConcurrentHashMap.newKeySet();
    private final Thread thread;
    private final Set<Class<?>> loggedCauses = new HashSet<>();
    private int timeouts;
    private volatile boolean reachable;

    /** When the first question since the peer's last answer was asked. */
    private volatile @Nullable Long awaitedNanos;

    private volatile long askedNanos = System.nanoTime();
    private volatile boolean closed;

    Prober(String self, String peer, Collection<ShardGuard> guards, Peer connections) {
        this.self = RaftPeerId.valueOf(self);
        this.peer = RaftPeerId.valueOf(peer);
        this.guards = guards;
        this.connections = connections;
        this.thread = Watcher.start("probe-" + peer, this::run);
    }

    public boolean isReachable() {
        return reachable;
    }

    /** Whether its last answer said that it is no copy of all of a shard, as while it refills. */
    public boolean lacksPartOf(ShardGuard shard) {
        return lacking.contains(shard);
    }

    /** Whether it has left a question unanswered. It is asked often while any shard is without a leader. */
    public boolean isSilent() {
        Long sinceNanos = awaitedNanos;
        return sinceNanos != null && System.nanoTime() - sinceNanos >= SILENCE.toNanos();
    }

    /** Asks at once, unless it has just done so. */
    public void askSoon() {
        if (System.nanoTime() - askedNanos >= WHILE_UNREACHABLE.toNanos()) {
            doubts.release();
        }
    }

    /** Asks at once, and takes the peer for unreachable until it answers. */
    public void doubt() {
        reachable = false;
        doubts.release();
    }

    /** Asks at once, and says whether the peer answers within this time. */
    public boolean answersWithin(Duration limit) throws InterruptedException {
        long startNanos = System.nanoTime();
        doubt();
        while (!reachable && System.nanoTime() - startNanos < limit.toNanos()) {
            Thread.sleep(WHILE_POLLING);
        }
        return reachable;
    }

    /** Asks at once whether the peer has all of a shard, on a disk that works. It goes on asking until the peer answers. */
    public CompletableFuture<Boolean> askIfWhole(ShardGuard shard) {
        CompletableFuture<Boolean> answer = inquiries.computeIfAbsent(shard, _ -> new CompletableFuture<>());
        doubts.release();
        return answer;
    }

    /** Tells the peer of a replacement at once, or as soon as it answers. */
    public void tell(ShardGuard shard, Replacement begun) {
        news.put(shard, begun);
        doubts.release();
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
    }

    private void run() throws InterruptedException {
        while (!closed) {
            askedNanos = System.nanoTime();
            probeShards();
            rest();
            doubts.drainPermits();
        }
    }

    private void rest() throws InterruptedException {
        long startNanos = System.nanoTime();
        for (long leftNanos = pause().toNanos();
                leftNanos > 0;
                leftNanos = startNanos + pause().toNanos() - System.nanoTime()) {
            if (doubts.tryAcquire(Math.min(leftNanos, WHILE_UNREACHABLE.toNanos()), TimeUnit.NANOSECONDS)) {
                return;
            }
        }
    }

    private boolean lacksALeader() {
        return guards.stream().anyMatch(ShardGuard::lacksLeader);
    }

    private Duration pause() {
        if (guards.stream().anyMatch(guard -> guard.stage() == Gate.Stage.POLLING)) {
            return WHILE_POLLING;
        }
        boolean open = guards.stream().allMatch(guard -> guard.stage() == Gate.Stage.OPEN);
        if (!open || !reachable || lacksALeader()) {
            return WHILE_UNREACHABLE;
        }
        return lacking.isEmpty() ? AT_REST : WHILE_LACKING;
    }

    private void probeShards() throws InterruptedException {
        try {
            List<ShardGuard> waiting =
                    guards.stream().filter(this::awaitsAnswer).toList();
            // An election needs the processors more than all shards need asking.
            probe(
                    waiting.isEmpty()
                            ? guards.stream()
                                    .limit(lacksALeader() ? 1 : guards.size())
                                    .toList()
                            : waiting);
            connections.prepareToLead();
            timeouts = 0;
            reachable = true;
            loggedCauses.clear();
        } catch (IOException | StatusRuntimeException e) {
            Throwable cause = Throwables.getRootCause(e);
            if (!closed && loggedCauses.add(cause.getClass())) {
                LOG.warn("Replica {} does not answer: {}", peer, cause.getMessage());
            }
            reachable = false;
            boolean timedOut = Status.fromThrowable(e).getCode() == Status.Code.DEADLINE_EXCEEDED;
            timeouts = connections.seemsToWork() ? 0 : timeouts + 1;
            if (!closed && (!timedOut || timeouts >= TIMEOUTS_BEFORE_REDIAL)) {
                timeouts = 0;
                connections.redial();
            }
        }
    }

    private boolean awaitsAnswer(ShardGuard guard) {
        return guard.stage() != Gate.Stage.OPEN
                || inquiries.containsKey(guard)
                || news.containsKey(guard)
                || (guard.lacksLeader() && guard.overdueSilence().compareTo(FORSAKEN) > 0);
    }

    /** If the first is answered, the rest go at once: one by one, many shards would take many seconds. */
    private void probe(List<ShardGuard> shards) throws IOException, InterruptedException {
        awaitedNanos = Objects.requireNonNullElseGet(awaitedNanos, System::nanoTime);
        probe(shards.getFirst());
        awaitedNanos = null;
        List<Callable<Void>> rest = shards.stream()
                .skip(1)
                .<Callable<Void>>map(guard -> () -> {
                    probe(guard);
                    return null;
                })
                .toList();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Void> probed : threads.invokeAll(rest)) {
                probed.get();
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException unchecked) {
                throw unchecked;
            }
            throw new IOException(e.getCause());
        }
    }

    private void probe(ShardGuard guard) throws IOException {
        Poll.Question question = guard.question();
        CompletableFuture<Boolean> inquiry = inquiries.get(guard);
        Replacement begun = news.get(guard);
        RequestVoteRequestProto probe =
                Messages.probe(self, peer, guard.folder().groupId(), question.fenceTerm());
        RequestVoteReplyProto answer =
                connections.call().requestVote(begun == null ? probe : Messages.withReplacement(probe, begun));
        if (begun != null) {
            news.remove(guard, begun);
        }
        if (Messages.isFromWholeReplica(answer)) {
            lacking.remove(guard);
        } else {
            lacking.add(guard);
        }
        if (inquiry != null) {
            inquiries.remove(guard);
            inquiry.complete(answer.getServerReply().getSuccess() && Messages.isFromWholeReplica(answer));
        }
        guard.hear(peer.toString(), question, answer);
    }
}
