package org.tamberlane.escrow.token;

import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** HMAC-SHA256 under one key, as in RFC 2104. {@link javax.crypto.Mac} makes garbage for every message. For one thread. */
final class Hmac {
    static final int BYTES = 32;
    private static final int BLOCK_BYTES = 64;

    private final MessageDigest sha256;
    private final byte[] innerPad;

    /** The outer pad, and room for the inner digest. */
    private final byte[] outer;

    Hmac(byte[] secret) {
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
        byte[] key = secret.length > BLOCK_BYTES ? sha256.digest(secret) : secret;
        innerPad = Arrays.copyOf(key, BLOCK_BYTES);
        outer = Arrays.copyOf(key, BLOCK_BYTES + BYTES);
        for (int i = 0; i < BLOCK_BYTES; i++) {
            innerPad[i] ^= 0x36;
            outer[i] ^= 0x5c;
        }
    }

    /** Of the first {@code length} bytes. */
    void sign(byte[] message, int length, byte[] target, int at) {
        try {
            sha256.update(innerPad);
            sha256.update(message, 0, length);
            sha256.digest(outer, BLOCK_BYTES, BYTES);
            sha256.update(outer);
            sha256.digest(target, at, BYTES);
        } catch (DigestException e) {
            throw new IllegalStateException(e);
        }
    }
}
