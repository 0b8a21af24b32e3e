package org.tamberlane.escrow.broker;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.Outbox;
import org.tamberlane.escrow.message.PackedNotices;
import org.tamberlane.escrow.notice.NoticeQueue;
import org.tamberlane.escrow.notice.NoticeSender;

/**
 * Merges one lane of the bidders' batches for the leader, and splits the receipts again. What the window has no room for
 * waits here. It may drop any batch, as a bidder repeats a win until it has a receipt.
 */
final class NoticeRelay {
    /**
     * @param batch notices leave as soon as there are this many
     * @param waitMillis or with the first tick after this long
     * @param mostWaiting notices
     * @param forgetMillis by then a bidder has given up a batch, or will repeat it
     */
    private record Rules(int batch, long waitMillis, int mostWaiting, long forgetMillis) {}

    private record Id(String bidder, long batch) {}

    private record Part(Id id, PackedNotices notices, long arrivedNanos) {}

    private final int shard;
    private final Rules rules;
    private final Outbox toBidders;
    private final NoticeSender<List<Part>> sender;
    private final NoticeQueue<Part> waiting = new NoticeQueue<>();

    /** Of the batches that are waiting or under way, whose repeats would only lengthen the queue. */
    private final Set<Id> held = new HashSet<>();

    private @Nullable String leader;

    /** The first batch number is random, so that receipts meant for an earlier process or another lane match nothing. */
    NoticeRelay(int shard, Lane lane, Outbox toLedger, Outbox toBidders, long firstBatch, long nowNanos) {
        this.shard = shard;
        this.toBidders = toBidders;
        sender = new NoticeSender<>(shard, toLedger, firstBatch, nowNanos);
        rules = switch (lane) {
            case WINS -> new Rules(64, 0, 200_000, 7_000);
            // One may wait for a search of the win log, and the leader knows its repeat by its wins.
            case FORWARDED -> new Rules(1, 0, 100_000, 7_000);
            default -> new Rules(4_000, 100, 30_000, 2_500);
        };
    }

    void add(String bidder, Notices batch, long nowNanos) {
        var id = new Id(bidder, batch.batch());
        if (!batch.notices().isEmpty() && waiting.notices() < rules.mostWaiting && held.add(id)) {
            waiting.add(batch, new Part(id, batch.notices(), nowNanos));
            send(rules.batch, nowNanos);
        }
    }

    void tick(long nowNanos) {
        for (List<Part> stale = sender.forgetStale(nowNanos); stale != null; stale = sender.forgetStale(nowNanos)) {
            stale.forEach(part -> held.remove(part.id));
        }
        if (leader != null) {
            sender.repeat(leader, nowNanos);
        }
        boolean due = !waiting.isEmpty()
                && nowNanos - waiting.element().arrivedNanos >= rules.waitMillis * Terms.NANOS_PER_MILLI;
        send(due ? 1 : rules.batch, nowNanos);
    }

    /** Names the leader, or a replica that passes messages on to it. */
    void sendTo(String replica) {
        leader = replica;
    }

    /** The same, when what is unanswered has probably arrived. It is repeated only once it seems lost. */
    void continueAt(String replica) {
        if (leader != null) {
            sender.countAsSentTo(leader, replica);
        }
        sendTo(replica);
    }

    /** The same, when what is unanswered may have been lost. */
    void follow(String replica, long nowNanos) {
        sendTo(replica);
        sender.assumeLost();
        tick(nowNanos);
    }

    void deliver(Receipts receipts, long nowNanos) {
        List<Part> parts = sender.receive(receipts, nowNanos);
        if (parts != null) {
            answer(parts, receipts);
            send(rules.batch, nowNanos);
        }
    }

    int perSecondIfBehind(long nowNanos) {
        return sender.perSecondIfBehind(nowNanos);
    }

    private void send(int least, long nowNanos) {
        while (leader != null && waiting.notices() >= least && sender.hasRoom()) {
            List<Part> parts = new ArrayList<>();
            int notices = 0;
            int enough = Math.min(rules.batch, sender.window().batchSize());
            while (notices < enough && !waiting.isEmpty()) {
                Part part = waiting.remove();
                if (isStale(part.arrivedNanos, nowNanos)) {
                    held.remove(part.id);
                } else {
                    parts.add(part);
                    notices += part.notices.size();
                }
            }
            if (!parts.isEmpty()) {
                sender.send(PackedNotices.join(parts.stream().map(Part::notices).toList()), parts, leader, nowNanos);
            }
        }
    }

    private void answer(List<Part> parts, Receipts given) {
        int start = 0;
        for (Part part : parts) {
            held.remove(part.id);
            int size = part.notices.size();
            int repeats =
                    (int) ((long) given.repeats() * size / given.receipts().size());
            toBidders.send(
                    part.id.bidder,
                    new Receipts(
                            shard,
                            part.id.batch,
                            given.receipts().subList(start, start + size),
                            repeats,
                            sender.isBehind(),
                            given.usualMillis() + NoticeSender.WAY_MILLIS));
            start += size;
        }
    }

    private boolean isStale(long sinceNanos, long nowNanos) {
        return nowNanos - sinceNanos >= rules.forgetMillis * Terms.NANOS_PER_MILLI;
    }
}
