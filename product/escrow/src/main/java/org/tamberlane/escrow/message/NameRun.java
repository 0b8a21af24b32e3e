package org.tamberlane.escrow.message;

import java.util.Arrays;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.TextRange;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Texts that recur, such as creatives' ids. Each is spelled once and numbered after that. An instance either writes or
 * reads, from the start of one run.
 */
final class NameRun {
    /** A longer one is spelled each time, so that a few bytes can't stand for much text. */
    private static final int LONGEST_NUMBERED = 100;

    private static final int SPELLED = 0;

    /** The numbered names, one after another. Number 1 lies between the first two ends. */
    private byte[] spellings = new byte[64];

    private int[] ends = new int[8];
    private int count;

    /** A writer's hash table of numbers. An entry counts only if its name knows the slot, so it need never be cleared. */
    private int[] numberBySlot = new int[16];

    private int[] slotByNumber = new int[8];

    void restart() {
        count = 0;
    }

    void write(WireWriter out, TextRange name) {
        int slot = firstSlot(name.bytes, name.from, name.to);
        for (; isTaken(slot); slot = nextSlot(slot)) {
            int number = numberBySlot[slot];
            if (name.is(spellings, ends[number - 1], ends[number])) {
                out.number(number);
                return;
            }
        }
        out.number(SPELLED).number(name.length()).raw(name.bytes, name.from, name.to);
        if (name.hasAtMost(LONGEST_NUMBERED)) {
            add(name);
            if (slotByNumber.length < ends.length) {
                rehash();
            } else {
                place(count, slot);
            }
        }
    }

    void read(WireReader in, TextRange name) {
        int number = in.index();
        if (number > count) {
            throw new MalformedException("no name has the number " + number);
        } else if (number != SPELLED) {
            name.set(spellings, ends[number - 1], ends[number]);
        } else if (in.text(name).hasAtMost(LONGEST_NUMBERED)) {
            add(name);
        }
    }

    private void add(TextRange name) {
        int end = ends[count] + name.length();
        if (end > spellings.length) {
            spellings = Arrays.copyOf(spellings, 2 * end);
        }
        System.arraycopy(name.bytes, name.from, spellings, ends[count], name.length());
        if (++count == ends.length) {
            ends = Arrays.copyOf(ends, 4 * count);
        }
        ends[count] = end;
    }

    private void rehash() {
        slotByNumber = new int[ends.length];
        numberBySlot = new int[2 * ends.length];
        for (int number = 1; number <= count; number++) {
            int slot = firstSlot(spellings, ends[number - 1], ends[number]);
            while (isTaken(slot)) {
                slot = nextSlot(slot);
            }
            place(number, slot);
        }
    }

    private void place(int number, int slot) {
        numberBySlot[slot] = number;
        slotByNumber[number] = slot;
    }

    private boolean isTaken(int slot) {
        int number = numberBySlot[slot];
        return number != 0 && number <= count && slotByNumber[number] == slot;
    }

    private int firstSlot(byte[] bytes, int from, int to) {
        int hash = 0;
        for (int at = from; at < to; at++) {
            hash = 31 * hash + bytes[at];
        }
        return (hash * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(numberBySlot.length - 1);
    }

    private int nextSlot(int slot) {
        return (slot + 1) & (numberBySlot.length - 1);
    }
}
