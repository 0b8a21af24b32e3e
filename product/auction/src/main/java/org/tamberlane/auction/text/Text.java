package org.tamberlane.auction.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** A reusable view of UTF-8 bytes, which stands in for a String where allocating one would cost too much. */
public final class Text {
    private static final byte[] NONE = {};

    private byte[] bytes = NONE;
    private int offset;
    private int length;
    private byte[] ownCopy = NONE;

    public static Text of(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        return new Text().view(utf8, 0, utf8.length);
    }

    @SuppressWarnings("ReferenceEquality")
    public Text view(byte[] bytes, int offset, int length) {
        // Storing a reference costs a collector's barrier, and it is nearly always the same one.
        if (this.bytes != bytes) {
            this.bytes = bytes;
        }
        this.offset = offset;
        this.length = length;
        return this;
    }

    /** Becomes a copy of the other, so that it stays valid when the other's bytes change. */
    public void copy(Text other) {
        if (ownCopy.length < other.length) {
            ownCopy = new byte[other.length + Long.BYTES];
        }
        System.arraycopy(other.bytes, other.offset, ownCopy, 0, other.length);
        view(ownCopy, 0, other.length);
    }

    /** Becomes a copy of the string, without allocating if that is ASCII. */
    public Text copy(String text) {
        if (ownCopy.length < text.length()) {
            ownCopy = new byte[text.length() + Long.BYTES];
        }
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) >= 0x80) {
                copy(of(text));
                return this;
            }
            ownCopy[i] = (byte) text.charAt(i);
        }
        return view(ownCopy, 0, text.length());
    }

    public void clear() {
        length = 0;
    }

    public byte[] bytes() {
        return bytes;
    }

    public int offset() {
        return offset;
    }

    public int length() {
        return length;
    }

    public boolean isEmpty() {
        return length == 0;
    }

    public byte at(int index) {
        return bytes[offset + index];
    }

    /** The first index of the character at or after {@code from}, or the length if there is none. */
    public int find(char ascii, int from) {
        for (int index = from; index < length; index += Long.BYTES) {
            long found = Words.firstOf(word(index), ascii);
            if (found != 0) {
                return index + (Long.numberOfTrailingZeros(found) >>> 3);
            }
        }
        return Math.max(from, length);
    }

    public boolean hasAnyOf(String ascii) {
        for (int i = 0; i < ascii.length(); i++) {
            if (find(ascii.charAt(i), 0) < length) {
                return true;
            }
        }
        return false;
    }

    public boolean isAscii() {
        for (int index = 0; index < length; index += Long.BYTES) {
            if ((word(index) & Words.HIGH_BITS) != 0) {
                return false;
            }
        }
        return true;
    }

    /** Up to eight bytes from an index within the text, padded with zeros. */
    public long word(int index) {
        return Words.part(bytes, offset + index, Math.min(length - index, Long.BYTES));
    }

    /** Whether the given lower-case ASCII stands at {@code from}, in either letter case. */
    public boolean hasAt(int from, String lowerCase) {
        if (lowerCase.length() > length - from) {
            return false;
        }
        for (int i = 0; i < lowerCase.length(); i++) {
            int b = at(from + i);
            if ((b >= 'A' && b <= 'Z' ? b | 0x20 : b) != lowerCase.charAt(i)) {
                return false;
            }
        }
        return true;
    }

    /** Whether this is the given lower-case ASCII, in either letter case. */
    public boolean is(String lowerCase) {
        return length == lowerCase.length() && hasAt(0, lowerCase);
    }

    public boolean sameAs(Text other) {
        return Arrays.equals(bytes, offset, offset + length, other.bytes, other.offset, other.offset + other.length);
    }

    public boolean isValidUtf8() {
        for (int at = 0; at < length; ) {
            long word = word(at);
            boolean ascii = (word & Words.HIGH_BITS) == 0;
            int codePoint = ascii ? 0 : Utf8.decode(word);
            if (codePoint < 0) {
                return false;
            }
            at += ascii ? Long.BYTES : Utf8.length(codePoint);
        }
        return true;
    }

    @Override
    public String toString() {
        return new String(bytes, offset, length, UTF_8);
    }
}
