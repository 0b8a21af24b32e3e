package org.tamberlane.auction.protobuf;

import org.tamberlane.auction.text.Output;
import org.tamberlane.auction.text.Text;

/** Protobuf's bytes. */
final class ProtobufOutput extends Output<ProtobufOutput> {
    void integer(Member member, long value) {
        tag(member).varint(value);
    }

    void real(Member member, double value) {
        tag(member).word(Double.doubleToRawLongBits(value), Long.BYTES);
    }

    void text(Member member, Text value) {
        tag(member).varint(value.length()).raw(value.bytes(), value.offset(), value.length());
    }

    /** Pass the result to {@link #close} after the message's fields. */
    int open(Member member) {
        return tag(member).length();
    }

    /** Appends the length, and then turns it round to the front. */
    void close(int start) {
        int end = length();
        int lengthBytes = varint(end - start).length() - end;
        byte[] bytes = bytes();
        long written = 0;
        for (int i = lengthBytes - 1; i >= 0; i--) {
            written = written << Byte.SIZE | (bytes[end + i] & 0xff);
        }
        System.arraycopy(bytes, start, bytes, start + lengthBytes, end - start);
        for (int i = 0; i < lengthBytes; i++) {
            bytes[start + i] = (byte) (written >>> (Byte.SIZE * i));
        }
    }

    private ProtobufOutput tag(Member member) {
        return varint((long) member.number() << ProtobufWire.TYPE_BITS | member.type().wireType);
    }

    private ProtobufOutput varint(long value) {
        if (value >>> 14 == 0) {
            long more = -(value >>> 7) >>> 63;
            return word((value & 0x7f) | more << 7 | value >>> 7 << Byte.SIZE, 1 + (int) more);
        }
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            raw((char) ((rest & 0x7f) | 0x80));
        }
        return raw((char) rest);
    }
}
