package org.tamberlane.ledger.shard;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.leader.Leader;
import org.tamberlane.books.pacing.DemandPacer;
import org.tamberlane.consensus.ReplicatedLog;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Outbox;
import org.tamberlane.ledger.wins.WinFinder;

/** Runs the books' {@link Leader} for as long as this replica leads the shard, on a thread of its own. */
public final class ShardLeader {
    private static final Logger LOG = LoggerFactory.getLogger(ShardLeader.class);

    private static final long FOLLOWER_POLL_NANOS = Duration.ofSeconds(1).toNanos();

    /** The thread sleeps until an entry is due. After one this large it looks sooner, as much may be waiting again. */
    private static final int BUSY_BYTES = 64 << 10;

    private static final long BUSY_POLL_NANOS = Duration.ofMillis(40).toNanos();
    private static final int MOST_MESSAGES_WAITING = 16_384;

    private final ShardBooks books;
    private final ReplicatedLog<List<Result>> log;
    private final WinFinder winFinder;
    private final AdminEntries adminEntries;
    private final Outbox brokers;
    private final DoubleConsumer commitSeconds;
    private final BlockingQueue<Received> inbox = new ArrayBlockingQueue<>(MOST_MESSAGES_WAITING);
    private final Map<String, Command.WallTime> wallTimeByReplica = new ConcurrentHashMap<>();
    private final Semaphore alarms = new Semaphore(0);
    private volatile boolean restoring;
    private volatile @Nullable Office office;
    private volatile boolean closed;

    private long nextTickNanos;
    private volatile boolean elected;

    private record Received(String peer, Message message) {}

    private record Office(long term, Leader leader) {}

    public ShardLeader(
            ShardBooks books, ReplicatedLog<List<Result>> log, Outbox brokers, DoubleConsumer commitSeconds) {

        this.books = books;
        this.log = log;
        this.winFinder = new WinFinder(books.winLog());
        this.adminEntries = new AdminEntries(books, this::appendInOffice);
        this.brokers = brokers;
        this.commitSeconds = commitSeconds;
    }

    public void start(Consumer<Throwable> onFailure) {
        log.onNewLeader(alarms::release);
        Thread.ofPlatform().name("leader-" + books.shard()).daemon().start(() -> {
            try {
                while (!closed) {
                    tick();
                    var _ = alarms.tryAcquire(nextTickNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                    alarms.drainPermits();
                }
            } catch (InterruptedException | RuntimeException | Error e) {
                onFailure.accept(e);
            }
        });
    }

    /** Takes a broker's message, or drops it: the broker repeats whatever gets no answer. */
    public void receive(String peer, Message message) {
        if (elected) {
            var _ = inbox.offer(new Received(peer, message));
            if (message instanceof Message.FetchDefinitions) {
                alarms.release();
            }
        }
    }

    public void close() {
        closed = true;
        adminEntries.close();
        office = null;
    }

    /** Commits an admin's command of this size, and never waits. */
    CompletableFuture<Result> submit(Command command, int bytes) {
        return adminEntries.submit(command, bytes);
    }

    private CompletableFuture<List<Result>> appendInOffice(List<Command> entry) {
        Office held = office;
        return held == null
                ? CompletableFuture.failedFuture(new IOException("this replica does not lead the shard"))
                : append(held.term(), books.encode(entry));
    }

    /** Logs a wall time with the next entry, which may be this replica's first as leader. */
    void report(Command.WallTime time) {
        wallTimeByReplica.put(time.replica(), time);
    }

    private void tick() {
        OptionalLong term = log.electedTerm();
        elected = term.isPresent();
        nextTickNanos = System.nanoTime() + (elected ? Leader.POLL_NANOS : FOLLOWER_POLL_NANOS);
        Office held = holdOffice();
        if (term.isEmpty()) {
            inbox.clear();
            return;
        }

        if (held != null) {
            appendNextEntry(held);
        }
    }

    private void appendNextEntry(Office held) {
        List<Command> entry = books.withBooks(_ -> nextEntry(held));
        if (!entry.isEmpty()) {
            byte[] bytes = books.encode(entry);
            if (bytes.length >= BUSY_BYTES) {
                nextTickNanos = Math.min(nextTickNanos, System.nanoTime() + BUSY_POLL_NANOS);
            }
            var _ = append(held.term(), bytes)
                    .whenComplete((results, failure) -> books.withBooks(_ -> {
                        if (failure == null) {
                            held.leader().applied(results);
                        } else {
                            held.leader().failed();
                        }
                        return held;
                    }));
        }
    }

    private List<Command> nextEntry(Office held) {
        Leader leader = held.leader();
        for (Received next = inbox.poll(); next != null; next = inbox.poll()) {
            leader.receive(next.peer(), next.message());
        }
        wallTimeByReplica
                .keySet()
                .forEach(replica -> leader.report(Objects.requireNonNull(wallTimeByReplica.remove(replica))));
        long nowNanos = System.nanoTime();
        List<Command> entry = leader.poll(nowNanos);
        nextTickNanos = leader.nextPollNanos(nowNanos);
        return entry;
    }

    private @Nullable Office holdOffice() {
        OptionalLong term = log.leadingTerm();
        Office held = office;
        if (held != null && !term.equals(OptionalLong.of(held.term()))) {
            LOG.info("No longer leading shard {}", books.shard());
            office = null;
            wallTimeByReplica.clear();
        }
        if (office == null && term.isPresent()) {
            takeOffice(term.getAsLong());
        }
        return office;
    }

    private void takeOffice(long term) {
        if (!books.awaitsRestore()) {
            LOG.info("Leading shard {} in term {}", books.shard(), term);
            long nowNanos = System.nanoTime();
            office = books.withBooks(
                    now -> new Office(term, new Leader(now, winFinder, new DemandPacer(), brokers, nowNanos)));
        } else if (!restoring && books.awaitsRestore()) {
            restoring = true;
            var _ = append(
                            term,
                            books.encode(List.of(new Command.Restore(
                                    System.currentTimeMillis(), books.winLog().endOffset()))))
                    .whenComplete((_, _) -> restoring = false);
        }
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
