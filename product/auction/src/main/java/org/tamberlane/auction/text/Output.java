package org.tamberlane.auction.text;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** A reusable, growing buffer of UTF-8. Each format has a subclass, {@code S}, which adds its own values. */
public abstract class Output<S extends Output<S>> {
    /** For text that is in no format. */
    public static final class Plain extends Output<Plain> {}

    private static final long NANO_USD_PER_DOLLAR = 1_000_000_000L;
    private static final String DIGITS = "0123456789abcdefghijklmnopqrstuvwxyz";
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
    private static final long EIGHT_DIGITS = 100_000_000;

    private byte[] bytes = new byte[256];
    private int length;

    /** The buffer itself, of which the first {@link #length()} bytes are valid until the next write. */
    public byte[] bytes() {
        return bytes;
    }

    public int length() {
        return length;
    }

    public void clear() {
        length = 0;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, length);
    }

    public S raw(char ascii) {
        makeRoom(1);
        bytes[length++] = (byte) ascii;
        return self();
    }

    @SuppressWarnings("deprecation") // It drops each character's upper byte, and is the only copy without garbage.
    public S raw(String ascii) {
        makeRoom(ascii.length());
        ascii.getBytes(0, ascii.length(), bytes, length);
        length += ascii.length();
        return self();
    }

    public S raw(byte[] source) {
        return raw(source, 0, source.length);
    }

    public S raw(byte[] source, int offset, int count) {
        makeRoom(count);
        System.arraycopy(source, offset, bytes, length, count);
        length += count;
        return self();
    }

    /** Appends some of the bytes that lie eight to a word from word {@code base} on, the first in the lowest bits. It reads a word past them. */
    public S raw(long[] words, int base, int offset, int count) {
        makeRoom(count + Long.BYTES);
        byte[] target = bytes;
        int shift = Byte.SIZE * (offset & 7);
        int word = base + (offset >>> 3);
        for (int at = length, end = length + count; at < end; at += Long.BYTES, word++) {
            LONGS.set(target, at, words[word] >>> shift | words[word + 1] << 1 << ~shift);
        }
        length += count;
        return self();
    }

    /** Appends a number that is not negative. */
    public S number(long value) {
        if (value >= EIGHT_DIGITS) {
            number(value / EIGHT_DIGITS);
            return digits(spread(value % EIGHT_DIGITS), Long.BYTES);
        }
        long digits = spread(value);
        int zeros = Long.numberOfTrailingZeros(digits | 1L << 56) / Byte.SIZE;
        return digits(digits >>> (Byte.SIZE * zeros), Long.BYTES - zeros);
    }

    /** Appends a number that is not negative, in digits and small letters. */
    public S base36(long value) {
        int count = 1;
        for (long rest = value; rest >= 36; rest /= 36) {
            count++;
        }
        makeRoom(count);
        long rest = value;
        for (int at = length + count - 1; at >= length; at--, rest /= 36) {
            bytes[at] = (byte) DIGITS.charAt((int) (rest % 36));
        }
        length += count;
        return self();
    }

    /** Appends a count of billionths as an exact decimal, without trailing zeros. */
    public S nanoUsdAsDecimal(long nanoUsd) {
        number(nanoUsd / NANO_USD_PER_DOLLAR);
        long rest = nanoUsd % NANO_USD_PER_DOLLAR;
        if (rest == 0) {
            return self();
        }
        long digits = spread(rest / 10);
        raw('.');
        return rest % 10 == 0
                ? digits(digits, Long.BYTES - Long.numberOfLeadingZeros(digits) / Byte.SIZE)
                : digits(digits, Long.BYTES).number(rest % 10);
    }

    @Override
    public String toString() {
        return new String(bytes, 0, length, UTF_8);
    }

    /** The eight decimal digits of a number, one to a byte and the first in the lowest. Each step halves every group at once. */
    private static long spread(long value) {
        long fours = value / 10_000 | (value % 10_000) << 32;
        long hundreds = (fours * 10_486) >>> 20 & 0x0000007F0000007FL;
        long pairs = hundreds | (fours - 100 * hundreds) << 16;
        long tens = (pairs * 103) >>> 10 & 0x000F000F000F000FL;
        return tens | (pairs - 10 * tens) << 8;
    }

    private S digits(long digits, int count) {
        return word(digits + '0' * Words.EACH_BYTE, count);
    }

    /** Appends a word's first bytes, from the lowest bits on. */
    public S word(long word, int count) {
        makeRoom(Long.BYTES);
        LONGS.set(bytes, length, word);
        length += count;
        return self();
    }

    @SuppressWarnings("unchecked")
    private S self() {
        return (S) this;
    }

    private void makeRoom(int count) {
        if (count > bytes.length - length) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + count));
        }
    }
}
