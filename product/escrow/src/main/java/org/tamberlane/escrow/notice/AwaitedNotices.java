package org.tamberlane.escrow.notice;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.PackedNotices;

/** A bidder's batches of wins, or of losses, whose senders wait for an answer. The control thread owns it. */
final class AwaitedNotices {
    /** One that was sent any later might be committed and spooled too. */
    private static final long LONGEST_QUEUE_NANOS = TimeUnit.SECONDS.toNanos(5);

    static final class Batch {
        /** Those that have no answer yet. */
        PackedNotices notices;

        final Senders senders;
        final long takenNanos;
        /** How many notices were awaited once it had been taken. */
        final int awaitedThen;

        long claimFromMillis = WaitingWins.UNCOUNTED;

        /** It waits for other shards, and not for want of capacity. */
        boolean isDeferred;

        private boolean ended;

        private Batch(Intake.Batch taken, int awaitedThen, long takenNanos) {
            notices = taken.notices();
            senders = taken.senders();
            this.awaitedThen = awaitedThen;
            this.takenNanos = takenNanos;
        }
    }

    final NoticeSender<Batch> sender;
    private final Consumer<Batch> onGivenUp;
    private final ArrayDeque<Batch> unsent = new ArrayDeque<>();
    /** The oldest is still awaited. Others may have ended. */
    private final ArrayDeque<Batch> sent = new ArrayDeque<>();

    private int awaited;

    AwaitedNotices(NoticeSender<Batch> sender, Consumer<Batch> onGivenUp) {
        this.sender = sender;
        this.onGivenUp = onGivenUp;
    }

    void add(Intake.Batch taken, long nowNanos) {
        awaited += taken.senders().size();
        unsent.add(new Batch(taken, awaited, nowNanos));
    }

    /** Gives up the batches that have waited too long, repeats those that seem lost, and sends what there is room for. */
    void tick(String broker, long patienceNanos, long nowNanos) {
        giveUpOlder(sent, patienceNanos, nowNanos);
        giveUpOlder(unsent, Math.min(patienceNanos, LONGEST_QUEUE_NANOS), nowNanos);
        while (sender.forgetStale(nowNanos) != null) {}
        sender.repeat(broker, nowNanos);
        while (!unsent.isEmpty() && sender.hasRoom()) {
            sent.add(unsent.remove());
            sender.send(sent.getLast().notices, sent.getLast(), broker, nowNanos);
        }
    }

    /** Answers the senders of the batch that these receipts are for, if it is awaited here, and returns it. */
    @Nullable
    Batch receive(Receipts receipts, long nowNanos) {
        Batch batch = sender.receive(receipts, nowNanos);
        if (batch == null || batch.ended) {
            return null;
        }
        batch.senders.answer(receipts.receipts());
        awaited -= batch.notices.size() - batch.senders.size();
        if (batch.senders.size() == 0) {
            end(batch, sent);
        } else {
            batch.isDeferred = true;
            batch.notices = batch.notices.deferredBy(receipts.receipts());
            sender.sendLater(batch.notices, batch, nowNanos);
        }

        return batch;
    }

    int size() {
        return awaited;
    }

    boolean hasWaited(long nanos, long nowNanos) {
        return longestWaitNanos(nowNanos) >= nanos;
    }

    /** Negative if none had been taken by then. */
    long longestWaitNanos(long nowNanos) {
        Batch oldest = sent.isEmpty() ? unsent.peek() : sent.peek();
        return oldest == null ? -1 : nowNanos - oldest.takenNanos;
    }

    void addTo(WaitingWins waiting) {
        for (ArrayDeque<Batch> batches : List.of(sent, unsent)) {
            for (Batch batch : batches) {
                if (!batch.ended) {
                    batch.claimFromMillis = waiting.add(batch.notices, batch.claimFromMillis);
                }
            }
        }
    }

    private void giveUpOlder(ArrayDeque<Batch> batches, long nanos, long nowNanos) {
        while (!batches.isEmpty() && nowNanos - batches.element().takenNanos >= nanos) {
            Batch batch = batches.element();
            end(batch, batches);
            onGivenUp.accept(batch);
        }
    }

    private void end(Batch batch, ArrayDeque<Batch> among) {
        batch.ended = true;
        awaited -= batch.senders.size();
        while (!among.isEmpty() && among.element().ended) {
            among.remove();
        }
    }
}
