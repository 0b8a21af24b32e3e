package org.tamberlane.campaign.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the values that {@link ByteSink} writes. A length is checked before anything is allocated for it. */
final class ByteSource {
    private final byte[] bytes;
    private int position;
    private boolean skipping;
    private int leastFormat;

    ByteSource(byte[] bytes) {
        this.bytes = bytes;
    }

    int getByte() {
        return Byte.toUnsignedInt(bytes[take(1)]);
    }

    boolean getFlag() {
        int flag = getByte();
        if (flag > 1) {
            throw new IllegalArgumentException("the campaign is damaged, or has a field that this version lacks");
        }
        return flag == 1;
    }

    int getInt() {
        int at = take(Integer.BYTES);
        return bytes[at] << 24 | (bytes[at + 1] & 0xFF) << 16 | (bytes[at + 2] & 0xFF) << 8 | (bytes[at + 3] & 0xFF);
    }

    long getLong() {
        return (long) getInt() << Integer.SIZE | Integer.toUnsignedLong(getInt());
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
        int start = take(length);
        return skipping ? "" : new String(bytes, start, length, UTF_8);
    }

    <T> @Nullable T getOptional(Function<ByteSource, T> get) {
        return getFlag() ? get.apply(this) : null;
    }

    <T> T getAdded(AddedField field, T unset, Function<ByteSource, T> get) {
        if (position == bytes.length || bytes[position] != (byte) (ByteSink.ADDED | field.number)) {
            return unset;
        }
        position++;
        leastFormat = Math.max(leastFormat, field.format);
        return get.apply(this);
    }

    int leastFormat() {
        return leastFormat;
    }

    <T> List<T> getList(Function<ByteSource, T> get) {
        int size = getFlag() ? getLength() : 0;
        if (size == 0 || skipping) {
            for (int i = 0; i < size; i++) {
                var _ = get.apply(this);
            }
            return List.of();
        }
        if (size == 1) {
            return List.of(get.apply(this));
        }
        List<T> values = new ArrayList<>(size);
        for (int i = 0; i < size; i++) {
            values.add(get.apply(this));
        }
        return List.copyOf(values);
    }

    List<String> getTexts() {
        return getList(ByteSource::getText);
    }

    List<Integer> getInts() {
        return getList(ByteSource::getInt);
    }

    /** Moves past what {@code get} reads, with the same checks, but gives it only empty texts and lists. */
    void skip(Consumer<ByteSource> get) {
        skipping = true;
        get.accept(this);
        skipping = false;
    }

    int position() {
        return position;
    }

    private int take(int count) {
        if (count > bytes.length - position) {
            throw new IllegalArgumentException("damaged campaign: it ends too soon");
        }
        position += count;
        return position - count;
    }

    private int getLength() {
        int length = getInt();
        if (length < 0 || length > bytes.length - position) {
            throw new IllegalArgumentException("a length of " + length + " runs past the end");
        }
        return length;
    }
}
