package org.tamberlane.auction.json;

import static org.tamberlane.auction.json.Sweeps.BRACE_BIT;
import static org.tamberlane.auction.json.Sweeps.CLOSINGS;
import static org.tamberlane.auction.json.Sweeps.COLONS;
import static org.tamberlane.auction.json.Sweeps.NEW;
import static org.tamberlane.auction.json.Sweeps.OPENINGS;
import static org.tamberlane.auction.json.Sweeps.OVERLAP;
import static org.tamberlane.auction.json.Sweeps.STOPS;
import static org.tamberlane.auction.json.Sweeps.STRIDE;
import static org.tamberlane.auction.json.Sweeps.WINDOW_MASKS;

/** Finds the way through an {@link Outline} that the {@link Grammar} has passed. */
final class Steps {
    /** No window has a stop among the marks that it shares with the one before. */
    static final long NOT_YET = 1;

    private final Outline outline;
    private final Escapes escapes = new Escapes();
    private final Text name = new Text();

    Steps(Outline outline) {
        this.outline = outline;
    }

    /** The first mark from this one on that is a bracket or a known field's colon. Such a colon has the field for its place. */
    int nextStop(int mark) {
        long[] masks = outline.windowMasks;
        int window = (mark - OVERLAP) / STRIDE;
        for (long ahead = -1L << (mark - STRIDE * window); ; window++, ahead = NEW) {
            long stops = masks[WINDOW_MASKS * window + STOPS];
            stops = ahead & (stops == NOT_YET ? findStops(window) : stops);
            if (stops != 0) {
                return STRIDE * window + Long.numberOfTrailingZeros(stops);
            }
        }
    }

    /** The mark after the end of an object or array that starts at this one. */
    int afterContainer(int start) {
        long[] masks = outline.windowMasks;
        int window = (start - OVERLAP) / STRIDE;
        long ahead = -1L << (start - STRIDE * window);
        for (int depth = 0; ; window++, ahead = NEW) {
            long openings = masks[WINDOW_MASKS * window + OPENINGS] & ahead;
            for (long rest = masks[WINDOW_MASKS * window + CLOSINGS] & ahead; rest != 0; rest &= rest - 1) {
                if (--depth + Long.bitCount(openings & (rest ^ (rest - 1))) == 0) {
                    return STRIDE * window + Long.numberOfTrailingZeros(rest) + 1;
                }
            }
            depth += Long.bitCount(openings);
        }
    }

    /** The mark after the end of a literal that starts at this one. */
    int afterLiteral(int start) {
        for (int at = start; ; at += Long.BYTES) {
            long word = Words.whole(outline.marks, at);
            long ends = Words.firstOf(word, ',') | Words.firstOf(word | BRACE_BIT * Words.EACH_BYTE, '}');
            if (ends != 0) {
                return at + (Long.numberOfTrailingZeros(ends) >>> 3);
            }
        }
    }

    /** Looks up all the window's names together and without a branch on the result, so that their loads overlap. */
    private long findStops(int window) {
        long[] masks = outline.windowMasks;
        byte[] bytes = outline.bytes;
        int[] places = outline.places;
        int at = WINDOW_MASKS * window;
        long stops = (masks[at + OPENINGS] | masks[at + CLOSINGS]) & NEW;
        for (long rest = masks[at + COLONS]; rest != 0; rest &= rest - 1) {
            int colon = STRIDE * window + Long.numberOfTrailingZeros(rest);
            int from = places[colon - 2] + 1;
            int to = places[colon - 1];
            int field = outline.escapesLetters ? findEscaped(from, to) : FieldNames.find(bytes, from, to - from);
            places[colon] = field;
            stops |= rest & -rest & ~(field >> 31);
        }
        masks[at + STOPS] = stops;
        return stops;
    }

    private int findEscaped(int from, int to) {
        escapes.decode(outline.bytes, from, to, name);
        return FieldNames.find(name.bytes(), 0, name.length());
    }
}
