package org.tamberlane.ledger.shard;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.leader.DateWait;
import org.tamberlane.books.leader.EmbargoPlan;
import org.tamberlane.books.state.CommandCheck;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.consensus.ReplicatedLog;

/**
 * Admins' commands that wait for the leader's thread. An entry costs the replicas far more than an edit in it does, so
 * small edits that come close together go at the front of the leader's own next entry. Large ones wait for room in
 * the {@link BulkWindow}. Any thread may submit.
 */
final class AdminEntries {
    /** After this long with no edit, the next gets an entry at once. It is a little more than the leader's own gap. */
    private static final long QUIET_NANOS = Duration.ofMillis(110).toNanos();

    /** A larger edit is worth an entry. */
    private static final int SMALL_BYTES = 16 << 10;

    private static final int MOST_IN_AN_ENTRY = 200;

    /** Of the stored campaigns that one entry copies, or writes to the history, while everything else waits. */
    private static final int MOST_TOUCHED_BYTES = 24 << 20;

    record Waiting(Command command, int bytes, CompletableFuture<Result> result) {}

    private final ShardBooks books;
    private final Runnable wake;
    private final Queue<Waiting> small = new ConcurrentLinkedQueue<>();
    private final Queue<Waiting> large = new ConcurrentLinkedQueue<>();

    /** Small commands that are no edits, such as a stop. */
    private final Queue<Waiting> others = new ConcurrentLinkedQueue<>();

    private final BulkWindow window = new BulkWindow();
    private final AtomicBoolean isFirstSinceTaken = new AtomicBoolean(true);
    private long takenNanos = System.nanoTime() - QUIET_NANOS;
    private boolean holdsEdits;
    private boolean doubtsTime;

    AdminEntries(ShardBooks books, Runnable wake) {
        this.books = books;
        this.wake = wake;
    }

    /** Never waits. {@code bytes} is the command's size in the log. */
    CompletableFuture<Result> submit(Command command, int bytes) {
        if (bytes > ReplicatedLog.MAX_ENTRY_BYTES) {
            // Raft would take the leader's office for it, and then that of the next.
            return CompletableFuture.completedFuture(
                    new Result.Refused("the write takes %d bytes, and the log takes at most %d at once"
                            .formatted(bytes, ReplicatedLog.MAX_ENTRY_BYTES)));
        }
        var waiting = new Waiting(command, bytes, new CompletableFuture<>());
        boolean isSmall = command instanceof EditCommand.Edit && bytes <= SMALL_BYTES;
        (isSmall ? small : bytes <= SMALL_BYTES ? others : large).add(waiting);
        if (!isSmall || isFirstSinceTaken.getAndSet(false)) {
            wake.run();
        }
        return waiting.result;
    }

    /** While they are held, commands that need the date, or the time, are neither due nor taken. See {@link DateWait}. */
    void hold(boolean edits, boolean timed) {
        holdsEdits = edits;
        doubtsTime = timed;
    }

    /** When waiting edits are due an entry of their own, if that is before {@code latestNanos}. */
    long dueNanos(long latestNanos) {
        boolean needsEntry = isReady(others) || largeHasRoom();
        long dueNanos = needsEntry ? takenNanos : takenNanos + QUIET_NANOS;
        return !(needsEntry || isReady(small)) || latestNanos - dueNanos < 0 ? latestNanos : dueNanos;
    }

    /** Whether a command waits that stops bids, takes back a campaign's money, or cuts a group. */
    boolean hasStop() {
        return books.withBooks(now -> Stream.of(others, small, large)
                .flatMap(Queue::stream)
                .map(Waiting::command)
                .filter(each -> !(each instanceof EditCommand.Edit) || EmbargoPlan.recalls(each, now.state()))
                .anyMatch(each -> EmbargoPlan.mayCut(each, now.state())));
    }

    int bulkCredit() {
        return window.bytes(System.nanoTime());
    }

    /** Empty, or one command that needs an entry of its own. */
    List<Waiting> takeLarge() {
        if (isReady(others) || !largeHasRoom()) {
            return take(others, 1);
        }
        List<Waiting> taken = take(large, 1);
        for (Waiting waiting : taken) {
            BulkWindow.Sent sent = window.send(waiting.bytes, System.nanoTime());
            var _ = waiting.result.whenComplete((_, failure) -> {
                window.ended(sent, failure == null, System.nanoTime());
                wake.run();
            });
        }
        return taken;
    }

    /** Empty unless the edits are due, or have an entry to join. */
    List<Waiting> takeSmall(boolean haveAnEntry, long nowNanos) {
        if (!isReady(small) || (!haveAnEntry && nowNanos - takenNanos < QUIET_NANOS)) {
            return List.of();
        }
        isFirstSinceTaken.set(true);
        List<Waiting> taken = take(small, MOST_IN_AN_ENTRY);
        takenNanos = isReady(small) ? nowNanos - QUIET_NANOS : nowNanos;
        return taken;
    }

    void refuseAll() {
        isFirstSinceTaken.set(true);
        for (Queue<Waiting> queue : List.of(small, large, others)) {
            for (Waiting next = queue.poll(); next != null; next = queue.poll()) {
                next.result.completeExceptionally(new IOException("this replica does not lead the shard"));
            }
        }
    }

    /** {@code results} are those of an entry that has these commands from {@code start} on. */
    static void answer(List<Waiting> taken, int start, @Nullable List<Result> results, @Nullable Throwable failure) {
        for (int i = 0; i < taken.size(); i++) {
            if (results == null) {
                taken.get(i).result.completeExceptionally(failure);
            } else {
                // An entry that can't be read has one result, its refusal.
                taken.get(i).result.complete(results.get(Math.min(start + i, results.size() - 1)));
            }
        }
    }

    private boolean largeHasRoom() {
        Waiting next = firstReady(large);
        return next != null && window.hasRoomFor(next.bytes, System.nanoTime());
    }

    private boolean isReady(Queue<Waiting> queue) {
        return firstReady(queue) != null;
    }

    private @Nullable Waiting firstReady(Queue<Waiting> queue) {
        if (!holdsEdits && !doubtsTime) {
            return queue.peek();
        }
        return queue.stream()
                .filter(each -> holdsEdits ? DateWait.lets(each.command) : !DateWait.needsTime(each.command))
                .findFirst()
                .orElse(null);
    }

    private List<Waiting> take(Queue<Waiting> queue, int most) {
        List<Waiting> sound = new ArrayList<>();
        for (long touchedBytes = 0; sound.size() < most && touchedBytes < MOST_TOUCHED_BYTES && isReady(queue); ) {
            Waiting next = Objects.requireNonNull(firstReady(queue));
            queue.remove(next);
            touchedBytes += touchedBytes(next.command);
            books.withBooks(now -> CommandCheck.whyRefused(next.command, now.state()))
                    .ifPresentOrElse(reason -> next.result.complete(new Result.Refused(reason)), () -> sound.add(next));
        }
        return sound;
    }

    private long touchedBytes(Command command) {
        if (!(command instanceof EditCommand.Edit edit)) {
            return 0;
        }
        List<CampaignWrite> rewrites = edit.writes().stream()
                .filter(write -> !Collections.disjoint(write.named(), Merge.Part.WHOLE_REST)
                        || write.named().contains(Merge.Part.BID_CPM))
                .toList();
        return rewrites.isEmpty()
                ? 0
                : books.withBooks(now -> rewrites.stream()
                        .flatMap(write ->
                                now.reports().packedCampaign(write.campaign().id()).stream())
                        .mapToLong(PackedCampaign::bytes)
                        .sum());
    }
}
