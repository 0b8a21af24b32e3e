package org.tamberlane.books.leader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.escrow.message.Message.Receipts;
import org.tamberlane.escrow.message.MessageLimits;
import org.tamberlane.escrow.notice.NoticeLane;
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

    /** They come every 20 ms then. */
    private static final int BEHIND_AFTER_ENTRIES = 10;

    /** A few seconds. If senders went back to full reports and claims sooner, those would keep the wins from it. */
    private static final int CAUGHT_UP_AFTER_ENTRIES = 30;

    record BatchId(String peer, long number) {
        BatchId(Command.Settle batch) {
            this(batch.peer(), batch.notices().batch());
        }
    }

    private final NoticeQueue<Command.Settle> wins = new NoticeQueue<>();
    private final NoticeQueue<Command.Settle> forwarded = new NoticeQueue<>();
    private final NoticeQueue<Command.Settle> losses = new NoticeQueue<>();
    private final Map<BatchId, KnownRepeats> held = new HashMap<>();
    private final ShardState state;

    /** How many other wins may go before the next forwarded ones. */
    private int winsFirst;

    /** How many entries in a row have left new wins behind. */
    private int entriesBehind;

    private int entriesSinceBehind = CAUGHT_UP_AFTER_ENTRIES;

    NoticeBacklog(ShardState state) {
        this.state = state;
    }

    void add(Command.Settle batch) {
        switch (NoticeLane.of(batch.notices())) {
            case WINS -> add(batch, wins, MOST_WINS);
            case FORWARDED -> add(batch, forwarded, MOST_FORWARDED);
            case LOSSES ->
                add(batch, losses, MOST_NOTICES_BEFORE_SHEDDING_LOSSES - wins.notices() - forwarded.notices());
        }
    }

    /** Takes a part of the {@link OverdueWins}, which are bounded already. */
    void addOverdue(Command.Settle part) {
        forwarded.add(part.notices(), part);
    }

    /** The receipts for a batch as it came, from those for what was logged of it. */
    Receipts complete(String peer, Receipts logged, int usualMillis) {
        Receipts all = held.getOrDefault(new BatchId(peer, logged.batch()), KnownRepeats.NONE)
                .addTo(logged);
        return new Receipts(
                all.shard(),
                all.batch(),
                all.receipts(),
                all.repeats(),
                entriesSinceBehind < CAUGHT_UP_AFTER_ENTRIES,
                usualMillis);
    }

    /** The entry with these batches has been applied or has failed. */
    void completed(List<BatchId> batches) {
        batches.forEach(held::remove);
    }

    boolean hasWins() {
        return !wins.isEmpty() || !forwarded.isEmpty();
    }

    boolean isEmpty() {
        return !hasWins() && losses.isEmpty();
    }

    /** Moves batches to an entry until it has {@code room} notices, or for losses {@code lossRoom}, and returns how many. */
    int drainTo(List<Command> entry, int room, int lossRoom) {
        long bytes = 0;
        int taken = 0;
        while (taken < (hasWins() ? room : lossRoom) && !isEmpty()) {
            boolean spoolsTurn = !forwarded.isEmpty() && (wins.isEmpty() || winsFirst == 0);
            NoticeQueue<Command.Settle> queue = spoolsTurn ? forwarded : wins.isEmpty() ? losses : wins;
            bytes += MessageLimits.bytesOf(
                    queue.element().notices(), state.timeline().format());
            if (bytes > MessageLimits.BROKERS_NOTICES_BYTES) {
                break;
            }
            Command.Settle batch = withoutRepeats(queue.remove());
            int size = batch.notices().notices().size();
            winsFirst = spoolsTurn ? (FORWARDED_SHARE - 1) * size : Math.max(0, winsFirst - size);
            entry.add(batch);
            taken += size;
        }
        entriesBehind = wins.isEmpty() ? 0 : Math.min(entriesBehind + 1, BEHIND_AFTER_ENTRIES);
        entriesSinceBehind =
                entriesBehind == BEHIND_AFTER_ENTRIES ? 0 : Math.min(entriesSinceBehind + 1, CAUGHT_UP_AFTER_ENTRIES);
        return taken;
    }

    /** As late as can be, when the books have the most. The parts of the {@link OverdueWins} go as they are. */
    private Command.Settle withoutRepeats(Command.Settle batch) {
        KnownRepeats repeats =
                held.computeIfPresent(new BatchId(batch), (_, _) -> KnownRepeats.in(batch.notices(), state));
        return repeats == null ? batch : new Command.Settle(batch.peer(), repeats.leaveOutOf(batch.notices()));
    }

    private void add(Command.Settle batch, NoticeQueue<Command.Settle> queue, int mostNotices) {
        if (!batch.notices().notices().isEmpty()
                && queue.notices() < mostNotices
                && !held.containsKey(new BatchId(batch))) {
            held.put(new BatchId(batch), KnownRepeats.NONE);
            queue.add(batch.notices(), batch);
        }
    }
}
