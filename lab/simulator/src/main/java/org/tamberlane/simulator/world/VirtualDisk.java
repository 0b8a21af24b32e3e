package org.tamberlane.simulator.world;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.notice.SpoolDisk;
import org.tamberlane.escrow.notice.WinSums;
import org.tamberlane.escrow.wallet.WindowNotes;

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

    private final BidderNode bidder;
    private final SplittableRandom random;
    private final NavigableMap<Long, List<Notice>> segments = new TreeMap<>();
    private final Map<Long, List<Notice>> beingDeleted = new HashMap<>();
    private final NavigableMap<Long, List<Notice>> pages = new TreeMap<>();
    private List<WindowNotes.Note> windowNotes = List.of();
    private Runnable beingAppended = () -> {};
    private Health health = Health.SOUND;
    private long accessMillis = USUAL_ACCESS_MILLIS;
    private int segmentWins = 20;

    VirtualDisk(BidderNode bidder, SplittableRandom random) {
        this.bidder = bidder;
        this.random = random;
    }

    public Health health() {
        return health;
    }

    public boolean isWell() {
        return health == Health.SOUND && accessMillis == USUAL_ACCESS_MILLIS;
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
        return segments.values().stream().flatMap(List::stream);
    }

    /** The disk as a new process finds it. */
    SpoolDisk open() {
        if (health == Health.SOUND && random.nextBoolean()) {
            beingAppended.run();
        }
        beingAppended = () -> {};
        segments.putAll(beingDeleted);
        beingDeleted.clear();
        List<List<Notice>> left = Stream.concat(segments.values().stream(), pages.values().stream())
                .toList();
        // Pages have no sums.
        Map<Long, WinSums> unread = new HashMap<>();
        segments.values().forEach(wins -> unread.put(unread.size() + 1L, WinSums.of(wins)));
        pages.clear();
        segments.clear();
        left.forEach(wins -> segments.put(segments.size() + 1L, wins));
        return new Opened(left.size(), unread);
    }

    public void loseWindowNotes() {
        windowNotes = List.of();
    }

    WindowNotes.Disk openWindowNotes() {
        return new WindowNotes.Disk() {
            @Override
            public List<WindowNotes.Note> inherited() {
                return windowNotes;
            }

            @Override
            public CompletableFuture<Void> save(List<WindowNotes.Note> notes) {
                var result = new CompletableFuture<Void>();
                bidder.runAfter(accessMillis, () -> {
                    if (health == Health.SOUND) {
                        windowNotes = notes;
                        result.complete(null);
                    } else {
                        result.completeExceptionally(new IOException("the disk is " + health));
                    }
                });
                return result;
            }
        };
    }

    private void write(long segment, List<List<Notice>> batches) {
        batches.forEach(segments.computeIfAbsent(segment, _ -> new ArrayList<>())::addAll);
    }

    private final class Opened implements SpoolDisk {
        private final int inherited;
        private final Map<Long, WinSums> unread;

        Opened(int inherited, Map<Long, WinSums> unread) {
            this.unread = unread;
            this.inherited = inherited;
        }

        @Override
        public int inherited() {
            return inherited;
        }

        @Override
        public int segmentWins() {
            return segmentWins;
        }

        @Override
        public CompletableFuture<Void> append(long segment, List<List<Notice>> batches) {
            beingAppended = () -> write(segment, batches);
            var result = new CompletableFuture<Void>();
            bidder.runAfter(accessMillis, () -> finishAppend(segment, batches, result));
            return result;
        }

        @Override
        public CompletableFuture<List<Notice>> read(long segment) {
            var result = new CompletableFuture<List<Notice>>();
            List<Notice> wins = List.copyOf(segments.getOrDefault(segment, List.of()));
            bidder.runAfter(accessMillis, () -> {
                if (health == Health.FAILING) {
                    result.completeExceptionally(new IOException("the disk is failing"));
                } else {
                    unread.remove(segment);
                    result.complete(wins);
                }
            });
            return result;
        }

        @Override
        public @Nullable WinSums unread(long segment) {
            return unread.get(segment);
        }

        @Override
        public void remove(long segment) {
            List<Notice> wins = segments.remove(segment);
            if (wins != null) {
                beingDeleted.put(segment, wins);
                bidder.runAfter(accessMillis, () -> beingDeleted.remove(segment));
            }
        }

        @Override
        public void copy(long page, NoticeFields win) {
            if (health == Health.SOUND) {
                pages.computeIfAbsent(page, _ -> new ArrayList<>()).add(win.notice());
            }
        }

        @Override
        public void removePage(long page) {
            pages.remove(page);
        }

        private void finishAppend(long segment, List<List<Notice>> batches, CompletableFuture<Void> result) {
            if (health == Health.STALLED) {
                bidder.runAfter(STALL_POLL_MILLIS, () -> finishAppend(segment, batches, result));
                return;
            }
            beingAppended = () -> {};
            if (health == Health.SOUND) {
                write(segment, batches);
                result.complete(null);
            } else {
                if (health == Health.FULL && batches.size() > 1) {
                    write(segment, batches.subList(0, 1));
                }
                result.completeExceptionally(new IOException("the disk is " + health));
            }
        }
    }
}
