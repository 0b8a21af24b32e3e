package org.tamberlane.simulator.world;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.LeaseCommand;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.message.FeedPosition;

/**
 * A model of one shard's Raft group. A leader's entries commit in order, a quorum's round trip later, while it has links
 * both ways to a majority. Otherwise a replica that has is elected after a time-out, and any prefix of the old leader's
 * uncommitted entries survives. The old leader goes on believing in itself until it hears the new one.
 */
public final class ShardLog {
    public static final long USUAL_DISK_MILLIS = 2;

    private static final long HEARTBEAT_MILLIS = 100;

    private record Appended(List<Command> entry, long durableMillis, Consumer<List<Result>> onCommit) {}

    private final World world;
    private final int number;
    private final List<String> members;
    private final Deque<Appended> uncommitted = new ArrayDeque<>();
    private final ShardStore store = new ShardStore();
    private @Nullable LedgerNode leader;
    private long term;
    private long electionMillis;
    private long diskMillis = USUAL_DISK_MILLIS;
    private long nanosPerNotice;
    private long busyUntilNanos;
    private boolean awaitsRestore;

    ShardLog(World world, int number) {
        this.world = world;
        this.number = number;
        members = world.ledgers().stream().map(Node::name).toList();
        world.scheduler().every(0, HEARTBEAT_MILLIS, this::heartbeat);
    }

    public int number() {
        return number;
    }

    /** As of the last commit. A change of leader may replace the object. */
    public Books books() {
        return store.books();
    }

    public ShardStore store() {
        return store;
    }

    /** The last to be elected, which may since have failed. */
    public Optional<LedgerNode> leader() {
        return Optional.ofNullable(leader);
    }

    /** How long an entry takes to reach the disks. */
    public void setDiskMillis(long millis) {
        diskMillis = millis;
    }

    /** From now on the replicas work on one entry at a time, and all that it holds takes {@link Work its time}. */
    public void commitNoticesAt(long perSecond) {
        nanosPerNotice = 1_000 * Scheduler.NANOS_PER_MILLI / perSecond;
    }

    /** Appends a command that arrives at the leader now. It is lost if that leader is. */
    public void submit(Command command) {
        append(term, List.of(command), _ -> {});
    }

    /** Logs the steps of a long time in which nothing else happened. Every node must be down. */
    public void age(Duration time) {
        uncommitted.clear();
        for (long hour = 0; hour < time.toHours(); hour++) {
            long fromMillis = books().state().timeline().ledgerMillis();
            commit(LongStream.range(0, 3_600)
                    .<Command>mapToObj(second -> new TimeCommand.Step(fromMillis + second * 1_000, 1_000))
                    .toList());
        }
    }

    /** Founds the group anew on a backup. Every node must be down. */
    public void restore(ShardStore.Backup backup) {
        uncommitted.clear();
        store.restore(backup);
        term = 0;
        awaitsRestore = true;
    }

    List<String> members() {
        return members;
    }

    /** {@code onCommit} runs if the entry commits while its leader still leads. */
    void append(long leadersTerm, List<Command> entry, Consumer<List<Result>> onCommit) {
        if (leader != null && leadersTerm == term && leader.replica(number).leads(term)) {
            long delayMillis = workMillis(entry) + quorumRoundTripMillis(leader) + diskMillis;
            uncommitted.add(new Appended(entry, world.scheduler().millis() + delayMillis, onCommit));
            world.scheduler().after(delayMillis, this::commitDurable);
        }
    }

    /** Carries a command from one replica to another that leads, and word of its commit back. Either may be lost. */
    void forward(
            LedgerNode from,
            LedgerNode to,
            long leadersTerm,
            Command command,
            BiConsumer<Result, FeedPosition> onCommit) {
        long oneWayMillis = from.equals(to) ? 0 : world.network().oneWayMillis(from, to);
        Replica sender = from.replica(number);
        Consumer<List<Result>> answer = results -> {
            if (world.network().carries(to, from) && from.replica(number).equals(sender)) {
                FeedPosition position = books().state().feedPosition();
                from.runAfter(oneWayMillis, () -> onCommit.accept(results.getFirst(), position));
            }
        };
        world.scheduler().after(oneWayMillis, () -> {
            if (to.isRunning()) {
                to.replica(number).admit(leadersTerm, command, answer);
            }
        });
    }

    /** How long until the replicas have worked through this entry and those before it. */
    private long workMillis(List<Command> entry) {
        long nowNanos = world.scheduler().nanos();
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos);
        for (Command command : entry) {
            busyUntilNanos += switch (command) {
                case NoticeCommand.Settle settle -> Work.nanos(settle.notices(), nanosPerNotice);
                case LeaseCommand.Renew renew -> Work.nanos(renew.renewal(), nanosPerNotice);
                case NoticeCommand.Keep keep -> Work.nanos(keep.claims(), nanosPerNotice);
                default -> 0;
            };
        }
        return (busyUntilNanos - nowNanos) / Scheduler.NANOS_PER_MILLI;
    }

    private void commitDurable() {
        if (leader != null && canCommit(leader)) {
            while (!uncommitted.isEmpty()
                    && uncommitted.getFirst().durableMillis <= world.scheduler().millis()) {
                Appended appended = uncommitted.remove();
                appended.onCommit.accept(commit(appended.entry));
            }
        }
    }

    /** A doubt of the date can end and return within an entry, so while it lasts the observers see each command by itself. */
    private List<Result> commit(List<Command> entry) {
        store.log(entry);
        List<Result> results = new ArrayList<>();
        while (results.size() < entry.size() - 1 && books().state().timeline().doubtsDate()) {
            results.addAll(applyAndShow(List.of(entry.get(results.size()))));
        }
        results.addAll(applyAndShow(entry.subList(results.size(), entry.size())));
        return results;
    }

    private List<Result> applyAndShow(List<Command> commands) {
        List<WinRow> wins = new ArrayList<>();
        List<Result> results = store.apply(commands, wins);
        world.observers.forEach(observer -> observer.committed(number, commands, results, wins, books()));
        return results;
    }

    private void heartbeat() {
        long now = world.scheduler().millis();
        if (leader != null && canCommit(leader)) {
            // The followers usually agree on a successor at once, and otherwise wait for Raft's time-out.
            electionMillis = now
                    + (world.random().nextBoolean()
                            ? world.random().nextLong(200, 500)
                            : world.random().nextLong(600, 1_800));
            commitDurable();
            announce(leader);
        } else if (now >= electionMillis) {
            List<LedgerNode> candidates =
                    world.ledgers().stream().filter(this::reachesMajority).toList();
            if (!candidates.isEmpty()) {
                // A new group starts in the region with the most replicas.
                elect(candidates.get(term == 0 ? 0 : world.random().nextInt(candidates.size())));
            }
        }
    }

    private void elect(LedgerNode elected) {
        for (int surviving = world.random().nextInt(uncommitted.size() + 1); surviving > 0; surviving--) {
            commit(uncommitted.remove().entry);
        }
        uncommitted.clear();
        long nonce = new SplittableRandom(world.scheduler().millis()).nextLong(1, Long.MAX_VALUE);
        if (books().state().awaitsFounding()) {
            commit(List.of(new EpochCommand.Found(nonce)));
        } else if (awaitsRestore) {
            awaitsRestore = false;
            commit(List.of(
                    new EpochCommand.Restore(medianWallMillis(), store.winLog().size(), nonce)));
        }
        store.handOver();
        leader = elected;
        elected.replica(number).follow(++term);
        elected.replica(number).lead(term, books());
        announce(elected);
    }

    /** A real leader waits for a majority of clocks that agree before it dates a restore. */
    private long medianWallMillis() {
        long[] times = world.ledgers().stream()
                .mapToLong(LedgerNode::wallMillis)
                .sorted()
                .toArray();
        return times[times.length / 2];
    }

    private void announce(LedgerNode from) {
        for (LedgerNode other : world.ledgers()) {
            if (other.isRunning() && world.network().carries(from, other)) {
                other.replica(number).follow(term);
            }
        }
    }

    private boolean canCommit(LedgerNode node) {
        return node.replica(number).leads(term) && reachesMajority(node);
    }

    private boolean reachesMajority(LedgerNode node) {
        int reached = 0;
        for (LedgerNode other : world.ledgers()) {
            reached += reaches(node, other) ? 1 : 0;
        }
        return node.isRunning() && reached > members.size() / 2;
    }

    /** With no majority in reach, the trip is as long as it will be once all are back. */
    private long quorumRoundTripMillis(LedgerNode from) {
        boolean hasMajority = reachesMajority(from);
        var oneWay = new long[members.size()];
        for (int i = 0; i < oneWay.length; i++) {
            LedgerNode to = world.ledgers().get(i);
            oneWay[i] = !hasMajority || reaches(from, to) ? world.network().oneWayMillis(from, to) : Long.MAX_VALUE;
        }
        Arrays.sort(oneWay);
        return 2 * oneWay[oneWay.length / 2];
    }

    private boolean reaches(LedgerNode node, LedgerNode other) {
        return other.isRunning() && world.network().connects(node, other);
    }
}
