package org.tamberlane.consensus.transport;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Knows when a follower's entries are on disk, which neither of Ratis's signs shows alone. Its answer comes at once for
 * entries that it has in memory, and may come before the sync for those that replace others. Its flush index still
 * counts replaced entries until the truncation has had its turn. So an entry is on disk once every append so far has
 * been answered and the flush index has reached it.
 */
final class LogWrites {
    private static final long POLL_MILLIS = 2;

    private final RaftServer.Division division;
    private volatile CompletableFuture<?> answered = CompletableFuture.completedFuture(null);
    private volatile long lastNanos;

    LogWrites(RaftServer.Division division) {
        this.division = division;
    }

    /** Holds back the answer to an append of entries. Call it in the order in which Ratis took them. */
    CompletableFuture<AppendEntriesReplyProto> onceSynced(
            long term, CompletableFuture<AppendEntriesReplyProto> answer) {
        long startNanos = System.nanoTime();
        CompletableFuture<AppendEntriesReplyProto> synced =
                answered.thenCompose(_ -> answer).thenCompose(reply -> onceFlushed(term, reply));
        answered = synced.handle((_, _) -> null);
        return synced.thenApply(reply -> {
            if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
                lastNanos = System.nanoTime() - startNanos;
            }
            return unlessOvertaken(term, reply);
        });
    }

    Duration last() {
        return Duration.ofNanos(lastNanos);
    }

    /** Returns once all of the log is on disk. Nothing may be appended meanwhile. */
    void awaitAll() throws IOException {
        await(this::isAllSynced);
    }

    /** Whether all of the log is on disk within this time. */
    boolean awaitAll(Duration limit) throws IOException {
        long startNanos = System.nanoTime();
        await(() -> isAllSynced() || System.nanoTime() - startNanos > limit.toNanos());
        return isAllSynced();
    }

    /** For what Ratis gives no notice of. */
    void await(BooleanSupplier condition) throws IOException {
        try {
            while (!condition.getAsBoolean()) {
                if (!division.getInfo().isAlive()) {
                    throw new IOException("This replica has stopped");
                }
                Thread.sleep(POLL_MILLIS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private CompletableFuture<AppendEntriesReplyProto> onceFlushed(long term, AppendEntriesReplyProto reply) {
        if (isFlushed(reply.getMatchIndex())) {
            return CompletableFuture.completedFuture(reply);
        }
        return CompletableFuture.completedFuture(reply)
                .thenApplyAsync(
                        _ -> {
                            try {
                                await(() -> isFlushed(reply.getMatchIndex()) || currentTerm() != term);
                                return reply;
                            } catch (IOException e) {
                                throw new UncheckedIOException(e);
                            }
                        },
                        Thread::startVirtualThread);
    }

    /** In a later term the entries may have been replaced, or a vote may have overlooked them. */
    private AppendEntriesReplyProto unlessOvertaken(long term, AppendEntriesReplyProto reply) {
        // Ratis decides a vote under this lock, but appends outside it.
        synchronized (division) {
            return currentTerm() > term ? Messages.withdrawn(reply, currentTerm()) : reply;
        }
    }

    private boolean isAllSynced() {
        TermIndex last = division.getRaftLog().getLastEntryTermIndex();
        return answered.isDone() && (last == null || isFlushed(last.getIndex()));
    }

    private boolean isFlushed(long index) {
        return division.getRaftLog().getFlushIndex() >= index;
    }

    private long currentTerm() {
        return division.getInfo().getCurrentTerm();
    }
}
