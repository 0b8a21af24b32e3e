package org.tamberlane.escrow.token;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/** Turns a user's id into the keyed hash that stands for it everywhere, without garbage. For one thread. */
public final class UserHasher {
    /** No id's hash. */
    public static final long NO_USER = 0;

    public static final int MOST_ID_BYTES = 256;

    private static final int UUID_DIGITS = 32;

    private final Hmac hmac;
    private final byte[] id = new byte[MOST_ID_BYTES];
    private final byte[] digest = new byte[Hmac.BYTES];
    private final ByteBuffer view = ByteBuffer.wrap(digest);
    private final long fingerprint;

    public UserHasher(String key) {
        hmac = new Hmac(key.getBytes(UTF_8));
        fingerprint = hash(0);
    }

    /** Tells keys apart, and gives none away. */
    public long fingerprint() {
        return fingerprint;
    }

    /**
     * {@link #NO_USER} for an id that is empty, too long or all zeros. Letter case matters neither in a device's id nor in any
     * UUID, since a list does not say what kind its ids are.
     */
    public long hash(byte[] bytes, int from, int length, boolean ofDevice) {
        if (length > MOST_ID_BYTES) {
            return NO_USER;
        }
        int dashes = 0;
        int zeros = 0;
        int hexDigits = 0;
        for (int i = 0; i < length; i++) {
            byte each = bytes[from + i];
            dashes += each == '-' ? 1 : 0;
            zeros += each == '0' || each == ' ' ? 1 : 0;
            hexDigits += HexFormat.isHexDigit(each) ? 1 : 0;
            id[i] = each >= 'A' && each <= 'Z' ? (byte) (each - 'A' + 'a') : each;
        }
        if (!ofDevice && (hexDigits != UUID_DIGITS || hexDigits + dashes != length)) {
            System.arraycopy(bytes, from, id, 0, length);
        }
        return zeros + dashes == length ? NO_USER : hash(length);
    }

    public long hash(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return hash(bytes, 0, bytes.length, false);
    }

    private long hash(int length) {
        hmac.sign(id, length, digest, 0);
        return view.getLong(0) == NO_USER ? 1 : view.getLong(0);
    }
}
