package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.wire.WireReader;

/**
 * The last note on each of some of 2,048 neighbouring bid numbers. A note is a few bytes that tell their own end. The
 * notes lie in the order in which they were added, and a sorted table has the low bits of each number and its note's offset.
 *
 * <pre>
 * count (4) | table (4 each) | notes
 * </pre>
 */
final class BidNotes {
    static final int NUMBER_BITS = 11;

    private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;

    /** Room for 500 bytes on each bid. A win changes about six times at most, and a note has under 60. */
    private static final int OFFSET_BITS = 20;

    private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

    private final IntArrayList table;
    private byte[] notes;
    private int notesSize;

    BidNotes() {
        table = new IntArrayList(2);
        notes = new byte[0];
    }

    /** From what {@link #toBytes} gave, which starts at {@code from}. */
    BidNotes(ByteBuffer packed, int from) {
        int[] entries = new int[packed.getInt(from)];
        Arrays.setAll(entries, place -> entryIn(packed, from, place));
        table = IntArrayList.wrap(entries);
        notes = new byte[packed.capacity() - notesIn(packed, from)];
        packed.get(notesIn(packed, from), notes);
        notesSize = notes.length;
    }

    /** As {@link #find(long)}, without unpacking. */
    static @Nullable WireReader find(ByteBuffer packed, int from, long number) {
        int place = search(each -> entryIn(packed, from, each), packed.getInt(from), number);
        if (place < 0) {
            return null;
        }
        int start = notesIn(packed, from) + (entryIn(packed, from, place) & OFFSET_MASK);
        return new WireReader(packed.array(), packed.arrayOffset() + start, packed.arrayOffset() + packed.capacity());
    }

    @Nullable
    WireReader find(long number) {
        int place = search(table::getInt, table.size(), number);
        return place < 0 ? null : noteOf(table.getInt(place));
    }

    void add(long number, byte[] note) {
        enter(((int) (number & NUMBER_MASK) << OFFSET_BITS) | notesSize);
        append(note, note.length);
    }

    void addAll(BidNotes newer) {
        newer.table.forEach(entry -> enter(entry + notesSize));
        append(newer.notes, newer.notesSize);
    }

    /** In the order of the low bits of their numbers. */
    void forEach(ObjIntConsumer<WireReader> action) {
        table.forEach(entry -> action.accept(noteOf(entry), entry >>> OFFSET_BITS));
    }

    int size() {
        return Integer.BYTES * (1 + table.size()) + notesSize;
    }

    byte[] toBytes() {
        ByteBuffer packed = ByteBuffer.allocate(size()).putInt(table.size());
        table.forEach(packed::putInt);
        return packed.put(notes, 0, notesSize).array();
    }

    private void enter(int entry) {
        int place = search(table::getInt, table.size(), entry >>> OFFSET_BITS);
        if (place < 0) {
            table.add(~place, entry);
        } else {
            table.set(place, entry);
        }
    }

    private void append(byte[] bytes, int length) {
        int end = notesSize + length;
        if (end > notes.length) {
            notes = Arrays.copyOf(notes, end + end / 4);
        }
        System.arraycopy(bytes, 0, notes, notesSize, length);
        notesSize = end;
    }

    private WireReader noteOf(int entry) {
        return new WireReader(notes, entry & OFFSET_MASK, notesSize);
    }

    /** The number's place in a table, or the complement of where it would go. */
    private static int search(IntUnaryOperator entries, int count, long number) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            long order = (entries.applyAsInt(middle) >>> OFFSET_BITS) - (number & NUMBER_MASK);
            if (order == 0) {
                return middle;
            }
            low = order < 0 ? middle + 1 : low;
            high = order < 0 ? high : middle;
        }
        return ~low;
    }

    private static int entryIn(ByteBuffer packed, int from, int place) {
        return packed.getInt(from + Integer.BYTES * (1 + place));
    }

    private static int notesIn(ByteBuffer packed, int from) {
        return from + Integer.BYTES * (1 + packed.getInt(from));
    }
}
