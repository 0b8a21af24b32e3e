package org.tamberlane.admin.campaigns;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.report.Usage;
import org.tamberlane.books.state.ModelTable;
import org.tamberlane.status.NodeReport;

/**
 * Refuses an edit that a running bidder's heap can't hold. Every bidder holds every campaign and model, so it would end all that
 * are as small, and end them again at each start. The figures are measured in journal/default-heaps.md.
 */
public record BidderRoom(Shards shards, Supplier<List<NodeReport>> liveBidders) {
    private static final long MIB = 1 << 20;
    private static final long FIXED_BYTES = 100 * MIB;
    private static final long BYTES_A_CAMPAIGN = 1_200;

    /** A row is about as long as the stored campaign, and the collector needs a quarter more. */
    private static final double BYTES_A_BYTE = 1.25;

    /** In a model's table, and for its key while that is built. */
    private static final long BYTES_A_MODEL_ROW = 32;

    /** What does not grow is never refused. */
    void require(Usage growth) {
        if (heapBytesFor(growth) > 0) {
            requireMore(heapBytesFor(growth));
        }
    }

    /** A bidder holds the model that is replaced until it has built the new one. */
    void requireModel(ModelTable.@Nullable Stored replaced, int rows, long storedBytes) {
        long bytes = heapBytesFor(rows, storedBytes);
        if (replaced == null || bytes > heapBytesFor(replaced)) {
            requireMore(bytes);
        }
    }

    private void requireMore(long moreBytes) {
        liveBidders.get().stream()
                .filter(bidder -> bidder.heapBytes() > 0)
                .min(Comparator.comparingLong(NodeReport::heapBytes))
                .ifPresent(smallest -> {
                    long neededBytes = FIXED_BYTES
                            + moreBytes
                            + shards.all().stream()
                                    .mapToLong(BidderRoom::heapBytesFor)
                                    .sum();
                    if (neededBytes > smallest.heapBytes()) {
                        throw full(neededBytes, smallest);
                    }
                });
    }

    private static Problem full(long neededBytes, NodeReport bidder) {
        return new Problem(
                Problem.Status.FULL,
                ("with this edit the campaigns and models need a heap of about %d MiB in every bidder, and %s has %d MiB."
                                + " Restart the bidders with more memory, or delete campaigns that have ended")
                        .formatted(Math.ceilDiv(neededBytes, MIB), bidder.name(), bidder.heapBytes() / MIB));
    }

    /** A replica that is loading counts nothing, so that it stops no edit of another shard. */
    private static long heapBytesFor(Shard shard) {
        try {
            return shard.read(books -> heapBytesFor(books.reports().usage())
                    + books.state().models().all().stream()
                            .mapToLong(BidderRoom::heapBytesFor)
                            .sum());
        } catch (UnavailableException _) {
            return 0;
        }
    }

    private static long heapBytesFor(Usage usage) {
        return BYTES_A_CAMPAIGN * usage.campaigns() + (long) (BYTES_A_BYTE * usage.bytes());
    }

    private static long heapBytesFor(ModelTable.Stored model) {
        return heapBytesFor(Objects.requireNonNull(model.header).rows(), model.bytes());
    }

    private static long heapBytesFor(int modelRows, long storedBytes) {
        return BYTES_A_MODEL_ROW * modelRows + (long) (BYTES_A_BYTE * storedBytes);
    }
}
