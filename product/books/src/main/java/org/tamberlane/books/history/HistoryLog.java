package org.tamberlane.books.history;

/**
 * Where a shard's history is stored. The books choose each record's address, and every replica appends the same bytes
 * at the same address, so appending again after a restart changes nothing.
 */
public interface HistoryLog {
    /** The room that the books leave around each record, for the log's length and checksum. */
    int FRAME_BYTES = 25;

    /** For the thread that owns the books. */
    void append(long address, byte[] record);

    /** For any thread. It may wait for a disk or another replica, so never call it while holding the books. */
    byte[] read(long address);

    /**
     * For the thread that owns the books, which can't go on without the record. It sees all that was appended. A failure is
     * an {@link java.io.UncheckedIOException}, which stops this replica and changes no other's books.
     */
    default byte[] recall(long address) {
        return read(address);
    }
}
