package org.tamberlane.ledger.blocks;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's wins or its history, in the order in which they happened. Its end offset is part of the replicated state: it is
 * synced only for a snapshot, and after a crash the Raft log writes the same blocks again. Blocks that are missing, as
 * after another replica's snapshot, or damaged, are fetched from the other replicas.
 */
public final class BlockLog implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(BlockLog.class);
    private static final Duration RETRY = Duration.ofMillis(200);
    private static final int MOST_REMEMBERED = 4_096;

    /** So that a reader that has stalled can't fill the disk with wins. */
    private static final long LONGEST_HOLD_MILLIS = Duration.ofDays(1).toMillis();

    private final Holds holds = new Holds();
    private final Segments segments;
    private final Copies copies;
    private final Consumer<Throwable> onFailure;
    /** Where some scans' first blocks start, so that a reader who follows the log need not read its last file anew each time. */
    private final NavigableSet<Long> scanned = new ConcurrentSkipListSet<>();

    private volatile long endOffset;
    /** Everything before this is believed to be on disk. It trails the end only while blocks are being fetched. */
    private volatile long wholeOffset;

    private volatile boolean closed;
    private boolean moved;
    private @Nullable Thread filler;

    public BlockLog(Segments segments, Copies copies, Consumer<Throwable> onFailure) {
        this.segments = segments;
        this.copies = copies;
        this.onFailure = onFailure;
    }

    public long endOffset() {
        return endOffset;
    }

    public boolean isWhole() {
        return wholeOffset >= endOffset;
    }

    /** For the applying thread: takes the end from a snapshot, and starts to fetch what is missing before it. */
    public void moveEnd(long offset) {
        awaitWhole();
        // After a start, only the last file can be short: files are filled in order and synced before a snapshot.
        long trusted = moved && endOffset > 0 ? endOffset : segments.boundaryAtOrBefore(moved ? 0 : offset - 1);
        moved = true;
        scanned.clear();
        wholeOffset = Math.min(trusted, offset);
        endOffset = offset;
        filler = Thread.ofPlatform().name("block-log-fill").daemon().start(this::fill);
    }

    /** For the applying thread: waits until nothing is missing, or the log is closed. */
    public void awaitWhole() {
        try {
            if (filler != null) {
                filler.join();
                filler = null;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted while fetching " + segments.folder(), e);
        }
    }

    /** For the applying thread, when the log is whole. */
    public void append(long timeMillis, byte[] rows) throws IOException {
        append(timeMillis, List.of(rows));
    }

    /** The same, with a block for each of several payloads. */
    public void append(long timeMillis, List<byte[]> payloads) throws IOException {
        if (!isWhole()) {
            throw new IOException(segments.folder() + " was closed before it was whole");
        }
        List<Block> blocks = Block.of(segments.ownerAt(endOffset), endOffset, timeMillis, payloads);
        segments.write(blocks);
        wholeOffset = blocks.getLast().endOffset();
        endOffset = blocks.getLast().endOffset();
    }

    /** Visits the blocks still kept that end after {@code from}, up to {@code to}, which was once the end offset. */
    public void scan(long from, long to, BlockVisitor visitor) throws IOException, InterruptedException {
        try (Holds.Hold hold = hold()) {
            scan(hold, from, to, visitor);
        }
    }

    /** Keeps all that the log has now, for one later scan. */
    public Holds.Hold hold() {
        return holds.take();
    }

    /** A scan under an earlier hold, which it moves along. It fails rather than pass over a block that has gone meanwhile. */
    public void scan(Holds.Hold hold, long from, long to, BlockVisitor visitor)
            throws IOException, InterruptedException {
        long known = Math.max(Objects.requireNonNullElse(scanned.floor(from), 0L), hold.offset());
        for (long offset = Math.max(segments.boundaryAtOrBefore(from), known); offset < to; ) {
            hold.moveOn(offset);
            List<Block> blocks = segments.read(offset);
            if (blocks.isEmpty()) {
                blocks = repair(offset);
            }
            if (blocks.getFirst().offset() > Math.max(offset, from)) {
                throw new IOException(segments.folder() + " expired at offset " + offset + " while it was being read");
            }
            for (Block block : blocks) {
                if (block.endOffset() > from && block.offset() < to) {
                    if (block.offset() <= from) {
                        remember(block.offset());
                    }
                    visitor.visit(block);
                }
            }
            offset = blocks.getLast().endOffset();
        }
    }

    /** Makes the log durable up to its present end, and lets go of wins from before {@code oldestMillis}. */
    public void syncAndExpire(long oldestMillis) throws IOException {
        segments.sync();
        expireBefore(segments.boundaryBefore(oldestMillis));
        segments.dropBefore(segments.boundaryBefore(oldestMillis - LONGEST_HOLD_MILLIS));
    }

    /** Lets go of what precedes a block, except what a reader has yet to read. */
    public void expireBefore(long offset) throws IOException {
        segments.dropBefore(holds.releaseBefore(offset));
    }

    /** No block that has expired was written after this time. Empty if none has. */
    public OptionalLong expiredUntilMillis() throws IOException, InterruptedException {
        try (Holds.Hold hold = hold()) {
            long first = Math.max(segments.firstOffset(), hold.offset());
            if (first == 0) {
                return OptionalLong.empty();
            }
            List<Block> blocks = segments.read(first);
            return OptionalLong.of(
                    (blocks.isEmpty() ? repair(first) : blocks).getFirst().timeMillis());
        }
    }

    public Segments segments() {
        return segments;
    }

    @Override
    public void close() throws IOException {
        closed = true;
        segments.close();
    }

    /** Blocks from an offset that could not be read here; or from later, if it has expired. */
    public List<Block> repair(long offset) throws IOException, InterruptedException {
        List<Block> blocks = offset < segments.firstOffset() ? segments.read(segments.firstOffset()) : fetch(offset);
        if (blocks.isEmpty()) {
            throw new IOException(
                    segments.folder() + " is damaged at offset " + offset + ", and no replica supplies that part");
        }
        LOG.warn("{} was damaged or had just expired at offset {}", segments.folder(), offset);
        return blocks;
    }

    /** Fetches the block at an offset that could not be read here, and waits for as long as no replica supplies it. */
    public Block awaitRepair(long offset) throws IOException, InterruptedException {
        LOG.error("{} is damaged at offset {}, so this replica waits for another's copy", segments.folder(), offset);
        while (!closed && offset >= segments.firstOffset()) {
            List<Block> blocks = copies.fetch(offset).orElse(List.of());
            if (!blocks.isEmpty() && blocks.getFirst().offset() == offset) {
                segments.write(blocks);
                segments.sync();
                return blocks.getFirst();
            }
            Thread.sleep(RETRY);
        }
        throw new IOException(segments.folder() + " has no block at offset " + offset);
    }

    private void remember(long boundary) {
        if (scanned.size() >= MOST_REMEMBERED) {
            scanned.clear();
        }
        scanned.add(boundary);
    }

    private void fill() {
        try {
            long missingFrom = -1;
            while (!isWhole() && !closed) {
                List<Block> blocks = segments.read(wholeOffset);
                if (blocks.isEmpty()) {
                    if (missingFrom < 0) {
                        missingFrom = wholeOffset;
                        LOG.info(
                                "Fetching {} bytes of {} from other replicas",
                                endOffset - missingFrom,
                                segments.folder());
                    }
                    blocks = fetch(wholeOffset);
                }
                if (blocks.isEmpty()) {
                    Thread.sleep(RETRY);
                } else {
                    wholeOffset = Math.min(endOffset, blocks.getLast().endOffset());
                }
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            onFailure.accept(e);
        }
    }

    /** Copies blocks from another replica. They start later than asked if the others' retention has gone further. */
    private List<Block> fetch(long offset) throws IOException, InterruptedException {
        List<Block> blocks = copies.fetch(offset).orElse(List.of());
        if (!blocks.isEmpty() && blocks.getFirst().offset() > offset) {
            segments.dropBefore(blocks.getFirst().offset());
        }
        segments.write(blocks);
        segments.sync();
        return blocks;
    }

    /** Takes one block of a scan. */
    public interface BlockVisitor {
        void visit(Block block) throws IOException;
    }
}
