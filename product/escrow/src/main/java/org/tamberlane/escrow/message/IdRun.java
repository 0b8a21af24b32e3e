package org.tamberlane.escrow.message;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.TextRange;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Texts that never recur, such as requests' ids. UUIDs and other hexadecimal ones take half a byte a digit, and the rest
 * leave out the start that they share with the last. An instance either writes or reads, from the start of one run.
 */
public final class IdRun {
    // An id starts with one of these, or with SHARING plus the number of characters shared.
    private static final int UPPER_CASE = 1;
    private static final int DASHED = 2;
    private static final int SHARING = 4;

    private static final int MOST_SHARED = 100;
    private static final int LEAST_DIGITS = 16;
    private static final int UUID_BYTES = 16;
    private static final int UUID_LENGTH = 36;
    private static final int[] UUID_DASHES = {8, 13, 18, 23};
    private static final int[] UUID_PLACES = {0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34};
    private static final byte[] LOWER_DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] UPPER_DIGITS = "0123456789ABCDEF".getBytes(StandardCharsets.US_ASCII);
    private static final int LOWER_LETTER = 16;
    private static final int UPPER_LETTER = 32;
    private static final byte[] DIGITS = new byte[256];

    static {
        Arrays.fill(DIGITS, (byte) -1);
        for (int value = 0; value < 16; value++) {
            DIGITS[LOWER_DIGITS[value]] = (byte) (value | (value > 9 ? LOWER_LETTER : 0));
            DIGITS[UPPER_DIGITS[value]] = (byte) (value | (value > 9 ? UPPER_LETTER : 0));
        }
    }

    /** The last id that was not in digits. */
    private byte[] last = new byte[UUID_LENGTH];

    private int lastLength;

    /** How many of its first bytes are known to be a character each. */
    private int lastPlain;

    /** An id's digits, spelled out by a reader or packed by a writer. */
    private byte[] digits = new byte[UUID_LENGTH];

    private final TextRange own = new TextRange();
    private boolean spells = true;

    /** From now on an id in digits is read with its right length, and any bytes. */
    void skipDigits() {
        spells = false;
    }

    void restart() {
        lastLength = 0;
        lastPlain = 0;
    }

    public void write(WireWriter out, String id) {
        write(out, own.set(id));
    }

    public String read(WireReader in) {
        read(in, own);
        return own.toString();
    }

    void write(WireWriter out, TextRange id) {
        if (writeDigits(out, id)) {
            return;
        }
        int same = Arrays.mismatch(id.bytes, id.from, id.to, last, 0, lastLength);
        int sameBytes = same < 0 ? lastLength : same;
        int chars = Math.min(Math.min(sameBytes, lastPlain), MOST_SHARED);
        int shared = chars;
        while (chars < MOST_SHARED
                && shared < sameBytes
                && endOfChar(shared) <= sameBytes
                && !isTwoChars(last[shared])) {
            shared = endOfChar(shared);
            chars++;
        }
        out.number(SHARING + chars).number(id.length() - shared).raw(id.bytes, id.from + shared, id.to);
        keep(shared, id.bytes, id.from + shared, id.to);
    }

    /** The id is valid until the next call. */
    void read(WireReader in, TextRange id) {
        int form = in.index();
        in.text(id);
        if (form < SHARING) {
            spell(id, form);
            return;
        }
        int shared = Math.min(Math.min(form - SHARING, lastPlain), MOST_SHARED);
        for (int chars = shared; chars < form - SHARING; chars++) {
            if (chars == MOST_SHARED || shared == lastLength) {
                throw new MalformedException("an id shares more than the last one has");
            }
            shared = endOfChar(shared);
        }
        keep(shared, id.bytes, id.from, id.to);
        id.set(last, 0, lastLength);
    }

    private void keep(int shared, byte[] rest, int from, int to) {
        lastLength = shared + to - from;
        if (lastLength > last.length) {
            last = Arrays.copyOf(last, lastLength);
        }
        System.arraycopy(rest, from, last, shared, to - from);
        lastPlain = Math.min(lastPlain, shared);
        while (lastPlain < lastLength && last[lastPlain] >= 0) {
            lastPlain++;
        }
    }

    private int endOfChar(int start) {
        int end = start + 1;
        while (end < lastLength && end < start + 4 && (last[end] & 0xC0) == 0x80) {
            end++;
        }
        return end;
    }

    private static boolean isTwoChars(byte first) {
        return (first & 0xF8) == 0xF0;
    }

    /** Writes nothing, and says so, unless the id is whole bytes in hexadecimal digits of one case. */
    private boolean writeDigits(WireWriter out, TextRange id) {
        boolean dashed = hasDashesOfUuid(id);
        if (!dashed && (id.length() < LEAST_DIGITS || id.length() % 2 != 0 || digit(id, 0) < 0)) {
            return false;
        }
        int length = dashed ? UUID_BYTES : id.length() / 2;
        digits = length > digits.length ? new byte[length] : digits;
        // Random digits would defeat any branch on their kind, so the kinds are gathered as bits.
        int kinds = 0;
        for (int i = 0; i < length; i++) {
            int at = dashed ? UUID_PLACES[i] : 2 * i;
            int high = digit(id, at);
            int low = digit(id, at + 1);
            digits[i] = (byte) ((high << 4) | (low & 0xF));
            kinds |= high | low;
        }
        if (kinds < 0 || (kinds & (LOWER_LETTER | UPPER_LETTER)) == (LOWER_LETTER | UPPER_LETTER)) {
            return false;
        }
        out.number((dashed ? DASHED : 0) | ((kinds & UPPER_LETTER) != 0 ? UPPER_CASE : 0));
        out.number(length).raw(digits, 0, length);
        return true;
    }

    /** Its value, with a bit for the case of a letter, or -1. */
    private static int digit(TextRange id, int place) {
        return DIGITS[id.bytes[id.from + place] & 0xFF];
    }

    private static boolean hasDashesOfUuid(TextRange id) {
        boolean has = id.length() == UUID_LENGTH;
        for (int dash : UUID_DASHES) {
            has = has && id.bytes[id.from + dash] == '-';
        }
        return has;
    }

    private void spell(TextRange id, int form) {
        boolean dashed = (form & DASHED) != 0;
        if (dashed && id.length() != UUID_BYTES) {
            throw new MalformedException("a UUID of " + id.length() + " bytes");
        }
        byte[] letters = (form & UPPER_CASE) == 0 ? LOWER_DIGITS : UPPER_DIGITS;
        int length = dashed ? UUID_LENGTH : 2 * id.length();
        digits = length > digits.length ? new byte[length] : digits;
        for (int dash : UUID_DASHES) {
            digits[dash] = '-';
        }
        for (int i = 0; spells && i < id.length(); i++) {
            int at = dashed ? UUID_PLACES[i] : 2 * i;
            byte both = id.bytes[id.from + i];
            digits[at] = letters[(both >> 4) & 0xF];
            digits[at + 1] = letters[both & 0xF];
        }
        id.set(digits, 0, length);
    }
}
