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
import org.tamberlane.status.Heap;
import org.tamberlane.status.NodeReport;

/**
 * Refuses an edit that a running bidder's heap can't hold. Every bidder holds every campaign and model, and skips those that
 * don't fit. The need is the greater of an estimate, which journal/default-heaps.md measures, and the bidder's own count.
 */
public record BidderRoom(Shards shards, Supplier<List<NodeReport>> liveBidders) {
    private static final long MIB = 1 << 20;
    private static final long FIXED_BYTES = 100 * MIB;
    private static final long BYTES_A_CAMPAIGN = 1_200;

    /** A row is about as long as the stored campaign, and the collector needs a quarter more. */
    private static final double BYTES_A_BYTE = 1.25;

    /** In a model's table, and for its key while that is built. */
    private static final long BYTES_A_MODEL_ROW = 32;

    /** A bidder's count is taken to hold for up to so many times as much again. */
    private static final double MOST_ALIKE = 4;

    private record Held(Usage usage, long offerBytes, long modelBytes) {
        static final Held NOTHING = new Held(Usage.NONE, 0, 0);

        Held plus(Held more) {
            return new Held(usage.plus(more.usage), offerBytes + more.offerBytes, modelBytes + more.modelBytes);
        }
    }

    /** What does not grow is never refused. */
    void require(Usage growth) {
        if (heapBytesFor(growth) > 0) {
            requireMore(heapBytesFor(growth), growth.bytes());
        }
    }

    /** A bidder holds the model that is replaced until it has built the new one. */
    void requireModel(ModelTable.@Nullable Stored replaced, int rows, long storedBytes) {
        long bytes = heapBytesFor(rows, storedBytes);
        if (replaced == null || bytes > heapBytesFor(replaced)) {
            requireMore(bytes, 0);
        }
    }

    private void requireMore(long moreBytes, long moreStoredBytes) {
        List<NodeReport> bidders = liveBidders.get().stream()
                .filter(bidder -> bidder.heap().mostBytes() > 0)
                .sorted(Comparator.comparingLong(bidder -> bidder.heap().mostBytes()))
                .toList();
        if (bidders.isEmpty()) {
            return;
        }
        Held held = shards.all().stream().map(BidderRoom::heldBy).reduce(Held.NOTHING, Held::plus);
        long estimatedBytes = FIXED_BYTES + heapBytesFor(held.usage) + held.modelBytes + moreBytes;
        for (NodeReport bidder : bidders) {
            Heap heap = bidder.heap();
            long countedBytes = heap.neededBytes() + Math.max(moreBytes, bytesToCome(heap, held, moreStoredBytes));
            if (Math.max(estimatedBytes, countedBytes) > heap.mostBytes()) {
                throw full(Math.max(estimatedBytes, countedBytes), bidder);
            }
        }
    }

    /** For what a bidder has yet to be given, if that is like what it has. */
    private static long bytesToCome(Heap heap, Held held, long moreStoredBytes) {
        long ofContents =
                heap.neededBytes() - FIXED_BYTES - BYTES_A_CAMPAIGN * held.usage.campaigns() - held.modelBytes;
        double toCome = (double) (held.offerBytes + moreStoredBytes) / (double) Math.max(1, heap.storedBytes()) - 1;
        return (long) ((double) Math.max(0, ofContents) * Math.clamp(toCome, 0, MOST_ALIKE));
    }

    private static Problem full(long neededBytes, NodeReport bidder) {
        return new Problem(
                Problem.Status.FULL,
                ("with this edit the campaigns and models need a heap of about %d MiB in every bidder, and %s has %d MiB."
                                + " Restart the bidders with more memory, or delete campaigns that have ended")
                        .formatted(
                                Math.ceilDiv(neededBytes, MIB),
                                bidder.name(),
                                bidder.heap().mostBytes() / MIB));
    }

    /** A replica that is loading counts nothing, so that it stops no edit of another shard. */
    private static Held heldBy(Shard shard) {
        try {
            return shard.read(books -> new Held(
                    books.reports().usage(),
                    books.state().offerBytes(),
                    books.state().models().all().stream()
                            .mapToLong(BidderRoom::heapBytesFor)
                            .sum()));
        } catch (UnavailableException _) {
            return Held.NOTHING;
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
