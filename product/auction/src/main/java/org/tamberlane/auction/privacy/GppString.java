package org.tamberlane.auction.privacy;

import org.tamberlane.auction.text.Text;

/**
 * Splits a string of the IAB's Global Privacy Platform into its sections. A set of sections is a {@code long} with a bit
 * for each id, and the last bit stands for all higher ids too. Reused by one thread.
 */
final class GppString {
    static final int TCF_EUROPE = 2;
    static final int HEADER = 3;
    static final int SIGNAL_INTEGRITY = 4;
    static final int TCF_CANADA = 5;
    static final int US_PRIVACY = 6;

    private static final int HIGHEST_ID = Long.SIZE - 1;

    private final Bits header = new Bits();
    private final Text section = new Text();
    private final int[] startById = new int[HIGHEST_ID + 1];
    private final Text text;
    private long sections;

    /** The text may change between one {@link #split} and the next. */
    GppString(Text text) {
        this.text = text;
    }

    static long bit(int sectionId) {
        return 1L << Math.min(sectionId, HIGHEST_ID);
    }

    /** False if the header is invalid, or does not list exactly the sections that follow it. */
    boolean split() {
        sections = 0;
        if (text.isEmpty()) {
            return true;
        }
        int end = text.find('~', 0);
        header.open(text, 0, end);
        header.require(header.read(6) == HEADER && header.read(6) == 1);
        int last = 0;
        for (int ranges = header.read(12); ranges > 0 && header.isSound(); ranges--) {
            boolean several = header.flag();
            int first = last + header.fibonacci();
            last = several ? first + header.fibonacci() : first;
            for (int id = first; id <= last; id++) {
                if (end == text.length()) {
                    return false;
                }
                sections |= bit(id);
                startById[Math.min(id, HIGHEST_ID)] = end + 1;
                end = text.find('~', end + 1);
            }
        }
        return header.isSound() && end == text.length();
    }

    long sections() {
        return sections;
    }

    /** Empty if there is none such. Valid until the next call. */
    Text section(int id) {
        int from = (sections & bit(id)) == 0 ? text.length() : startById[id];
        return section.view(text.bytes(), text.offset() + from, text.find('~', from) - from);
    }
}
