package org.tamberlane.books.report;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Group;

/**
 * How much of a shard's room some campaigns take. Every ledger node, broker and bidder holds them in memory.
 *
 * @param bytes the size of their offers as stored, and of their names and labels and those of the shard's groups
 */
public record Usage(long campaigns, long bytes) {
    public static final Usage NONE = new Usage(0, 0);
    public static final Usage MOST = new Usage(500_000, 1 << 30);

    /** What a write of a group adds to every shard. */
    public static Usage growth(@Nullable Group before, Group after) {
        return new Usage(
                0,
                after.naming().bytes() - (before == null ? 0L : before.naming().bytes()));
    }

    public Usage plus(Usage more) {
        return new Usage(campaigns + more.campaigns, bytes + more.bytes);
    }

    /** Why a shard with this usage can't take more. What does not grow is never refused, even past the limits. */
    public Optional<String> whyNoRoomFor(Usage more) {
        if (more.campaigns > 0 && campaigns + more.campaigns > MOST.campaigns) {
            return Optional.of(
                    "a shard holds at most %d campaigns, archived ones included until they are deleted; one has %d, and this adds %d"
                            .formatted(MOST.campaigns, campaigns, more.campaigns));
        }
        if (more.bytes > 0 && bytes + more.bytes > MOST.bytes) {
            return Optional.of(("a shard's campaigns take at most %d bytes in all; one has %d, and this adds %d."
                            + " Remove creatives, labels or long lists from campaigns that have ended")
                    .formatted(MOST.bytes, bytes, more.bytes));
        }
        return Optional.empty();
    }
}
