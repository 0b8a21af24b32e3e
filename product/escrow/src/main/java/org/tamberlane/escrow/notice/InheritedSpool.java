package org.tamberlane.escrow.notice;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.tamberlane.escrow.message.Notice;

/** Reads through what earlier processes left in the spool, ahead of its forwarding, so that it can be claimed. */
@SuppressWarnings("FutureReturnValueIgnored")
final class InheritedSpool {
    private static final long FAILURE_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Unread(long segment, CompletableFuture<Void> forwarded) {}

    private final SpoolDisk disk;
    private final UncommittedWins wins;
    private final UnaryOperator<Notice> asForwarded;
    private final ArrayDeque<Unread> unread = new ArrayDeque<>();
    private boolean reading;
    private long resumeNanos;

    InheritedSpool(
            SpoolDisk disk,
            SpoolForwarder forwarder,
            UncommittedWins wins,
            UnaryOperator<Notice> asForwarded,
            long nowNanos) {
        this.disk = disk;
        this.wins = wins;
        this.asForwarded = asForwarded;
        resumeNanos = nowNanos;
        for (long segment = 1; segment <= disk.newestInherited(); segment++) {
            var next = new Unread(segment, new CompletableFuture<>());
            unread.add(next);
            forwarder.completeAfter(segment, next.forwarded);
        }
    }

    boolean isRead() {
        return unread.isEmpty();
    }

    void tick(long nowNanos) {
        if (reading || unread.isEmpty() || nowNanos - resumeNanos < 0) {
            return;
        }
        reading = true;
        Unread next = unread.getFirst();
        disk.readInherited(next.segment).whenComplete((List<Notice> left, Throwable failure) -> {
            reading = false;
            if (failure == null) {
                wins.inherit(left.stream().map(asForwarded).toList(), unread.remove().forwarded, nowNanos);
                // At once: the earlier claims can be renewed only when all is read, and they expire.
                tick(nowNanos);
            } else {
                resumeNanos = nowNanos + FAILURE_PAUSE_NANOS;
            }
        });
    }
}
