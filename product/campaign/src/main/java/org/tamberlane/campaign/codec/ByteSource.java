package org.tamberlane.campaign.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the values that {@link ByteSink} writes. A length is checked before anything is allocated for it. */
final class ByteSource {
    private final byte[] bytes;
    private final ByteBuffer buffer;

    ByteSource(byte[] bytes) {
        this.bytes = bytes;
        this.buffer = ByteBuffer.wrap(bytes);
    }

    int getByte() {
        return Byte.toUnsignedInt(buffer.get());
    }

    boolean getFlag() {
        return getByte() != 0;
    }

    int getInt() {
        return buffer.getInt();
    }

    long getLong() {
        return buffer.getLong();
    }

    <E extends Enum<E>> E getEnum(E[] values) {
        int ordinal = getByte();
        if (ordinal >= values.length) {
            throw new IllegalArgumentException("unknown code " + ordinal);
        }
        return values[ordinal];
    }

    String getText() {
        int length = getLength();
        int start = buffer.position();
        buffer.position(start + length);
        return new String(bytes, start, length, UTF_8);
    }

    <T> @Nullable T getOptional(Supplier<T> get) {
        return getFlag() ? get.get() : null;
    }

    <T> List<T> getList(Supplier<T> get) {
        if (!getFlag()) {
            return List.of();
        }
        int size = getLength();
        List<T> values = new ArrayList<>(size);
        for (int i = 0; i < size; i++) {
            values.add(get.get());
        }
        return List.copyOf(values);
    }

    List<String> getTexts() {
        return getList(this::getText);
    }

    List<Integer> getInts() {
        return getList(this::getInt);
    }

    boolean exhausted() {
        return !buffer.hasRemaining();
    }

    private int getLength() {
        int length = getInt();
        if (length < 0 || length > buffer.remaining()) {
            throw new IllegalArgumentException("a length of " + length + " runs past the end");
        }
        return length;
    }
}
