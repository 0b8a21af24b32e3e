package org.tamberlane.exchange.net;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A reusable buffer in which an ASCII request is put together. */
public final class Text {
    private byte[] bytes = new byte[8192];
    private int length;

    @SuppressWarnings("deprecation") // It drops high bytes, which ASCII lacks, and copies without garbage.
    public Text add(String text, int from, int to) {
        makeRoom(to - from);
        text.getBytes(from, to, bytes, length);
        length += to - from;
        return this;
    }

    public Text add(String text) {
        return add(text, 0, text.length());
    }

    public Text add(ByteBuffer more) {
        int count = more.remaining();
        makeRoom(count);
        more.get(bytes, length, count);
        length += count;
        return this;
    }

    /** The number must not be negative. */
    public Text add(int number) {
        int digits = 1;
        for (int rest = number / 10; rest > 0; rest /= 10) {
            digits++;
        }
        add("0000000000", 0, digits).patch(length, number);
        return this;
    }

    /** Overwrites the digits that end just before {@code end}. */
    public void patch(int end, int number) {
        for (int at = end - 1, rest = number; rest > 0; at--, rest /= 10) {
            bytes[at] = (byte) ('0' + rest % 10);
        }
    }

    public Text clear() {
        return cutTo(0);
    }

    public Text cutTo(int shorter) {
        length = shorter;
        return this;
    }

    public int length() {
        return length;
    }

    public byte[] bytes() {
        return bytes;
    }

    private void makeRoom(int count) {
        if (length + count > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (length + count));
        }
    }

    @Override
    public String toString() {
        return new String(bytes, 0, length, StandardCharsets.US_ASCII);
    }
}
