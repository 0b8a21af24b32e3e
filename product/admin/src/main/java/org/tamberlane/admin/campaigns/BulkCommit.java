package org.tamberlane.admin.campaigns;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.tamberlane.admin.http.Attempt;
import org.tamberlane.admin.http.ConditionalWrite;
import org.tamberlane.admin.http.EditKeys;
import org.tamberlane.admin.shard.Position;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.campaign.file.Row;

/**
 * Commits a checked bulk edit, recalls first. Its batches keep within the leaders' credit, because the renewals that keep
 * bidders bidding go through the same log. Each attempt after the first has the rows that other writes overtook.
 */
final class BulkCommit implements Supplier<Attempt<Tally>> {
    private static final int BATCH_ROWS = 1_000;

    /** An unchanged row takes about a byte in the log. */
    private static final int REAFFIRMED_ROWS = 10_000;

    /** A new price or an emptied list is small in the log, but costs as much as its whole campaign. */
    private static final int BATCH_TOUCHED_BYTES = 2 << 20;

    static final int IN_FLIGHT_TOUCHED_BYTES = 24 << 20;
    private static final int MOST_IN_FLIGHT = 12;

    private final Shards shards;
    private final Writer writer;
    private final ConditionalWrite write;
    private final KeyedFile file;
    private final Tally tally;
    private final List<Planned> firstPlan;
    private final Function<List<Row>, List<Planned>> checkAgain;
    private final IntConsumer onProgress;
    private final Map<Integer, Integer> staleTimesByRow = new ConcurrentHashMap<>();

    /** The rows that the last attempt did not store. Empty in the first. */
    private List<Row> left = List.of();

    private volatile boolean wasFenced;

    /**
     * @param plan has just been checked
     * @param onProgress hears the number of rows done, on the calling thread
     */
    BulkCommit(
            Writer writer,
            KeyedFile file,
            List<Planned> plan,
            Function<List<Row>, List<Planned>> checkAgain,
            IntConsumer onProgress) {
        this.writer = writer;
        this.file = file;
        this.checkAgain = checkAgain;
        this.onProgress = onProgress;
        firstPlan = plan;
        shards = writer.shards();
        write = writer.call().write();
        tally = file.tally();
    }

    @Override
    public Attempt<Tally> get() {
        wasFenced = false;
        left = commit(left.isEmpty() ? firstPlan : checkAgain.apply(left));
        if (left.isEmpty()) {
            return Attempt.made(tally);
        }
        Row first = left.getFirst();
        Map<Shard, EditPosition> fences =
                shards.all().stream().collect(Collectors.toMap(shard -> shard, write::fenceAt));
        // A named fence is judged again with the rows, which names those at fault.
        return new Attempt.Refused<>(
                wasFenced && !write.hasNamedFence(),
                () -> checkAgain.apply(List.of(first)).stream()
                        .map(row -> writer.contestedField(
                                row.change(),
                                Objects.requireNonNull(
                                        fences.get(shards.of(row.after().id())))))
                        .findAny()
                        .orElse("version"),
                problem -> problem.with("row", first.number()));
    }

    /** Returns the rows that were not stored because another write came between. */
    private List<Row> commit(List<Planned> plan) {
        List<Row> overtaken = new ArrayList<>();
        try (var flight = new Flight(overtaken)) {
            if (file.goesWhole(plan)) {
                byShard(plan)
                        .forEach((shard, rows) -> flight.add(
                                MOST_IN_FLIGHT,
                                () -> commitBatch(shard, List.copyOf(rows), file.keyOf(rowsOf(rows)), false)));
            } else {
                commitByKind(plan, flight);
            }
            flight.awaitAll();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        Joinings.await(shards, plan);
        return overtaken;
    }

    private static List<Row> rowsOf(Collection<Planned> plan) {
        return plan.stream().map(Planned::row).toList();
    }

    private void commitByKind(List<Planned> plan, Flight flight) {
        List<Planned> recalls = new ArrayList<>();
        List<Planned> others = new ArrayList<>();
        List<Planned> unchanged = new ArrayList<>();
        for (Planned planned : plan) {
            (switch (planned.kind()) {
                        case RECALL -> recalls;
                        case UPDATE, CREATE -> others;
                        case NONE -> left.isEmpty() ? unchanged : others;
                    })
                    .add(planned);
        }
        reaffirm(unchanged, flight);
        send(recalls, flight);
        if (!recalls.isEmpty()) {
            flight.awaitAll();
        }
        send(others, flight);
    }

    /** An unchanged row sets its parts too, so a late write must not loosen them. */
    private void reaffirm(List<Planned> unchanged, Flight flight) {

        // No edit of this call's has been noted yet, so the rows were read at this position or later.
        Position read = Objects.requireNonNull(writer.call().seen().position());
        byShard(unchanged).forEach((shard, rows) -> {
            EditPosition seen = writer.call().seen().partOf(read, shard);
            rows.stream()
                    .collect(Collectors.groupingBy(Planned::named))
                    .forEach((parts, alike) -> alike.stream()
                            .gather(Gatherers.windowFixed(REAFFIRMED_ROWS))
                            .forEach(some -> flight.add(MOST_IN_FLIGHT, () -> reaffirm(shard, seen, parts, some))));
        });
    }

    private List<Row> reaffirm(Shard shard, EditPosition seen, Set<Merge.Part> parts, List<Planned> rows) {
        List<Integer> numbers = new ArrayList<>();
        Shards.readEach(
                shard,
                rows.iterator(),
                (books, row) -> numbers.add(Objects.requireNonNull(
                                books.state().campaignsById().get(row.after().id()))
                        .number()));
        var command = new EditCommand.Reaffirm(seen, parts, numbers, file.placesOf(rowsOf(rows)));
        return count(rows, writer.outcomes(shard, shard.submit(command)));
    }

    /** The shards take turns. */
    private void send(List<Planned> rows, Flight flight) {
        SequencedMap<Shard, Queue<Planned>> waiting = byShard(rows);
        while (!waiting.isEmpty()) {
            Map.Entry<Shard, Queue<Planned>> next = waiting.pollFirstEntry();
            Shard shard = next.getKey();
            BulkGate gate = writer.gate(shard);
            var batch = new Batch(next.getValue(), gate.batchBytes());
            if (!next.getValue().isEmpty()) {
                waiting.putLast(shard, next.getValue());
            }
            flight.awaitFewerThan(batch.mostInFlight());
            boolean inPieces = batch.rows.size() == 1 && writer.needsPieces(shard, batch.bytes);
            // Pieces pass the gate one by one.
            int bytes = inPieces ? 0 : batch.bytes;
            gate.enter(bytes);
            flight.add(batch.mostInFlight(), () -> {
                try {
                    if (write.hasCallerLeft()) {
                        throw new UnavailableException(
                                "the caller has closed its connection, so the edit was given up");
                    }
                    return commitBatch(shard, batch.rows, EditKeys.fresh(), inPieces);
                } finally {
                    gate.leave(bytes);
                }
            });
        }
    }

    private SequencedMap<Shard, Queue<Planned>> byShard(List<Planned> rows) {
        return rows.stream()
                .collect(Collectors.groupingBy(
                        row -> shards.of(row.after().id()),
                        LinkedHashMap::new,
                        Collectors.toCollection(ArrayDeque::new)));
    }

    private List<Row> commitBatch(Shard shard, List<Planned> rows, long key, boolean inPieces) {
        List<Change> changes = rows.stream()
                .map(row -> row.takeChange()
                        .afterStale(staleTimesByRow.getOrDefault(row.row().number(), 0)))
                .toList();
        return count(rows, writer.commit(shard, shard::submit, changes, key, file.placesOf(rowsOf(rows)), inPieces));
    }

    /** Returns those that were not stored. */
    private List<Row> count(List<Planned> rows, List<WriteOutcome> outcomes) {
        List<Row> overtaken = new ArrayList<>();
        for (int i = 0; i < outcomes.size(); i++) {
            if (outcomes.get(i).stored()) {
                tally.add(outcomes.get(i).kind());
            } else {
                overtaken.add(rows.get(i).row());
            }
            if (outcomes.get(i).kind() == WriteOutcome.Kind.FENCED) {
                wasFenced = true;
            } else if (outcomes.get(i).kind() == WriteOutcome.Kind.STALE) {
                staleTimesByRow.merge(rows.get(i).row().number(), 1, Integer::sum);
            }
        }
        return overtaken;
    }

    /** The commands that are under way, each of which gives the rows that it did not store. */
    private final class Flight implements AutoCloseable {
        private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        private final Queue<CompletableFuture<List<Row>>> sent = new ArrayDeque<>();
        private final List<Row> overtaken;

        Flight(List<Row> overtaken) {
            this.overtaken = overtaken;
        }

        void add(long most, Supplier<List<Row>> commit) {
            while (sent.size() >= most) {
                awaitFirst();
            }
            sent.add(CompletableFuture.supplyAsync(commit, threads));
        }

        /** Also takes those that have ended, so that a failure ends the edit at once. */
        void awaitFewerThan(long most) {
            while (sent.size() >= most || (!sent.isEmpty() && sent.element().isDone())) {
                awaitFirst();
            }
        }

        void awaitAll() {
            awaitFewerThan(1);
        }

        /** Waits for all, so that after a failure the tally is final. */
        @Override
        public void close() {
            threads.close();
        }

        private void awaitFirst() {
            overtaken.addAll(sent.remove().join());
            onProgress.accept(tally.rows());
        }
    }

    private static final class Batch {
        private final List<Planned> rows = new ArrayList<>();
        private int bytes;
        private long touchedBytes;

        /** Takes at least one row. */
        Batch(Queue<Planned> waiting, int mostBytes) {
            do {
                Planned row = waiting.remove();
                rows.add(row);
                bytes += row.bytes();
                touchedBytes += row.touchedBytes();
            } while (!waiting.isEmpty() && hasRoomFor(waiting.element(), mostBytes));
        }

        long mostInFlight() {
            return Math.min(MOST_IN_FLIGHT, Math.ceilDiv(IN_FLIGHT_TOUCHED_BYTES, Math.max(1, touchedBytes)));
        }

        private boolean hasRoomFor(Planned row, int mostBytes) {
            return rows.size() < BATCH_ROWS
                    && bytes + row.bytes() <= mostBytes
                    && touchedBytes + row.touchedBytes() <= BATCH_TOUCHED_BYTES;
        }
    }
}
