package org.tamberlane.escrow.quorum;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.FeedPosition;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Outbox;
import org.tamberlane.escrow.message.QuorumMessage.Embargo;
import org.tamberlane.escrow.message.QuorumMessage.EmbargoNoted;
import org.tamberlane.escrow.message.QuorumMessage.Forward;
import org.tamberlane.escrow.message.QuorumMessage.PermitQuery;
import org.tamberlane.escrow.message.QuorumMessage.PermitVote.Route;
import org.tamberlane.escrow.message.QuorumMessage.Return;
import org.tamberlane.escrow.message.Stops;

/**
 * What every replica of a shard does, whoever leads: it votes on brokers' permits, spreads the embargoes for the edits that
 * it takes, and passes brokers' other messages to the leader. It needs neither the log, the disk nor the books. One thread
 * calls it, with each message and with a tick every {@link #TICK_NANOS}. But only an {@link EmbargoNoted} concerns this node's
 * own edits, so another thread may bring all other messages, and then no vote waits for those edits.
 */
public final class ReplicaEndpoint {
    public static final long TICK_NANOS = 100 * Terms.NANOS_PER_MILLI;

    /** Beyond so many embargoes, a tick repeats only those that are due. Most edits have ended by then. */
    private static final int CROWD = 32;

    private static final long REPEAT_NANOS = 350 * Terms.NANOS_PER_MILLI;

    static {
        long tripNanos = Terms.ROUND_TRIP_MILLIS * Terms.NANOS_PER_MILLI;
        Terms.requireWithin(
                "a fresh note",
                EmbargoBoard.MARGIN_NANOS,
                REPEAT_NANOS,
                TICK_NANOS,
                tripNanos,
                Attendance.SILENCE_NANOS);
    }

    private final int shard;
    private final String self;
    private final Supplier<ReplicaView> view;
    private final Outbox links;
    private final Outbox ownLeader;
    private final EmbargoBoard board;
    private final Map<Long, PendingEmbargo> pendingById = new LinkedHashMap<>();
    private final Attendance attendance;
    private final NewestMembers members = new NewestMembers();
    private final long rollCallId;
    private long nextEmbargoId;

    /** For a replica that shares its {@link Attendance} with no other. */
    public ReplicaEndpoint(
            int shard,
            String self,
            Supplier<ReplicaView> view,
            Outbox links,
            Outbox ownLeader,
            RandomGenerator random,
            long startNanos) {
        this(shard, self, view, links, ownLeader, new Attendance(startNanos), random, startNanos);
    }

    /**
     * @param links reaches a replica by its name, and any sender by the name that its message came with
     * @param ownLeader takes a sender's message while this replica leads
     * @param attendance one of the endpoints that share it must tick always, and the others while they have embargoes
     * @param startNanos any time since this replica's last process ended
     */
    public ReplicaEndpoint(
            int shard,
            String self,
            Supplier<ReplicaView> view,
            Outbox links,
            Outbox ownLeader,
            Attendance attendance,
            RandomGenerator random,
            long startNanos) {
        this.attendance = attendance;
        this.shard = shard;
        this.self = self;
        this.view = view;
        this.links = links;
        this.ownLeader = ownLeader;
        this.board = new EmbargoBoard(startNanos);
        this.rollCallId = random.nextLong();
        this.nextEmbargoId = rollCallId + 1;
    }

    /** A replica that answers one of this one's messages must come under its own name. */
    public void receive(String peer, Message message, long nowNanos) {
        switch (message) {
            case PermitQuery query -> {
                ReplicaView now = view.get();
                members.hear(now.logged(), nowNanos);
                if (isSole(now)) {
                    members.hear(query.newest(), nowNanos);
                }
                links.send(peer, board.vote(query, now, route(now), nowNanos));
            }
            case Embargo embargo -> links.send(peer, note(embargo, nowNanos));
            case EmbargoNoted note -> {
                attendance.hear(peer, nowNanos);
                PendingEmbargo pending = pendingById.get(note.id());
                if (pending != null) {
                    hear(pending, peer, note, nowNanos);
                }
            }
            case Forward forward -> ownLeader.send(Forwarding.peer(peer, forward.broker()), forward.message());
            case Return answer -> links.send(answer.broker(), answer.message());
            default -> passToLeader(peer, message);
        }
    }

    public boolean hasPendingEmbargoes() {
        return !pendingById.isEmpty();
    }

    public void tick(long nowNanos) {
        attendance.tick(nowNanos);
        callRoll(nowNanos);
        for (PendingEmbargo pending : List.copyOf(pendingById.values())) {
            pending.tick(nowNanos);
            if (!isCrowded() || !pending.wasToldWithin(REPEAT_NANOS, nowNanos)) {
                spread(pending, nowNanos);
            }
        }
    }

    /**
     * Tells every replica of an edit, until it is settled or abandoned.
     *
     * @param urgent bidding for it is to stop at once, and not only within a permit
     */
    public PendingEmbargo embargo(EditScope scope, boolean urgent, long nowNanos) {
        PendingEmbargo pending = prepare(scope, urgent, nowNanos);
        spread(pending, nowNanos);
        return pending;
    }

    /** An embargo that no replica has been told of yet. */
    PendingEmbargo prepare(EditScope scope, boolean urgent, long nowNanos) {
        var pending = new PendingEmbargo(shard, self, nextEmbargoId++, scope, urgent, attendance, nowNanos);
        pendingById.put(pending.id(), pending);
        return pending;
    }

    /** The edit has turned out to recall its campaign's money, so bidding for that may as well stop at once. */
    void makeUrgent(PendingEmbargo pending, long nowNanos) {
        if (pending.makeUrgent()) {
            spread(pending, nowNanos);
        }
    }

    boolean mustRefuse(PendingEmbargo pending, long nowNanos) {
        // In an election the survivors are few and busy, and an edit must outlast it.
        return lacksMajority(pending, nowNanos)
                || pending.isUnheard(nowNanos)
                || (pending.isAloneAtDeadline(nowNanos) && view.get().leader() != null);
    }

    /** In an outage that Raft has noticed too, it does so from the start. */
    boolean lacksMajority(PendingEmbargo pending, long nowNanos) {
        return pending.lacksMajority(nowNanos)
                || (pending.isMajoritySilentFor(Attendance.OUTAGE_NANOS, nowNanos)
                        && view.get().leader() == null);
    }

    /** Whether it takes itself for the only member, though a broker knows of a later list. Its disk is then an old one. */
    boolean isFormerSoleMember() {
        ReplicaView now = view.get();
        return isSole(now) && members.hasSuperseded(now.logged());
    }

    private boolean isSole(ReplicaView now) {
        return now.members().equals(List.of(self));
    }

    boolean isSelf(@Nullable String replica) {
        return self.equals(replica);
    }

    ReplicaView view() {
        return view.get();
    }

    /** The edit is committed, so the embargo no longer concerns a broker that has come this far. */
    public void settle(PendingEmbargo pending, FeedPosition position, long nowNanos) {
        pending.settle(position, nowNanos);
        spread(pending, nowNanos);
    }

    /** The edit may yet commit, so an embargo that a majority has is left to run out. Any other promises nothing. */
    public void abandon(PendingEmbargo pending, long nowNanos) {
        if (pending.isNoted()) {
            pendingById.remove(pending.id());
        } else {
            settle(pending, FeedPosition.START, nowNanos);
        }
    }

    /** Asks with an embargo that concerns no broker, which every release answers. */
    private void callRoll(long nowNanos) {
        var call = new Embargo(
                shard, rollCallId, nowNanos, Embargo.NO_CAMPAIGN, true, FeedPosition.START, false, Stops.EVERYTHING);
        attendance.hear(self, nowNanos);
        for (String replica : board.everyMember(view.get(), nowNanos)) {
            if (!replica.equals(self)) {
                attendance.ask(replica, nowNanos);
                links.send(replica, call);
            }
        }
    }

    private boolean isCrowded() {
        return pendingById.size() > CROWD;
    }

    private void spread(PendingEmbargo pending, long nowNanos) {
        Embargo embargo = pending.tell(nowNanos);
        if (pending.needsTelling(self, nowNanos)) {
            attendance.hear(self, nowNanos);
            hear(pending, self, note(embargo, nowNanos), nowNanos);
        }
        boolean allKnow = true;
        for (String replica : board.everyMember(view.get(), nowNanos)) {
            if (!replica.equals(self) && pending.needsTelling(replica, nowNanos)) {
                allKnow = false;
                // A lost replica keeps settled embargoes pending for seconds, and is told when it is back.
                if (embargo.settledAt() == null || !isCrowded() || attendance.isAnswering(replica, nowNanos)) {
                    links.send(replica, embargo);
                }
            }
        }
        if (allKnow && embargo.settledAt() != null) {
            pendingById.remove(pending.id());
        }
    }

    private void hear(PendingEmbargo pending, String replica, EmbargoNoted note, long nowNanos) {
        members.hear(note.logged(), nowNanos);
        pending.hear(replica, note, members.required(note.memberLists(), note.logged()), nowNanos);
    }

    private EmbargoNoted note(Embargo embargo, long nowNanos) {
        long sinceNanos = board.note(embargo, nowNanos);
        ReplicaView now = view.get();
        return new EmbargoNoted(
                shard,
                embargo.id(),
                embargo.sentNanos(),
                embargo.settledAt() != null,
                board.memberLists(now, nowNanos),
                sinceNanos,
                now.gated(),
                nowNanos - sinceNanos,
                now.logged());
    }

    private void passToLeader(String broker, Message message) {
        String leader = view.get().leader();
        if (self.equals(leader)) {
            ownLeader.send(broker, message);
        } else if (leader != null) {
            links.send(leader, new Forward(shard, broker, message));
        }
    }

    private Route route(ReplicaView now) {
        if (now.leader() == null) {
            return Route.NONE;
        }
        return self.equals(now.leader()) ? Route.LEADS : Route.FORWARDS;
    }
}
