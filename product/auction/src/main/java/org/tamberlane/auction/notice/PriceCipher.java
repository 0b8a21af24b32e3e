package org.tamberlane.auction.notice;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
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

    private final SecretKeySpec encryptionKey;
    private final SecretKeySpec integrityKey;

    /** Takes the keys as the exchange hands them out, in base64 of either alphabet. */
    public PriceCipher(String encryptionKey, String integrityKey) {
        this.encryptionKey = key(encryptionKey, "encryption");
        this.integrityKey = key(integrityKey, "integrity");
    }

    /** The number in the message, or a negative one if it is malformed or was not signed with these keys. */
    long decrypt(String text) {
        byte[] message = base64(text);
        if (message.length != SIGNATURE_AT + SIGNATURE_BYTES) {
            return -1;
        }
        byte[] iv = Arrays.copyOf(message, IV_BYTES);
        long price = ByteBuffer.wrap(message).getLong(IV_BYTES)
                ^ ByteBuffer.wrap(hmac(encryptionKey, iv)).getLong();
        byte[] signed = ByteBuffer.allocate(SIGNATURE_AT).putLong(price).put(iv).array();
        boolean genuine = MessageDigest.isEqual(
                Arrays.copyOf(hmac(integrityKey, signed), SIGNATURE_BYTES),
                Arrays.copyOfRange(message, SIGNATURE_AT, message.length));
        return genuine ? price : -1;
    }

    private static SecretKeySpec key(String text, String purpose) {
        byte[] key = base64(text.strip());
        if (key.length == 0) {
            throw new IllegalArgumentException("the price " + purpose + " key is not base64");
        }
        return new SecretKeySpec(key, HMAC);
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

    private static byte[] hmac(SecretKeySpec key, byte[] data) {
        try {
            Mac mac = Mac.getInstance(HMAC);
            mac.init(key);
            return mac.doFinal(data);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + HMAC, e);
        }
    }
}
