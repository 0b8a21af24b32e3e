package org.tamberlane.escrow.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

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
    private static final String LOWER_DIGITS = "0123456789abcdef";
    private static final String UPPER_DIGITS = "0123456789ABCDEF";
    private static final int LOWER_LETTER = 16;
    private static final int UPPER_LETTER = 32;
    private static final byte[] DIGITS = new byte[128];

    static {
        Arrays.fill(DIGITS, (byte) -1);
        for (int value = 0; value < 16; value++) {
            DIGITS[LOWER_DIGITS.charAt(value)] = (byte) (value | (value > 9 ? LOWER_LETTER : 0));
            DIGITS[UPPER_DIGITS.charAt(value)] = (byte) (value | (value > 9 ? UPPER_LETTER : 0));
        }
    }

    private String last = "";

    public void write(WireWriter out, String id) {
        if (writeDigits(out, id)) {
            return;
        }
        int shared = 0;
        int most = Math.min(MOST_SHARED, Math.min(id.length(), last.length()));
        while (shared < most && id.charAt(shared) == last.charAt(shared) && !Character.isSurrogate(id.charAt(shared))) {
            shared++;
        }
        out.number(SHARING + shared).text(id.substring(shared));
        last = id;
    }

    public String read(WireReader in) {
        int form = in.index();
        if (form < SHARING) {
            return spell(in.bytes(), form);
        }
        if (form - SHARING > Math.min(MOST_SHARED, last.length())) {
            throw new MalformedException("an id shares more than the last one has");
        }
        last = last.substring(0, form - SHARING).concat(in.text());
        return last;
    }

    /** Writes nothing, and says so, unless the id is whole bytes in hexadecimal digits of one case. */
    private static boolean writeDigits(WireWriter out, String id) {
        boolean dashed = hasDashesOfUuid(id);
        if (!dashed && (id.length() < LEAST_DIGITS || id.length() % 2 != 0 || digit(id.charAt(0)) < 0)) {
            return false;
        }
        byte[] bytes = new byte[dashed ? UUID_BYTES : id.length() / 2];
        // Random digits would defeat any branch on their kind, so the kinds are gathered as bits.
        int kinds = 0;
        for (int i = 0; i < bytes.length; i++) {
            int at = dashed ? UUID_PLACES[i] : 2 * i;
            int high = digit(id.charAt(at));
            int low = digit(id.charAt(at + 1));
            bytes[i] = (byte) ((high << 4) | (low & 0xF));
            kinds |= high | low;
        }
        if (kinds < 0 || (kinds & (LOWER_LETTER | UPPER_LETTER)) == (LOWER_LETTER | UPPER_LETTER)) {
            return false;
        }
        out.number((dashed ? DASHED : 0) | ((kinds & UPPER_LETTER) != 0 ? UPPER_CASE : 0))
                .bytes(bytes);
        return true;
    }

    /** Its value, with a bit for the case of a letter, or -1. */
    private static int digit(char character) {
        return character < DIGITS.length ? DIGITS[character] : -1;
    }

    private static boolean hasDashesOfUuid(String id) {
        boolean has = id.length() == UUID_LENGTH;
        for (int dash : UUID_DASHES) {
            has = has && id.charAt(dash) == '-';
        }
        return has;
    }

    private static String spell(byte[] bytes, int form) {
        boolean dashed = (form & DASHED) != 0;
        if (dashed && bytes.length != UUID_BYTES) {
            throw new MalformedException("a UUID of " + bytes.length + " bytes");
        }
        String digits = (form & UPPER_CASE) == 0 ? LOWER_DIGITS : UPPER_DIGITS;
        byte[] text = new byte[dashed ? UUID_LENGTH : 2 * bytes.length];
        Arrays.fill(text, (byte) '-');
        for (int i = 0; i < bytes.length; i++) {
            int at = dashed ? UUID_PLACES[i] : 2 * i;
            text[at] = (byte) digits.charAt((bytes[i] >> 4) & 0xF);
            text[at + 1] = (byte) digits.charAt(bytes[i] & 0xF);
        }
        return new String(text, StandardCharsets.ISO_8859_1);
    }
}
