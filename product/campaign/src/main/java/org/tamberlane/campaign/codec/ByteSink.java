package org.tamberlane.campaign.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the values that {@link ByteSource} reads. */
final class ByteSink {
    private ByteBuffer buffer = ByteBuffer.allocate(1024);

    void putByte(int value) {
        room(1).put((byte) value);
    }

    void putFlag(boolean value) {
        putByte(value ? 1 : 0);
    }

    void putInt(int value) {
        room(Integer.BYTES).putInt(value);
    }

    void putLong(long value) {
        room(Long.BYTES).putLong(value);
    }

    void putText(String value) {
        byte[] bytes = value.getBytes(UTF_8);
        room(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
    }

    <T> void putOptional(@Nullable T value, Consumer<T> put) {
        putFlag(value != null);
        if (value != null) {
            put.accept(value);
        }
    }

    <T> void putList(List<T> values, Consumer<T> put) {
        putFlag(!values.isEmpty());
        if (!values.isEmpty()) {
            putInt(values.size());
            values.forEach(put);
        }
    }

    void putTexts(List<String> values) {
        putList(values, this::putText);
    }

    void putInts(List<Integer> values) {
        putList(values, this::putInt);
    }

    byte[] toBytes() {
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    private ByteBuffer room(int bytes) {
        if (buffer.remaining() < bytes) {
            buffer = ByteBuffer.allocate(2 * (buffer.position() + bytes)).put(buffer.flip());
        }
        return buffer;
    }
}
