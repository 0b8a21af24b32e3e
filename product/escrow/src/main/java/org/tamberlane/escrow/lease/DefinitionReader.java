package org.tamberlane.escrow.lease;

import java.util.List;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.DefinitionMessage.Definitions;
import org.tamberlane.escrow.message.DefinitionMessage.FetchDefinitions;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.message.Outbox;

/** Fetches definitions, a page at a time, until it has the newest one that a listing names. */
public final class DefinitionReader {
    private static final long RETRY_NANOS = 1_000 * Terms.NANOS_PER_MILLI;
    private static final long AFTER_EMPTY_PAGE_NANOS = 30 * Terms.NANOS_PER_MILLI;

    private static final int MOST_DOUBLINGS = 3;

    private final int shard;
    private long read;
    private long named;
    private int unanswered;
    private String asked = "";
    private long nextFetchNanos;

    public DefinitionReader(int shard, long nowNanos) {
        this.shard = shard;
        this.nextFetchNanos = nowNanos;
    }

    public void expect(Listing listing) {
        named = Math.max(named, listing.revision());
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
            outbox.send(grantor, new FetchDefinitions(shard, read, true));
        }
    }

    /** The page's definitions, or none if it is not the next page. */
    public List<Definition> accept(Definitions page, long nowNanos) {
        if (page.after() != read) {
            return List.of();
        }
        unanswered = 0;
        if (page.definitions().isEmpty()) {
            nextFetchNanos = nowNanos + AFTER_EMPTY_PAGE_NANOS;
        } else {
            nextFetchNanos = nowNanos;
            read = page.definitions().getLast().sequence();
        }
        return page.definitions();
    }

    public boolean isUpToDate() {
        return read >= named;
    }
}
