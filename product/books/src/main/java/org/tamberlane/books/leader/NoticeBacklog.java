package org.tamberlane.books.leader;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.escrow.message.MessageLimits;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.notice.NoticeQueue;

/**
 * The batches of notices that wait for a log entry: wins, then forwarded wins, then losses. It drops
 * what does not fit, and the repeats of what it holds or is committing.
 */
final class NoticeBacklog {
    private static final int MOST_WINS = 200_000;
    private static final int MOST_FORWARDED = 100_000;
    private static final int MOST_NOTICES_BEFORE_SHEDDING_LOSSES = 50_000;

    /** Spools hold their wins' money, so they get one part in this many even while other wins are waiting. */
    private static final int FORWARDED_SHARE = 8;

    record BatchId(String peer, long number) {
        BatchId(NoticeCommand.Settle batch) {
            this(batch.peer(), batch.notices().batch());
        }
    }

    private record Held(boolean forwarded, KnownRepeats repeats) {}

    private final NoticeQueue<NoticeCommand.Settle> wins = new NoticeQueue<>();
    private final NoticeQueue<NoticeCommand.Settle> forwarded = new NoticeQueue<>();
    private final NoticeQueue<NoticeCommand.Settle> losses = new NoticeQueue<>();
    private final Map<BatchId, Held> held = new HashMap<>();

    /** Brokers draw them at random, so one that is held already is a copy that came by another way. */
    private final Set<Long> heldNumbers = new HashSet<>();

    private final ShardState state;

    /** How many other wins may go before the next forwarded ones. */
    private int winsFirst;

    private final Lag newWinsLag = new Lag(50, 10);

    /** A spool comes all at once, so even a fast log takes a moment. */
    private final Lag spoolsLag = new Lag(400, 75);

    NoticeBacklog(ShardState state) {
        this.state = state;
    }

    void add(NoticeCommand.Settle batch) {
        switch (Lane.of(batch.notices())) {
            case WINS -> add(batch, wins, MOST_WINS);
            case FORWARDED -> add(batch, forwarded, MOST_FORWARDED);
            default -> add(batch, losses, MOST_NOTICES_BEFORE_SHEDDING_LOSSES - wins.notices() - forwarded.notices());
        }
    }

    /** The receipts for a batch as it came, from those for what was logged of it. */
    Receipts complete(String peer, Receipts logged, int usualMillis) {
        Held batch = held.getOrDefault(new BatchId(peer, logged.batch()), new Held(false, KnownRepeats.NONE));
        Receipts all = batch.repeats.addTo(logged);
        boolean behind = newWinsLag.isBehind() || (batch.forwarded && spoolsLag.isBehind());
        return new Receipts(all.shard(), all.batch(), all.receipts(), all.repeats(), behind, usualMillis);
    }

    /** The entry with these batches has been applied or has failed. */
    void completed(List<BatchId> batches) {
        batches.forEach(held::remove);
        batches.forEach(batch -> heldNumbers.remove(batch.number));
    }

    boolean hasWins() {
        return !wins.isEmpty() || !forwarded.isEmpty();
    }

    int waitingWins() {
        return wins.notices() + forwarded.notices();
    }

    boolean isEmpty() {
        return !hasWins() && losses.isEmpty();
    }

    /**
     * Moves batches to an entry until it has {@code room} notices, or for losses {@code lossRoom}, and returns how many.
     *
     * @param holdsEvents stops at the first batch with an event or an addition, which the books would date
     */
    int drainTo(List<Command> entry, int room, int lossRoom, boolean holdsEvents) {
        long bytes = 0;
        int taken = 0;
        while (taken < (hasWins() ? room : lossRoom) && !isEmpty()) {
            boolean spoolsTurn = !forwarded.isEmpty() && (wins.isEmpty() || winsFirst == 0);
            NoticeQueue<NoticeCommand.Settle> queue = spoolsTurn ? forwarded : wins.isEmpty() ? losses : wins;
            bytes += MessageLimits.bytesOf(queue.element().notices());
            if (bytes > MessageLimits.BROKERS_NOTICES_BYTES
                    || (holdsEvents && !hasWins() && hasEvents(queue.element()))) {
                break;
            }
            NoticeCommand.Settle batch = withoutRepeats(queue.remove());
            int size = batch.notices().notices().size();
            winsFirst = spoolsTurn ? (FORWARDED_SHARE - 1) * size : Math.max(0, winsFirst - size);
            entry.add(batch);
            taken += size;
        }
        return taken;
    }

    private static boolean hasEvents(NoticeCommand.Settle batch) {
        return !batch.notices().notices().only(notice -> !notice.isLoss()).isEmpty();
    }

    /** Follows each entry. What is left waiting beside a log that has no queue, as after an election, is about to go. */
    void countLag(boolean logIsQueuing) {
        newWinsLag.count(logIsQueuing || newWinsLag.isBehind() ? wins.notices() : 0);
        spoolsLag.count(logIsQueuing || spoolsLag.isBehind() ? forwarded.notices() : 0);
    }

    /** As late as can be, when the books have the most. */
    private NoticeCommand.Settle withoutRepeats(NoticeCommand.Settle batch) {
        KnownRepeats.Sifted sifted = KnownRepeats.sift(batch.notices(), state);
        Held known = held.computeIfPresent(new BatchId(batch), (_, was) -> new Held(was.forwarded, sifted.repeats()));
        return known == null ? batch : new NoticeCommand.Settle(batch.peer(), sifted.rest());
    }

    private void add(NoticeCommand.Settle batch, NoticeQueue<NoticeCommand.Settle> queue, int mostNotices) {
        // Otherwise a copy is logged too, since only its way back may work.
        boolean isNeedless =
                newWinsLag.isBehind() && heldNumbers.contains(batch.notices().batch());
        if (!isNeedless
                && !batch.notices().notices().isEmpty()
                && queue.notices() < mostNotices
                && !held.containsKey(new BatchId(batch))) {
            held.put(new BatchId(batch), new Held(batch.notices().isForwarded(), KnownRepeats.NONE));
            heldNumbers.add(batch.notices().batch());
            queue.add(batch.notices(), batch);
        }
    }
}
