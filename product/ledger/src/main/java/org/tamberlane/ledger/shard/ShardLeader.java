package org.tamberlane.ledger.shard;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.LogEntry;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.leader.Leader;
import org.tamberlane.books.pacing.DemandPacer;
import org.tamberlane.consensus.ReplicatedLog;
import org.tamberlane.escrow.message.DefinitionMessage;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.quorum.Forwarding;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.ledger.link.LeaderOutbox;

/** Runs the books' {@link Leader} for as long as this replica leads the shard, on the one thread that appends to the log. */
public final class ShardLeader {
    private static final Logger LOG = LoggerFactory.getLogger(ShardLeader.class);

    /** Short enough for a cut that meets it to be answered in time. */
    public static final Duration LONGEST_EDIT_PAUSE = Duration.ofSeconds(1);

    private static final long FOLLOWER_POLL_NANOS = Duration.ofSeconds(1).toNanos();

    /** The thread sleeps until an entry is due. After one this large it looks sooner, as much may be waiting again. */
    private static final int BUSY_BYTES = 64 << 10;

    private static final long BUSY_POLL_NANOS = Duration.ofMillis(40).toNanos();
    private static final int MOST_MESSAGES_WAITING = 16_384;

    private final ShardBooks books;
    private final ReplicatedLog<List<Result>> log;
    private final AdminEntries adminEntries;
    private final LeaderOutbox brokers;
    private final DoubleConsumer commitSeconds;
    private final BlockingQueue<Received> inbox = new ArrayBlockingQueue<>(MOST_MESSAGES_WAITING);
    private final ClockReports clockReports = new ClockReports();
    private final Semaphore alarms = new Semaphore(0);
    private final RestoreClock restoreClock = new RestoreClock();
    private volatile Consumer<Throwable> onFailure = _ -> {};
    private volatile boolean restoring;
    private volatile @Nullable Office office;
    private volatile boolean closed;
    private volatile @Nullable Thread thread;
    private volatile long tickUnderWay;
    private volatile long editsWaitUntilNanos = System.nanoTime();

    private long nextTickNanos;
    private volatile boolean elected;

    private record Received(String peer, Message message) {}

    private final MachineClock clock = new MachineClock();

    private record Office(long term, Leader leader) {}

    public ShardLeader(
            ShardBooks books, ReplicatedLog<List<Result>> log, LeaderOutbox brokers, DoubleConsumer commitSeconds) {

        this.books = books;
        this.log = log;
        this.adminEntries = new AdminEntries(books, alarms::release);
        this.brokers = brokers;
        this.commitSeconds = commitSeconds;
    }

    public void start(Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
        log.onNewLeader(alarms::release);
        thread = Thread.ofPlatform().name("leader-" + books.shard()).daemon().start(() -> {
            try {
                for (long number = 1; !closed; number++) {
                    tickUnderWay = number;
                    tick();
                    tickUnderWay = 0;
                    var _ = alarms.tryAcquire(nextTickNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                    alarms.drainPermits();
                }
                adminEntries.refuseAll();
            } catch (InterruptedException | RuntimeException | Error e) {
                onFailure.accept(e);
            }
        });
    }

    /** Takes a broker's message, or drops it: the broker repeats whatever gets no answer. */
    public void receive(String peer, Message message) {
        if (elected) {
            var _ = inbox.offer(new Received(peer, message));
            if (message instanceof DefinitionMessage.FetchDefinitions) {
                alarms.release();
            }
        }
    }

    public @Nullable Thread thread() {
        return thread;
    }

    /** The number of the tick that has begun and not ended, or zero. */
    public long tickUnderWay() {
        return tickUnderWay;
    }

    public void close() {
        closed = true;
        office = null;
        alarms.release();
    }

    /** Commits an admin's command of this size, and never waits. */
    CompletableFuture<Result> submit(Command command, int bytes) {
        return adminEntries.submit(command, bytes);
    }

    /** Lets admins' commands wait, so that a backup finds every shard at one moment, or ends that. No call lengthens a pause. */
    void pauseEdits(boolean pauses) {
        if (!pauses || !arePaused()) {
            editsWaitUntilNanos = System.nanoTime() + (pauses ? LONGEST_EDIT_PAUSE.toNanos() : 0);
            alarms.release();
        }
    }

    private boolean arePaused() {
        return editsWaitUntilNanos - System.nanoTime() > 0;
    }

    int bulkCredit() {
        return adminEntries.bulkCredit();
    }

    /** Logs a wall time with the next entry, which may be this replica's first as leader. */
    void report(TimeCommand.WallTime time) {
        // The books count majorities by a report's own list, and a replica that lags or refills has an old one.
        List<String> members = log.members();
        if (members.contains(time.replica()) && members.equals(time.members())) {
            clockReports.add(time, log.electedTerm());
        }
    }

    private void tick() {
        OptionalLong term = log.electedTerm();
        elected = term.isPresent();
        nextTickNanos = System.nanoTime() + (elected ? Leader.POLL_NANOS : FOLLOWER_POLL_NANOS);
        Office held = holdOffice();
        if (term.isEmpty()) {
            inbox.clear();
        }
        if (held == null) {
            adminEntries.refuseAll();
            return;
        }

        // What came before a stop goes with it, so that the order is kept. That costs the backup another try.
        if (arePaused() && !adminEntries.hasStop()) {
            append(held, List.of(), books.withBooks(_ -> nextEntry(held)));
            return;
        }
        boolean holdsEdits = books.withBooks(_ -> held.leader().holdsEditsAt(clock.read()));
        adminEntries.hold(holdsEdits, books.withBooks(_ -> held.leader().doubtsTime()));
        append(held, adminEntries.takeLarge(), List.of());
        List<Command> own = books.withBooks(_ -> nextEntry(held));
        append(held, adminEntries.takeSmall(!own.isEmpty(), System.nanoTime()), own);
        nextTickNanos = adminEntries.dueNanos(nextTickNanos);
    }

    /** Makes one entry of admins' commands and the leader's own, if there are any. */
    private void append(Office held, List<AdminEntries.Waiting> admins, List<Command> own) {
        List<Command> first = admins.isEmpty()
                ? List.of()
                : books.withBooks(_ -> held.leader().beforeEdits());
        List<Command> entry = new ArrayList<>(first);
        admins.forEach(waiting -> entry.add(waiting.command()));
        entry.addAll(own);
        if (entry.isEmpty()) {
            return;
        }
        byte[] bytes = books.encode(entry);
        if (bytes.length > ReplicatedLog.MAX_ENTRY_BYTES && !admins.isEmpty() && !own.isEmpty()) {
            append(held, admins, List.of());
            append(held, List.of(), own);
            return;
        }
        if (bytes.length >= BUSY_BYTES) {
            nextTickNanos = Math.min(nextTickNanos, System.nanoTime() + BUSY_POLL_NANOS);
        }
        var _ = append(held.term(), bytes).whenComplete((results, failure) -> {
            try {
                if (!own.isEmpty()) {
                    books.withBooks(_ -> {
                        if (failure == null) {
                            held.leader().applied(results, System.nanoTime());
                        } else {
                            held.leader().failed(System.nanoTime());
                        }
                        brokers.flush();
                        return held;
                    });
                }
            } catch (RuntimeException | Error e) {
                // The future would swallow it, and the leader would wait for this entry for the rest of its term.
                onFailure.accept(e);
            }
            AdminEntries.answer(admins, first.size(), results, failure);
        });
    }

    private List<Command> nextEntry(Office held) {
        Leader leader = held.leader();
        for (Received next = inbox.poll(); next != null; next = inbox.poll()) {
            leader.receive(next.peer(), next.message());
        }
        clockReports.take(held.term()).forEach(leader::report);
        // Only now, as a freeze since the tick began would put fresh renewals under an old verdict.
        leader.checkDate(clock.read());
        long nowNanos = System.nanoTime();
        List<Command> entry = leader.poll(nowNanos);
        nextTickNanos = leader.nextPollNanos(nowNanos);
        brokers.flush();
        return entry;
    }

    private @Nullable Office holdOffice() {
        OptionalLong term = log.leadingTerm();
        Office held = office;
        if (held != null && !term.equals(OptionalLong.of(held.term()))) {
            LOG.info("No longer leading shard {}", books.shard());
            office = null;
        }
        if (office == null && term.isPresent()) {
            takeOffice(term.getAsLong());
        }
        return office;
    }

    private void takeOffice(long term) {
        if (!books.awaitsRestore()) {
            LOG.info("Leading shard {} in term {}", books.shard(), term);
            if (books.format() != 0 && books.format() < Format.OLDEST_LIVE) {
                // Any entry would raise the format, but only an upgrade brings the mark that origins and blocks take.
                var _ = append(term, books.encode(List.of(new EpochCommand.Upgrade(Format.OLDEST_LIVE, drawNonce()))));
            }
            if (books.withBooks(now -> now.state().awaitsFounding())) {
                var _ = append(term, books.encode(List.of(new EpochCommand.Found(drawNonce()))));
            }
            long nowNanos = System.nanoTime();
            office = books.withBooks(now -> new Office(
                    term, new Leader(now, new DemandPacer(now.estimator()), Forwarding.answering(brokers), nowNanos)));
        } else if (!restoring && books.awaitsRestore()) {
            OptionalLong wallMillis =
                    restoreClock.read(clockReports.of(term), log.members().size());
            if (wallMillis.isEmpty()) {
                return;
            }
            restoring = true;
            var restore = new EpochCommand.Restore(
                    wallMillis.getAsLong(), books.winLog().endOffset(), drawNonce());
            // Whatever the backup's format, as the older rules lose track of open bids. Every node was stopped anyway.
            var _ = append(term, CommandCodec.encode(new LogEntry(Format.NEWEST, List.of(restore))))
                    .whenComplete((_, _) -> restoring = false);
        }
    }

    private static long drawNonce() {
        return new SecureRandom().nextLong(1, Long.MAX_VALUE);
    }

    private CompletableFuture<List<Result>> append(long term, byte[] entry) {
        long startNanos = System.nanoTime();
        return log.append(term, entry).whenComplete((_, failure) -> {
            if (failure == null) {
                commitSeconds.accept((System.nanoTime() - startNanos) / 1e9);
            }
        });
    }
}
