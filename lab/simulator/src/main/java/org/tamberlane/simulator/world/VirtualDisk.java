package org.tamberlane.simulator.world;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.SpoolDisk;

/**
 * A bidder's spool for one shard, which outlasts the bidder's processes. A crash may or may not keep the append that is
 * under way, and may bring back a segment that was just removed.
 */
public final class VirtualDisk {
    /** What is wrong with a disk. */
    public enum Health {
        SOUND,
        /** An append fails, perhaps after some of its batches. */
        FULL,
        /** Appends wait until the disk is mended. Reads go on. */
        STALLED,
        /** Appends and reads fail. */
        FAILING
    }

    public static final long USUAL_ACCESS_MILLIS = 2;

    private static final long STALL_POLL_MILLIS = 100;

    private static final class Segment {
        long number;
        final List<Notice> wins = new ArrayList<>();
        boolean sealed;

        Segment(long number) {
            this.number = number;
        }
    }

    private final BidderNode bidder;
    private final SplittableRandom random;
    private final Deque<Segment> segments = new ArrayDeque<>();
    private final Deque<Segment> beingDeleted = new ArrayDeque<>();
    private List<List<Notice>> beingAppended = List.of();
    private Health health = Health.SOUND;
    private long accessMillis = USUAL_ACCESS_MILLIS;
    private int segmentWins = 20;
    private long newestNumber;

    VirtualDisk(BidderNode bidder, SplittableRandom random) {
        this.bidder = bidder;
        this.random = random;
    }

    public Health health() {
        return health;
    }

    /** {@code millis} is how long an append, a read or a deletion takes. */
    public void set(Health changed, long millis) {
        health = changed;
        accessMillis = millis;
    }

    /** Segments are tiny at first, so that a few wins make several. */
    public void setSegmentWins(int wins) {
        segmentWins = wins;
    }

    public boolean isEmpty() {
        return segments.isEmpty();
    }

    public Stream<Notice> wins() {
        return segments.stream().flatMap(segment -> segment.wins.stream());
    }

    /** The disk as a new process finds it. */
    SpoolDisk open() {
        if (health == Health.SOUND && !beingAppended.isEmpty() && random.nextBoolean()) {
            write(beingAppended);
        }
        beingAppended = List.of();
        while (!beingDeleted.isEmpty()) {
            segments.addFirst(beingDeleted.removeLast());
        }
        newestNumber = SpoolDisk.NO_SEGMENT;
        for (Segment segment : segments) {
            segment.sealed = true;
            segment.number = ++newestNumber;
        }
        return new Opened(newestNumber);
    }

    private void write(List<List<Notice>> batches) {
        Segment last = segments.peekLast();
        if (last == null || last.sealed || last.wins.size() >= segmentWins) {
            segments.add(new Segment(++newestNumber));
        }
        batches.forEach(segments.getLast().wins::addAll);
    }

    private final class Opened implements SpoolDisk {
        private final long newestInherited;

        Opened(long newestInherited) {
            this.newestInherited = newestInherited;
        }

        @Override
        public long newestInherited() {
            return newestInherited;
        }

        @Override
        public CompletableFuture<Long> append(List<List<Notice>> batches) {
            beingAppended = batches;
            var result = new CompletableFuture<Long>();
            bidder.runAfter(accessMillis, () -> finishAppend(result));
            return result;
        }

        @Override
        public CompletableFuture<Optional<SpoolDisk.Segment>> readOldest() {
            var result = new CompletableFuture<Optional<SpoolDisk.Segment>>();
            Optional<VirtualDisk.Segment> oldest = Optional.ofNullable(segments.peek());
            oldest.ifPresent(segment -> segment.sealed = true);
            bidder.runAfter(accessMillis, () -> {
                if (health == Health.FAILING) {
                    result.completeExceptionally(new IOException("the disk is failing"));
                } else {
                    result.complete(oldest.map(segment -> new SpoolDisk.Segment(segment.number, segment.wins)));
                }
            });
            return result;
        }

        @Override
        public CompletableFuture<List<Notice>> readInherited(long number) {
            var result = new CompletableFuture<List<Notice>>();
            List<Notice> wins = segments.stream()
                    .filter(segment -> segment.number == number)
                    .flatMap(segment -> segment.wins.stream())
                    .toList();
            bidder.runAfter(wins.isEmpty() ? 0 : accessMillis, () -> {
                if (health == Health.FAILING) {
                    result.completeExceptionally(new IOException("the disk is failing"));
                } else {
                    result.complete(wins);
                }
            });
            return result;
        }

        @Override
        public void removeOldest() {
            beingDeleted.add(segments.remove());
            bidder.runAfter(accessMillis, beingDeleted::remove);
        }

        private void finishAppend(CompletableFuture<Long> result) {
            if (health == Health.STALLED) {
                bidder.runAfter(STALL_POLL_MILLIS, () -> finishAppend(result));
                return;
            }
            List<List<Notice>> batches = beingAppended;
            beingAppended = List.of();
            if (health == Health.SOUND) {
                write(batches);
                result.complete(newestNumber);
            } else {
                if (health == Health.FULL && batches.size() > 1) {
                    write(batches.subList(0, 1));
                }
                result.completeExceptionally(new IOException("the disk is " + health));
            }
        }
    }
}
