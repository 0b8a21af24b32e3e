package org.tamberlane.escrow.notice;

import org.tamberlane.escrow.message.NoticeCursor;
import org.tamberlane.escrow.message.PackedNotices;

/** How many of a bidder's wins have lately arrived, and been answered, in a second. The control thread owns it. */
final class WinRates {
    /** What is older than this counts for a third. */
    private static final double MEMORY_SECONDS = 0.5;

    /** The same for the best rate of answers, which must outlast an election. */
    private static final double BEST_MEMORY_SECONDS = 15;

    /** Counts as answered, since a few wins come unevenly at any load. */
    private static final double LEAST_PER_SECOND = 50;

    private double arrived;
    private double ofOutage;
    private double answered;
    private double bestAnswered;
    private long outageStampMillis = -1;

    /** The ledger is out, and no bid has had a later stamp than this. */
    void outageAt(long stampMillis) {
        outageStampMillis = stampMillis;
    }

    void arrived(PackedNotices wins) {
        arrived += wins.size() / MEMORY_SECONDS;
        if (wins.oldestStampMillis() <= outageStampMillis) {
            for (NoticeCursor win = wins.cursor(); win.next(); ) {
                ofOutage += win.stampMillis() <= outageStampMillis ? 1 / MEMORY_SECONDS : 0;
            }
        }
    }

    void answered(int wins) {
        answered += wins / MEMORY_SECONDS;
        bestAnswered = Math.max(bestAnswered, answered);
    }

    void pass(double seconds) {
        double kept = StrictMath.exp(-seconds / MEMORY_SECONDS);
        arrived *= kept;
        ofOutage *= kept;
        answered *= kept;
        bestAnswered *= StrictMath.exp(-seconds / BEST_MEMORY_SECONDS);
    }

    /** How many times as fast as the ledger has lately answered any the wins arrive. A pause of the ledger leaves it at 1. */
    double surge() {
        return arrived / (bestAnswered + LEAST_PER_SECOND);
    }

    /** The share of the arriving wins that no outage has left over. Exchanges retry the others all at once when it ends. */
    double shareSinceOutage() {
        return 1 - ofOutage / (arrived + 1);
    }
}
