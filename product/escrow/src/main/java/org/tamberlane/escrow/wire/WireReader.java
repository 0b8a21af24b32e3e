package org.tamberlane.escrow.wire;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link WireWriter} wrote. Anything else ends in a {@link MalformedException}. */
public final class WireReader {
    private final byte[] buffer;
    private int end;
    private int position;
    private boolean hasRecords = true;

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

    /** An amount of any size and sign. */
    public BigInteger wideAmount() {
        long value = number();
        if (value < -1) {
            throw new MalformedException(value + " is out of range");
        }
        if (value >= 0) {
            return BigInteger.valueOf(value);
        }
        byte[] bytes = bytes();
        return bytes.length == 0 ? BigInteger.ZERO : new BigInteger(bytes);
    }

    /** An {@code int} that can't be negative. */
    public int index() {
        return (int) upTo(Integer.MAX_VALUE);
    }

    public long difference() {
        long value = number();
        return (value >>> 1) ^ -(value & 1);
    }

    /** It may be negative, as running totals wrap around. */
    public long money() {
        long value = number();
        if (value == WireWriter.ANY_MONEY) {
            return number();
        }
        return (value & 1) == 0 ? (value >>> 1) * WireWriter.CENT_OF_CPM_NANO_USD : value >>> 1;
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

    /** A text, or bytes, where they lie. */
    public TextRange text(TextRange into) {
        int length = length();
        position += length;
        return into.set(buffer, position - length, position);
    }

    public int position() {
        return position;
    }

    /** All that was read since a position. */
    public TextRange since(int start) {
        return new TextRange().set(buffer, start, position);
    }

    public byte[] bytes() {
        int length = length();
        position += length;
        return Arrays.copyOfRange(buffer, position - length, position);
    }

    public <T> List<T> list(Function<WireReader, T> readItem) {
        return list(Integer.MAX_VALUE, readItem);
    }

    public <T> List<T> list(int most, Function<WireReader, T> readItem) {
        int count = (int) upTo(most, length());
        List<T> items = new ArrayList<>(Math.min(count, 4096));
        for (int i = 0; i < count; i++) {
            items.add(readItem.apply(this));
        }
        return items;
    }

    /** Reads a group of fields, and passes over any that a later format has added to its end. */
    public <T> T record(Function<WireReader, T> readFields) {
        if (!hasRecords) {
            return readFields.apply(this);
        }
        int outerEnd = end;
        int length = length();
        end = position + length;
        T value = readFields.apply(this);
        position = end;
        end = outerEnd;
        return value;
    }

    /** As {@link #record}, for fields that are read into an object that exists. */
    public void recordInto(Consumer<WireReader> readFields) {
        var _ = record(in -> {
            readFields.accept(in);
            return in;
        });
    }

    public <T> List<T> records(Function<WireReader, T> readFields) {
        return list(in -> in.record(readFields));
    }

    public <T> @Nullable T optional(Function<WireReader, T> readFields) {
        return flag() ? record(readFields) : null;
    }

    /** Whether the record has another field before its tags. It has none that was added after its writer's format. */
    public boolean more() {
        return hasRecords && position < end && !isAtTag();
    }

    /** Follows the reading of all of a record's other fields. Its tags may be asked for in any order. */
    public <T> T tagged(Tag<T> tag) {
        WireReader field = tagged(tag.number());
        return field == null ? tag.absent() : tag.read().apply(field);
    }

    /** A reader of the field with this number, or null if it is absent. */
    public @Nullable WireReader tagged(int number) {
        int first = position;
        WireReader found = null;
        while (hasRecords && position < end && found == null) {
            if (!isAtTag()) {
                throw new MalformedException("tag " + number + " is looked for where another kind of field is left");
            }
            boolean isWanted = number() == number;
            int length = length();
            found = isWanted ? new WireReader(buffer, position, position + length) : null;
            position += length;
        }
        position = first;
        return found;
    }

    private boolean isAtTag() {
        return end - position > 2 && (buffer[position] & WireWriter.TAG_BIT) != 0 && buffer[position + 1] == 0;
    }

    /** Reads a {@link Format}'s number, and what follows in that format. */
    public int header(String what) {
        int format = Format.knownFormatIn(what, version(what, Format.FIRST, Integer.MAX_VALUE));
        inFormat(format);
        return format;
    }

    /** For bytes whose format is stated elsewhere. */
    public WireReader inFormat(int format) {
        hasRecords = format >= Format.RECORDS;
        return this;
    }

    /** Reads a format version and refuses any but the given one. */
    public WireReader expectVersion(String format, int version) {
        version(format, version, version);
        return this;
    }

    private int version(String format, int oldest, int newest) {
        long found = number();
        if (found > newest) {
            throw new NewerFormatException(format + " format", found, newest);
        }
        if (found < oldest) {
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
        return upTo(largest, number());
    }

    public static long upTo(long largest, long value) {
        if (value < 0 || value > largest) {
            throw new MalformedException(value + " is out of range");
        }
        return value;
    }
}
