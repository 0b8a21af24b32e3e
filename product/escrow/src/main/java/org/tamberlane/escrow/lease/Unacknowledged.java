package org.tamberlane.escrow.lease;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.tamberlane.escrow.table.RowSet;

/**
 * The rows whose latest totals the other end has not acknowledged. A message carries every one that an earlier message
 * did, so an acknowledgement of any message covers each change that was sent in it or before it. The rest take turns for
 * the room that is left, with pressing ones first.
 */
public final class Unacknowledged {
    /** The rows whose changes a message was the first to carry. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Batch(long sequence, int[] rows) {}

    private final RowSet changed = new RowSet();
    private final RowSet pressing = new RowSet();
    private final RowSet sent = new RowSet();
    private final RowSet awaited = new RowSet();
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private int pressingTurn;
    private int turn;

    public void add(int row, boolean isPressing) {
        changed.add(row);
        if (isPressing) {
            pressing.add(row);
        }
    }

    boolean contains(int row) {
        return changed.contains(row) || sent.contains(row);
    }

    /** How many changes no message has carried yet. */
    public int unsent() {
        return changed.size();
    }

    /** Marks the changes that no message has carried yet. */
    void awaitUnsent() {
        for (int row = changed.next(0); row != RowSet.NONE; row = changed.next(row + 1)) {
            awaited.add(row);
        }
    }

    /** Whether any of those is still unsent. */
    boolean hasAwaited() {
        return awaited.size() > 0;
    }

    /** No fewer than a message would need to carry them all. */
    public int size() {
        return changed.size() + sent.size();
    }

    /** Gives up the rows that the other end no longer needs to hear of. */
    void forget(IntPredicate isNeedless) {
        for (RowSet rows : List.of(changed, pressing, sent, awaited)) {
            for (int row = rows.next(0); row != RowSet.NONE; row = rows.next(row + 1)) {
                rows.set(row, !isNeedless.test(row));
            }
        }
        for (int left = batches.size(); left > 0; left--) {
            Batch batch = batches.remove();
            batches.add(new Batch(
                    batch.sequence,
                    Arrays.stream(batch.rows).filter(sent::contains).toArray()));
        }
    }

    /** The entries of a message, in the order of their rows. */
    public <T> List<T> send(long sequence, int most, IntFunction<T> entry) {
        var batch = new IntArrayList();
        for (int row = changed.nextAlsoIn(sent, 0); row != RowSet.NONE; row = changed.nextAlsoIn(sent, row)) {
            take(row, batch);
        }
        pressingTurn = takeInTurn(pressing, pressingTurn, most, batch);
        turn = takeInTurn(changed, turn, most, batch);
        if (!batch.isEmpty()) {
            batches.add(new Batch(sequence, batch.toIntArray()));
        }
        List<T> entries = new ArrayList<>(sent.size());
        for (int row = sent.next(0); row != RowSet.NONE; row = sent.next(row + 1)) {
            entries.add(entry.apply(row));
        }
        return entries;
    }

    /** @param onSettled takes each row whose latest change this acknowledges, perhaps twice */
    public void acknowledge(long sequence, IntConsumer onSettled) {
        List<Batch> covered = new ArrayList<>();
        while (!batches.isEmpty() && batches.element().sequence <= sequence) {
            covered.add(batches.remove());
        }
        if (!covered.isEmpty()) {
            forEachRow(covered, sent::remove);
            forEachRow(batches, sent::add);
            forEachRow(covered, row -> {
                if (!sent.contains(row) && !changed.contains(row)) {
                    onSettled.accept(row);
                }
            });
        }
    }

    /** Returns where the next turn starts. */
    private int takeInTurn(RowSet waiting, int from, int most, IntArrayList batch) {
        int row = from;
        while (sent.size() < most && waiting.size() > 0) {
            row = waiting.next(row);
            if (row != RowSet.NONE) {
                take(row, batch);
            }
            row++;
        }
        return row;
    }

    private void take(int row, IntArrayList batch) {
        changed.remove(row);
        pressing.remove(row);
        awaited.remove(row);
        sent.add(row);
        batch.add(row);
    }

    private static void forEachRow(Iterable<Batch> batches, IntConsumer action) {
        for (Batch batch : batches) {
            for (int row : batch.rows) {
                action.accept(row);
            }
        }
    }
}
