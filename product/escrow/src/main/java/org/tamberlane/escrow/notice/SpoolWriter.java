package org.tamberlane.escrow.notice;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.tamberlane.escrow.message.Notice;

/** Saves batches of wins to the spool, many to an append, and leaves out the repeats of those that it holds. The control thread owns it. */
@SuppressWarnings("FutureReturnValueIgnored")
final class SpoolWriter {
    /** After this long, wins that the disk has not taken are forwarded from memory. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The repeats of any more are written again. */
    private static final int MOST_REMEMBERED = 200_000;

    private record Write(
            List<Notice> wins, CompletableFuture<Void> committed, CompletableFuture<Boolean> saved, long sinceNanos) {}

    /** What makes a notice a repeat of another. */
    private record Content(long lease, int thread, long number, Notice.Kind kind, long costNanoUsd) {
        Content(Notice win) {
            this(win.bid().lease(), win.bid().thread(), win.bid().number(), win.kind(), win.costNanoUsd());
        }
    }

    private final SpoolDisk disk;
    private final SpoolForwarder forwarder;
    private final ArrayDeque<Write> unanswered = new ArrayDeque<>();
    private final List<Write> unwritten = new ArrayList<>();
    private final Set<Content> onDisk = new HashSet<>();
    private long newestSegment = SpoolDisk.NO_SEGMENT;
    private boolean appending;

    SpoolWriter(SpoolDisk disk, SpoolForwarder forwarder) {
        this.disk = disk;
        this.forwarder = forwarder;
    }

    /**
     * Completes with whether the wins reached the disk in time. If they ever do, {@code committed} is completed once they
     * have been forwarded. A caller that gets them committed first completes it, and they are then not written.
     */
    CompletableFuture<Boolean> save(List<Notice> wins, CompletableFuture<Void> committed, long nowNanos) {
        var write = new Write(wins, committed, new CompletableFuture<>(), nowNanos);
        unanswered.add(write);
        unwritten.add(write);
        appendUnwritten();
        return write.saved;
    }

    void tick(long nowNanos) {
        Write oldest;
        while ((oldest = unanswered.peek()) != null
                && (oldest.saved.isDone() || nowNanos - oldest.sinceNanos >= PATIENCE_NANOS)) {
            unanswered.remove().saved.complete(false);
        }
        unwritten.removeIf(write -> write.committed.isDone());
    }

    private List<Notice> notOnDisk(Write write) {
        Set<Content> seen = new HashSet<>();
        return write.wins.stream()
                .filter(win -> {
                    var content = new Content(win);
                    return !onDisk.contains(content) && seen.add(content);
                })
                .toList();
    }

    private void remember(List<List<Notice>> batches, long segment) {
        newestSegment = segment;
        List<Content> written = batches.stream()
                .flatMap(List::stream)
                .limit(MOST_REMEMBERED - onDisk.size())
                .map(Content::new)
                .toList();
        onDisk.addAll(written);
        var forwarded = new CompletableFuture<Void>();
        forwarded.thenRun(() -> written.forEach(onDisk::remove));
        forwarder.completeAfter(segment, forwarded);
    }

    private void appendUnwritten() {
        if (appending || unwritten.isEmpty()) {
            return;
        }
        appending = true;
        List<Write> group = List.copyOf(unwritten);
        unwritten.clear();
        List<List<Notice>> batches = group.stream()
                .map(this::notOnDisk)
                .filter(wins -> !wins.isEmpty())
                .toList();
        (batches.isEmpty() ? CompletableFuture.completedFuture(newestSegment) : disk.append(batches))
                .whenComplete((segment, failure) -> {
                    appending = false;
                    // A failed append may have left some records too.
                    forwarder.lookAtDisk();
                    if (failure == null) {
                        remember(batches, segment);
                    }
                    for (Write write : group) {
                        if (failure == null) {
                            forwarder.completeAfter(segment, write.committed);
                        }
                        write.saved.complete(failure == null);
                    }
                    appendUnwritten();
                });
    }
}
