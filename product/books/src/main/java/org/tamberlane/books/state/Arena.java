package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Blocks of longs in one array. A block is known by its address, so reading it costs one cache miss, and the collector
 * has nothing to trace. Address zero is no block, and reads as zeros. A snapshot's thread may read the blocks that the
 * owner is not changing.
 */
final class Arena {
    static final int NONE = 0;

    /** With the array's header, this puts blocks on pairs of cache lines once it is large enough to start a region. */
    private static final int FIRST_BLOCK = 30;

    private final IntArrayList[] freeBySize = new IntArrayList[Integer.SIZE];
    private long[] cells = new long[FIRST_BLOCK];
    private int end = FIRST_BLOCK;

    Arena() {
        Arrays.setAll(freeBySize, _ -> new IntArrayList());
    }

    /** A block of zeros. Its size must be a power of two. */
    int allocate(int longs) {
        IntArrayList free = freeBySize[Integer.numberOfTrailingZeros(longs)];
        if (!free.isEmpty()) {
            int block = free.popInt();
            Arrays.fill(cells, block, block + longs, 0);
            return block;
        }
        if (longs > cells.length - end) {
            long[] larger = Arrays.copyOf(cells, Math.toIntExact(longs + 3L * end / 2));
            VarHandle.releaseFence();
            cells = larger;
        }
        end += longs;
        return end - longs;
    }

    void free(int block, int longs) {
        freeBySize[Integer.numberOfTrailingZeros(longs)].add(block);
    }

    long get(int block, int cell) {
        return cells[block + cell];
    }

    void set(int block, int cell, long value) {
        cells[block + cell] = value;
    }

    void add(int block, int cell, long value) {
        cells[block + cell] += value;
    }

    /** Reads a block's first eight cells into the cache. They lie on two lines unless the array is a large one. */
    long load(int block) {
        return cells[block] + cells[block + 7];
    }

    /** @param half counts halves of cells from the block's start */
    int getInt(int block, int half) {
        return (int) (cells[block + (half >> 1)] >> (half << 5));
    }

    void setInt(int block, int half, int value) {
        int at = block + (half >> 1);
        cells[at] = (cells[at] & ~(0xFFFF_FFFFL << (half << 5))) | Integer.toUnsignedLong(value) << (half << 5);
    }
}
