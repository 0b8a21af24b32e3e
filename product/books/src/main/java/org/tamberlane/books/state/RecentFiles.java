package org.tamberlane.books.state;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.FileRows;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.command.WriteOutcome.Kind;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotPart;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Which rows of the latest keyed files have been stored, so that a file which is sent again can't undo a later edit. */
public final class RecentFiles implements SnapshotPart {
    private record File(long key, long lastLedgerMillis, StoredRows rows) {}

    /** What became of one file's rows in one shard. Two bits a row make 125 KB of the largest file. */
    public static final class StoredRows {
        private final BitSet wasThere;
        private final BitSet changed;

        private StoredRows(BitSet wasThere, BitSet changed) {
            this.wasThere = wasThere;
            this.changed = changed;
        }

        private StoredRows() {
            this(new BitSet(), new BitSet());
        }

        /** Null if the row has not been stored. */
        public @Nullable Kind outcomeOf(int index) {
            if (changed.get(index)) {
                return wasThere.get(index) ? Kind.UPDATED : Kind.CREATED;
            }
            return wasThere.get(index) ? Kind.UNCHANGED : null;
        }
    }

    private final Timeline timeline;

    /** By the time of their last stored row. */
    private final SequencedMap<Long, File> byKey = new LinkedHashMap<>();

    RecentFiles(Timeline timeline) {
        this.timeline = timeline;
    }

    /** A copy, which any thread may read. */
    public StoredRows rowsOf(long key) {
        File file = byKey.get(key);
        return file == null || isOld(file)
                ? new StoredRows()
                : new StoredRows((BitSet) file.rows.wasThere.clone(), (BitSet) file.rows.changed.clone());
    }

    /** Makes a command's write at this place, unless its row has been stored. The outcome of a repeat has no version. */
    WriteOutcome once(FileRows rows, int place, Supplier<WriteOutcome> write) {
        if (rows.equals(FileRows.NONE)) {
            return write.get();
        }
        File file = byKey.get(rows.key());
        StoredRows stored = file == null ? new StoredRows() : file.rows;
        int index = rows.indexes().get(place);
        Kind earlier = stored.outcomeOf(index);
        if (earlier != null) {
            return new WriteOutcome(earlier, CampaignWrite.ABSENT);
        }
        WriteOutcome outcome = write.get();
        if (outcome.stored()) {
            stored.wasThere.set(index, outcome.kind() != Kind.CREATED);
            stored.changed.set(index, outcome.kind() != Kind.UNCHANGED);
            byKey.putLast(rows.key(), new File(rows.key(), timeline.ledgerMillis(), stored));
        }
        return outcome;
    }

    void forgetOld() {
        while (!byKey.isEmpty() && isOld(byKey.firstEntry().getValue())) {
            byKey.pollFirstEntry();
        }
    }

    @Override
    public void write(WireWriter out, List<Page> pages) {
        out.records(
                byKey.values(),
                (item, file) -> item.number(file.key)
                        .number(file.lastLedgerMillis)
                        .bytes(file.rows.wasThere.toByteArray())
                        .bytes(file.rows.changed.toByteArray()));
    }

    @Override
    public void read(WireReader in, SnapshotReader snapshot, boolean keepPages) {
        in.records(item -> new File(
                        item.number(),
                        item.amount(),
                        new StoredRows(BitSet.valueOf(item.bytes()), BitSet.valueOf(item.bytes()))))
                .forEach(file -> byKey.put(file.key, file));
    }

    private boolean isOld(File file) {
        return timeline.ledgerMillis() - file.lastLedgerMillis > RecentEdits.MEMORY_MILLIS;
    }
}
