package org.tamberlane.ledger.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.leader.EmbargoPlan;
import org.tamberlane.escrow.quorum.EditScope;
import org.tamberlane.escrow.quorum.PendingEdit;
import org.tamberlane.escrow.quorum.PendingEdit.Step;

/**
 * Runs a {@link PendingEdit} for a caller that blocks. Its steps are taken on the edits' thread, so the caller takes no lock,
 * and wakes only when it can go on.
 */
final class BlockingEdit implements Shard.EmbargoedEdit {
    private final Host host;
    private @Nullable PendingEdit edit;
    private @Nullable Proposal proposal;
    private @Nullable CompletableFuture<Void> caller;
    private String lastError = "the leader did not confirm the write";

    /** What an edit needs of its node: the {@link ShardBooks}, the {@link ShardEndpoint} and the {@link Submitter}. */
    interface Host {
        int shard();

        <T> T withBooks(Function<Books, T> use);

        byte[] encode(Command command);

        /** Only in a step. */
        PendingEdit begin(EditScope scope, Runnable onProgress, long nowNanos);

        /** Has a step taken after all earlier ones, and gives it the time. It need not wait for that. */
        void run(LongConsumer step);

        void advanceUntil(CompletableFuture<Void> done, BlockingEdit edit);

        CompletableFuture<Committed> submitOnce(Command command, byte[] entry);
    }

    /** A command, and the copies of it that have been sent. */
    private static final class Proposal {
        final Command command;
        final byte[] entry;
        /** What is sent in its place under a late embargo. */
        final Command cuttingNothing;

        final List<CompletableFuture<Committed>> copies = new ArrayList<>();

        volatile @Nullable Result result;

        Proposal(Command command, byte[] entry, Command cuttingNothing) {
            this.cuttingNothing = cuttingNothing;
            this.command = command;
            this.entry = entry;
        }
    }

    BlockingEdit(EditScope scope, Host host) {
        this.host = host;
        host.run(nowNanos -> edit = host.begin(scope, () -> host.run(this::advance), nowNanos));
    }

    @Override
    public void checkMajority() {
        var checked = new CompletableFuture<Void>();
        runFor(checked, nowNanos -> {
            if (edit().next(nowNanos) == Step.NO_MAJORITY) {
                throw noMajority();
            }
            checked.complete(null);
        });
    }

    @Override
    public Result submit(Command asked) {
        Command command = asked instanceof EditCommand.Edit write && write.attempt() == Command.NO_KEY
                ? write.withAttempt(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE))
                : asked;
        record Plan(boolean mayCut, boolean recalls, Command unlessChanged) {}
        Plan plan = host.withBooks(now -> new Plan(
                EmbargoPlan.mayCut(command, now.state()),
                EmbargoPlan.recalls(command, now.state()),
                EmbargoPlan.unlessChanged(command, now.state())));
        var made = new Proposal(command, host.encode(command), plan.unlessChanged());
        try {
            await(nowNanos -> {
                proposal = made;
                edit().allowLateEmbargo(!plan.mayCut());
                edit().propose(made.entry.length, plan.recalls(), nowNanos);
            });
        } finally {
            host.run(_ -> {
                proposal = null;
                made.copies.forEach(copy -> copy.cancel(false));
            });
        }
        if (made.result instanceof Result.Refused(String reason)) {
            throw new Problem(Problem.Status.CONFLICT, reason);
        }
        return Objects.requireNonNull(made.result);
    }

    @Override
    public void finish() {
        await(nowNanos -> edit().close(nowNanos));
    }

    @Override
    public void close() {
        host.run(nowNanos -> edit().close(nowNanos));
    }

    /** Takes the next step, if the caller is waiting for one. Only on the edits' thread. */
    void advance(long nowNanos) {
        CompletableFuture<Void> waiting = caller;
        if (waiting == null || waiting.isDone()) {
            return;
        }

        switch (edit().next(nowNanos)) {
            case WAIT -> {}
            case SEND -> send(Objects.requireNonNull(proposal), nowNanos);
            case PROCEED -> waiting.complete(null);
            case NO_MAJORITY -> waiting.completeExceptionally(noMajority());
            case NO_COMMIT -> waiting.completeExceptionally(unavailable(lastError));
        }
    }

    private void await(LongConsumer begin) {
        var done = new CompletableFuture<Void>();
        runFor(done, nowNanos -> {
            begin.accept(nowNanos);
            caller = done;
            advance(nowNanos);
            host.advanceUntil(done, this);
        });
    }

    /** Has the step taken, and waits until it or a later one has completed {@code done}. */
    private void runFor(CompletableFuture<Void> done, LongConsumer step) {
        host.run(nowNanos -> {
            try {
                step.accept(nowNanos);
            } catch (RuntimeException e) {
                done.completeExceptionally(e);
            }
        });
        try {
            done.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof UnavailableException cause ? cause : new IllegalStateException(e);
        } catch (InterruptedException e) {
            done.cancel(false);
            Thread.currentThread().interrupt();
            throw new UnavailableException("this node is stopping", e);
        }
    }

    private void send(Proposal sent, long sentNanos) {
        CompletableFuture<Committed> copy = edit().isTooLateToCut(sentNanos)
                ? host.submitOnce(sent.cuttingNothing, host.encode(sent.cuttingNothing))
                : host.submitOnce(sent.command, sent.entry);
        sent.copies.add(copy);
        int number = sent.copies.size();
        var _ = copy.whenComplete((answer, failure) -> host.run(nowNanos -> {
            if (!sent.equals(proposal) || sent.result != null) {
                return;
            }
            if (failure == null) {
                sent.result = answer.result();
                edit().committed(answer.position());
                advance(nowNanos);
            } else if (number == sent.copies.size()) {
                lastError = String.valueOf(
                        Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
                edit().failed(nowNanos);
            }
        }));
    }

    private PendingEdit edit() {
        return Objects.requireNonNull(edit);
    }

    private UnavailableException noMajority() {
        return unavailable("this node can't reach a majority of the replicas");
    }

    private UnavailableException unavailable(String reason) {
        return new UnavailableException("shard " + host.shard() + ": " + reason);
    }
}
