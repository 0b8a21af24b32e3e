package org.tamberlane.http.framing;

import java.util.stream.Stream;

/**
 * The heads that one thread has read of late. An exchange sends the same one again and again, but for the body's length, and
 * comparing it costs far less than reading it. See journal/leaner-wire.md.
 */
public final class KnownHeads {
    static final int UNKNOWN = -1;

    private static final int MOST_BYTES = 512;
    private static final int MOST_DIGITS = 9;
    private static final int SLOT_BITS = 6;
    /** These eight bytes of {@code POST /bid/NAME?key=} hold the start of the name, and nothing of a key. */
    private static final int TELLING_AT = 8;

    private static final class Known {
        final byte[] bytes = new byte[MOST_BYTES];
        final RequestHead head = new RequestHead();
        int length;
    }

    private final Known[] slots =
            Stream.generate(Known::new).limit(1 << SLOT_BITS).toArray(Known[]::new);

    /** Takes a sound head, with its empty last line. */
    void learn(byte[] bytes, int start, int end, RequestHead head) {
        if (head.lengthHeaders == 1 && end - start <= MOST_BYTES) {
            Known known = slotOf(bytes, start);
            known.length = end - start;
            System.arraycopy(bytes, start, known.bytes, 0, known.length);
            head.copyInto(known.head);
        }
    }

    /** If these bytes start with a known head, fills {@code head} and returns its length. */
    int recall(byte[] bytes, int start, int end, RequestHead head) {
        if (end - start < TELLING_AT + Long.BYTES) {
            return UNKNOWN;
        }
        Known known = slotOf(bytes, start);
        int digitsFrom = start + known.head.lengthFrom;
        int at = digitsFrom;
        int contentLength = 0;
        for (int last = Math.min(end, at + MOST_DIGITS); at < last && bytes[at] >= '0' && bytes[at] <= '9'; at++) {
            contentLength = 10 * contentLength + bytes[at] - '0';
        }
        int restBytes = known.length - known.head.lengthTo;
        // A head may hold a key, so the time must not tell where two differ.
        if (known.length == 0
                || at == digitsFrom
                || at + restBytes > end
                || (Ascii.differences(bytes, start, known.bytes, 0, known.head.lengthFrom)
                                | Ascii.differences(bytes, at, known.bytes, known.head.lengthTo, restBytes))
                        != 0) {
            return UNKNOWN;
        }
        known.head.copyInto(head);
        head.contentLength = contentLength;
        return at + restBytes - start;
    }

    private Known slotOf(byte[] bytes, int start) {
        return slots[(int) ((Ascii.word(bytes, start + TELLING_AT) * 0x9e3779b97f4a7c15L) >>> -SLOT_BITS)];
    }
}
