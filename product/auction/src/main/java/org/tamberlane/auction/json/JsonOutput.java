package org.tamberlane.auction.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** A reusable, growing buffer of JSON text in UTF-8. The caller supplies the punctuation. */
public final class JsonOutput {
    private static final long NANO_USD_PER_DOLLAR = 1_000_000_000L;
    private static final String HEX = "0123456789abcdef";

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

    public JsonOutput raw(char ascii) {
        makeRoom(1);
        bytes[length++] = (byte) ascii;
        return this;
    }

    @SuppressWarnings("deprecation") // It drops each character's upper byte, and is the only copy without garbage.
    public JsonOutput raw(String ascii) {
        makeRoom(ascii.length());
        ascii.getBytes(0, ascii.length(), bytes, length);
        length += ascii.length();
        return this;
    }

    public JsonOutput raw(StringBuilder ascii) {
        makeRoom(ascii.length());
        for (int i = 0; i < ascii.length(); i++) {
            bytes[length + i] = (byte) ascii.charAt(i);
        }
        length += ascii.length();
        return this;
    }

    public JsonOutput raw(byte[] source) {
        return raw(source, 0, source.length);
    }

    public JsonOutput raw(byte[] source, int offset, int count) {
        makeRoom(count);
        System.arraycopy(source, offset, bytes, length, count);
        length += count;
        return this;
    }

    /** Appends a string with its quotes. */
    public JsonOutput quoted(String text) {
        return raw('"').escaped(text).raw('"');
    }

    public JsonOutput quoted(Text text) {
        return raw('"').escaped(text.bytes(), text.offset(), text.length()).raw('"');
    }

    /** Appends the inside of a string. */
    public JsonOutput escaped(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        return escaped(utf8, 0, utf8.length);
    }

    /** Appends the inside of a string, given valid UTF-8. */
    public JsonOutput escaped(byte[] utf8, int offset, int count) {
        int plainFrom = offset;
        for (int i = offset; i < offset + count; i++) {
            byte b = utf8[i];
            if (b == '"' || b == '\\') {
                raw(utf8, plainFrom, i - plainFrom).raw('\\');
                plainFrom = i;
            } else if (b >= 0 && b < ' ') {
                raw(utf8, plainFrom, i - plainFrom).raw("\\u00");
                raw(HEX.charAt(b >> 4)).raw(HEX.charAt(b & 0xf));
                plainFrom = i + 1;
            }
        }
        return raw(utf8, plainFrom, offset + count - plainFrom);
    }

    public <T> JsonOutput array(List<T> items, Consumer<T> writer) {
        raw('[');
        for (int i = 0; i < items.size(); i++) {
            raw(i == 0 ? "" : ",");
            writer.accept(items.get(i));
        }
        return raw(']');
    }

    /** Appends a number that is not negative. */
    public JsonOutput number(long value) {
        if (value >= 10) {
            number(value / 10);
        }
        return raw((char) ('0' + value % 10));
    }

    /** Appends a count of billionths as an exact decimal, without trailing zeros. */
    public JsonOutput nanoUsdAsDecimal(long nanoUsd) {
        number(nanoUsd / NANO_USD_PER_DOLLAR);
        long rest = nanoUsd % NANO_USD_PER_DOLLAR;
        if (rest != 0) {
            raw('.');
        }
        while (rest != 0) {
            rest *= 10;
            number(rest / NANO_USD_PER_DOLLAR);
            rest %= NANO_USD_PER_DOLLAR;
        }
        return this;
    }

    @Override
    public String toString() {
        return new String(bytes, 0, length, UTF_8);
    }

    private void makeRoom(int count) {
        if (count > bytes.length - length) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + count));
        }
    }
}
