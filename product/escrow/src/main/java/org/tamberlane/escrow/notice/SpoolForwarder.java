package org.tamberlane.escrow.notice;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.tamberlane.escrow.message.Notice;

/** Forwards the spool's segments, oldest first, and removes each once it has committed. The control thread owns it. */
@SuppressWarnings("FutureReturnValueIgnored")
final class SpoolForwarder {
    private static final long FAILURE_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Waiter(long segment, CompletableFuture<Void> forwarded) {}

    private final SpoolDisk disk;
    private final Function<List<Notice>, CompletableFuture<?>> commit;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private boolean mayHoldWins;
    private boolean busy;
    private long resumeNanos;

    /** {@code commit}'s result completes once the ledger has the notices, however long that takes. */
    SpoolForwarder(SpoolDisk disk, Function<List<Notice>, CompletableFuture<?>> commit, long nowNanos) {
        this.disk = disk;
        this.commit = commit;
        resumeNanos = nowNanos;
    }

    void lookAtDisk() {
        mayHoldWins = true;
    }

    /** Completes {@code forwarded} once this segment has committed, with all before it. */
    void completeAfter(long segment, CompletableFuture<Void> forwarded) {
        waiters.add(new Waiter(segment, forwarded));
        lookAtDisk();
    }

    boolean isIdle() {
        return !busy && !mayHoldWins;
    }

    void tick(long nowNanos) {
        if (busy || !mayHoldWins || nowNanos - resumeNanos < 0) {
            return;
        }
        busy = true;
        mayHoldWins = false;
        long newestWritten = waiters.isEmpty() ? SpoolDisk.NO_SEGMENT : waiters.getLast().segment;
        disk.readOldest().whenComplete((oldest, failure) -> {
            if (failure != null) {
                resumeNanos = nowNanos + FAILURE_PAUSE_NANOS;
                lookAtDisk();
                busy = false;
            } else if (oldest.isEmpty()) {
                finish(newestWritten);
            } else {
                commit.apply(oldest.get().wins()).thenRun(() -> {
                    disk.removeOldest();
                    lookAtDisk();
                    finish(oldest.get().number());
                });
            }
        });
    }

    private void finish(long segment) {
        while (!waiters.isEmpty() && waiters.getFirst().segment <= segment) {
            waiters.remove().forwarded.complete(null);
        }
        busy = false;
    }
}
