package org.tamberlane.bench.ledger;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.node.link.Link;
import org.tamberlane.node.link.LinkListener;

/** One broker's link to one shard's leader. All but {@link #isAnswered} and {@link #stop} runs on the link's thread. */
final class PlayedBroker implements LinkListener {
    static final long TICK_MILLIS = 10;

    private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final int MOST_IN_A_BATCH = 1_000;

    /** What the ledger has acknowledged, over all brokers. */
    record Acknowledged(
            LongAdder wins, LongAdder losses, LongAdder nanoUsd, LongAdder winWaitMillis, LongAdder recalls) {
        Acknowledged() {
            this(new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder());
        }
    }

    /** Its part of the load. */
    record Share(int shard, double winsPerSecond, double lossesPerSecond, int mostWaiting) {}

    private static final class Batch {
        final NoticeMessage.Notices message;
        final long firstSentNanos;
        long sentNanos;

        Batch(NoticeMessage.Notices message, long nowNanos) {
            this.message = message;
            firstSentNanos = nowNanos;
            sentNanos = nowNanos;
        }
    }

    private final Share share;
    private final Acknowledged acknowledged;
    private final long key = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    private final Map<Long, Batch> unanswered = new HashMap<>();
    private @Nullable Link link;
    private @Nullable PlayedLease lease;
    private long tickedNanos = System.nanoTime();
    private long lastBatch;
    private double winsDue;
    private double lossesDue;
    private volatile int waiting;
    private volatile boolean stopped;

    PlayedBroker(Share share, Acknowledged acknowledged) {
        this.share = share;
        this.acknowledged = acknowledged;
    }

    /** Sends no new notices from now on. */
    void stop() {
        stopped = true;
    }

    boolean isAnswered() {
        return waiting == 0;
    }

    @Override
    public void opened(Link opened) {
        link = opened;
        send(new LeaseMessage.Open(share.shard, key, "played", "played"));
    }

    @Override
    public void received(Link from, byte[] frame) {
        long nowNanos = System.nanoTime();
        switch (Wire.decode(frame)) {
            case LeaseMessage.Opened opened
            when lease == null ->
                lease = new PlayedLease(share.shard, opened.lease(), key, acknowledged.recalls, nowNanos);
            case LeaseMessage.Reply reply when lease != null -> lease.hear(reply, nowNanos);
            case NoticeMessage.Receipts receipts
            when unanswered.containsKey(receipts.batch()) -> count(unanswered.remove(receipts.batch()), nowNanos);
            default -> {}
        }
    }

    void tick() {
        long nowNanos = System.nanoTime();
        double seconds = (nowNanos - tickedNanos) / 1e9;
        tickedNanos = nowNanos;
        if (lease == null) {
            return;
        }
        if (lease.isRenewalDue(nowNanos)) {
            send(lease.nextRenewal(nowNanos));
        }
        for (Batch batch : unanswered.values()) {
            if (nowNanos - batch.sentNanos >= REPEAT_NANOS) {
                batch.sentNanos = nowNanos;
                send(batch.message);
            }
        }
        winsDue = offer(lease, Notice.Kind.WIN, winsDue + seconds * share.winsPerSecond, nowNanos);
        lossesDue = offer(lease, Notice.Kind.FINAL_LOSS, lossesDue + seconds * share.lossesPerSecond, nowNanos);
    }

    /** Returns the fraction of a notice that is left. What has no room is not offered again. */
    private double offer(PlayedLease from, Notice.Kind kind, double due, long nowNanos) {
        for (int left = (int) due; left > 0 && waiting < share.mostWaiting && !stopped; left -= MOST_IN_A_BATCH) {
            List<Notice> notices = from.notices(kind, Math.min(left, MOST_IN_A_BATCH), nowNanos);
            if (!notices.isEmpty()) {
                var batch = new Batch(new NoticeMessage.Notices(share.shard, ++lastBatch, notices), nowNanos);
                unanswered.put(lastBatch, batch);
                changeWaiting(notices.size());
                send(batch.message);
            }
        }
        return due % 1;
    }

    private void count(Batch batch, long nowNanos) {
        List<Notice> notices = batch.message.notices();
        if (batch.message.hasOnlyLosses()) {
            acknowledged.losses.add(notices.size());
        } else {
            acknowledged.wins.add(notices.size());
            acknowledged.nanoUsd.add(
                    notices.stream().mapToLong(Notice::costNanoUsd).sum());
            acknowledged.winWaitMillis.add(
                    notices.size() * TimeUnit.NANOSECONDS.toMillis(nowNanos - batch.firstSentNanos));
        }
        changeWaiting(-notices.size());
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes it.
    private void changeWaiting(int notices) {
        waiting += notices;
    }

    private void send(Message message) {
        if (link != null) {
            link.send(Wire.encode(
                    message, lease == null ? Format.RECORDS : lease.terms().format()));
        }
    }
}
