package org.tamberlane.escrow.token;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.tamberlane.escrow.message.NoticeFields;

/**
 * Hides a bid's fees from its exchange, which can read the rest of its tokens. The mask is one AES block of the bid's id, as in
 * counter mode, and the token's signature covers what is masked. All of a bid's tokens mask the same two numbers, so comparing
 * them tells nothing. It makes no garbage. For one thread.
 */
final class FeeMask {
    /** No token or click id is this short, so no signature gives the key away. */
    private static final byte[] PURPOSE = "\0fees".getBytes(US_ASCII);

    private static final int BLOCK_BYTES = 16;

    private final Cipher aes;
    private final ByteBuffer id = ByteBuffer.allocate(BLOCK_BYTES);
    private final ByteBuffer mask = ByteBuffer.allocate(BLOCK_BYTES);

    @SuppressWarnings("InsecureCryptoUsage") // It encrypts counters, and no data.
    FeeMask(Hmac signingKey) {
        var key = new byte[Hmac.BYTES];
        signingKey.sign(PURPOSE, PURPOSE.length, key, 0);
        try {
            aes = Cipher.getInstance("AES/ECB/NoPadding");
            aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, 0, BLOCK_BYTES, "AES"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES", e);
        }
    }

    FeeMask of(NoticeFields bid) {
        // A shard has 6 bits and a thread 16. The number would need 42 only after years under one lease.
        id.putLong(0, bid.lease() ^ bid.epoch())
                .putLong(Long.BYTES, (((bid.number() << 16) ^ bid.thread()) << 6) ^ bid.shard());
        try {
            aes.update(id.array(), 0, BLOCK_BYTES, mask.array(), 0);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        return this;
    }

    /** For what the bid reserved. */
    long forAmount() {
        return mask.getLong(0);
    }

    long forTerms() {
        return mask.getLong(Long.BYTES);
    }
}
