package org.tamberlane.campaign.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes the values that {@link ByteSource} reads. Numbers have a fixed width, and are big-endian. */
final class ByteSink {
    /** No group starts with a byte this high: each starts with a flag or a length. */
    static final int ADDED = 0x80;

    private byte[] buffer;
    private int size;

    ByteSink(int expectedBytes) {
        buffer = new byte[expectedBytes];
    }

    void putByte(int value) {
        makeRoom(1);
        buffer[size++] = (byte) value;
    }

    void putFlag(boolean value) {
        putByte(value ? 1 : 0);
    }

    void putInt(int value) {
        makeRoom(Integer.BYTES);
        for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            buffer[size++] = (byte) (value >> shift);
        }
    }

    void putLong(long value) {
        putInt((int) (value >> Integer.SIZE));
        putInt((int) value);
    }

    void putText(String value) {
        byte[] bytes = value.getBytes(UTF_8);
        putInt(bytes.length);
        putEncoded(bytes, 0);
    }

    /** Copies what another sink wrote, from {@code start} on. */
    void putEncoded(byte[] bytes, int start) {
        int length = bytes.length - start;
        makeRoom(length);
        System.arraycopy(bytes, start, buffer, size, length);
        size += length;
    }

    <T> void putOptional(@Nullable T value, BiConsumer<ByteSink, T> put) {
        putFlag(value != null);
        if (value != null) {
            put.accept(this, value);
        }
    }

    /**
     * A field that a later format added to the end of a group. It takes no bytes
     * unless it is set, so a campaign that does without it has the same bytes in every build.
     */
    <T> void putAdded(AddedField field, T value, T unset, BiConsumer<ByteSink, T> put) {
        if (!value.equals(unset)) {
            putByte(ADDED | field.number);
            put.accept(this, value);
        }
    }

    <T> void putList(List<T> values, BiConsumer<ByteSink, T> put) {
        int count = values.size();
        putFlag(count > 0);
        if (count > 0) {
            putInt(count);
            for (T value : values) {
                put.accept(this, value);
            }
        }
    }

    void putTexts(List<String> values) {
        putList(values, ByteSink::putText);
    }

    void putInts(List<Integer> values) {
        putList(values, ByteSink::putInt);
    }

    byte[] toBytes() {
        return Arrays.copyOf(buffer, size);
    }

    private void makeRoom(int bytes) {
        if (buffer.length - size < bytes) {
            buffer = Arrays.copyOf(buffer, 2 * (size + bytes));
        }
    }
}
