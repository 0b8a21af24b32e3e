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
 * after another replica's snapshot, or damaged, are fetched from the other replicas. While a {@link Refill}
 * goes on behind the end, scans of the part that it has yet to reach are refused.
 */
public final class BlockLog implements Closeable {
    /** A shorter gap is filled within seconds, so the replica may as well wait and be ready with every win. */
    public static final long LONG_GAP_BYTES = 256 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(BlockLog.class);
    private static final Duration RETRY = Duration.ofMillis(200);
    private static final int MOST_REMEMBERED = 4_096;

    /** So that a reader that has stalled can't fill the disk with wins. */
    private static final long LONGEST_HOLD_MILLIS = Duration.ofDays(1).toMillis();

    private final Holds holds = new Holds();
    private final Segments segments;
    private final Copies copies;
    private final GapNote gap;
    private final long longGapBytes;
    private final Consumer<Throwable> onFailure;
    /** Where some scans' first blocks start, so that a reader who follows the log need not read its last file anew each time. */
    private final NavigableSet<Long> scanned = new ConcurrentSkipListSet<>();

    private volatile long endOffset;
    private volatile @Nullable Refill refill;

    /** The refill goes on behind the end, and nothing waits for it. */
    private volatile boolean fillsBehind;

    private volatile boolean closed;

    /** How {@link #moveEnd} gets what is missing. */
    public enum Filling {
        /** One fetch at a time, as peers and folders before {@code Format.COPIED_RANGES} need. */
        SINGLY,
        /** Many ranges at once. */
        AT_ONCE,
        /** The same, and if much is missing the log takes new blocks meanwhile. */
        BEHIND_IF_LONG
    }

    public BlockLog(Segments segments, Copies copies, Consumer<Throwable> onFailure) throws IOException {
        this(segments, copies, LONG_GAP_BYTES, onFailure);
    }

    public BlockLog(Segments segments, Copies copies, long longGapBytes, Consumer<Throwable> onFailure)
            throws IOException {
        this.segments = segments;
        this.copies = copies;
        this.gap = new GapNote(segments.folder());
        this.longGapBytes = longGapBytes;
        this.onFailure = onFailure;
    }

    public long endOffset() {
        return endOffset;
    }

    /** At most so many bytes have yet to be fetched. */
    public long lackingBytes() {
        Refill under = refill;
        return under == null ? 0 : under.until() - under.offset();
    }

    public boolean isWhole() {
        return lackingBytes() == 0;
    }

    /** Whether it takes new blocks, and can be scanned from where they begin. */
    public boolean isUsable() {
        return fillsBehind || isWhole();
    }

    /** For the applying thread: takes the end from a snapshot, and starts to fetch what is missing before it. */
    public void moveEnd(long offset, Filling filling) throws IOException {
        endRefill();
        Refill last = refill;
        // After a start, only the last file can be short, unless a gap is noted: files are synced before a snapshot.
        long trusted =
                last != null && endOffset > 0 ? endOffset : segments.boundaryAtOrBefore(last != null ? 0 : offset - 1);
        long from = Math.min(Math.min(trusted, gap.from()), offset);
        boolean isLong = filling == Filling.BEHIND_IF_LONG && offset - from > longGapBytes;
        if (isLong) {
            gap.open(from, offset);
        }
        var next = new Refill(segments, copies, gap, from, offset, filling != Filling.SINGLY, onFailure);
        scanned.clear();
        fillsBehind = false;
        refill = next;
        endOffset = offset;
        fillsBehind = isLong;
        if (closed) {
            next.abandon();
        } else {
            next.start();
        }
    }

    /** For the applying thread: waits until the log is usable, or closed. */
    public void awaitUsable() {
        Refill under = refill;
        if (under != null && !isUsable()) {
            under.await();
        }
    }

    /** For the applying thread, before the end moves again. What a refill behind the end has left, the next one takes up. */
    public void endRefill() {
        Refill under = refill;
        if (under != null) {
            if (fillsBehind) {
                under.stop();
            }
            under.await();
        }
    }

    /** For the applying thread, when the log is usable. */
    public void append(long timeMillis, byte[] rows) throws IOException {
        append(timeMillis, List.of(rows));
    }

    /** The same, with a block for each of several payloads. */
    public void append(long timeMillis, List<byte[]> payloads) throws IOException {
        if (!isUsable()) {
            throw new IOException(segments.folder() + " was closed before it was whole");
        }
        List<Block> blocks = Block.of(segments.ownerAt(endOffset), endOffset, timeMillis, payloads);
        segments.write(blocks);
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
        requireFetched(from, to);
        Refill last = refill;
        long known = Math.max(Objects.requireNonNullElse(scanned.floor(from), 0L), hold.offset());
        if (last != null && last.until() <= from) {
            known = Math.max(known, last.until()); // Its file may start with a hole.
        }
        for (long offset = Math.max(segments.boundaryAtOrBefore(from), known); offset < to; ) {
            hold.moveOn(offset);
            requireFetched(offset, to);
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
            requireFetched(first, first + 1);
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
        Refill under = refill;
        if (under != null) {
            under.abandon();
        }
        segments.close();
    }

    /** Blocks from an offset that could not be read here; or from later, if it has expired. */
    public List<Block> repair(long offset) throws IOException, InterruptedException {
        List<Block> blocks = offset < segments.firstOffset()
                ? segments.read(segments.firstOffset())
                : segments.fetch(copies, offset);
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

    /** A scan must not pass over wins that this replica has yet to fetch. */
    private void requireFetched(long from, long to) throws NotFetchedException {
        Refill under = refill;
        if (under != null && !isWhole() && from < under.until() && to > under.offset()) {
            throw new NotFetchedException(lackingBytes());
        }
    }

    /** Takes one block of a scan. */
    public interface BlockVisitor {
        void visit(Block block) throws IOException;
    }
}
