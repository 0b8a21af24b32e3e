package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Blocks of longs in a few large arrays, which never move. A block is known by its address, so reading it costs one
 * cache miss, and the collector has nothing to trace. Address zero is no block, and reads as zeros.
 */
final class Arena {
    static final int NONE = 0;

    private static final int CHUNK_BITS = 21;
    private static final int OFFSET_MASK = (1 << CHUNK_BITS) - 1;
    private static final int FIRST_CHUNK_BITS = 9;
    private static final int HEADER_LONGS = 2;

    /** Puts the blocks of a large array, which starts a region of the heap, on pairs of cache lines. */
    private static final int FIRST_OFFSET = 16 - HEADER_LONGS;

    private final long[][] chunks = new long[1 << (Integer.SIZE - 1 - CHUNK_BITS)][];
    private final Int2ObjectOpenHashMap<IntArrayList> freeBySize = new Int2ObjectOpenHashMap<>();
    private int lastChunk;
    private int end = FIRST_OFFSET + 16;

    Arena() {
        chunks[0] = new long[(1 << FIRST_CHUNK_BITS) - HEADER_LONGS];
    }

    /** A block of zeros. A freed one serves only its own size, so use few sizes. */
    int allocate(int longs) {
        IntArrayList free = freeOf(longs);
        if (!free.isEmpty()) {
            int block = free.popInt();
            Arrays.fill(chunks[block >>> CHUNK_BITS], block & OFFSET_MASK, (block & OFFSET_MASK) + longs, 0);
            return block;
        }
        while (end + longs > chunks[lastChunk].length) {
            lastChunk++;
            chunks[lastChunk] = new long[(1 << Math.min(FIRST_CHUNK_BITS + 3 * lastChunk, CHUNK_BITS)) - HEADER_LONGS];
            end = FIRST_OFFSET;
        }
        end += longs;
        return lastChunk << CHUNK_BITS | (end - longs);
    }

    void free(int block, int longs) {
        freeOf(longs).add(block);
    }

    long get(int block, int cell) {
        return chunks[block >>> CHUNK_BITS][(block & OFFSET_MASK) + cell];
    }

    void set(int block, int cell, long value) {
        chunks[block >>> CHUNK_BITS][(block & OFFSET_MASK) + cell] = value;
    }

    void add(int block, int cell, long value) {
        chunks[block >>> CHUNK_BITS][(block & OFFSET_MASK) + cell] += value;
    }

    /** Reads a block's first eight cells into the cache. They lie on two lines unless their array is a large one. */
    long load(int block) {
        long[] chunk = chunks[block >>> CHUNK_BITS];
        return chunk[block & OFFSET_MASK] + chunk[(block & OFFSET_MASK) + 7];
    }

    /** @param half counts halves of cells from the block's start */
    int getInt(int block, int half) {
        return (int) (get(block, half >> 1) >> (half << 5));
    }

    void setInt(int block, int half, int value) {
        long[] chunk = chunks[block >>> CHUNK_BITS];
        int at = (block & OFFSET_MASK) + (half >> 1);
        chunk[at] = (chunk[at] & ~(0xFFFF_FFFFL << (half << 5))) | Integer.toUnsignedLong(value) << (half << 5);
    }

    private IntArrayList freeOf(int longs) {
        return freeBySize.computeIfAbsent(longs, _ -> new IntArrayList());
    }
}
