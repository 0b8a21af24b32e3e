package org.tamberlane.escrow.wallet;

import org.tamberlane.escrow.Terms;

/** How long one lease's replies take, with the delays of the wallet's own thread. */
final class ReplyTime {
    /** The thread reads between its ticks, so after this many a reply is not merely unread. */
    private static final int LEAST_TICKS = 2;

    /** One reply that lay unread through a pause says little. */
    private static final long MOST_SURPRISE_NANOS = 300 * Terms.NANOS_PER_MILLI;

    private static final int AVERAGED_REPLIES = 8;

    private long usualNanos;
    private int unansweredTicks;

    void onReply(long tookNanos) {
        long surpriseNanos = Math.min(tookNanos - usualNanos, MOST_SURPRISE_NANOS);
        usualNanos = usualNanos == 0 ? tookNanos : usualNanos + surpriseNanos / AVERAGED_REPLIES;
        unansweredTicks = 0;
    }

    void tick(long unansweredNanos, boolean endsStall) {
        unansweredTicks = unansweredNanos == 0 || endsStall ? 0 : unansweredTicks + 1;
    }

    long usualNanos() {
        return usualNanos;
    }

    boolean isOverdue(long unansweredNanos) {
        return unansweredTicks >= LEAST_TICKS && unansweredNanos >= usualNanos + usualNanos / 2;
    }
}
