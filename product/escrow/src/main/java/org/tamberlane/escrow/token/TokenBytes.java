package org.tamberlane.escrow.token;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.wire.Format;

/**
 * A {@link Token}'s bytes, in the numbers, texts and records of the wire. Its buffer has room for any token and a word
 * more, so a number takes one store whatever its length. For one thread.
 */
final class TokenBytes {
    /** Far more than the longest ids make. */
    static final int MOST_BYTES = 1 << 11;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x7f7f7f7f7f7f7f7fL;
    private static final int BITS_IN_WORD = 7 * Long.BYTES;

    final byte[] bytes = new byte[MOST_BYTES + Hmac.BYTES];

    /** Where the next number is read. */
    int position;

    /** Writes the bid as a record, and then its least price. Returns where they end. */
    int write(Token token, int start) {
        int at = put(token.shard, start + 1);
        at = put(token.day, put(token.generation, put(token.campaign, at)));
        at = put(token.stampMillis, put(token.number, put(token.thread, put(token.lease, at))));
        at = put(token.timeMillis, put(token.quantityMillionths, put(token.reservedNanoUsd, at)));
        at = put(token.impId, put(token.requestId, put(token.creative, put(token.exchange, at))));
        at = put(token.source, put(token.epoch, at));
        int length = at - start - 1;
        if (length < 0x80) {
            bytes[start] = (byte) length;
        } else {
            System.arraycopy(bytes, start + 1, bytes, start + 2, length);
            bytes[start] = (byte) (length | 0x80);
            bytes[start + 1] = (byte) (length >>> 7);
            at++;
        }
        return put(token.leastCpmNanoUsd, at);
    }

    /** Reads what {@link #write} of any version wrote, from the position on. It trusts the bytes, since they are signed. */
    void read(Token token, int format, int end) {
        int recordEnd = format >= Format.RECORDS ? (int) number() + position : 0;
        token.shard = (int) number();
        token.campaign = (int) number();
        token.generation = (int) number();
        token.day = (int) number();
        token.lease = number();
        token.thread = (int) number();
        token.number = number();
        token.stampMillis = number();
        token.reservedNanoUsd = number();
        token.quantityMillionths = number();
        token.timeMillis = number();
        text(token.exchange);
        text(token.creative);
        text(token.requestId);
        text(token.impId);
        token.epoch = position < recordEnd ? number() : Bid.UNTAGGED;
        token.source = position < recordEnd ? (int) number() : Bid.NO_SOURCE;
        position = Math.max(position, recordEnd);
        token.leastCpmNanoUsd = position < end ? number() : 0;
    }

    int put(long value, int at) {
        if (value >>> BITS_IN_WORD != 0) {
            LONGS.set(bytes, at, Long.expand(value, LOW_BITS) | ~LOW_BITS);
            return put(value >>> BITS_IN_WORD, at + Long.BYTES);
        }
        long spread = Long.expand(value, LOW_BITS);
        int lastShift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(spread | 1)) & -Byte.SIZE;
        LONGS.set(bytes, at, spread | (~LOW_BITS & ((1L << lastShift) - 1)));
        return at + 1 + lastShift / Byte.SIZE;
    }

    int put(Token.Span text, int at) {
        int from = put(text.length, at);
        System.arraycopy(text.bytes, text.from, bytes, from, text.length);
        return from + text.length;
    }

    long number() {
        long word = (long) LONGS.get(bytes, position);
        long ends = ~word & ~LOW_BITS;
        if (ends == 0) {
            byte ninth = bytes[position + Long.BYTES];
            position += Long.BYTES + (ninth < 0 ? 2 : 1);
            return Long.compress(word, LOW_BITS) | (long) ninth << BITS_IN_WORD;
        }
        position += 1 + Long.numberOfTrailingZeros(ends) / Byte.SIZE;
        return Long.compress(word & (ends ^ (ends - 1)), LOW_BITS);
    }

    private void text(Token.Span text) {
        int length = (int) number();
        text.set(bytes, position, length);
        position += length;
    }
}
