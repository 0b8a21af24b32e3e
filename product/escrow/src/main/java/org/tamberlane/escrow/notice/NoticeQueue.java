package org.tamberlane.escrow.notice;

import java.util.Comparator;
import java.util.PriorityQueue;
import org.tamberlane.escrow.message.NoticeMessage.Notices;

/**
 * One lane's batches at a broker or the leader. Wins leave in the order in which bidders took them, so that they wait
 * equally long at every bidder, and each bidder can tell how far behind the ledger is. Other batches leave as they came.
 */
public final class NoticeQueue<T> {
    private record Waiting<T>(T item, int notices, long takenStampMillis, long arrival) {}

    private final PriorityQueue<Waiting<T>> waiting = new PriorityQueue<>(
            Comparator.<Waiting<T>>comparingLong(Waiting::takenStampMillis).thenComparingLong(Waiting::arrival));
    private long arrivals;
    private int notices;

    /** The batch must not be empty. */
    public void add(Notices batch, T item) {
        long stampMillis = batch.isForwarded() ? 0 : batch.notices().takenStampMillis();
        waiting.add(new Waiting<>(item, batch.notices().size(), stampMillis, arrivals++));
        notices += batch.notices().size();
    }

    public T element() {
        return waiting.element().item;
    }

    public T remove() {
        Waiting<T> next = waiting.remove();
        notices -= next.notices;
        return next.item;
    }

    public boolean isEmpty() {
        return waiting.isEmpty();
    }

    public int notices() {
        return notices;
    }
}
