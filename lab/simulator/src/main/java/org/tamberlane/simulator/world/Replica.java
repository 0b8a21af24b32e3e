package org.tamberlane.simulator.world;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.leader.DateWait;
import org.tamberlane.books.leader.Leader;
import org.tamberlane.books.pacing.DemandPacer;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.quorum.Forwarding;
import org.tamberlane.escrow.quorum.ReplicaEndpoint;
import org.tamberlane.escrow.quorum.ReplicaView;

/**
 * One process's part in one shard. The real {@link ReplicaEndpoint} takes its messages, and the real {@link Leader} runs
 * while it believes that it leads.
 */
final class Replica {
    private static final long WALL_TIME_MILLIS = 1_000;
    private static final long WALL_TIME_RETRY_MILLIS = 200;

    final ShardLog log;
    final ReplicaEndpoint endpoint;

    private final World world;
    private final LedgerNode node;
    private final BooksSettings settings;

    private final Deque<Runnable> heldEdits = new ArrayDeque<>();

    private @Nullable Leader leader;
    private long term;
    private long nextEndpointTickMillis;
    private long nextWallTimeMillis;

    Replica(World world, LedgerNode node, ShardLog log, BooksSettings settings) {
        this.world = world;
        this.node = node;
        this.log = log;
        this.settings = settings;

        endpoint = new ReplicaEndpoint(
                log.number(),
                node.name(),
                this::view,
                node::send,
                this::toOwnLeader,
                world.random().split(),
                node.clockNanos());
    }

    void lead(long newTerm, Books books) {
        term = newTerm;
        leader = new Leader(
                books, new DemandPacer(books.estimator()), Forwarding.answering(node::send), node.clockNanos());
    }

    long term() {
        return term;
    }

    boolean leads(long someTerm) {
        return leader != null && term == someTerm;
    }

    /** It has heard from the leader of this term. */
    void follow(long leadersTerm) {
        if (leadersTerm > term) {
            term = leadersTerm;
            leader = null;
            heldEdits.clear();
            nextWallTimeMillis = 0;
        }
    }

    void receive(String peer, Message message) {
        endpoint.receive(peer, message, node.clockNanos());
    }

    /** Appends an admin's command, once the leader lets it go. */
    void admit(long leadersTerm, Command command, Consumer<List<Result>> onCommit) {
        Runnable append = () -> log.append(leadersTerm, List.of(command), onCommit);
        if (leader != null
                && !DateWait.lets(command)
                && (leader.holdsEditsAt(node.readClocks()) || !heldEdits.isEmpty())) {
            heldEdits.add(append);
        } else {
            append.run();
        }
    }

    void tick() {
        long now = world.scheduler().millis();
        if (now >= nextEndpointTickMillis) {
            nextEndpointTickMillis = now + ReplicaEndpoint.TICK_NANOS / Scheduler.NANOS_PER_MILLI;
            endpoint.tick(node.clockNanos());
        }
        if (now >= nextWallTimeMillis) {
            nextWallTimeMillis = now
                    + (reportWallTime()
                            ? WALL_TIME_MILLIS - Math.floorMod(node.wallMillis(), WALL_TIME_MILLIS)
                            : WALL_TIME_RETRY_MILLIS);
        }
        Leader leading = leader;
        if (leading == null) {
            return;
        }
        if (!leading.holdsEditsAt(node.readClocks())) {
            while (!heldEdits.isEmpty()) {
                heldEdits.remove().run();
            }
        }
        List<Command> entry = leading.poll(node.clockNanos());
        if (!entry.isEmpty()) {
            log.append(term, entry, results -> leading.applied(results, node.clockNanos()));
        }
    }

    /** Itself while it believes that it leads, or the leader while it has a link to that. */
    @Nullable
    LedgerNode leaderInReach() {
        if (leader != null) {
            return node;
        }
        return log.leader()
                .filter(other -> other.isRunning()
                        && other.replica(log.number()).leads(term)
                        && world.network().connects(node, other))
                .orElse(null);
    }

    private ReplicaView view() {
        LedgerNode reached = leaderInReach();
        return new ReplicaView(term, reached == null ? null : reached.name(), log.members(), false);
    }

    private void toOwnLeader(String peer, Message message) {
        if (leader != null) {
            leader.receive(peer, message);
        }
    }

    /** Says whether there was a leader to send it to. */
    private boolean reportWallTime() {
        LedgerNode target = node.isMuted() && leader == null ? null : leaderInReach();
        if (target != null) {
            Objects.requireNonNull(target.replica(log.number()).leader)
                    .report(new TimeCommand.WallTime(
                            node.name(),
                            node.readClocks(),
                            log.books().reports().wallMillis(),
                            log.members(),
                            settings));
        }
        return target != null;
    }
}
