package org.tamberlane.escrow.wire;

import java.util.HexFormat;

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
    private static final HexFormat LOWER = HexFormat.of();
    private static final HexFormat UPPER = LOWER.withUpperCase();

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
        String digits = dashed ? id.replace("-", "") : id;
        if (dashed ? digits.length() != 2 * UUID_BYTES : digits.length() < LEAST_DIGITS || digits.length() % 2 != 0) {
            return false;
        }
        boolean lower = false;
        boolean upper = false;
        for (int i = 0; i < digits.length(); i++) {
            char digit = digits.charAt(i);
            if (!HexFormat.isHexDigit(digit)) {
                return false;
            }
            lower |= digit >= 'a';
            upper |= digit >= 'A' && digit < 'a';
        }
        if (lower && upper) {
            return false;
        }
        out.number((dashed ? DASHED : 0) | (upper ? UPPER_CASE : 0)).bytes(LOWER.parseHex(digits));
        return true;
    }

    private static boolean hasDashesOfUuid(String id) {
        boolean has = id.length() == UUID_LENGTH;
        for (int dash : UUID_DASHES) {
            has = has && id.charAt(dash) == '-';
        }
        return has;
    }

    private static String spell(byte[] bytes, int form) {
        String digits = ((form & UPPER_CASE) == 0 ? LOWER : UPPER).formatHex(bytes);
        if ((form & DASHED) == 0) {
            return digits;
        }
        if (bytes.length != UUID_BYTES) {
            throw new MalformedException("a UUID of " + bytes.length + " bytes");
        }
        var uuid = new StringBuilder(UUID_LENGTH).append(digits);
        for (int dash : UUID_DASHES) {
            uuid.insert(dash, '-');
        }
        return uuid.toString();
    }
}
