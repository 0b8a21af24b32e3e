package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.wire.WireReader;

/**
 * A few bytes about some of 2,048 neighbouring bid numbers, packed in the order in which they were added. A bid's last
 * note counts, so two runs of notes are joined by putting the newer behind the older.
 *
 * <pre>
 * low bits of the number (2) | length (1) | note
 * </pre>
 */
final class BidNotes {
    static final int NUMBER_BITS = 11;

    private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;
    private static final int HEAD_BYTES = 3;

    private byte[] bytes;
    private int size;

    BidNotes() {
        this(new byte[0]);
    }

    /** Takes over what {@link #toBytes} gave. */
    BidNotes(byte[] packed) {
        bytes = packed;
        size = packed.length;
    }

    /** The note has at most 127 bytes. */
    void add(long number, byte[] note) {
        int end = size + HEAD_BYTES + note.length;
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, end + end / 4);
        }
        bytes[size] = (byte) ((number & NUMBER_MASK) >> Byte.SIZE);
        bytes[size + 1] = (byte) number;
        bytes[size + 2] = (byte) note.length;
        System.arraycopy(note, 0, bytes, size + HEAD_BYTES, note.length);
        size = end;
    }

    @Nullable
    WireReader find(long number) {
        int found = -1;
        for (int at = 0; at < size; at = endOf(at)) {
            if (numberAt(at) == (number & NUMBER_MASK)) {
                found = at;
            }
        }
        return found < 0 ? null : noteAt(found);
    }

    /** Each bid's last note, by the low bits of its number. */
    Int2ObjectSortedMap<WireReader> latest() {
        var notes = new Int2ObjectAVLTreeMap<WireReader>();
        for (int at = 0; at < size; at = endOf(at)) {
            notes.put(numberAt(at), noteAt(at));
        }
        return notes;
    }

    int size() {
        return size;
    }

    byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }

    private int numberAt(int at) {
        return (bytes[at] << Byte.SIZE) | Byte.toUnsignedInt(bytes[at + 1]);
    }

    private int endOf(int at) {
        return at + HEAD_BYTES + bytes[at + 2];
    }

    private WireReader noteAt(int at) {
        return new WireReader(bytes, at + HEAD_BYTES, endOf(at));
    }
}
