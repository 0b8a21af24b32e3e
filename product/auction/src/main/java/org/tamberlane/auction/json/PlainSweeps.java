package org.tamberlane.auction.json;

import static java.util.stream.Collectors.joining;

import java.util.stream.IntStream;

/** Sweeps by table, four masks at a time. */
final class PlainSweeps implements Sweeps {
    /** A table's word has this many bits for each of its masks. */
    private static final int LANE = 16;

    private static final String CONTROL_CHARACTERS =
            IntStream.range(0, ' ').mapToObj(Character::toString).collect(joining());

    // In the order of the masks.
    private static final long[] OF_BLOCK = table("\"", "\\", CONTROL_CHARACTERS, " \n\r\t");
    private static final long[][] OF_WINDOW = {
        table("\"", ":", ",", "{["), table("}]", "{}", "0123456789", "0"), table(".", "-")
    };

    @Override
    public void maskBlocks(byte[] bytes, int from, int blocks, long[] masks) {
        for (int block = 0; block < blocks; block++) {
            mask(OF_BLOCK, bytes, from + BLOCK * block, masks, BLOCK_MASKS * block);
        }
    }

    @Override
    public void maskWindows(byte[] marks, int windows, long[] masks) {
        for (int window = 0; window < windows; window++) {
            for (int i = 0; i < OF_WINDOW.length; i++) {
                mask(OF_WINDOW[i], marks, STRIDE * window, masks, WINDOW_MASKS * window + 4 * i);
            }
        }
    }

    private static void mask(long[] table, byte[] bytes, int from, long[] masks, int first) {
        long a = lanes(table, bytes, from);
        long b = lanes(table, bytes, from + LANE);
        long c = lanes(table, bytes, from + 2 * LANE);
        long d = lanes(table, bytes, from + 3 * LANE);
        for (int i = 0, shift = 0; i < 4; i++, shift += LANE) {
            masks[first + i] = (long) (char) (a >>> shift)
                    | (long) (char) (b >>> shift) << LANE
                    | (long) (char) (c >>> shift) << (2 * LANE)
                    | (d >>> shift) << (3 * LANE);
        }
    }

    private static long lanes(long[] table, byte[] bytes, int from) {
        long lanes = 0;
        for (int i = LANE - 1; i >= 0; i--) {
            lanes = 2 * lanes + table[bytes[from + i] & 0xff];
        }
        return lanes;
    }

    private static long[] table(String... members) {
        long[] table = new long[256];
        for (int mask = 0; mask < members.length; mask++) {
            long bit = 1L << (LANE * mask);
            members[mask].chars().forEach(character -> table[character] |= bit);
        }
        return table;
    }
}
