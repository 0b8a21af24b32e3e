package org.tamberlane.auction.protobuf;

/** The low bits of a tag, which say how long its value is. */
final class WireType {
    static final int BITS = 3;

    static final int VARINT = 0;
    static final int EIGHT_BYTES = 1;
    static final int DELIMITED = 2;
    static final int GROUP_START = 3;
    static final int GROUP_END = 4;
    static final int FOUR_BYTES = 5;

    private WireType() {}
}
