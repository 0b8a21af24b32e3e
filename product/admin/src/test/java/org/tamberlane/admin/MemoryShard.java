package org.tamberlane.admin;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.admin.shard.WinSpan;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.LogEntry;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.history.MemoryHistoryLog;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.GroupId;

/** Real books behind a replica that lags as far as it may: it applies nothing until it is told to catch up. */
final class MemoryShard implements Shard {
    final List<Command> submitted = new CopyOnWriteArrayList<>();

    /** The campaigns that are held now, once for each edit. */
    final List<String> held = new CopyOnWriteArrayList<>();

    volatile Consumer<Command> beforeSubmit = _ -> {};
    volatile Runnable beforeRead = () -> {};
    volatile Runnable beforeCatchUp = () -> {};
    volatile boolean hasMajority = true;
    volatile boolean hearsLeader = true;

    volatile int bulkCredit = 2 << 20;
    volatile boolean measuring;
    final AtomicLong mostBytesAllocatedInARead = new AtomicLong();
    final AtomicLong winsRead = new AtomicLong();
    volatile long failingWinRow = -1;

    private volatile EditPosition position;
    private final int format;
    private final Books leader = new Books();
    private final MemoryHistoryLog history = new MemoryHistoryLog();
    private Books replica = new Books(history);
    private final Queue<byte[]> unapplied = new ArrayDeque<>();
    private final List<WinRow> wins = new ArrayList<>();
    private volatile long firstKeptRow;

    MemoryShard(int format) {
        this.format = format;
    }

    @Override
    public Result submit(Command command) {
        beforeSubmit.accept(command);

        submitted.add(command);
        return commit(command);
    }

    @Override
    public EditPosition position() {
        return position;
    }

    @Override
    public int bulkCredit() {
        return bulkCredit;
    }

    @Override
    public EmbargoedEdit embargo(String campaignId) {
        held.add(campaignId);
        return new EmbargoedEdit() {
            private boolean closed;

            @Override
            public void checkMajority() {
                requireMajority();
            }

            @Override
            public Result submit(Command command) {
                return MemoryShard.this.submit(command);
            }

            @Override
            public void finish() {
                close();
            }

            @Override
            public void close() {
                if (!closed) {
                    closed = true;
                    held.remove(campaignId);
                }
            }
        };
    }

    @Override
    public EmbargoedEdit embargo(GroupId group) {
        return embargo(group.toString());
    }

    @Override
    public void catchUpOrRefuse() {
        requireMajority();
        if (!hearsLeader) {
            throw new UnavailableException("this node can't reach the leader");
        }
        catchUp();
    }

    private void requireMajority() {
        if (!hasMajority) {
            throw new UnavailableException("this node can't reach a majority of the replicas");
        }
    }

    @Override
    public boolean hearsLeader() {
        return hearsLeader;
    }

    /** As if it came through another node. */
    synchronized Result commit(Command command) {
        byte[] entry = CommandCodec.encode(new LogEntry(format, List.of(command)));
        unapplied.add(entry);
        return leader.apply(entry, _ -> {}).getFirst();
    }

    /** For a command too large to encode. */
    synchronized void commitUnencoded(Command command) {
        catchUp();
        leader.apply(List.of(command), _ -> {});
        replica.apply(List.of(command), _ -> {});
    }

    @Override
    public void catchUp() {
        beforeCatchUp.run();
        if (!hearsLeader) {
            throw new UnavailableException("no leader confirmed the read");
        }
        applyAll();
    }

    private synchronized void applyAll() {
        while (!unapplied.isEmpty()) {
            replica.apply(unapplied.remove(), wins::add);
        }
        position = replica.state().editPosition();
    }

    @Override
    public synchronized <T> T read(Function<Books, T> query) {
        beforeRead.run();
        if (!measuring) {
            return query.apply(replica);
        }
        // Only a platform thread counts what it allocates.
        var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        return CompletableFuture.supplyAsync(() -> {
                    long before = threads.getCurrentThreadAllocatedBytes();
                    T answer = query.apply(replica);
                    mostBytesAllocatedInARead.accumulateAndGet(
                            threads.getCurrentThreadAllocatedBytes() - before, Math::max);
                    return answer;
                })
                .join();
    }

    /** Catches the replica up, and has it go on from its snapshot. */
    synchronized void restart() {
        applyAll();
        var snapshot = new ByteArrayOutputStream();
        try {
            replica.capture().writeTo(snapshot);
            replica = Books.read(new ByteArrayInputStream(snapshot.toByteArray()), history);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized OptionalLong winsExpiredUntilMillis() {
        return wins.stream()
                .limit(firstKeptRow)
                .mapToLong(win -> win.notice().timeMillis())
                .max();
    }

    void expireWinsBefore(long row) {
        firstKeptRow = row;
    }

    @Override
    public void scanWins(long askedRow, WinVisitor visitor) throws IOException {
        scanWins(askedRow, _ -> true, visitor);
    }

    /** Each row is a span, so that every test shows whether a report passes over a row that it needs. */
    @Override
    public void scanWins(long askedRow, Predicate<WinSpan> isWanted, WinVisitor visitor) throws IOException {
        long fromRow = Math.max(askedRow, firstKeptRow);
        List<WinRow> rows;
        synchronized (this) {
            rows = List.copyOf(wins);
        }
        for (long row = fromRow; row < rows.size(); row++) {
            if (row == failingWinRow) {
                throw new UnavailableException("the win log is damaged");
            }
            if (row == rows.size() - 1 || isWanted.test(WinSpan.EMPTY.with(rows.get((int) row)))) {
                winsRead.incrementAndGet();
                visitor.visit(row, rows.get((int) row));
            }
        }
    }
}
