package org.tamberlane.ledger.shard;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.Shard;
import org.tamberlane.admin.UnavailableException;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.leader.HoldPlan;
import org.tamberlane.escrow.quorum.EditScope;
import org.tamberlane.escrow.quorum.PendingEdit;
import org.tamberlane.escrow.quorum.PendingEdit.Step;

/** Runs a {@link PendingEdit} for a caller that blocks. Each copy of a command is sent on a thread of its own. */
final class BlockingEdit implements Shard.HeldEdit {
    /** For the edit's time limits and changes of leader. Answers wake it sooner. */
    private static final long POLL_MILLIS = 20;

    private final ShardBooks books;
    private final ShardEndpoint endpoint;
    private final Submitter submitter;
    private final PendingEdit edit;
    private final Semaphore news = new Semaphore(0);
    private final Queue<Copy> ended = new ConcurrentLinkedQueue<>();
    private int copiesSent;
    private String lastError = "the leader did not confirm the write";

    /** One sending of a command, with its answer or why it has none. */
    private record Copy(int number, @Nullable Committed answer, String error) {}

    BlockingEdit(EditScope scope, ShardBooks books, ShardEndpoint endpoint, Submitter submitter) {
        this.books = books;
        this.endpoint = endpoint;
        this.submitter = submitter;
        this.edit = endpoint.begin(scope, news::release);
    }

    @Override
    public void checkMajority() {
        next();
    }

    @Override
    public Result submit(Command command) {
        byte[] entry = books.encode(List.of(command));
        boolean recalls = books.withBooks(now -> HoldPlan.recalls(command, now.state()));
        endpoint.run(nowNanos -> edit.propose(entry.length, recalls, nowNanos));
        int firstCopy = copiesSent + 1;
        while (true) {
            Copy copy = ended.poll();
            if (copy == null) {
                if (next() == Step.SEND) {
                    send(command, entry, ++copiesSent);
                }
                pause();
            } else if (copy.number >= firstCopy && copy.answer != null) {
                return committed(copy.answer);
            } else if (copy.number == copiesSent && copy.number >= firstCopy) {
                lastError = copy.error;
                endpoint.run(edit::failed);
            }
        }
    }

    @Override
    public void finish() {
        close();
        while (next() != Step.PROCEED) {
            pause();
        }
    }

    @Override
    public void close() {
        endpoint.run(edit::close);
    }

    private Result committed(Committed answer) {
        endpoint.run(_ -> edit.committed(answer.position()));
        if (answer.result() instanceof Result.Refused(String reason)) {
            throw new Problem(Problem.Status.CONFLICT, reason);
        }
        return answer.result();
    }

    private void send(Command command, byte[] entry, int number) {
        Thread.startVirtualThread(() -> {
            try {
                ended.add(new Copy(number, submitter.submitOnce(command, entry), ""));
            } catch (IOException | InterruptedException | RuntimeException e) {
                ended.add(new Copy(number, null, String.valueOf(e.getMessage())));
            }
            news.release();
        });
    }

    private Step next() {
        Step step = endpoint.next(edit);
        return switch (step) {
            case NO_MAJORITY -> throw unavailable("this node can't reach a majority of the replicas");
            case NO_COMMIT -> throw unavailable(lastError);
            case WAIT, SEND, PROCEED -> step;
        };
    }

    private void pause() {
        try {
            var _ = news.tryAcquire(POLL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UnavailableException("this node is stopping", e);
        }
    }

    private UnavailableException unavailable(String reason) {
        return new UnavailableException("shard " + books.shard() + ": " + reason);
    }
}
