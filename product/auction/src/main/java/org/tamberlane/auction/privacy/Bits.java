package org.tamberlane.auction.privacy;

import java.util.Arrays;
import org.tamberlane.auction.text.Text;

/** Reads URL-safe base64 in place, as a run of bits. Once it is broken, every read gives zero. Reused by one thread. */
final class Bits {
    private static final String ALPHABET = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
    private static final int PER_CHARACTER = 6;
    private static final int MAX_FIBONACCI_BITS = 24;
    private static final byte[] VALUES = new byte[256];

    static {
        Arrays.fill(VALUES, (byte) -1);
        for (int value = 0; value < ALPHABET.length(); value++) {
            VALUES[ALPHABET.charAt(value)] = (byte) value;
        }
    }

    private byte[] bytes = {};
    private int offset;
    private int size;
    private int position;
    private boolean broken;

    /** Starts on part of a text. A character outside the alphabet breaks it, unless it is final padding. */
    void open(Text text, int from, int to) {
        int end = to;
        while (end > from && text.at(end - 1) == '=') {
            end--;
        }
        bytes = text.bytes();
        offset = text.offset() + from;
        size = (end - from) * PER_CHARACTER;
        position = 0;
        int all = 0;
        for (int i = 0; i < end - from; i++) {
            all |= VALUES[bytes[offset + i] & 0xFF];
        }
        broken = all < 0;
    }

    /** False after a bad character, a read past the end or a failed {@link #require}. */
    boolean isSound() {
        return !broken;
    }

    void require(boolean condition) {
        broken |= !condition;
    }

    int remaining() {
        return size - position;
    }

    void skip(int count) {
        require(count <= remaining());
        position += broken ? 0 : count;
    }

    boolean flag() {
        return read(1) == 1;
    }

    /** The bit so many after the next, without moving on. */
    boolean flagAhead(int distance) {
        int start = position;
        skip(distance);
        boolean set = flag();
        position = start;
        return set;
    }

    int read(int count) {
        return (int) readLong(count);
    }

    /** Up to 48 bits, the highest first. */
    long readLong(int count) {
        int first = position;
        skip(count);
        if (broken) {
            return 0;
        }
        long value = 0;
        int character = first / PER_CHARACTER;
        for (; character * PER_CHARACTER < position; character++) {
            value = value << PER_CHARACTER | VALUES[bytes[offset + character]];
        }
        return value >>> (character * PER_CHARACTER - position) & ((1L << count) - 1);
    }

    /** Each bit stands for the next Fibonacci number from 1, 2, 3, 5, and two ones in a row end the number. */
    int fibonacci() {
        int sum = 0;
        boolean previous = false;
        for (int i = 0, weight = 1, next = 2; i < MAX_FIBONACCI_BITS; i++, next += weight, weight = next - weight) {
            boolean bit = flag();
            if (bit && previous) {
                return sum;
            }
            sum += bit ? weight : 0;
            previous = bit;
        }
        broken = true;
        return 0;
    }
}
