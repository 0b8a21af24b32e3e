package org.tamberlane.ledger.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.consensus.storage.ReplicatedState;
import org.tamberlane.ledger.blocks.BlockLog;
import org.tamberlane.ledger.blocks.Holds;
import org.tamberlane.ledger.shard.HostedShard;
import org.tamberlane.ledger.shard.ShardBooks;

/** One shard's part of a backup: its books at one entry, and holds on the wins and the history that go with them. */
public final class ShardCopy implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShardCopy.class);

    private final BlockLog wins;
    private final BlockLog history;
    private final Holds.Hold ofWins;
    private final Holds.Hold ofHistory;
    private final Manifest.Shard summary;
    private final long historyStart;
    private final long historyEnd;
    private final long edits;
    private ReplicatedState.@Nullable Snapshot books;
    private volatile @Nullable FileChannel scratch;

    ShardCopy(HostedShard shard) {
        wins = shard.books().winLog();
        history = shard.books().history().blocks();
        ofWins = wins.hold();
        ofHistory = history.hold();
        ShardBooks.Capture capture = shard.books().capture();
        books = capture.books();
        historyStart = capture.historyStart();
        historyEnd = capture.historyEnd();
        edits = capture.editsApplied();
        summary = new Manifest.Shard(shard.log().term(), capture.winLogEnd());
    }

    long edits() {
        return edits;
    }

    Manifest.Shard summary() {
        return summary;
    }

    /** Each page that changes before it is written is copied in the heap, so this must not wait for the client. */
    ShardCopy saveBooks() throws IOException {
        FileChannel file = wins.segments().scratchFile();
        scratch = file;
        Objects.requireNonNull(books).writeTo(Channels.newOutputStream(file));
        books = null;
        return this;
    }

    void writeBooks(OutputStream out) throws IOException {
        try (FileChannel file = Objects.requireNonNull(scratch)) {
            Channels.newInputStream(file.position(0)).transferTo(out);
        }
    }

    void writeWins(OutputStream out) throws IOException, InterruptedException {
        wins.scan(ofWins, 0, summary.winLogEnd(), block -> block.writeTo(out));
    }

    void writeHistory(OutputStream out) throws IOException, InterruptedException {
        history.scan(ofHistory, historyStart, historyEnd, block -> block.writeTo(out));
    }

    @Override
    public void close() {
        ofWins.close();
        ofHistory.close();
        FileChannel file = scratch;
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            LOG.warn("Could not close a backup's scratch file", e);
        }
    }
}
