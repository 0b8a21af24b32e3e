package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/** Counts the heap that an index takes, with what its next rebuild takes beside it, and says which campaigns fit. For one thread. */
final class Room {
    private static final long MIB = 1 << 20;

    /** For requests, links, the young generation, and the campaign that is being read. */
    private static final long OTHER_BYTES = 64 * MIB;

    /** The collector needs the rest. */
    private static final double USABLE_SHARE = 0.9;

    /** In the arrays by slot, of the index and of its wallet. */
    private static final long BYTES_A_CAMPAIGN = 600;

    /** In its layer, in the one that is built to replace that, and in the list of keys meanwhile. */
    private static final long BYTES_A_POSTING = 64;

    /** In the same three places. */
    private static final long BYTES_A_FACTOR_WORD = 3 * Long.BYTES;

    /** Larger campaigns leave a sixteenth of the room, and what their page may waste, so that they keep no usual one out. */
    private static final long USUAL_BYTES = 64 << 10;

    private final long mostBytes;
    private final Rows rows;
    private final Int2LongOpenHashMap skippedBytesBySlot = new Int2LongOpenHashMap();
    private long skippedBytes;
    private long bytesBesideRows;
    private long modelBytes;

    Room(long heapBytes, Rows rows) {
        this.rows = rows;
        mostBytes = Math.max(heapBytes / 8, (long) (USABLE_SHARE * (double) heapBytes) - OTHER_BYTES);
    }

    /** What a campaign takes beside its row. */
    static long bytesBesideRow(int postings, int factorWords) {
        return BYTES_A_CAMPAIGN + BYTES_A_POSTING * postings + BYTES_A_FACTOR_WORD * factorWords;
    }

    /** Notes it as skipped if not. What does not grow always fits. */
    boolean admits(int slot, long bytes, long formerBytes) {
        long leftBytes = freeBytes() - (bytes > USUAL_BYTES ? mostBytes / 16 + bytes : 0);
        if (bytes > formerBytes && bytes - formerBytes > leftBytes) {
            skippedBytes += bytes - skippedBytesBySlot.put(slot, bytes);
            return false;
        }
        forgive(slot);
        return true;
    }

    void forgive(int slot) {
        skippedBytes -= skippedBytesBySlot.remove(slot);
    }

    void countBesideRows(long moreBytes) {
        bytesBesideRows += moreBytes;
    }

    void setModelBytes(long bytes) {
        modelBytes = bytes;
    }

    long freeBytes() {
        return mostBytes - rows.usedBytes() - bytesBesideRows - modelBytes;
    }

    /** For what only saves time, or has yet to be tidied away. */
    long spareBytes() {
        return Math.max(mostBytes / 32, freeBytes() / 4);
    }

    int skipped() {
        return skippedBytesBySlot.size();
    }

    /** The heap in which all the campaigns would fit, with those that were skipped. */
    long neededHeapBytes() {
        long bytes = mostBytes - freeBytes() + skippedBytes;
        return (long) ((double) (bytes + bytes / 15 + OTHER_BYTES) / USABLE_SHARE);
    }
}
