package org.tamberlane.escrow.token;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.tamberlane.campaign.Fees;
import org.tamberlane.escrow.message.BidField;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.TextRange;

/**
 * A {@link Token}'s bytes, in the numbers, texts and records of the wire. Its buffer has room for any token and a word
 * more, so a number takes one store whatever its length. For one thread.
 */
final class TokenBytes {
    /** Far more than the longest ids make. */
    static final int MOST_BYTES = 1 << 11;

    private static final BidField[] FIELDS = BidField.values();
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x7f7f7f7f7f7f7f7fL;
    private static final int BITS_IN_WORD = 7 * Long.BYTES;
    private static final int MASKED_BYTES = Long.BYTES + Fees.PACKED_BYTES;
    private static final long FEE_BITS = (1L << (Byte.SIZE * Fees.PACKED_BYTES)) - 1;

    // What a token's notices may tell the books. The second includes the first.
    private static final int STATES_PRICE = 1;
    private static final int STATES_ZERO = 2;

    final byte[] bytes = new byte[MOST_BYTES + Hmac.BYTES];

    /** Where the next number is read. */
    int position;

    /** Writes the bid as a record, and then what is needed to read a price. Returns where they end. */
    int write(Token token, int start, FeeMask mask) {
        long fees = token.fees();
        int at = putOptional(token, putUsual(token, fees == 0 ? token.reservedNanoUsd() : 0, start + 1));
        int length = at - start - 1;
        if (length < 0x80) {
            bytes[start] = (byte) length;
        } else {
            System.arraycopy(bytes, start + 1, bytes, start + 2, length);
            bytes[start] = (byte) (length | 0x80);
            bytes[start + 1] = (byte) (length >>> 7);
            at++;
        }
        if (fees != 0) {
            // In fixed widths, since a length would tell a number's size.
            LONGS.set(bytes, at, token.reservedNanoUsd() ^ mask.of(token).forAmount());
            LONGS.set(bytes, at + Long.BYTES, fees ^ mask.forTerms());
            at += MASKED_BYTES;
        }
        at = put(token.leastCpmNanoUsd, at);
        if (token.priceTerms == 0) {
            return at;
        }
        at = put(token.priceTerms, at);
        if (token.statesPrice) {
            return put(token.statesZero ? STATES_ZERO : STATES_PRICE, put(token.ratePicoUsd, at));
        }
        return token.ratePicoUsd == 0 ? at : put(token.ratePicoUsd, at);
    }

    /** In the order of {@link BidField}. A loop over those is slower, since each turn branches its own way. */
    private int putUsual(Token bid, long shownNanoUsd, int from) {
        int at = put(bid.day(), put(bid.generation(), put(bid.campaign(), put(bid.shard(), from))));
        at = put(bid.stampMillis(), put(bid.number(), put(bid.thread(), put(bid.lease(), at))));
        at = put(bid.bidTimeMillis(), put(bid.quantityMillionths(), put(shownNanoUsd, at)));
        at = put(bid.creativeText(), put(bid.exchangeText(), at));
        at = put(bid.impIdText(), put(bid.requestIdText(), at));
        return put(bid.source(), put(bid.epoch(), at));
    }

    private int putOptional(Token bid, int from) {
        if (bid.leastFormat() < Format.ADDED_NUMBERS) {
            return from;
        }
        int at = from;
        for (int i = BidField.USER.ordinal(); i < FIELDS.length; i++) {
            if (i >= BidField.SECOND_USER.ordinal() && bid.get(FIELDS[i]) == 0) {
                break;
            }
            at = put(bid.get(FIELDS[i]), at);
        }
        return at;
    }

    /** Reads what {@link #write} of any version wrote, from the position on. It trusts the bytes, since they are signed. */
    void read(Token token, int format, int end, FeeMask mask) {
        int recordEnd = format >= Format.RECORDS ? (int) number() + position : end;
        for (BidField field : FIELDS) {
            long number = position < recordEnd && (format >= Format.RECORDS || field.compareTo(BidField.EPOCH) < 0)
                    ? number()
                    : 0;
            if (field.isText()) {
                position = token.text(field).set(bytes, position, position + (int) number).to;
            } else {
                token.set(field, number);
            }
        }
        position = format >= Format.RECORDS ? recordEnd : position;
        token.setFees(0);
        if (format == Format.FEES_HEADER) {
            token.set(
                    BidField.RESERVED,
                    (long) LONGS.get(bytes, position) ^ mask.of(token).forAmount());
            token.setFees(((long) LONGS.get(bytes, position + Long.BYTES) ^ mask.forTerms()) & FEE_BITS);
            position += MASKED_BYTES;
        }
        token.leastCpmNanoUsd = position < end ? number() : 0;
        token.priceTerms = position < end ? (int) number() : 0;
        token.ratePicoUsd = position < end ? number() : 0;
        long states = position < end ? number() : 0;
        token.statesPrice = states >= STATES_PRICE;
        token.statesZero = states >= STATES_ZERO;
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

    int put(TextRange text, int at) {
        int from = put(text.length(), at);
        System.arraycopy(text.bytes, text.from, bytes, from, text.length());
        return from + text.length();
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
}
