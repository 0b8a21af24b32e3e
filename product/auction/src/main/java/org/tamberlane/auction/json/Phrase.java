package org.tamberlane.auction.json;

import static it.unimi.dsi.fastutil.HashCommon.mix;

import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.json.Syntax.State;

/**
 * The punctuation and names between two scalars, such as <code>}],"tmax":8</code>, with what {@link Syntax} made of
 * them. It includes the first byte of the scalar that follows, in which any digit stands for any other. The same bytes
 * in the same state always mean the same, so a phrase that has been read once need only be recognised.
 */
final class Phrase {
    static final int MAX_BYTES = 3 * Long.BYTES;
    static final int MAX_EVENTS = Long.BYTES;

    private static final int MAX_FOLLOWERS = 16;
    private static final Phrase[] NONE = {};

    /** What its last byte starts. */
    enum Ending {
        STRING,
        /** One without a sign. */
        NUMBER,
        OTHER_LITERAL,
        /** Nothing: another phrase follows. */
        MORE,
        /** Nothing: the document is complete. */
        DOCUMENT
    }

    private final long bytes0;
    private final long bytes1;
    private final long bytes2;
    private final long mask0;
    private final long mask1;
    private final long mask2;

    /** Above {@link #MAX_BYTES} only for a lone, long name, which can't be recognised. */
    final int length;

    final Ending ending;

    /** For the {@link Tape}, the first in the lowest byte. */
    final long events;

    final int eventCount;

    /** 1 if its last event is a scalar, whose place the tape must then note, and otherwise 0. */
    final int keptScalars;

    final State before;
    final State after;

    /** The phrase that followed it last. */
    @Nullable
    Phrase follower;

    private Phrase[] otherFollowers = NONE;

    Phrase(State before, State after, byte[] bytes, int from, int length, Ending ending, long events, int eventCount) {
        this.before = before;
        this.after = after;
        this.length = length;
        this.ending = ending;
        this.events = events;
        this.eventCount = eventCount;
        keptScalars = eventCount > 0 && (byte) (events >> (Byte.SIZE * (eventCount - 1))) == Tape.SCALAR ? 1 : 0;
        mask0 = mask(0);
        mask1 = mask(Long.BYTES);
        mask2 = mask(2 * Long.BYTES);
        bytes0 = Words.whole(bytes, from) & mask0;
        bytes1 = Words.whole(bytes, from + Long.BYTES) & mask1;
        bytes2 = Words.whole(bytes, from + 2 * Long.BYTES) & mask2;
    }

    /** Of a number's first digit, only the upper half counts. What else has that half is refused as a number. */
    private long mask(int firstByte) {
        long mask = 0;
        for (int i = firstByte; i < Math.min(length, firstByte + Long.BYTES); i++) {
            mask |= (i == length - 1 && ending == Ending.NUMBER ? 0xf0L : 0xffL) << (Byte.SIZE * (i - firstByte));
        }
        return mask;
    }

    boolean matches(long word0, long word1, long word2) {
        return (((word0 & mask0) ^ bytes0) | ((word1 & mask1) ^ bytes1) | ((word2 & mask2) ^ bytes2)) == 0;
    }

    boolean sameAs(Phrase other) {
        return length == other.length
                && matches(other.bytes0, other.bytes1, other.bytes2)
                && before.equals(other.before);
    }

    long hash() {
        long state = before.objects() << 24 | before.dialect() << 16 | before.depth() << 8 | before.skippedDepth();
        return mix(mix(mix(mix(state) ^ bytes0) ^ bytes1) ^ bytes2);
    }

    /** Looks among those that followed it earlier, and makes the one that matches its {@link #follower}. */
    @Nullable
    Phrase findOtherFollower(long word0, long word1, long word2) {
        for (int i = 0; i < otherFollowers.length; i++) {
            Phrase other = otherFollowers[i];
            if (other.matches(word0, word1, word2)) {
                otherFollowers[i] = follower;
                follower = other;
                return other;
            }
        }
        return null;
    }

    void addFollower(Phrase next) {
        if (follower != null) {
            var others = new Phrase[Math.min(otherFollowers.length + 1, MAX_FOLLOWERS)];
            others[0] = follower;
            System.arraycopy(otherFollowers, 0, others, 1, others.length - 1);
            otherFollowers = others;
        }
        follower = next;
    }
}
