package org.tamberlane.ledger.shard;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.escrow.quorum.EditScope;
import org.tamberlane.escrow.quorum.PendingEdit;

/** A running shard, as its edits need it. */
record EditHost(ShardBooks books, ShardEndpoint endpoint, Submitter submitter) implements BlockingEdit.Host {
    @Override
    public int shard() {
        return books.shard();
    }

    @Override
    public <T> T withBooks(Function<Books, T> use) {
        return books.withBooksOrRefuse(use);
    }

    @Override
    public byte[] encode(Command command) {
        return books.encode(List.of(command));
    }

    @Override
    public PendingEdit begin(EditScope scope, Runnable onProgress, long nowNanos) {
        return endpoint.begin(scope, onProgress, nowNanos);
    }

    @Override
    public void run(LongConsumer step) {
        endpoint.run(step);
    }

    @Override
    public void advanceUntil(CompletableFuture<Void> done, BlockingEdit edit) {
        endpoint.advanceUntil(done, edit);
    }

    @Override
    public CompletableFuture<Committed> submitOnce(Command command, byte[] entry) {
        return submitter.submitOnce(command, entry);
    }
}
