package org.tamberlane.escrow.lease;

import java.util.List;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.DefinitionMessage;
import org.tamberlane.escrow.message.DefinitionMessage.Definitions;
import org.tamberlane.escrow.message.DefinitionMessage.FetchDefinitions;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.ModelPiece;
import org.tamberlane.escrow.message.Outbox;

/** Fetches definitions or pieces of models, a page at a time, until it has the newest one that it has been told of. */
public final class FeedReader {
    private static final long RETRY_NANOS = 1_000 * Terms.NANOS_PER_MILLI;
    private static final long AFTER_EMPTY_PAGE_NANOS = 30 * Terms.NANOS_PER_MILLI;

    private static final int MOST_DOUBLINGS = 3;

    private final LongFunction<Message> fetchAfter;
    private long read;
    private long named;
    private int unanswered;
    private String asked = "";
    private long nextFetchNanos;

    private FeedReader(LongFunction<Message> fetchAfter, long nowNanos) {
        this.fetchAfter = fetchAfter;
        this.nextFetchNanos = nowNanos;
    }

    public static FeedReader ofDefinitions(int shard, long nowNanos) {
        return new FeedReader(after -> new FetchDefinitions(shard, after, true), nowNanos);
    }

    public static FeedReader ofModels(int shard, long nowNanos) {
        return new FeedReader(after -> new DefinitionMessage.FetchPiece(shard, after), nowNanos);
    }

    public void expect(long sequence) {
        named = Math.max(named, sequence);
    }

    public void fetchIfBehind(Outbox outbox, String grantor, long nowNanos) {
        if (!grantor.equals(asked)) {
            asked = grantor;
            unanswered = 0;
            nextFetchNanos = nowNanos;
        }
        if (!isUpToDate() && nowNanos - nextFetchNanos >= 0) {
            // A page that is only slow must not be joined by more copies than the link can carry.
            nextFetchNanos = nowNanos + (RETRY_NANOS << Math.min(unanswered++, MOST_DOUBLINGS));
            outbox.send(grantor, fetchAfter.apply(read));
        }
    }

    /** The page's definitions, or none if it is not the next page. */
    public List<Definition> accept(Definitions page, long nowNanos) {
        return accept(page.after(), page.definitions(), Definition::sequence, nowNanos);
    }

    public List<ModelPiece> accept(DefinitionMessage.NextPiece page, long nowNanos) {
        return accept(page.after(), page.pieces(), ModelPiece::sequence, nowNanos);
    }

    private <T> List<T> accept(long after, List<T> items, ToLongFunction<T> sequence, long nowNanos) {
        if (after != read) {
            return List.of();
        }
        unanswered = 0;
        if (items.isEmpty()) {
            nextFetchNanos = nowNanos + AFTER_EMPTY_PAGE_NANOS;
        } else {
            nextFetchNanos = nowNanos;
            read = sequence.applyAsLong(items.getLast());
        }
        return items;
    }

    public boolean isUpToDate() {
        return read >= named;
    }
}
