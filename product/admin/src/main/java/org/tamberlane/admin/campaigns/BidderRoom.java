package org.tamberlane.admin.campaigns;

import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.report.Usage;
import org.tamberlane.status.NodeReport;

/**
 * Refuses an import that a running bidder's heap can't hold. Every bidder holds every campaign, so it would end all that
 * are as small, and end them again at each start. The figures are measured in journal/default-heaps.md.
 */
public record BidderRoom(Shards shards, Supplier<List<NodeReport>> liveBidders) {
    private static final long MIB = 1 << 20;
    private static final long FIXED_BYTES = 100 * MIB;
    private static final long BYTES_A_CAMPAIGN = 1_200;

    /** A row is about as long as the stored campaign, and the collector needs a quarter more. */
    private static final double BYTES_A_BYTE = 1.25;

    /** What does not grow is never refused. */
    void require(Usage growth) {
        if (heapBytesFor(growth) <= heapBytesFor(Usage.NONE)) {
            return;
        }
        long neededBytes = heapBytesFor(shards.all().stream()
                .map(shard -> shard.read(books -> books.reports().usage()))
                .reduce(growth, Usage::plus));
        liveBidders.get().stream()
                .filter(bidder -> bidder.heapBytes() > 0 && bidder.heapBytes() < neededBytes)
                .min(Comparator.comparingLong(NodeReport::heapBytes))
                .ifPresent(smallest -> {
                    throw new Problem(
                            Problem.Status.FULL,
                            ("with this file the campaigns need a heap of about %d MiB in every bidder, and %s has %d MiB."
                                            + " Restart the bidders with more memory, or delete campaigns that have ended")
                                    .formatted(
                                            Math.ceilDiv(neededBytes, MIB),
                                            smallest.name(),
                                            smallest.heapBytes() / MIB));
                });
    }

    private static long heapBytesFor(Usage usage) {
        return FIXED_BYTES + BYTES_A_CAMPAIGN * usage.campaigns() + (long) (BYTES_A_BYTE * usage.bytes());
    }
}
