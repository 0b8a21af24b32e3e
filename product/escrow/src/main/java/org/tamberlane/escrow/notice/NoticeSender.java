package org.tamberlane.escrow.notice;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.tamberlane.escrow.message.Message.Notices;
import org.tamberlane.escrow.message.Message.Receipts;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Outbox;

/**
 * Sends one lane's batches to the next node as its window allows, and repeats each until it has its receipts. Bidders and
 * brokers both use it, on one thread.
 */
public final class NoticeSender {
    /** Outlasts an ordinary leader election. */
    static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

    /** Short of when a bidder gives a batch up. */
    private static final long RESTART_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * A batch that is cancelled under way keeps its place in the window until it is this old. The next node still has it, and
     * would otherwise be kept busy with batches that are always given up just before their receipts come.
     */
    private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Above the longest healthy trip to a quorum and back, so that repeats stay rare. */
    private static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

    /** With the window full there is a queue ahead, in which older wins go first. */
    private static final long BUSY_REPEAT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final class Batch {
        final Notices message;
        final CompletableFuture<Receipts> receipts = new CompletableFuture<>();
        final long queuedNanos;
        String sentTo = "";
        long sentNanos;

        /** The place of its latest sending among all sendings. */
        long sending;

        /** The same for its first sending to this node. A receipt may be for that one. */
        long firstSending;

        long firstSentNanos;
        int underWayWhenSent;

        Batch(Notices message, long queuedNanos) {
            this.message = message;
            this.queuedNanos = queuedNanos;
        }

        int size() {
            return message.notices().size();
        }
    }

    private final int shard;
    private final Outbox outbox;
    private final NoticeWindow window;
    private final ArrayDeque<Batch> unsent = new ArrayDeque<>();
    private final Map<Long, Batch> underWayById = new LinkedHashMap<>();
    private int underWay;
    private long lastId;
    private long sendings;
    private long latestAnsweredSending;
    private long answeredNanos;

    /** {@code firstId} must differ between lanes and runs, so that a receipt for another matches nothing. */
    public NoticeSender(int shard, Outbox outbox, NoticeWindow.Limits limits, long firstId, long nowNanos) {
        this.shard = shard;
        this.outbox = outbox;
        window = new NoticeWindow(limits);
        lastId = firstId;
        answeredNanos = nowNanos - STALL_NANOS;
    }

    /** Queues a batch for {@link #send}. Cancelling the result withdraws it, if it has not left. */
    public CompletableFuture<Receipts> carry(List<Notice> notices, long nowNanos) {
        var batch = new Batch(new Notices(shard, ++lastId, notices), nowNanos);
        unsent.add(batch);
        return batch.receipts;
    }

    public void receive(Receipts message, long nowNanos) {
        Batch batch = underWayById.get(message.batch());
        if (batch != null && batch.size() == message.receipts().size()) {
            underWayById.remove(message.batch());
            underWay -= batch.size();
            window.answered(batch.size(), batch.underWayWhenSent, nowNanos - batch.firstSentNanos);
            latestAnsweredSending = Math.max(latestAnsweredSending, batch.firstSending);
            answeredNanos = nowNanos;
            batch.receipts.complete(message);
        }
    }

    /** Repeats what seems lost or was sent to another node, as far as the window goes, and then {@link #send sends}. */
    public void tick(String peer, long nowNanos) {
        int ahead = 0;
        for (Iterator<Batch> each = underWayById.values().iterator(); each.hasNext(); ) {
            Batch batch = each.next();
            if (!isMoving(nowNanos) && nowNanos - batch.queuedNanos >= RESTART_NANOS) {
                window.restart();
            }
            if (batch.receipts.isDone() && nowNanos - batch.queuedNanos >= LINGER_NANOS) {
                each.remove();
                underWay -= batch.size();
                continue;
            }
            if (ahead < window.size() && (!batch.sentTo.equals(peer) || seemsLost(batch, nowNanos))) {
                transmit(batch, peer, nowNanos);
            }
            ahead += batch.size();
        }
        send(peer, nowNanos);
    }

    /** Sends the oldest batches that the window has room for. */
    public void send(String peer, long nowNanos) {
        while (!unsent.isEmpty() && (hasRoom() || unsent.element().receipts.isDone())) {
            Batch batch = unsent.remove();
            if (!batch.receipts.isDone()) {
                underWayById.put(batch.message.batch(), batch);
                underWay += batch.size();
                batch.underWayWhenSent = underWay;
                transmit(batch, peer, nowNanos);
            }
        }
    }

    /** All that is under way may have been lost, so the next tick sends it again. */
    public void repeatAll() {
        underWayById.values().forEach(batch -> batch.sentTo = "");
    }

    public boolean hasRoom() {
        return underWay < window.size();
    }

    /** Whether receipts are coming, however far behind. */
    boolean isMoving(long nowNanos) {
        return nowNanos - answeredNanos < STALL_NANOS;
    }

    /** Withdraws the batches that have waited this long for room. */
    void cancelQueuedFor(long nanos, long nowNanos) {
        while (!unsent.isEmpty() && nowNanos - unsent.element().queuedNanos >= nanos) {
            unsent.remove().receipts.cancel(false);
        }
    }

    private void transmit(Batch batch, String peer, long nowNanos) {
        batch.sending = ++sendings;
        if (!batch.sentTo.equals(peer)) {
            batch.firstSending = batch.sending;
            batch.firstSentNanos = nowNanos;
        }
        batch.sentTo = peer;
        batch.sentNanos = nowNanos;
        outbox.send(peer, batch.message);
    }

    /** While earlier batches are still being answered, this one is only in a queue, which copies would lengthen. */
    private boolean seemsLost(Batch batch, long nowNanos) {
        long waitedNanos = nowNanos - batch.sentNanos;
        boolean overtaken = latestAnsweredSending > batch.sending;
        return (waitedNanos >= REPEAT_NANOS && nowNanos - answeredNanos >= REPEAT_NANOS)
                || (overtaken && waitedNanos >= (2 * underWay < window.size() ? REPEAT_NANOS : BUSY_REPEAT_NANOS));
    }
}
