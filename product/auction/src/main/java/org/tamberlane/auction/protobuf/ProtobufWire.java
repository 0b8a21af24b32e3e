package org.tamberlane.auction.protobuf;

import org.tamberlane.auction.text.MalformedRequest;

/**
 * Protobuf's tags and lengths. Each method reads padded bytes at a place, and throws {@link MalformedRequest} if what stands
 * there is broken or runs past an end. Most return a <em>step</em>: a number, and the place after what was read.
 */
final class ProtobufWire {
    /** The low bits of a tag say how long its value is. */
    static final int TYPE_BITS = 3;

    static final int VARINT = 0;
    static final int EIGHT_BYTES = 1;
    static final int DELIMITED = 2;
    private static final int GROUP_START = 3;
    private static final int GROUP_END = 4;
    private static final int FOUR_BYTES = 5;

    private static final int LONGEST_VARINT = 10;
    private static final int DEEPEST_GROUP = 100;

    private ProtobufWire() {}

    static long step(int value, int next) {
        return (long) value << Integer.SIZE | Integer.toUnsignedLong(next);
    }

    static int value(long step) {
        return (int) (step >>> Integer.SIZE);
    }

    static int next(long step) {
        return (int) step;
    }

    static long tag(byte[] bytes, int at, int end) {
        int first = bytes[at];
        if (first >= 1 << TYPE_BITS) {
            return step(first, at + 1);
        }
        int second = bytes[at + 1];
        return first < 0 && second > 0 && at + 1 < end
                ? step((first & 0x7f) | second << 7, at + 2)
                : anyTag(bytes, at, end);
    }

    /** Passes the value that follows a tag. The step's number is where its content starts. */
    static long pass(int tag, byte[] bytes, int at, int end) {
        int first = bytes[at];
        int delimited = tag >>> 1 & 1;
        int next = at + 1 + (first & -delimited);
        boolean isShort = (tag & (7 - DELIMITED)) == 0 && first >= 0 && next <= end;
        return isShort ? step(at + delimited, next) : passAny(tag, bytes, at, end, 0);
    }

    /** For one that has been passed. */
    static long varint(byte[] bytes, int from) {
        long value = bytes[from] & 0x7f;
        for (int at = from; bytes[at++] < 0; ) {
            value |= (bytes[at] & 0x7fL) << (7 * (at - from));
        }
        return value;
    }

    static MalformedRequest broken(String why) {
        return new MalformedRequest("the body is not protobuf: " + why);
    }

    private static long anyTag(byte[] bytes, int at, int end) {
        int next = afterVarint(bytes, at, end);
        long tag = varint(bytes, at);
        if (tag < 1 << TYPE_BITS || tag >>> Integer.SIZE != 0) {
            throw broken("a field has no valid number");
        }
        return step((int) tag, next);
    }

    private static long passAny(int tag, byte[] bytes, int at, int end, int depth) {
        return switch (tag & 7) {
            case VARINT -> step(at, afterVarint(bytes, at, end));
            case EIGHT_BYTES -> passBytes(Long.BYTES, at, end);
            case DELIMITED -> {
                int from = afterVarint(bytes, at, end);
                yield passBytes(varint(bytes, at), from, end);
            }
            case GROUP_START -> step(at, afterGroup(tag, bytes, at, end, depth + 1));
            case GROUP_END -> throw broken("a group ends that never began");
            case FOUR_BYTES -> passBytes(Integer.BYTES, at, end);
            default -> throw broken("a field has no known type");
        };
    }

    private static long passBytes(long length, int at, int end) {
        if (length < 0 || length > end - at) {
            throw broken("a field is cut short");
        }
        return step(at, at + (int) length);
    }

    private static int afterVarint(byte[] bytes, int from, int end) {
        int at = from;
        do {
            if (at - from == LONGEST_VARINT || at >= end) {
                throw broken(at - from == LONGEST_VARINT ? "a number is too long" : "a field is cut short");
            }
        } while (bytes[at++] < 0);
        return at;
    }

    private static int afterGroup(int startTag, byte[] bytes, int from, int end, int depth) {
        if (depth > DEEPEST_GROUP) {
            throw broken("groups are nested too deeply");
        }
        long tagged = anyTag(bytes, from, end);
        while (value(tagged) != startTag - GROUP_START + GROUP_END) {
            tagged = anyTag(bytes, next(passAny(value(tagged), bytes, next(tagged), end, depth)), end);
        }
        return next(tagged);
    }
}
