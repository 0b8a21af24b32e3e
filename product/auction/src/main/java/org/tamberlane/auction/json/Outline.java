package org.tamberlane.auction.json;

import static org.tamberlane.auction.json.Sweeps.BACKSLASHES;
import static org.tamberlane.auction.json.Sweeps.BLOCK;
import static org.tamberlane.auction.json.Sweeps.BLOCK_MASKS;
import static org.tamberlane.auction.json.Sweeps.CONTROLS;
import static org.tamberlane.auction.json.Sweeps.KEPT;
import static org.tamberlane.auction.json.Sweeps.OVERLAP;
import static org.tamberlane.auction.json.Sweeps.QUOTES;
import static org.tamberlane.auction.json.Sweeps.SPACES;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.tamberlane.auction.text.MalformedRequest;
import org.tamberlane.auction.text.Words;

/**
 * A document without its white space and the insides of its strings, as {@code {"":[12,""]}}. Each byte that is left is a
 * <em>mark</em>. A byte that no string may hold is left too, for the {@link Grammar} to stumble over. The encoding inside
 * strings is not checked: a Latin-1 user agent is no reason to refuse a request.
 */
final class Outline {
    static final int FIRST = OVERLAP;

    private static final int LEAST_BYTES = 1 << 14;
    private static final int LAP_BLOCKS = (1 << Character.SIZE) / BLOCK;

    /** A larger outline's arrays are given up for the next one that fits in this. */
    private static final int KEPT_MARKS = 1 << 16;

    private long[] masks = new long[BLOCK_MASKS * LEAST_BYTES / BLOCK];
    private int origin;
    private int from;
    private int to;

    /** Holds the document, and a block more. */
    byte[] bytes = {};

    /** From {@link #FIRST} to {@link #end}, after commas and before zeros. */
    byte[] marks = {};

    /** Each mark's distance from the start, in 16 bits, which halves the stores that gather them. They start again with each <em>lap</em>. */
    private char[] places = {};

    /** The first mark after each whole lap. */
    private final IntArrayList lapEnds = new IntArrayList();

    private int firstLapEnd;

    int end;

    /** Whether any white space was left out. */
    boolean hasSpaces;

    /** Whether some escape stands for an ASCII letter or an underscore, as any in a known field's name must. */
    boolean escapesLetters;

    /** Of the bytes from {@code start} on. Places in errors count from {@code offset}. */
    @SuppressWarnings("ReferenceEquality")
    void draw(Sweeps sweeps, byte[] source, int offset, int start, int stop) {
        if (bytes != source) { // Storing a reference costs a collector's barrier.
            bytes = source;
        }
        origin = offset;
        from = start;
        to = stop;
        int blocks = (stop - start) / BLOCK + 1;
        if (masks.length <= BLOCK_MASKS * blocks) {
            masks = new long[2 * Integer.highestOneBit(BLOCK_MASKS * blocks)];
        }
        sweeps.maskBlocks(source, start, blocks, masks);
        end = FIRST + chooseMarks(blocks);
        int needed = end + 2 * BLOCK;
        if (needed > marks.length || (marks.length > KEPT_MARKS && needed <= KEPT_MARKS)) {
            marks = new byte[Math.max(needed + needed / 8, LEAST_BYTES)];
            places = new char[marks.length];
            Arrays.fill(marks, 0, FIRST, (byte) ',');
        }
        sweeps.gather(source, start, blocks, masks, marks, places);
        Words.put(marks, end, 0);
        countLaps(blocks);
    }

    /** The mark's index in the bytes. */
    int place(int mark) {
        int place = from + places[mark];
        return mark < firstLapEnd ? place : place + lapOf(mark) * LAP_BLOCKS * BLOCK;
    }

    private int lapOf(int mark) {
        int lap = 0;
        while (lap < lapEnds.size() && mark >= lapEnds.getInt(lap)) {
            lap++;
        }
        return lap;
    }

    private void countLaps(int blocks) {
        lapEnds.clear();
        for (int block = 0, mark = FIRST; block < (blocks & -LAP_BLOCKS); ) {
            mark += Long.bitCount(masks[BLOCK_MASKS * block + KEPT]);
            if (++block % LAP_BLOCKS == 0) {
                lapEnds.add(mark);
            }
        }
        firstLapEnd = lapEnds.isEmpty() ? Integer.MAX_VALUE : lapEnds.getInt(0);
    }

    boolean hasBackslash(int start, int stop) {
        for (int index = start - from, left = stop - start; ; index += BLOCK, left -= BLOCK) {
            int at = BLOCK_MASKS * (index >>> 6) + BACKSLASHES;
            int plain = Long.numberOfTrailingZeros(masks[at] >>> index | masks[at + BLOCK_MASKS] << 1 << ~index);
            if (left <= BLOCK || plain < BLOCK) {
                return plain < left;
            }
        }
    }

    MalformedRequest malformedAt(int mark) {
        return new MalformedRequest(
                mark >= end ? "the JSON ends too soon" : "not JSON at byte " + (place(mark) - origin));
    }

    /** Returns how many there are. */
    private int chooseMarks(int blocks) {
        long[] masks = this.masks;
        int last = BLOCK_MASKS * (blocks - 1);
        long beyond = -1L << (to - from);
        masks[last + QUOTES] &= ~beyond;
        masks[last + BACKSLASHES] &= ~beyond;
        masks[last + CONTROLS] &= ~beyond;
        masks[last + SPACES] &= ~beyond;
        escapesLetters = false;
        int count = 0;
        long inString = 0;
        long spaces = 0;
        for (int at = 0; at <= last; at += BLOCK_MASKS) {
            if (masks[at + BACKSLASHES] != 0) {
                passEscapes(at);
            }
            long quotes = masks[at + QUOTES];
            inString = runningParity(quotes) ^ inString >> 63;
            long kept = quotes | (inString & masks[at + CONTROLS]) | ~(inString | masks[at + SPACES]);
            spaces |= ~(kept | inString);
            masks[at + KEPT] = kept;
            count += Long.bitCount(kept);
        }
        hasSpaces = spaces != 0;
        // The bytes beyond the end were kept, unless it lies in a string.
        masks[last + KEPT] &= ~beyond;
        return count - Long.bitCount(beyond & ~inString);
    }

    /** An escaped quote or backslash ceases to be one, and a bad escape counts as a control character. */
    private void passEscapes(int at) {
        for (long rest = masks[at + BACKSLASHES]; rest != 0; ) {
            long backslash = rest & -rest;
            int index = from + at * (BLOCK / BLOCK_MASKS) + Long.numberOfTrailingZeros(rest);
            if (!Escapes.isValid(bytes, index, to)) {
                masks[at + CONTROLS] |= backslash;
            } else if (bytes[index + 1] == 'u') {
                escapesLetters |= Escapes.mayBeLetter(bytes, index);
            } else {
                int next = at + BLOCK_MASKS * (int) (backslash >>> 63);
                long escaped = Long.rotateLeft(backslash, 1);
                masks[next + QUOTES] &= ~escaped;
                masks[next + BACKSLASHES] &= ~escaped;
                rest &= ~(backslash << 1);
            }
            rest &= ~backslash;
        }
    }

    /** Each bit becomes the parity of itself and those below it. */
    private static long runningParity(long bits) {
        long parity = bits ^ bits << 1;
        parity ^= parity << 2;
        parity ^= parity << 4;
        parity ^= parity << 8;
        parity ^= parity << 16;
        return parity ^ parity << 32;
    }
}
