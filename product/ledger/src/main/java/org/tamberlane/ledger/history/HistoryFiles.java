package org.tamberlane.ledger.history;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.history.HistoryLog;
import org.tamberlane.consensus.storage.DiskWaits;
import org.tamberlane.ledger.blocks.Block;
import org.tamberlane.ledger.blocks.BlockLog;
import org.tamberlane.ledger.blocks.MappedSegments;

/** A shard's history on disk. It is stored, copied and repaired as its wins are, with a block for each record. */
public final class HistoryFiles implements HistoryLog, Closeable {
    private static final int FLUSH_BYTES = 1 << 20;

    private static final Duration WRITE_PATIENCE = Duration.ofSeconds(10);

    private final DiskWaits heldWaits = new DiskWaits();
    private final BlockLog blocks;
    private final MappedSegments mapped;
    private final List<byte[]> unwritten = new ArrayList<>();
    private long unwrittenBytes;

    public HistoryFiles(BlockLog blocks) {
        this.blocks = blocks;
        this.mapped = new MappedSegments(blocks.segments());
    }

    public BlockLog blocks() {
        return blocks;
    }

    @Override
    public void append(long address, byte[] record) {
        if (address != blocks.endOffset() + unwrittenBytes) {
            throw new IllegalStateException("the books' history does not end at " + blocks.endOffset());
        }
        unwritten.add(record);
        unwrittenBytes += FRAME_BYTES + record.length;
        if (unwrittenBytes >= FLUSH_BYTES) {
            heldWaits.begin(System.nanoTime());
            flush();
            heldWaits.end(System.nanoTime());
        }
    }

    /** Whether the applying thread has waited this long, while it holds the books, for the disk or for another replica's copy. */
    public boolean hasHeldBooksFor(Duration time) {
        return heldWaits.hasStoodStillFor(time, System.nanoTime());
    }

    /** The applying thread calls it after each entry, when another may already own the books and {@link #recall} a record. */
    public synchronized void flush() {
        if (!unwritten.isEmpty()) {
            try {
                blocks.append(0, unwritten);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            unwritten.clear();
            unwrittenBytes = 0;
        }
    }

    @Override
    public byte[] read(long address) {
        try {
            awaitWritten(address);
            Block block = mapped.read(address);
            if (block == null) {
                block = blocks.repair(address).getFirst();
                mapped.forget(address);
            }
            if (block.offset() != address) {
                throw new IOException("it has just expired");
            }
            return Arrays.copyOfRange(block.bytes(), block.rowsStart(), block.rowsEnd());
        } catch (IOException e) {
            throw new UnavailableException("the history can't be read: " + e.getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UnavailableException("this node is stopping", e);
        }
    }

    @Override
    public byte[] recall(long address) {
        heldWaits.begin(System.nanoTime());
        try {
            if (address >= blocks.endOffset()) {
                flush();
            }
            Block block = mapped.read(address);
            if (block == null) {
                block = blocks.awaitRepair(address);
                mapped.forget(address);
            }
            return Arrays.copyOfRange(block.bytes(), block.rowsStart(), block.rowsEnd());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UncheckedIOException(new IOException("this node is stopping", e));
        } catch (IOException | RuntimeException e) {
            throw new UncheckedIOException(new IOException("the history can't be read at " + address, e));
        } finally {
            heldWaits.end(System.nanoTime());
        }
    }

    /** Readers see an entry's books just before its records are written. */
    private void awaitWritten(long address) throws IOException, InterruptedException {
        for (long start = System.nanoTime(); address >= blocks.endOffset(); Thread.sleep(1)) {
            if (System.nanoTime() - start > WRITE_PATIENCE.toNanos()) {
                throw new IOException("this node's disk hangs");
            }
        }
    }

    /** Makes the history durable up to its present end, and deletes the files that end before an address. */
    public void syncAndExpire(long firstStored) throws IOException {
        blocks.segments().sync();
        blocks.expireBefore(firstStored);
        mapped.forgetDropped();
    }

    @Override
    public void close() throws IOException {
        blocks.close();
        mapped.close();
    }
}
