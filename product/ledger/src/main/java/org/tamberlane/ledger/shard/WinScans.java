package org.tamberlane.ledger.shard;

import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.WinSpan;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRows;
import org.tamberlane.ledger.blocks.Block;
import org.tamberlane.ledger.blocks.BlockLog;
import org.tamberlane.ledger.blocks.Holds;

/**
 * Reads a win log's rows, and remembers the bounds of each part that it has read whole, so that later scans can pass over
 * those they have no use for. A part is the blocks that start within one stretch of offsets. A row's number is its block's
 * offset plus its place in the block. Safe for any thread.
 */
final class WinScans {
    /** A terabyte of wins then takes about 8 MB of heap. */
    static final long PART_BYTES = 16 << 20;

    /** @param end where the next part starts, so a block always follows a known part */
    private record Part(long end, WinSpan span) {}

    private final BlockLog log;
    private final long partBytes;
    private final NavigableMap<Long, Part> partsByStart = new ConcurrentSkipListMap<>();

    WinScans(BlockLog log, long partBytes) {
        this.log = log;
        this.partBytes = partBytes;
    }

    /** As {@link Shard#scanWins(long, Predicate, Shard.WinVisitor)}. */
    void scan(long fromRow, Predicate<WinSpan> isWanted, Shard.WinVisitor visitor)
            throws IOException, InterruptedException {
        long end = log.endOffset();
        try (Holds.Hold hold = log.hold()) {
            partsByStart.headMap(log.segments().firstOffset()).clear();
            long from = fromRow;
            for (var part : partsByStart.tailMap(fromRow, true).entrySet()) {
                if (part.getValue().end < end && !isWanted.test(part.getValue().span)) {
                    if (from < part.getKey()) {
                        log.scan(hold, from, part.getKey(), new Reading(from, from != fromRow, visitor));
                    }
                    from = part.getValue().end;
                }
            }
            log.scan(hold, from, end, new Reading(from, from != fromRow, visitor));
        }
    }

    /** One unbroken run of blocks. */
    private final class Reading implements BlockLog.BlockVisitor {
        private static final long NONE = -1;

        private final long fromRow;
        private final Shard.WinVisitor visitor;
        private long lastOffset = NONE;

        /** Where the present part starts, if that was seen. */
        private long partStart;

        private WinSpan span = WinSpan.EMPTY;

        Reading(long fromRow, boolean startsPart, Shard.WinVisitor visitor) {
            this.fromRow = fromRow;
            this.visitor = visitor;
            partStart = startsPart || fromRow == 0 ? fromRow : NONE;
        }

        @Override
        public void visit(Block block) throws IOException {
            if (lastOffset == NONE && block.offset() != partStart) {
                partStart = NONE; // It has expired.
            } else if (lastOffset != NONE && block.offset() / partBytes != lastOffset / partBytes) {
                if (partStart != NONE) {
                    partsByStart.put(partStart, new Part(block.offset(), span));
                }
                partStart = block.offset();
                span = WinSpan.EMPTY;
            }
            lastOffset = block.offset();
            List<WinRow> rows = WinRows.read(block.rows());
            for (int place = 0; place < rows.size(); place++) {
                span = span.with(rows.get(place));
                if (block.offset() + place >= fromRow) {
                    visitor.visit(block.offset() + place, rows.get(place));
                }
            }
        }
    }
}
