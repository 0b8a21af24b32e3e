package org.tamberlane.ledger.shard;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.consensus.Replica;
import org.tamberlane.consensus.ReplicatedLog;
import org.tamberlane.escrow.message.LoggedMembers;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.QuorumMessage;
import org.tamberlane.escrow.quorum.Attendance;
import org.tamberlane.escrow.quorum.EditScope;
import org.tamberlane.escrow.quorum.PendingEdit;
import org.tamberlane.escrow.quorum.ReplicaEndpoint;
import org.tamberlane.escrow.quorum.ReplicaView;
import org.tamberlane.ledger.link.Inbound;
import org.tamberlane.ledger.link.Peers;
import org.tamberlane.node.Node;
import org.tamberlane.node.config.LedgerConfig;

/**
 * Gives a shard's {@link ReplicaEndpoint} its links and its clock. Votes are answered on the links' thread, and never
 * wait for the books' lock, the disk or this node's edits, which have a thread of their own. Safe for any thread.
 */
public final class ShardEndpoint {
    /** Several times the longest that a leader leaves between messages. */
    private static final Duration LEADER_SILENCE = Duration.ofMillis(500);

    /** Embargoes that follow each other more closely leave together, as each write to a link costs both ends a system call. */
    private static final Duration EMBARGO_GAP = Duration.ofMillis(25);

    /** For the time limits of edits, and changes of leader. Answers advance them sooner. */
    private static final Duration EDIT_CHECK = Duration.ofNanos(PendingEdit.CHECK_NANOS);

    private static final long VIEW_NANOS = Duration.ofMillis(1).toNanos();

    private record Viewed(ReplicaView view, long nanos) {}

    private record Awaited(CompletableFuture<Void> done, BlockingEdit edit) {}

    private final String self;
    private final Replica<?> replica;
    private final ReplicatedLog<?> log;
    private final Peers peers;
    private final ReplicaEndpoint endpoint;
    private final ScheduledExecutorService thread;
    private final Batcher<Awaited> awaited;

    private final Executor edits;

    /** The first shard's ticks keep the node's attendance while there are no edits. */
    private final boolean callsRoll;

    private volatile @Nullable Viewed viewed;
    private boolean isTicking;

    /**
     * @param edits runs one task at a time, in order
     * @param startNanos when this process took the data folder
     */
    public ShardEndpoint(
            Node<LedgerConfig> node,
            int shard,
            Replica<?> replica,
            ShardLeader leader,
            Peers peers,
            Inbound inbound,
            Attendance attendance,
            Executor edits,
            long startNanos) {
        this.self = node.self().name();
        this.replica = replica;
        this.log = replica.log(shard);
        this.peers = peers;
        this.edits = edits;
        this.awaited = new Batcher<>(node.links().thread(), EDIT_CHECK, this::advance);
        var embargoes =
                new Batcher<Runnable>(node.links().thread(), EMBARGO_GAP, sends -> sends.forEach(Runnable::run));
        this.endpoint = new ReplicaEndpoint(
                shard,
                self,
                this::recentView,
                (peer, message) -> {
                    if (message instanceof QuorumMessage.Embargo) {
                        embargoes.add(() -> peers.send(peer, message));
                    } else if (peers.isConnected(peer)) {
                        peers.send(peer, message);
                    } else {
                        inbound.send(peer, message);
                    }
                },
                leader::receive,
                attendance,
                new SecureRandom(),
                startNanos);
        this.thread = node.links().thread();
        this.callsRoll = shard == 0;
    }

    /** Begins to tick, once answers can be delivered. */
    public void start() {
        run(_ -> {});
    }

    public void receive(String peer, Message message) {
        if (message instanceof QuorumMessage.EmbargoNoted) {
            run(nowNanos -> endpoint.receive(peer, message, nowNanos));
        } else {
            endpoint.receive(peer, message, System.nanoTime());
        }
    }

    /** The edit shares the endpoint's state, so make it and use it only through {@link #run}. */
    PendingEdit begin(EditScope scope, Runnable onProgress, long nowNanos) {
        return new PendingEdit(endpoint, scope, onProgress, nowNanos);
    }

    /** Queues a step for the edits' thread. It gets the present time, so that notes which queue behind it are not missed. */
    void run(LongConsumer step) {
        long nowNanos = System.nanoTime();
        edits.execute(() -> {
            try {
                step.accept(nowNanos);
            } finally {
                tickIfNeeded();
            }
        });
    }

    /** Looks at the edit every so often, until its caller has been answered. */
    void advanceUntil(CompletableFuture<Void> done, BlockingEdit edit) {
        if (!done.isDone() && !awaited.add(new Awaited(done, edit))) {
            done.completeExceptionally(new UnavailableException("this node is stopping"));
        }
    }

    private void advance(List<Awaited> waiting) {
        run(nowNanos -> waiting.forEach(each -> {
            each.edit.advance(nowNanos);
            advanceUntil(each.done, each.edit);
        }));
    }

    /** The leader's name, if it is this replica or this replica hears it and has a link to it. */
    @Nullable
    String leaderInReach() {
        return recentView().leader();
    }

    /** It comes by way of the links' thread, so that a pause of either thread shows. */
    private void tick() {
        run(nowNanos -> {
            isTicking = false;
            endpoint.tick(nowNanos);
        });
    }

    private void tickIfNeeded() {
        if (!isTicking && (callsRoll || endpoint.hasPendingEmbargoes())) {
            long waitNanos = ReplicaEndpoint.TICK_NANOS - Math.floorMod(System.nanoTime(), ReplicaEndpoint.TICK_NANOS);
            isTicking = Batcher.schedule(thread, this::tick, waitNanos);
        }
    }

    /** Every note and every look at a waiting edit needs one. */
    private ReplicaView recentView() {
        long nowNanos = System.nanoTime();
        Viewed last = viewed;
        if (last == null || nowNanos - last.nanos > VIEW_NANOS) {
            last = new Viewed(view(), nowNanos);
            viewed = last;
        }
        return last.view;
    }

    private ReplicaView view() {
        long term = log.term();
        List<String> members = log.members();
        if (log.electedTerm().isPresent()) {
            return new ReplicaView(term, self, members, log.diskHangs(), logged());
        }
        if (log.overdueSilence().compareTo(LEADER_SILENCE.dividedBy(2)) > 0) {
            replica.askSoon(members);
        }
        String leader = log.leader();
        boolean reached = leader != null
                && peers.isConnected(leader)
                && log.leaderSilence().compareTo(LEADER_SILENCE) < 0;
        boolean gated = log.isPolling() || log.diskHangs() || (!reached && replica.isCutOffFrom(members));
        return new ReplicaView(term, reached ? leader : null, log.hasCaughtUp() ? members : List.of(), gated, logged());
    }

    private @Nullable LoggedMembers logged() {
        OptionalLong epoch = log.epoch();
        // First, or an entry that is about to be replaced could pass for committed.
        long committedIndex = log.committedIndex();
        ReplicatedLog.MemberList last = log.lastMemberList();
        return epoch.isEmpty() || last.index() < 0 || !log.hasCaughtUp()
                ? null
                : new LoggedMembers(
                        epoch.getAsLong(),
                        last.index(),
                        last.names(),
                        !last.isJoint() && last.index() <= committedIndex,
                        last.names().size() > 1 ? List.of() : peers.listed());
    }
}
