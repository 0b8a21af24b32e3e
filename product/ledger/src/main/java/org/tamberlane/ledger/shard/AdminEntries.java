package org.tamberlane.ledger.shard;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.state.CommandCheck;

/**
 * Appends admins' commands on the leader, in entries of their own, so that they wait behind no notices. An entry costs the
 * replicas far more than an edit in it does, so small edits that come close together share one.
 */
final class AdminEntries {
    private static final Duration GAP = Duration.ofMillis(60);

    /** A larger edit is worth an entry. */
    private static final int SMALL_BYTES = 16 << 10;

    private static final int MOST_IN_AN_ENTRY = 200;

    private record Waiting(Command command, CompletableFuture<Result> result) {}

    private final ShardBooks books;
    private final Function<List<Command>, CompletableFuture<List<Result>>> append;
    private final ScheduledExecutorService thread;
    private final Batcher<Waiting> small;

    AdminEntries(ShardBooks books, Function<List<Command>, CompletableFuture<List<Result>>> append) {
        this.books = books;
        this.append = append;
        thread = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("edits-" + books.shard()).factory());
        small = new Batcher<>(
                thread,
                GAP,
                batch -> batch.stream()
                        .gather(Gatherers.windowFixed(MOST_IN_AN_ENTRY))
                        .forEach(this::commit));
    }

    /** Never waits. {@code bytes} is the command's size in the log. */
    CompletableFuture<Result> submit(Command command, int bytes) {
        var waiting = new Waiting(command, new CompletableFuture<>());
        try {
            if (command instanceof Command.Edit && bytes <= SMALL_BYTES) {
                small.add(waiting);
            } else {
                thread.execute(() -> commit(List.of(waiting)));
            }
        } catch (RejectedExecutionException e) {
            waiting.result.completeExceptionally(e);
        }
        return waiting.result;
    }

    void close() {
        thread.shutdown();
    }

    private void commit(List<Waiting> batch) {
        List<Waiting> sound = new ArrayList<>();
        for (Waiting each : batch) {
            books.withBooks(now -> CommandCheck.whyRefused(each.command, now.state()))
                    .ifPresentOrElse(reason -> each.result.complete(new Result.Refused(reason)), () -> sound.add(each));
        }
        if (!sound.isEmpty()) {
            var _ = append.apply(sound.stream().map(Waiting::command).toList()).whenComplete((results, failure) -> {
                for (int i = 0; i < sound.size(); i++) {
                    if (failure == null) {
                        // An entry that can't be read has one result, its refusal.
                        sound.get(i).result.complete(results.get(Math.min(i, results.size() - 1)));
                    } else {
                        sound.get(i).result.completeExceptionally(failure);
                    }
                }
            });
        }
    }
}
