package org.tamberlane.escrow.notice;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.flow.SendWindow;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.Outbox;

/**
 * One lane's batches that are under way to the next node. It repeats each until it has its receipts, and says when the
 * window has room for another. Bidders and brokers both use it, on one thread.
 *
 * <p>Each receipt says how long its sender usually needs, and the window is what gets answered in that time and a fixed
 * {@link #ALLOWANCE_MILLIS allowance}. So the sender estimates no distance, and a longer way costs it nothing.
 *
 * @param <T> what the caller knows a batch by
 */
public final class NoticeSender<T> {
    /** Of the allowance, what the longest healthy way to the next node and back may take. */
    public static final int WAY_MILLIS = 300;

    /** The rest is for a queue. A broker adds its way to the time that it passes on, so bidders keep it busy. */
    static final int ALLOWANCE_MILLIS = 700;

    /** A full window whose answers have met a queue for this long is no burst. */
    private static final long BEHIND_AFTER_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Outlasts an ordinary leader election. */
    static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

    /** Short of when a bidder gives a batch up. */
    private static final long RESTART_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * A batch that nobody waits for keeps its place in the window until it is this old. The next node still has it, and
     * would otherwise be kept busy with batches that are always given up just before their receipts come.
     */
    private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Above the longest healthy trip to a quorum and back, so that repeats stay rare. */
    private static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

    /** With the window full or the ledger behind there is a queue ahead, in which older wins go first. */
    private static final long BUSY_REPEAT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A round among the shards takes a few of these. */
    private static final long DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private record Deferred<T>(List<Notice> notices, T item, long sinceNanos) {}

    private static final class Sent<T> {
        final Notices message;
        final T item;
        final long sinceNanos;
        int underWayThen;
        boolean filledWindow;
        boolean isCopy;
        String peer = "";
        long latestNanos;
        /** The place of its latest sending among all sendings. */
        long sending;
        /** The same for its first sending to this node. A receipt may be for that one. */
        long firstSending;

        long firstNanos;

        Sent(Notices message, T item, int underWayThen, long sinceNanos) {
            this.message = message;
            this.item = item;
            this.underWayThen = underWayThen;
            this.sinceNanos = sinceNanos;
        }

        int size() {
            return message.notices().size();
        }
    }

    private final int shard;
    private final Outbox outbox;
    private final SendWindow window = new SendWindow();
    private final SequencedMap<Long, Sent<T>> sentById = new LinkedHashMap<>();
    private final ArrayDeque<Deferred<T>> deferred = new ArrayDeque<>();
    private int underWay;
    private long nextId;
    private long sendings;
    private long latestAnsweredSending;

    private long answeredNanos;
    private long unqueuedNanos;
    private long outageEndNanos;

    // As of the latest receipts.
    private long tookNanos;
    private int perSecond;
    private boolean behind;
    private boolean slow;

    /** {@code firstId} must differ between lanes and runs, so that a receipt for another matches nothing. */
    public NoticeSender(int shard, Outbox outbox, long firstId, long nowNanos) {
        this.shard = shard;
        this.outbox = outbox;

        nextId = firstId;
        answeredNanos = nowNanos - STALL_NANOS;
        unqueuedNanos = nowNanos;
        outageEndNanos = answeredNanos;
    }

    public boolean hasRoom() {
        return underWay < window.size();
    }

    public SendWindow window() {
        return window;
    }

    public void send(List<Notice> notices, T item, String peer, long nowNanos) {
        underWay += notices.size();
        var sent = new Sent<>(new Notices(shard, nextId, notices), item, underWay, nowNanos);
        sent.filledWindow = 2 * underWay >= window.size();
        sentById.put(nextId++, sent);
        transmit(sent, peer, nowNanos);
    }

    /** Has a later {@link #repeat} send the notices that the ledger has deferred. They leave half the window to others. */
    void sendLater(List<Notice> notices, T item, long nowNanos) {
        deferred.add(new Deferred<>(notices, item, nowNanos));
    }

    /** The batch that these receipts are for, or null if it is not under way here. */
    public @Nullable T receive(Receipts message, long nowNanos) {
        Sent<T> sent = sentById.get(message.batch());
        if (sent == null || sent.size() != message.receipts().size()) {
            return null;
        }
        sentById.remove(message.batch());
        underWay -= sent.size();
        // The receipt for a batch that took several ways may be for an earlier copy.
        tookNanos = Math.max(nowNanos - sent.firstNanos, sent.isCopy ? TimeUnit.MILLISECONDS.toNanos(WAY_MILLIS) : 1);
        long usualNanos = TimeUnit.MILLISECONDS.toNanos(message.usualMillis());
        if (!isMoving(nowNanos) && tookNanos >= STALL_NANOS) {
            // This ends an outage, whose length says nothing of the next step, and in which any batch may have been
            // lost.
            tookNanos = REPEAT_NANOS;
            outageEndNanos = nowNanos;
            assumeLost();
        } else if (tookNanos >= STALL_NANOS && nowNanos - outageEndNanos < REPEAT_NANOS) {
            tookNanos = REPEAT_NANOS; // It has waited through the same outage.
        } else {
            window.answered(
                    sent.size(),
                    sent.underWayThen,
                    tookNanos,
                    usualNanos + TimeUnit.MILLISECONDS.toNanos(ALLOWANCE_MILLIS));
        }
        boolean queued = sent.filledWindow
                && !sent.isCopy
                && isMoving(nowNanos)
                && tookNanos - usualNanos > TimeUnit.MILLISECONDS.toNanos(WAY_MILLIS + ALLOWANCE_MILLIS) / 2;
        unqueuedNanos = queued ? unqueuedNanos : nowNanos;
        latestAnsweredSending = Math.max(latestAnsweredSending, sent.firstSending);
        perSecond = (int) (sent.underWayThen * 1e9 / tookNanos);
        behind = message.behind() || nowNanos - unqueuedNanos >= BEHIND_AFTER_NANOS;
        slow = behind || (slow && tookNanos >= REPEAT_NANOS);
        answeredNanos = nowNanos;
        return sent.item;
    }

    /** As of the latest receipts: whether the log, or any link on the way to it, is too slow for this lane. */
    public boolean isBehind() {
        return behind;
    }

    /** Repeats what seems lost or was sent to another node, as far as the window goes. */
    public void repeat(String peer, long nowNanos) {
        while (!deferred.isEmpty()
                && nowNanos - deferred.element().sinceNanos >= DEFERRAL_NANOS
                && 2 * underWay < window.size()) {
            Deferred<T> next = deferred.remove();
            send(next.notices, next.item, peer, nowNanos);
        }

        if (sentById.isEmpty()) {
            return;
        }
        if (!isMoving(nowNanos) && nowNanos - sentById.firstEntry().getValue().sinceNanos >= RESTART_NANOS) {
            window.restart();
        }
        int ahead = 0;
        for (Sent<T> sent : sentById.values()) {
            if (ahead < window.size() && (!sent.peer.equals(peer) || seemsLost(sent, nowNanos))) {
                sent.underWayThen = sent.peer.equals(peer) ? sent.underWayThen : ahead + sent.size();
                transmit(sent, peer, nowNanos);
            }
            ahead += sent.size();
        }
    }

    /** All that is under way may have been lost, so the next {@link #repeat} sends it again. */
    public void assumeLost() {
        sentById.values().forEach(sent -> sent.peer = "");
    }

    /** Two ways lead to the same node, so a change between them is no reason to {@link #repeat}. */
    public void countAsSentTo(String oldPeer, String newPeer) {
        for (Sent<T> sent : sentById.values()) {
            sent.peer = sent.peer.equals(oldPeer) ? newPeer : sent.peer;
        }
    }

    /** Stops waiting for the oldest batch, if whoever sent it first has long given it up, and returns it. */
    public @Nullable T forgetStale(long nowNanos) {
        if (sentById.isEmpty() || nowNanos - sentById.firstEntry().getValue().sinceNanos < LINGER_NANOS) {
            return null;
        }
        Sent<T> sent = sentById.pollFirstEntry().getValue();
        underWay -= sent.size();
        return sent.item;
    }

    /** How many notices a second are answered, if it {@link #isBehind}, or else {@code MAX_VALUE}. */
    public int perSecondIfBehind(long nowNanos) {
        return behind && isMoving(nowNanos) ? perSecond : Integer.MAX_VALUE;
    }

    /** The same, if it was and answers have been slow since, or if more is waiting than the window takes. */
    int perSecondIfSlow(long nowNanos) {
        boolean full = isMoving(nowNanos) && underWay >= Math.max(SendWindow.FIRST, window.size());
        return full || (slow && nowNanos - answeredNanos < LINGER_NANOS) ? perSecond : Integer.MAX_VALUE;
    }

    /** Whether receipts are coming, however far behind. */
    boolean isMoving(long nowNanos) {
        return nowNanos - answeredNanos < STALL_NANOS;
    }

    private void transmit(Sent<T> sent, String peer, long nowNanos) {
        sent.isCopy = sent.sending > 0;
        sent.sending = ++sendings;
        if (!sent.peer.equals(peer)) {
            sent.firstSending = sent.sending;
            sent.firstNanos = nowNanos;
        }
        sent.peer = peer;
        sent.latestNanos = nowNanos;
        outbox.send(peer, sent.message);
    }

    /** While earlier batches are still being answered, this one is only in a queue, which copies would lengthen. */
    private boolean seemsLost(Sent<T> sent, long nowNanos) {
        long waitedNanos = nowNanos - sent.latestNanos;
        boolean overtaken = latestAnsweredSending > sent.sending;
        long silenceNanos = behind ? BUSY_REPEAT_NANOS : Math.clamp(tookNanos, REPEAT_NANOS, BUSY_REPEAT_NANOS);
        return Math.min(waitedNanos, nowNanos - answeredNanos) >= silenceNanos
                || (overtaken && waitedNanos >= (2 * underWay < window.size() ? silenceNanos : BUSY_REPEAT_NANOS));
    }
}
