package org.tamberlane.escrow.notice;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * Gathers what any thread adds into batches for one thread to take. A message costs as much as dozens of notices, so a
 * small batch waits until the last one is old enough.
 */
final class Batches<T> {
    static final int MOST_ITEMS = 2_000;
    private static final int WORTH_A_MESSAGE = 100;

    private final long gapNanos;
    private List<T> gathered = new ArrayList<>();
    private long nextSmallNanos = Long.MIN_VALUE;

    Batches(long gapNanos) {
        this.gapNanos = gapNanos;
    }

    synchronized void add(T item) {
        gathered.add(item);
    }

    List<List<T>> takeDue(long nowNanos, boolean hurry) {
        List<T> due;
        synchronized (this) {
            if (gathered.size() < (hurry || nowNanos >= nextSmallNanos ? 1 : WORTH_A_MESSAGE)) {
                return List.of();
            }
            due = gathered;
            gathered = new ArrayList<>();
        }
        nextSmallNanos = nowNanos + gapNanos;
        return due.size() <= MOST_ITEMS ? List.of(due) : split(due, MOST_ITEMS);
    }

    static <T> List<List<T>> split(List<T> items, int size) {
        return items.stream().gather(Gatherers.windowFixed(size)).toList();
    }
}
