package org.tamberlane.escrow.token;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.OptionalLong;

/**
 * Signs and verifies the names in live audiences' pixel URLs: a key and the start of its HMAC-SHA256, in hex. Its secret comes
 * from the user key, which ledger nodes and bidders both have and which is never rotated, since a pixel stays on its pages for
 * years. For one thread.
 */
public final class PixelNames {
    /** The segment of a path that comes before a name. */
    public static final String KIND = "pixel";

    private static final int KEY_DIGITS = 2 * Long.BYTES;
    private static final int SIGNATURE_BYTES = 12;

    private final Hmac hmac;

    public PixelNames(String userKey) {
        // Exchanges see the hashes of ids that they choose, so those must not be made with the same secret.
        hmac = new Hmac((KIND + '\0' + userKey).getBytes(UTF_8));
    }

    public String sign(long pixel) {
        byte[] name =
                ByteBuffer.allocate(Long.BYTES + Hmac.BYTES).putLong(pixel).array();
        hmac.sign(name, Long.BYTES, name, Long.BYTES);
        return HexFormat.of().formatHex(name, 0, Long.BYTES + SIGNATURE_BYTES);
    }

    /** The pixel's key, if this is exactly a name that was signed. */
    public OptionalLong verify(String name) {
        if (name.length() < KEY_DIGITS || !name.chars().allMatch(HexFormat::isHexDigit)) {
            return OptionalLong.empty();
        }
        long pixel = HexFormat.fromHexDigitsToLong(name, 0, KEY_DIGITS);
        return MessageDigest.isEqual(sign(pixel).getBytes(US_ASCII), name.getBytes(US_ASCII))
                ? OptionalLong.of(pixel)
                : OptionalLong.empty();
    }
}
