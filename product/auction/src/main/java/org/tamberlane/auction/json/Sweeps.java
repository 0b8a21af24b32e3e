package org.tamberlane.auction.json;

/**
 * The passes over a document that treat every byte alike. A mask has a bit for each of 64 bytes, the first in its lowest
 * bit. Each pass may read and write up to 64 places past the end.
 */
interface Sweeps {
    int BLOCK = Long.SIZE;

    /** A brace is a bracket with this bit set. */
    byte BRACE_BIT = 0x20;

    // The masks of a block of the document.
    int QUOTES = 0;
    int BACKSLASHES = 1;
    int CONTROLS = 2;
    int SPACES = 3;
    int BLOCK_MASKS = 4;

    /** Takes the place of a block's spaces, once it is known which of its bytes belong to the outline. */
    int KEPT = SPACES;

    /** A window of the outline starts with the last few marks of the one before, so that no rule straddles two. */
    int OVERLAP = 4;

    int STRIDE = BLOCK - OVERLAP;

    // The masks of a window, after its quotes.
    int COLONS = 1;
    int COMMAS = 2;
    int OPENINGS = 3;
    int CLOSINGS = 4;
    /** Tells braces from brackets, and means nothing for other marks. */
    int BRACES = 5;

    int DIGITS = 6;
    int ZEROS = 7;
    int POINTS = 8;
    int MINUSES = 9;
    int WINDOW_MASKS = 12;

    void maskBlocks(byte[] bytes, int from, int blocks, long[] masks);

    void maskWindows(byte[] marks, int windows, long[] masks);

    /** Copies each {@link #KEPT} byte to the marks and the low bits of its distance from the start to the places, after the first {@link #OVERLAP}. */
    default void gather(byte[] bytes, int from, int blocks, long[] masks, byte[] marks, char[] places) {
        int count = OVERLAP;
        for (int block = 0; block < blocks; block++) {
            for (long kept = masks[BLOCK_MASKS * block + KEPT]; kept != 0; kept &= kept - 1) {
                int place = from + BLOCK * block + Long.numberOfTrailingZeros(kept);
                marks[count] = bytes[place];
                places[count++] = (char) (place - from);
            }
        }
    }
}
