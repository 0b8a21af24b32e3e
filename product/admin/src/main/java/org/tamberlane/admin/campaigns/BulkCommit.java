package org.tamberlane.admin.campaigns;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import org.tamberlane.admin.Shard;
import org.tamberlane.admin.Shards;
import org.tamberlane.admin.http.EditKeys;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.campaign.file.Row;

/**
 * Commits a checked bulk edit, recalls first. Batches are small and few at a time, because the renewals that keep
 * bidders bidding go through the same log.
 */
final class BulkCommit {
    private static final int BATCH_BYTES = 512 << 10;
    private static final int BATCH_ROWS = 1_000;

    /** A new price is small in the log, but copies its whole campaign, here and in the books. */
    private static final int BATCH_COPIED_BYTES = 2 << 20;

    private static final int IN_FLIGHT_COPIED_BYTES = 24 << 20;

    /** So that the next batches are on their way while one is applied. */
    private static final int BATCHES_IN_A_WINDOW = 4;

    private final Shards shards;
    private final Writer writer;
    private final IntConsumer onProgress;
    private final Tally tally = new Tally();
    private final CommitWindow window = new CommitWindow();
    private final ByteWindow byteWindow = new ByteWindow();
    private volatile boolean isFirstRound = true;

    /** {@code onProgress} hears the number of rows done, on the calling thread. */
    BulkCommit(Shards shards, Writer writer, IntConsumer onProgress) {
        this.shards = shards;
        this.writer = writer;
        this.onProgress = onProgress;
    }

    Tally tally() {
        return tally;
    }

    /** Returns the rows that were not stored because another write came between. */
    List<Row> commit(List<Planned> plan) {
        List<Planned> recalls = new ArrayList<>();
        List<Planned> others = new ArrayList<>();
        for (Planned planned : plan) {
            switch (planned.kind()) {
                case RECALL -> recalls.add(planned);
                case UPDATE, CREATE -> others.add(planned);
                case NONE -> tally.add(Change.Kind.NONE);
            }
        }
        List<Row> overtaken = commitInBatches(recalls);
        overtaken.addAll(commitInBatches(others));
        isFirstRound = false;
        return overtaken;
    }

    private List<Row> commitInBatches(List<Planned> rows) {
        List<Row> overtaken = new ArrayList<>();
        SequencedMap<Shard, Queue<Planned>> waiting = new LinkedHashMap<>();
        rows.forEach(row -> waiting.computeIfAbsent(shards.of(row.after().id()), _ -> new ArrayDeque<>())
                .add(row));
        Queue<Sent> inFlight = new ArrayDeque<>();
        // Closing it waits for the batches in flight, so that after a failure the tally is final.
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            while (!waiting.isEmpty()) {
                Batch batch = takeBatch(waiting);
                while (!inFlight.isEmpty() && !hasRoomFor(batch, inFlight)) {
                    overtaken.addAll(awaitFirst(inFlight));
                }
                long flightBytes = bytesOf(inFlight) + batch.bytes;
                inFlight.add(new Sent(
                        batch.bytes, CompletableFuture.supplyAsync(() -> commitBatch(batch, flightBytes), threads)));
            }
            while (!inFlight.isEmpty()) {
                overtaken.addAll(awaitFirst(inFlight));
            }
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        return overtaken;
    }

    private boolean hasRoomFor(Batch batch, Queue<Sent> inFlight) {
        return inFlight.size() < Math.min(window.batches(), batch.mostInFlight())
                && bytesOf(inFlight) + batch.bytes <= byteWindow.bytes();
    }

    private static long bytesOf(Queue<Sent> inFlight) {
        return inFlight.stream().mapToLong(Sent::bytes).sum();
    }

    private List<Row> awaitFirst(Queue<Sent> inFlight) {
        List<Row> overtaken = inFlight.remove().overtaken.join();
        onProgress.accept(tally.rows());
        return overtaken;
    }

    private List<Row> commitBatch(Batch batch, long flightBytes) {
        List<Change> changes = batch.rows.stream().map(Planned::takeChange).toList();
        long startNanos = System.nanoTime();
        List<WriteOutcome> outcomes =
                writer.commit(batch.shard, batch.shard::submit, changes, EditKeys.fresh(), !isFirstRound);
        long tookNanos = System.nanoTime() - startNanos;
        window.committedIn(tookNanos);
        byteWindow.committedIn(tookNanos, flightBytes);
        List<Row> overtaken = new ArrayList<>();
        for (int i = 0; i < outcomes.size(); i++) {
            if (outcomes.get(i).stored()) {
                tally.add(outcomes.get(i));
            } else {
                overtaken.add(batch.rows.get(i).row());
            }
        }
        return overtaken;
    }

    /** The shards take turns. */
    private Batch takeBatch(SequencedMap<Shard, Queue<Planned>> waiting) {
        Map.Entry<Shard, Queue<Planned>> next = waiting.pollFirstEntry();
        Queue<Planned> rows = next.getValue();
        long mostBytes = Math.min(BATCH_BYTES, byteWindow.bytes() / BATCHES_IN_A_WINDOW);
        var batch = new Batch(next.getKey());
        do {
            batch.add(rows.remove());
        } while (!rows.isEmpty() && batch.hasRoomFor(rows.element(), mostBytes));
        if (!rows.isEmpty()) {
            waiting.putLast(next.getKey(), rows);
        }
        return batch;
    }

    private record Sent(int bytes, CompletableFuture<List<Row>> overtaken) {}

    private static final class Batch {
        private final Shard shard;
        private final List<Planned> rows = new ArrayList<>();
        private int bytes;
        private long copiedBytes;

        Batch(Shard shard) {
            this.shard = shard;
        }

        boolean hasRoomFor(Planned row, long mostBytes) {
            return rows.size() < BATCH_ROWS
                    && bytes + row.bytes() <= mostBytes
                    && copiedBytes + row.copiedBytes() <= BATCH_COPIED_BYTES;
        }

        long mostInFlight() {
            return Math.ceilDiv(IN_FLIGHT_COPIED_BYTES, Math.max(1, copiedBytes));
        }

        void add(Planned row) {
            rows.add(row);
            bytes += row.bytes();
            copiedBytes += row.copiedBytes();
        }
    }
}
