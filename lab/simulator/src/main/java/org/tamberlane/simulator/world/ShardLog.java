package org.tamberlane.simulator.world;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.Books;
import org.tamberlane.books.WinRow;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;

/**
 * A model of one shard's Raft group. A leader's entries commit in order, a quorum's round trip later, while it reaches
 * a majority. Otherwise a replica that does is elected after a time-out, and any prefix of the old leader's uncommitted
 * entries survives. The old leader goes on believing in itself until it meets the new one.
 */
public final class ShardLog {
    private static final long CHECK_MILLIS = 100;

    private record Appended(List<Command> entry, long durableNanos, boolean fromAdmin) {}

    private final World world;
    private final int shard;
    private final Deque<Appended> uncommitted = new ArrayDeque<>();
    private final Deque<Command> submitted = new ArrayDeque<>();
    private final Replicas replicas = new Replicas();
    private @Nullable LedgerNode leader;
    private long term;
    private long electionMillis;
    private long diskMillis = 2;

    ShardLog(World world, int shard) {
        this.world = world;
        this.shard = shard;
        world.scheduler().every(0, CHECK_MILLIS, this::check);
    }

    /** The books as of the last commit. A change of leader may replace the object. */
    public Books books() {
        return replicas.leading();
    }

    public Replicas replicas() {
        return replicas;
    }

    public Optional<LedgerNode> leader() {
        return Optional.ofNullable(leader);
    }

    /** How long an entry takes to reach the disks. */
    public void setDiskMillis(long millis) {
        diskMillis = millis;
    }

    /** Commits a command, in the order of these calls, as a client that retries would. */
    public void submit(Command command) {
        submitted.add(command);
        if (leader != null) {
            enqueue(leader, List.of(command), true);
        }
    }

    public boolean hasCommittedAllSubmitted() {
        return submitted.isEmpty();
    }

    void append(long leaderTerm, List<Command> entry) {
        if (leader != null && leaderTerm == term && !entry.isEmpty()) {
            enqueue(leader, entry, false);
        }
    }

    boolean forward(LedgerNode from, Command command) {
        boolean reached =
                leader != null && leader.isRunning() && world.network().connects(from, leader);
        if (reached) {
            append(term, List.of(command));
        }
        return reached;
    }

    private void enqueue(LedgerNode from, List<Command> entry, boolean fromAdmin) {
        long[] oneWay = world.ledgers().stream()
                .mapToLong(to -> world.network().oneWayNanos(from, to))
                .sorted()
                .toArray();
        long delayNanos = 2 * oneWay[oneWay.length / 2] + diskMillis * Scheduler.NANOS_PER_MILLI;
        uncommitted.add(new Appended(entry, world.scheduler().nanos() + delayNanos, fromAdmin));
        world.scheduler().afterNanos(delayNanos, this::commitDurable);
    }

    private void commitDurable() {
        if (leader != null && canCommit(leader)) {
            while (!uncommitted.isEmpty()
                    && uncommitted.getFirst().durableNanos <= world.scheduler().nanos()) {
                leader.applied(shard, commit(uncommitted.remove()));
            }
        }
    }

    private List<Result> commit(Appended appended) {
        if (appended.fromAdmin) {
            submitted.remove();
        }
        List<WinRow> wins = new ArrayList<>();
        List<Result> results = replicas.apply(appended.entry, wins::add);
        world.observers.forEach(observer -> observer.committed(shard, appended.entry, results, wins, books()));
        return results;
    }

    private void check() {
        long now = world.scheduler().millis();
        if (leader != null && canCommit(leader)) {
            electionMillis = now + world.random().nextLong(1_000, 3_000);
            commitDurable();
            for (LedgerNode other : world.ledgers()) {
                if (!other.leads(shard, term)
                        && other.isRunning()
                        && world.network().connects(other, leader)) {
                    other.stepDown(shard);
                }
            }
        } else if (now >= electionMillis) {
            List<LedgerNode> candidates =
                    world.ledgers().stream().filter(this::reachesMajority).toList();
            if (!candidates.isEmpty()) {
                elect(candidates.get(world.random().nextInt(candidates.size())));
            }
        }
    }

    private void elect(LedgerNode elected) {
        for (int surviving = world.random().nextInt(uncommitted.size() + 1); surviving > 0; surviving--) {
            commit(uncommitted.remove());
        }
        uncommitted.clear();
        replicas.handOver();
        leader = elected;
        elected.lead(shard, ++term, books());
        world.ledgers().stream().filter(Node::isRunning).forEach(replica -> replica.reportWallTime(this));
        submitted.forEach(command -> enqueue(elected, List.of(command), true));
    }

    private boolean canCommit(LedgerNode node) {
        return node.leads(shard, term) && reachesMajority(node);
    }

    private boolean reachesMajority(LedgerNode node) {
        int reached = 0;
        for (LedgerNode other : world.ledgers()) {
            reached += other.isRunning() && world.network().connects(node, other) ? 1 : 0;
        }
        return node.isRunning() && reached > world.ledgers().size() / 2;
    }
}
