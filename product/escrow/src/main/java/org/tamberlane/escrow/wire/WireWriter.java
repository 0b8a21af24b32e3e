package org.tamberlane.escrow.wire;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes numbers as base-128 varints, and text, bytes, lists and records behind their length. */
public final class WireWriter {
    static final long CENT_OF_CPM_NANO_USD = 10_000;
    /** Would be an uneven amount of nothing, and says that a plain number follows. */
    static final long ANY_MONEY = 1;

    /** A tag is its number with this bit set, and then a zero. No other field starts so, as numbers are never padded. */
    static final int TAG_BIT = 0x80;

    private static final int LONGEST_NUMBER = 10;

    /** So that the few fields after a large one don't double the buffer. */
    private static final int SPARE_BYTES = 64;

    /** The first format in which fields that are not set are written too. */
    private static final int FILLED = 8;

    private byte[] buffer = new byte[256];
    private int size;
    private int format = Format.NEWEST;
    private boolean isForRows;

    // The last tag of the open record, or zero, and where it ends.
    private int lastTag;
    private int tagsEnd;

    /** Writes a format's number, and what follows in that format. */
    public WireWriter header(int newFormat) {
        format = newFormat;
        return number(newFormat);
    }

    /** For bytes whose format is stated elsewhere. */
    public WireWriter inFormat(int newFormat) {
        format = newFormat;
        return this;
    }

    public int format() {
        return format;
    }

    /** Whether to write the fields that this format added. */
    public boolean has(int addedIn) {
        return format >= addedIn;
    }

    /** Whether to write a field that is not set. If it were left out, a build of format 8 would read a tag in its place. */
    public boolean fills() {
        return has(FILLED) && !isForRows;
    }

    /** For bytes that all replicas must store alike. They leave out the fields that are not set. */
    public WireWriter forRows() {
        isForRows = true;
        return this;
    }

    public WireWriter number(long value) {
        makeRoom(LONGEST_NUMBER);
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            buffer[size++] = (byte) (rest | 0x80);
        }
        buffer[size++] = (byte) rest;
        return this;
    }

    /** An amount of any size and sign. One from zero to the largest {@code long} has the bytes of that {@link #number}. */
    public WireWriter wideAmount(BigInteger value) {
        return value.signum() >= 0 && value.bitLength() < Long.SIZE
                ? number(value.longValue())
                : number(-1).bytes(value.toByteArray());
    }

    /** A number that is short when it is near zero, on either side. */
    public WireWriter difference(long value) {
        return number((value << 1) ^ (value >> (Long.SIZE - 1)));
    }

    /** Any {@code long}. It is two bytes shorter than a {@link #number} if it is whole cents of CPM, as prices mostly are. */
    public WireWriter money(long nanoUsd) {
        if (nanoUsd < 0) {
            return number(ANY_MONEY).number(nanoUsd);
        }
        return number(nanoUsd % CENT_OF_CPM_NANO_USD == 0 ? (nanoUsd / CENT_OF_CPM_NANO_USD) << 1 : (nanoUsd << 1) | 1);
    }

    public WireWriter flag(boolean value) {
        return number(value ? 1 : 0);
    }

    public WireWriter choice(Enum<?> value) {
        return number(value.ordinal());
    }

    /** In UTF-8. It allocates nothing for ASCII, since every bid's token has several. */
    public WireWriter text(String value) {
        int start = size;
        number(value.length()).makeRoom(value.length());
        for (int i = 0; i < value.length(); i++) {
            char next = value.charAt(i);
            if (next >= 0x80) {
                size = start;
                return bytes(value.getBytes(StandardCharsets.UTF_8));
            }
            buffer[size++] = (byte) next;
        }
        return this;
    }

    public WireWriter bytes(byte[] value) {
        number(value.length).makeRoom(value.length);
        System.arraycopy(value, 0, buffer, size, value.length);
        size += value.length;
        return this;
    }

    /** With no length before them. */
    public WireWriter raw(byte[] bytes, int from, int to) {
        makeRoom(to - from);
        System.arraycopy(bytes, from, buffer, size, to - from);
        size += to - from;
        return this;
    }

    public <T> WireWriter list(Collection<T> items, BiConsumer<WireWriter, T> writeItem) {
        number(items.size());
        for (T item : items) {
            writeItem.accept(this, item);
        }
        return this;
    }

    /** A group of fields, to whose end a later format may add more. */
    public <T> WireWriter record(T value, BiConsumer<WireWriter, T> writeFields) {
        if (!has(Format.RECORDS)) {
            writeFields.accept(this, value);
            return this;
        }
        int start = number(0).size;
        int outerTag = lastTag;
        lastTag = 0;
        int outerTagsEnd = tagsEnd;
        writeFields.accept(this, value);
        requireTagsLast();
        int length = size - start;
        int extraBytes = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(length | 1)) / 7;
        if (extraBytes > 0) {
            makeRoom(LONGEST_NUMBER);
            System.arraycopy(buffer, start, buffer, start + extraBytes, length);
        }
        size = start - 1;
        number(length).size += length;
        lastTag = outerTag;
        tagsEnd = outerTagsEnd;
        return this;
    }

    public <T> WireWriter records(Collection<T> items, BiConsumer<WireWriter, T> writeFields) {
        return list(items, (out, item) -> out.record(item, writeFields));
    }

    /** A record that may be absent. */
    public <T> WireWriter optional(@Nullable T value, BiConsumer<WireWriter, T> writeFields) {
        return value == null ? flag(false) : flag(true).record(value, writeFields);
    }

    /**
     * Follows all of a record's other fields, in rising order of the tags' numbers. It takes no bytes if the value is the
     * absent one, or if the format has no tags.
     */
    public <T> WireWriter tagged(Tag<T> tag, T value) {
        return tagged(tag.number(), !value.equals(tag.absent()), value, tag.write());
    }

    /** As {@link #tagged(Tag, Object)}, for what is no value, since it is read into an object that exists. */
    public <T> WireWriter tagged(int number, boolean isSet, T value, BiConsumer<WireWriter, T> writeFields) {
        if (!has(Format.TAGGED_FIELDS)) {
            return this;
        }
        requireTagsLast();
        if (number <= lastTag || number >= TAG_BIT) {
            throw new IllegalStateException(
                    "tag " + number + " follows " + lastTag + ", but a record's tags must rise from 1 to 127");
        }
        if (isSet) {
            makeRoom(2);
            buffer[size++] = (byte) (TAG_BIT | number);
            buffer[size++] = 0;
            record(value, writeFields);
        }
        lastTag = number;
        tagsEnd = size;
        return this;
    }

    private void requireTagsLast() {
        if (lastTag != 0 && size != tagsEnd) {
            throw new IllegalStateException("a field follows tag " + lastTag + ", but tags must end their record");
        }
    }

    public int size() {
        return size;
    }

    public byte[] toBytes() {
        requireTagsLast();
        return Arrays.copyOf(buffer, size);
    }

    /** Copies what has been written to the start of {@code target}. */
    public void copyTo(byte[] target) {
        System.arraycopy(buffer, 0, target, 0, size);
    }

    /** Empties the writer and keeps its buffer. */
    public WireWriter clear() {
        size = 0;
        lastTag = 0;
        return this;
    }

    private void makeRoom(int bytes) {
        if (buffer.length - size < bytes) {
            buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, Math.addExact(size, bytes + SPARE_BYTES)));
        }
    }
}
