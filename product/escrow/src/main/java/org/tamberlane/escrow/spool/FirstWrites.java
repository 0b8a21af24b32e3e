package org.tamberlane.escrow.spool;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;

/** How the first writes of one shard's wins are faring. Nothing else uses the disk while the ledger is quick. Any thread may use it. */
final class FirstWrites {
    /** Past this many, a sync hangs, and each further file that waited for it would keep its descriptor. */
    static final int MOST_AWAITING_CLOSE = 200;

    final AtomicInteger awaitingClose = new AtomicInteger();
    private final AtomicLong failures = new AtomicLong();
    private final Logger log;
    private volatile boolean syncsFail;

    FirstWrites(Logger log) {
        this.log = log;
    }

    /** The wins that were not written, and the syncs that were not made. */
    long failures() {
        return failures.get();
    }

    void noteUnwritten(int wins) {
        failures.addAndGet(wins);
    }

    boolean syncHangs() {
        return awaitingClose.get() >= MOST_AWAITING_CLOSE;
    }

    void noteSync() {
        syncsFail = false;
    }

    void noteFailedSync(String cause) {
        failures.incrementAndGet();
        if (!syncsFail) {
            log.error("Cannot sync recent wins, so a loss of power would lose the uncommitted ones: {}", cause);
        }
        syncsFail = true;
    }
}
