package org.tamberlane.escrow.wire;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads what {@link WireWriter} wrote. Anything else ends in a {@link MalformedException}. */
public final class WireReader {
    private final byte[] buffer;
    private final int end;
    private int position;

    public WireReader(byte[] buffer) {
        this(buffer, 0, buffer.length);
    }

    public WireReader(byte[] buffer, int start, int end) {
        this.buffer = buffer;
        this.position = start;
        this.end = end;
    }

    public long number() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && position < end; shift += 7) {
            byte next = buffer[position++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new MalformedException("a number breaks off");
    }

    /** A number that can't be negative, such as money. */
    public long amount() {
        return upTo(Long.MAX_VALUE);
    }

    /** An {@code int} that can't be negative. */
    public int index() {
        return (int) upTo(Integer.MAX_VALUE);
    }

    public boolean flag() {
        return upTo(1) == 1;
    }

    public <E extends Enum<E>> E choice(E[] choices) {
        return choices[(int) upTo(choices.length - 1L)];
    }

    public String text() {
        int length = length();
        position += length;
        return new String(buffer, position - length, length, StandardCharsets.UTF_8);
    }

    public byte[] bytes() {
        int length = length();
        position += length;
        return Arrays.copyOfRange(buffer, position - length, position);
    }

    public <T> List<T> list(Function<WireReader, T> readItem) {
        int count = length();
        List<T> items = new ArrayList<>(Math.min(count, 4096));
        for (int i = 0; i < count; i++) {
            items.add(readItem.apply(this));
        }
        return items;
    }

    /** Reads a format version and refuses any but the given one. */
    public WireReader expectVersion(String format, int version) {
        version(format, version, version);
        return this;
    }

    /** Reads a format version and refuses one outside the given range. */
    public int version(String format, int oldest, int newest) {
        long found = number();
        if (found < oldest || found > newest) {
            throw new MalformedException(format + " format " + found + " is unknown; this version reads " + newest);
        }
        return (int) found;
    }

    public boolean atEnd() {
        return position == end;
    }

    private int length() {
        int length = index();
        if (length > end - position) {
            throw new MalformedException("a length of " + length + " runs past the end");
        }
        return length;
    }

    private long upTo(long largest) {
        long value = number();
        if (value < 0 || value > largest) {
            throw new MalformedException(value + " is out of range");
        }
        return value;
    }
}
