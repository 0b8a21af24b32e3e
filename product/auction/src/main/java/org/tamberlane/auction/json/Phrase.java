package org.tamberlane.auction.json;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.json.Parser.State;

/**
 * The punctuation and names between two scalars, such as <code>}],"tmax":8</code>, with what the {@link Parser} made of
 * them. It includes the first byte of the scalar that follows, in which any digit stands for any other. The same bytes
 * in the same state always mean the same, so a phrase that has been parsed once need only be recognised.
 */
final class Phrase {
    static final int MAX_BYTES = 128;
    static final int MAX_EVENTS = 2 * Long.BYTES;

    /** Nearly all phrases are no longer. */
    private static final int HEAD_BYTES = 3 * Long.BYTES;

    private static final int MAX_OTHER_FOLLOWERS = 16;
    private static final Phrase[] NONE = {};

    /** What its last byte starts. */
    enum Ending {
        STRING,
        /** A number, {@code true}, {@code false} or {@code null}. */
        LITERAL,
        /** Nothing: the document is complete. */
        DOCUMENT
    }

    private final byte[] text;
    private final long head0;
    private final long head1;
    private final long head2;
    private final long mask0;
    private final long mask1;
    private final long mask2;

    final int length;
    final Ending ending;

    /** For the {@link Tape}, the first in the lowest byte. */
    final long firstEvents;

    final long laterEvents;
    final int eventCount;

    /** 2 if its last event is a scalar, whose place the tape must then note, and otherwise 0. */
    final int spanCount;

    final State after;

    private @Nullable Phrase follower;
    private Phrase[] otherFollowers = NONE;

    /** The text has 0 for the first digit of a number. */
    Phrase(byte[] text, Ending ending, byte[] events, State after) {
        this.text = text;
        this.ending = ending;
        this.after = after;
        length = text.length;
        eventCount = events.length;
        firstEvents = Words.whole(Arrays.copyOf(events, MAX_EVENTS), 0);
        laterEvents = Words.whole(Arrays.copyOf(events, MAX_EVENTS), Long.BYTES);
        spanCount = eventCount > 0 && events[eventCount - 1] == Tape.SCALAR ? 2 : 0;
        byte[] head = Arrays.copyOf(text, HEAD_BYTES);
        byte[] mask = new byte[HEAD_BYTES];
        for (int i = 0; i < Math.min(length, HEAD_BYTES); i++) {
            mask[i] = (byte) (i == length - 1 ? lastMask() : 0xff);
        }
        head0 = Words.whole(head, 0);
        head1 = Words.whole(head, Long.BYTES);
        head2 = Words.whole(head, 2 * Long.BYTES);
        mask0 = Words.whole(mask, 0);
        mask1 = Words.whole(mask, Long.BYTES);
        mask2 = Words.whole(mask, 2 * Long.BYTES);
    }

    /** The phrase that followed it last, if that stands at this place too. */
    @Nullable
    Phrase usualFollower(byte[] bytes, int at) {
        Phrase next = follower;
        return next != null && next.matches(bytes, at) ? next : null;
    }

    /** Looks among those that followed it earlier, and makes the one that stands here its usual follower. */
    @Nullable
    Phrase otherFollower(byte[] bytes, int at) {
        for (int i = 0; i < otherFollowers.length; i++) {
            Phrase other = otherFollowers[i];
            if (other.matches(bytes, at)) {
                otherFollowers[i] = follower;
                follower = other;
                return other;
            }
        }
        return null;
    }

    void addFollower(Phrase next) {
        if (follower != null) {
            var others = new Phrase[Math.min(otherFollowers.length + 1, MAX_OTHER_FOLLOWERS)];
            others[0] = follower;
            System.arraycopy(otherFollowers, 0, others, 1, others.length - 1);
            otherFollowers = others;
        }
        follower = next;
    }

    private boolean matches(byte[] bytes, int at) {
        return headDifference(bytes, at) == 0 && (length <= HEAD_BYTES || tailMatches(bytes, at));
    }

    private long headDifference(byte[] bytes, int at) {
        return ((Words.whole(bytes, at) & mask0) ^ head0)
                | ((Words.whole(bytes, at + Long.BYTES) & mask1) ^ head1)
                | ((Words.whole(bytes, at + 2 * Long.BYTES) & mask2) ^ head2);
    }

    private boolean tailMatches(byte[] bytes, int at) {
        int last = length - 1;
        return Arrays.equals(bytes, at + HEAD_BYTES, at + last, text, HEAD_BYTES, last)
                && (byte) (bytes[at + last] & lastMask()) == text[last];
    }

    /** Of a number's first digit, only the upper half counts. What else has that half is refused as a literal. */
    private int lastMask() {
        return text[length - 1] == '0' ? 0xf0 : 0xff;
    }
}
