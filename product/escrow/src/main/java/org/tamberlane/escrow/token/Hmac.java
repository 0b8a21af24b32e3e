package org.tamberlane.escrow.token;

import java.util.Arrays;

/** HMAC-SHA256 under one key, as in RFC 2104. {@link javax.crypto.Mac} makes garbage for every message. For one thread. */
final class Hmac {
    static final int BYTES = Sha256.BYTES;

    private final Sha256 inner;
    private final Sha256 outer;
    private final byte[] innerDigest = new byte[BYTES];

    Hmac(byte[] secret) {
        byte[] key = secret.length > Sha256.BLOCK_BYTES ? Sha256.of(secret) : secret;
        inner = Sha256.after(padded(key, 0x36));
        outer = Sha256.after(padded(key, 0x5c));
    }

    /** Of the first {@code length} bytes. */
    void sign(byte[] message, int length, byte[] target, int at) {
        inner.digest(message, length, innerDigest, 0);
        outer.digest(innerDigest, BYTES, target, at);
    }

    private static byte[] padded(byte[] key, int pad) {
        byte[] block = Arrays.copyOf(key, Sha256.BLOCK_BYTES);
        for (int i = 0; i < block.length; i++) {
            block[i] = (byte) (block[i] ^ pad);
        }
        return block;
    }
}
