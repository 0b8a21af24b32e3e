package org.tamberlane.books.leader;

import java.util.ArrayDeque;
import java.util.Deque;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.NoticeMessage;

/**
 * Decides when a leader's next entry is due, and how many notices it may hold. An entry costs the replicas as much CPU
 * as thousands of wins in it do, so entries are few until that much is waiting.
 */
final class EntryFlow {
    private static final long SHORTEST_GAP_NANOS = 20 * Terms.NANOS_PER_MILLI;
    private static final long BUSY_GAP_NANOS = 40 * Terms.NANOS_PER_MILLI;

    /** Just under the replicas' heartbeat, which an entry makes needless. */
    private static final long LONGEST_GAP_NANOS = 100 * Terms.NANOS_PER_MILLI;

    private static final int WINS_WORTH_AN_ENTRY = 2_000;
    private static final int REPORTS_PER_WIN = 10;

    /** Half a second's worth, or more. Past it, messages wait in the backlog, where renewals go first. */
    private static final int MOST_ENTRIES_IN_FLIGHT = 24;

    private static final long SLOWEST_COMMIT_NANOS = LedgerClock.SLOWEST_MILLIS * Terms.NANOS_PER_MILLI;

    /** Several entries share the window, so that the replicas work on one while the next is on its way. */
    private static final int ENTRIES_PER_WINDOW = 8;

    private static final int MOST_NOTICES_PER_ENTRY = 50_000;

    /**
     * The brokers' permits may be about to run out, so for this long a new leader answers as soon as it can.
     */
    private static final long NEW_LEADER_NANOS = 1_500 * Terms.NANOS_PER_MILLI;

    private record Entry(int notices, int noticesInFlight, long proposedNanos) {}

    private final long electedNanos;

    private final LogWindow window = new LogWindow();

    private final Deque<Entry> inFlight = new ArrayDeque<>();
    private int noticesInFlight;
    private long winsWaiting;
    private boolean leftWork;
    private long lastEntryNanos;
    private long tickedNanos;

    /** The gap that spreads the entries in flight over a slow commit. The silence after a burst would pass for an outage. */
    private long spreadNanos;

    EntryFlow(long nowNanos) {
        electedNanos = nowNanos;
        tickedNanos = nowNanos;
        lastEntryNanos = nowNanos - LONGEST_GAP_NANOS;
    }

    void count(Message message) {
        winsWaiting += switch (message) {
            case NoticeMessage.Notices batch
            when !batch.hasOnlyLosses() -> batch.notices().size();
            case LeaseMessage.Renewal renewal -> renewal.reports().size() / REPORTS_PER_WIN;
            default -> 0;
        };
    }

    boolean isDue(long nowNanos) {
        return inFlight.size() < MOST_ENTRIES_IN_FLIGHT && nowNanos - dueNanos() >= 0;
    }

    /** When the next entry is due, unless more arrives first. It may have passed. */
    long dueNanos() {
        long usualGapNanos = winsWaiting >= WINS_WORTH_AN_ENTRY ? BUSY_GAP_NANOS : LONGEST_GAP_NANOS;
        long gapNanos = leftWork || isNew(tickedNanos) ? SHORTEST_GAP_NANOS : usualGapNanos;
        return lastEntryNanos + Math.max(gapNanos, spreadNanos);
    }

    /** How long an entry takes to commit when the log has no queue. */
    int usualMillis() {
        return window.usualMillis();
    }

    boolean isQueuing() {
        return window.isQueuing();
    }

    /** How many wins the next entry may take. */
    int winRoom() {
        return room(window.size());
    }

    /** Losses leave a quarter of the window to the wins that may come. */
    int lossRoom() {
        return room(window.size() * 3 / 4);
    }

    /** {@code moreWaiting}: the entry left wins or renewals behind, so the next comes as soon as it can. */
    void proposed(int notices, boolean moreWaiting, long nowNanos) {
        noticesInFlight += notices;
        inFlight.add(new Entry(notices, noticesInFlight, nowNanos));
        winsWaiting = 0;
        leftWork = moreWaiting;
        lastEntryNanos = nowNanos;
    }

    /** The oldest entry in flight has committed or failed. */
    void completed(long nowNanos) {
        Entry entry = inFlight.poll();
        if (entry != null) {
            noticesInFlight -= entry.notices;
            long tookNanos = nowNanos - entry.proposedNanos;
            window.committed(entry.notices, entry.noticesInFlight, tookNanos);
            spreadNanos = Math.min(tookNanos, SLOWEST_COMMIT_NANOS) / MOST_ENTRIES_IN_FLIGHT;
        }
    }

    /** Call it before any question. */
    void tick(long nowNanos) {
        tickedNanos = nowNanos;
    }

    private int room(int mostInFlight) {
        // An entry after a longer gap takes the shares of those that could have come meanwhile.
        long gaps = Math.clamp((tickedNanos - lastEntryNanos) / SHORTEST_GAP_NANOS, 1, ENTRIES_PER_WINDOW);
        int share = (int) Math.ceilDiv(gaps * window.size(), ENTRIES_PER_WINDOW);
        return Math.min(mostInFlight - noticesInFlight, Math.min(share, MOST_NOTICES_PER_ENTRY));
    }

    private boolean isNew(long nowNanos) {
        return nowNanos - electedNanos < NEW_LEADER_NANOS;
    }
}
