package org.tamberlane.simulator.world;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.helpers.NOPLogger;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.spool.Spool;
import org.tamberlane.escrow.spool.SpoolThreads.Job;
import org.tamberlane.escrow.wallet.WindowNotes;

/**
 * The drive under the real {@link Spool} of one shard, which outlasts its bidder's processes. A crash cuts the spool's work
 * short at any call, and half of them are losses of power.
 */
public final class VirtualDisk {
    /** What is wrong with a disk. */
    public enum Health {
        SOUND,
        /** It has room for a few records at most, and for what is deleted. */
        FULL,
        /** Writes wait until the disk is mended. Reads go on. */
        STALLED,
        /** Writes and reads fail. */
        FAILING
    }

    public static final long USUAL_ACCESS_MILLIS = 2;

    private static final Path DATA_DIR = Path.of("data");
    private static final int MOST_FREE_WHEN_FULL = 400;

    private final BidderNode bidder;
    private final int shard;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final VirtualFiles files;
    private @Nullable Spool spool;
    private @Nullable VirtualSpoolThreads threads;
    private List<WindowNotes.Note> windowNotes = List.of();
    private Health health = Health.SOUND;
    private long accessMillis = USUAL_ACCESS_MILLIS;
    private long furtherReadMillis;
    private long changedMillis;
    private int segmentWins = 20;

    VirtualDisk(BidderNode bidder, int shard, Scheduler scheduler, SplittableRandom random) {
        this.bidder = bidder;
        this.shard = shard;
        this.scheduler = scheduler;
        this.random = random;
        files = new VirtualFiles(scheduler, random);
    }

    public Health health() {
        return health;
    }

    public boolean isWell() {
        return health == Health.SOUND && accessMillis == USUAL_ACCESS_MILLIS;
    }

    /** Whether it has been well for so long, with no new bad sector. */
    public boolean hasBeenWellFor(long millis) {
        return isWell() && scheduler.millis() - changedMillis >= millis;
    }

    /** {@code millis} is how long each of the spool's tasks takes, and at a start the reading of each file of sums. */
    public void set(Health changed, long millis) {
        health = changed;
        accessMillis = millis;
        changedMillis = scheduler.millis();
        long freeBytes = changed == Health.FULL ? random.nextInt(MOST_FREE_WHEN_FULL) : VirtualFiles.UNLIMITED;
        files.set(changed == Health.FAILING, freeBytes);
    }

    /** Has the reading of a segment take so much longer, which stands for a spool of many more. */
    public void setFurtherReadMillis(long millis) {
        furtherReadMillis = millis;
    }

    /** Segments are tiny at first, so that a few wins make several. */
    public void setSegmentWins(int wins) {
        segmentWins = wins;
        if (spool != null) {
            spool.setSegmentWins(wins);
        }
    }

    /** As the gauge {@code spool_bytes} of its latest process says. */
    public boolean isEmpty() {
        return spool == null || spool.bytes() == 0;
    }

    /** Those in its segments, whatever has become of their sectors since. */
    public Stream<Notice> wins() {
        return files.all().entrySet().stream()
                .filter(each -> isSegment(each.getKey().toString()))
                .flatMap(each -> each.getValue().wins().stream());
    }

    /** Those of them that no process can claim for now, as it can read neither their file, nor its copy, nor its sums. */
    public Stream<Notice> unclaimableWins() {
        return files.all().entrySet().stream()
                .filter(each -> each.getValue().hasHiddenSector()
                        && isSegment(each.getKey().toString()))
                .filter(each -> {
                    VirtualFile copy = sibling(each.getKey(), ".copy");
                    VirtualFile sums = sibling(each.getKey(), ".sums");
                    return (copy == null || !copy.isUnharmed())
                            && (sums == null
                                    || sums.summedBytes() < each.getValue().size());
                })
                .flatMap(each -> each.getValue().wins().stream());
    }

    private @Nullable VirtualFile sibling(Path name, String suffix) {
        String text = name.toString();
        int end = text.indexOf(".spool");
        return files.all().get(Path.of((end < 0 ? text : text.substring(0, end)) + suffix));
    }

    private static boolean isSegment(String name) {
        return name.endsWith(".spool")
                || name.endsWith(".refused")
                || (name.endsWith(".damaged") && !name.endsWith(".spool.damaged"));
    }

    /**
     * Loses a sector for good, of a file whose twin has the same bytes: no system keeps what all its copies lose. A silent one
     * reads as zeros, and another fails until {@link #mendSectors}. Returns false if no file is so backed.
     */
    public boolean loseSector(boolean silently) {
        List<VirtualFile> backed = new ArrayList<>();
        for (Twins twins : twins()) {
            if (twins.file.isBackedBy(twins.copy) && files.isNamedForGood(twins.copy)) {
                backed.add(twins.file);
            }
            if (twins.copy.isBackedBy(twins.file) && files.isNamedForGood(twins.file)) {
                backed.add(twins.copy);
            }
        }
        if (!backed.isEmpty()) {
            VirtualFile file = backed.get(random.nextInt(backed.size()));
            int sector = file.anySector(random);
            file.garble(sector);
            if (!silently) {
                file.hide(sector);
            }
            changedMillis = scheduler.millis();
        }
        return !backed.isEmpty();
    }

    /** Has the same sector of a file and its copy fail until {@link #mendSectors}. Returns false if there is no such pair. */
    public boolean hideSector() {
        return hideSectorOf("");
    }

    /** The same for a page of recent wins. */
    public boolean hidePage() {
        return hideSectorOf(".recent");
    }

    private boolean hideSectorOf(String suffix) {
        List<Twins> sound = twins().stream()
                .filter(twins -> twins.name.toString().endsWith(suffix))
                .filter(twins -> twins.file.isUnharmed() && twins.copy.isUnharmed())
                .toList();
        if (!sound.isEmpty()) {
            Twins twins = sound.get(random.nextInt(sound.size()));
            int sector = twins.file.anySector(random);
            twins.file.hide(sector);
            twins.copy.hide(sector);
            changedMillis = scheduler.millis();
        }
        return !sound.isEmpty();
    }

    /** Loses a sector of every file of sums. */
    public void loseSums() {
        files.all().forEach((name, file) -> {
            if (name.toString().endsWith(".sums") && file.isUnharmed()) {
                file.garble(file.anySector(random));
            }
        });
    }

    public void mendSectors() {
        files.mendSectors();
    }

    private record Twins(Path name, VirtualFile file, VirtualFile copy) {}

    private List<Twins> twins() {
        List<Twins> twins = new ArrayList<>();
        files.all().forEach((name, file) -> {
            VirtualFile copy = sibling(name, ".copy");
            if (copy != null && !copy.equals(file)) {
                twins.add(new Twins(name, file, copy));
            }
        });
        return twins;
    }

    long millisFor(Job job) {
        return accessMillis + (job == Job.READ ? furtherReadMillis : 0);
    }

    /** The spool of a new process. */
    Spool open() {
        threads = new VirtualSpoolThreads(bidder, this);
        try {
            spool = new Spool(shard, DATA_DIR, files, threads, random, NOPLogger.NOP_LOGGER);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        spool.setSegmentWins(segmentWins);
        return spool;
    }

    /** A process does nothing else until it has read the sums, which takes a slow disk some time. */
    void awaitSums() {
        long sums = files.all().keySet().stream()
                .filter(name -> name.toString().endsWith(".sums"))
                .count();
        if (sums > 0 && accessMillis > USUAL_ACCESS_MILLIS) {
            bidder.freeze();
            thawAfter(sums, Objects.requireNonNull(threads));
        }
    }

    private void thawAfter(long accesses, VirtualSpoolThreads ofProcess) {
        if (accesses > 0) {
            scheduler.after(accessMillis, () -> thawAfter(accesses - 1, ofProcess));
        } else if (!ofProcess.isClosed()) {
            bidder.thaw();
        }
    }

    /** As at the end of a drain. */
    void closeSpool() {
        Objects.requireNonNull(spool).close();
    }

    void endProcess() {
        if (threads != null && !threads.isClosed()) {
            threads.kill();
            threads.underWay().forEach(files::cutShort);
            if (random.nextBoolean()) {
                files.losePower();
            }
        }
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
}
