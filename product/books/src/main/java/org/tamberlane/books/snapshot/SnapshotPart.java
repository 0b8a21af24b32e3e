package org.tamberlane.books.snapshot;

import java.io.IOException;
import java.util.List;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** A part of the state that snapshots gained in format 9 or later. It stays empty if a snapshot lacks it. */
public interface SnapshotPart {
    /** Writes its record in the header, and adds its pages, if it has any. The record must tell how many those are. */
    void write(WireWriter out, List<Page> pages);

    /** @param keepPages false to drop each page once it has been parsed */
    void read(WireReader in, SnapshotReader snapshot, boolean keepPages) throws IOException;
}
