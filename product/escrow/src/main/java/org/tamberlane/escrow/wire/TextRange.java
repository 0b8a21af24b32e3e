package org.tamberlane.escrow.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** UTF-8 that lies in someone else's array. It is set again and again, so that passing a text on makes no garbage. */
public final class TextRange {
    private static final byte[] NONE = {};

    public byte[] bytes = NONE;
    public int from;
    public int to;

    @SuppressWarnings("ReferenceEquality")
    public TextRange set(byte[] newBytes, int newFrom, int newTo) {
        // Storing a reference in an old object costs the collector a fence.
        if (bytes != newBytes) {
            bytes = newBytes;
        }
        from = newFrom;
        to = newTo;
        return this;
    }

    public TextRange set(String text) {
        byte[] encoded = text.isEmpty() ? NONE : text.getBytes(UTF_8);
        return set(encoded, 0, encoded.length);
    }

    public byte[] bytes() {
        return bytes;
    }

    public int from() {
        return from;
    }

    public int length() {
        return to - from;
    }

    public boolean is(byte[] other, int otherFrom, int otherTo) {
        return Arrays.equals(bytes, from, to, other, otherFrom, otherTo);
    }

    /** Whether its {@code String} has at most this length. */
    public boolean hasAtMost(int chars) {
        return length() <= chars || toString().length() <= chars;
    }

    @Override
    public String toString() {
        return from == to ? "" : new String(bytes, from, length(), UTF_8);
    }
}
