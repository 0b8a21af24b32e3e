package org.tamberlane.auction.notice;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Google's price encryption. A message is web-safe base64 of {@code iv(16) | price ^ pad(8) | signature(4)}, where the
 * pad is HMAC-SHA1 of the iv under one key, and the signature is HMAC-SHA1 of price and iv under the other.
 */
public final class PriceCipher {
    private static final String HMAC = "HmacSHA1";
    private static final int IV_BYTES = 16;
    private static final int SIGNATURE_BYTES = 4;
    private static final int SIGNATURE_AT = IV_BYTES + Long.BYTES;

    private static final int KEY_BYTES = 32;

    /** For an exchange whose keys have left the settings. It reads nothing. */
    static final PriceCipher KEYLESS = new PriceCipher(List.of());

    /** Each is an encryption key and then its integrity key. */
    private final List<byte[]> pairs;

    private PriceCipher(List<byte[]> pairs) {
        this.pairs = pairs;
    }

    /** Takes the keys as the exchange hands them out, in hex or in base64 of either alphabet. */
    public PriceCipher(String encryptionKey, String integrityKey) {
        this(ByteBuffer.allocate(2 * KEY_BYTES)
                .put(key(encryptionKey, "encryption"))
                .put(key(integrityKey, "integrity"))
                .array());
    }

    /** From one of the {@link #pairs} of another. */
    public PriceCipher(byte[] pair) {
        this(List.of(pair));
    }

    /** Reads what any of these reads, for an exchange that is about to change its keys. */
    public static PriceCipher anyOf(List<PriceCipher> ciphers) {
        return new PriceCipher(
                ciphers.stream().flatMap(cipher -> cipher.pairs.stream()).toList());
    }

    /** The caller must not change them. */
    public List<byte[]> pairs() {
        return pairs;
    }

    /** The number in the message, or a negative one if it is malformed or was not signed with these keys. */
    long decrypt(String text) {
        byte[] message = base64(text);
        if (message.length != SIGNATURE_AT + SIGNATURE_BYTES) {
            return -1;
        }
        byte[] iv = Arrays.copyOf(message, IV_BYTES);
        byte[] signature = Arrays.copyOfRange(message, SIGNATURE_AT, message.length);
        for (byte[] pair : pairs) {
            long price = ByteBuffer.wrap(message).getLong(IV_BYTES)
                    ^ ByteBuffer.wrap(hmac(pair, 0, iv)).getLong();
            byte[] signed =
                    ByteBuffer.allocate(SIGNATURE_AT).putLong(price).put(iv).array();
            if (MessageDigest.isEqual(Arrays.copyOf(hmac(pair, KEY_BYTES, signed), SIGNATURE_BYTES), signature)) {
                return price;
            }
        }
        return -1;
    }

    private static byte[] key(String text, String purpose) {
        String digits = text.strip();
        boolean isHex = digits.length() == 2 * KEY_BYTES && digits.chars().allMatch(HexFormat::isHexDigit);
        byte[] key = isHex ? HexFormat.of().parseHex(digits) : base64(digits);
        if (key.length != KEY_BYTES) {
            throw new IllegalArgumentException("the price " + purpose + " key is not base64 or hex of 32 bytes");
        }
        return key;
    }

    /** Empty if the text is not base64. Google pads with dots in some places. */
    private static byte[] base64(String text) {
        try {
            return Base64.getUrlDecoder()
                    .decode(text.replace('+', '-').replace('/', '_').replace('.', '='));
        } catch (IllegalArgumentException notBase64) {
            return new byte[0];
        }
    }

    private static byte[] hmac(byte[] pair, int keyFrom, byte[] data) {
        try {
            Mac mac = Mac.getInstance(HMAC);
            mac.init(new SecretKeySpec(pair, keyFrom, KEY_BYTES, HMAC));
            return mac.doFinal(data);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + HMAC, e);
        }
    }
}
